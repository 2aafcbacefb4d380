package org.baton.core.system;

/** The ids of the fixed modules' channels. They are on the wire, so never change or reuse one. */
public final class ChannelIds {
  public static final int BLOCKS = 1;
  public static final int BLOCK_ANNOUNCEMENTS = 2;
  public static final int BLOCK_REPAIR = 3;
  public static final int LOG = 4;
  public static final int LOG_REPAIR = 5;
  public static final int ELECTION = 6;
  public static final int HEALTH = 7;
  public static final int HEALTH_QUERIES = 8;
  public static final int ADMISSION = 9;
  public static final int WELCOME = 10;
  public static final int TRANSFER_CONTROL = 11;
  public static final int TRANSFER_CHUNKS = 12;
  public static final int RESTART = 13;
  public static final int RELAY = 14;
  public static final int ROUND_TRIP_PROBE = 15;
  public static final int NODE_SNAPSHOTS = 16;
  public static final int MODULE_WINDOWS = 20;
  public static final int LINK_CHECKS = 21;
  public static final int LINK_PROBES = 22;
  public static final int TRANSIT_PROBES = 27;
  public static final int SKIP_NOTICES = 28;
  public static final int HEARTBEATS = 30;
  public static final int RELAYED_BUNDLES = 31;
  public static final int RELAYED_LOG = 32;
  public static final int REMOVAL_NOTICES = 33;
  public static final int REMOVAL_QUERIES = 34;
  public static final int FLOW_REPORTS = 40;
  public static final int FLOW_GRANTS = 41;
  public static final int SYNC_REPORTS = 42;
  public static final int DURABLE_POINTS = 43;
  public static final int RESPONSE_PROBES = 45;
  public static final int SWAP_APPROVALS = 50;
  public static final int MODULE_COMPARISON = 51;

  public static final int STATE_HASHES = 60;
  public static final int GROUP_TAGS = 70;

  private ChannelIds() {}
}
