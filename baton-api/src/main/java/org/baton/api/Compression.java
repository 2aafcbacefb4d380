package org.baton.api;

/**
 * How a member compresses the blocks that it writes. Every member reads every kind, so the setting
 * may differ within a group. Traffic that does not shrink is sent as it is.
 */
public enum Compression {
  // The ordinals are part of the wire format.
  NONE,
  /**
   * For a group that is short of CPU rather than bandwidth. See journal/decisions/compression.md.
   */
  LZ4,
  /** Zstandard at level 1. */
  ZSTD
}
