package org.baton.blackbox;

/** What a {@link Fault} can require of a run. */
enum Requirement {
  ARCHIVE,
  MODULE_JAR,
  /** The system permits {@code unshare -Urn ip link add}. */
  NAMESPACES,
  /** A host has several clients. */
  FOLLOWERS,
  /** Each host has fewer than half of the clients. */
  MINORITY_HOSTS,
  /** The fewest hosts that have a majority leave at least two clients. */
  SMALL_HOSTS,
  /** With that many archive members and hosts, a restart does not need all of them. */
  FIVE_ARCHIVE_HOSTS;

  boolean isMet(Cluster cluster) {
    int clientCount = cluster.hosts.clientCount();
    int clientsPerHost = cluster.hosts.getMaxClientsPerHost();
    return switch (this) {
      case ARCHIVE -> cluster.settings.archive();
      case MODULE_JAR -> cluster.settings.moduleJar() != null;
      case NAMESPACES -> cluster.network.canDropPackets();
      case FOLLOWERS -> clientsPerHost > 1;
      case MINORITY_HOSTS -> 2 * clientsPerHost < clientCount;
      case SMALL_HOSTS -> clientCount / 2 + clientsPerHost + 2 <= clientCount;
      case FIVE_ARCHIVE_HOSTS ->
          cluster.hosts.hostCount() >= 5 && cluster.listArchiveMembers().size() >= 5;
    };
  }
}
