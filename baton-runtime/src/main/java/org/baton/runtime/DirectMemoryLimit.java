package org.baton.runtime;

import io.netty.util.internal.PlatformDependent;
import org.baton.api.MemberConfig;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Fits a member's buffers into the JVM's direct memory, so that senders wait before it runs out.
 */
final class DirectMemoryLimit {
  private static final Logger LOG = PlainTextLogger.getLogger(DirectMemoryLimit.class);

  private DirectMemoryLimit() {}

  static MemberConfig limitRetention(MemberConfig config) {
    return limitRetention(config, PlatformDependent.maxDirectMemory());
  }

  /**
   * Returns {@code config} with at most half of the memory beside its send buffer as {@code
   * retentionBytes}. The other half is for frames in transit, and for the allocator's size classes.
   *
   * @throws IllegalArgumentException if {@code maxBytes} is below three send buffers
   */
  static MemberConfig limitRetention(MemberConfig config, long maxBytes) {
    long retentionBytes = (maxBytes - config.sendBufferBytes()) / 2;
    if (retentionBytes >= config.retentionBytes()) {
      return config;
    }
    if (retentionBytes < config.sendBufferBytes()) {
      throw new IllegalArgumentException(
          "the JVM has %d bytes of direct memory, and sendBufferBytes %d needs three times its size; raise -XX:MaxDirectMemorySize"
              .formatted(maxBytes, config.sendBufferBytes()));
    }
    LOG.info(
        "retentionBytes is {} instead of {}, because the JVM has {} bytes of direct memory",
        retentionBytes,
        config.retentionBytes(),
        maxBytes);
    return new MemberConfig(
        config.group(),
        config.name(),
        config.host(),
        config.bindAddress(),
        config.advertisedAddress(),
        config.seeds(),
        config.modules(),
        config.credentials(),
        config.sendBufferBytes(),
        retentionBytes,
        config.dataDirectory(),
        config.archiveMembers(),
        config.snapshotIntervalBytes(),
        config.historyBytes(),
        config.historyAge(),
        config.compression(),
        config.sharedMemoryDirectory(),
        config.batchInterval(),
        config.learnedSeeds(),
        config.allowsVolatileDataDirectory(),
        config.zone(),
        config.previousMembership());
  }
}
