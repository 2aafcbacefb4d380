package org.baton.core.node.stream;

/** The types of the records in a node's log. A follower skips those that it does not need. */
public final class RecordTypes {
  /** A block, decompressed. */
  public static final int BLOCK = 1;

  // The stream. See StreamEncoder.
  public static final int EXECUTED = 3;
  public static final int DURABLE = 4;
  public static final int NOTICE = 5;

  /** An executed slot of which every member's modules are notified. */
  public static final int EXECUTED_WITH_STATE = 6;

  /** A notice from which an overrun member can resume. Every member's modules are notified. */
  public static final int SKIPPED = 7;

  // What a successor needs. See TakeoverLog.
  public static final int SLOT = 16;
  public static final int REPLICA = 17;
  public static final int STATE = 18;
  public static final int RESULTS = 19;
  public static final int STABLE_STATE = 20;
  public static final int STABLE_RESULTS = 21;

  /** Becomes a {@link #BLOCK} once it is confirmed. Until then, a worker may be writing it. */
  public static final int PENDING_BLOCK = 30;

  /** The positions of the pending blocks that it confirms, with 8 bytes each. */
  public static final int BLOCKS_CONFIRMED = 31;

  /** Has no content. It fills a chunk. */
  static final int PADDING = 8;

  private RecordTypes() {}

  public static boolean isStream(int type) {
    return type >= EXECUTED && type <= SKIPPED;
  }
}
