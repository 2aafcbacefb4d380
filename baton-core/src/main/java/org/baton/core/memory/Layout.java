package org.baton.core.memory;

/** The indexes of a region's words, and the addresses in its data area. */
final class Layout {
  private static final int CACHE_LINE_WORDS = 8;

  // The words of the node.
  static final int HEAD = 0;
  static final int DELEGATE_SIGNAL = CACHE_LINE_WORDS;
  static final int RUN_SIGNAL = DELEGATE_SIGNAL + 1;
  static final int SLOT_COUNT = 2 * CACHE_LINE_WORDS;
  static final int ATTACH_COUNT = SLOT_COUNT + 1;
  static final int LOG_CHUNK_COUNT = SLOT_COUNT + 2;
  static final int EXTENSION_CHUNK_COUNT = SLOT_COUNT + 3;
  static final int CACHE_END_PAGE = 3 * CACHE_LINE_WORDS;
  static final int CACHE_REFUSED_SLOT = CACHE_END_PAGE + 1;
  static final int SPOOL_FIRST_ID = CACHE_END_PAGE + 2;
  static final int SPOOL_END_ID = CACHE_END_PAGE + 3;
  static final int SPOOL_SETTLED_SLOT = CACHE_END_PAGE + 4;
  static final int IS_LAGGING = CACHE_END_PAGE + 5;
  static final int CACHE_BATCHES = 4 * CACHE_LINE_WORDS;
  static final int CACHE_BATCH_COUNT = 128;
  static final int CACHE_BATCH_WORDS = 3;
  private static final int NODE_WORDS = CACHE_BATCHES + CACHE_BATCH_COUNT * CACHE_BATCH_WORDS;

  // The words of a slot. A sender writes to the second cache line for each message.
  static final int MEMBER_ID = 0;
  static final int HEARTBEAT = 1;
  static final int REPORT_VERSION = 2;
  static final int RESUME_POSITION = 3;
  static final int BACKLOG_POSITION = 4;
  static final int REMOVED_ID = 5;
  static final int WAKE_UP_TIME = 6;
  static final int IS_DELIVERING = 7;
  static final int RUNS_START = CACHE_LINE_WORDS;
  static final int RUNS_END = RUNS_START + 1;
  static final int REQUESTS_START = RUNS_START + 2;
  static final int REQUESTS_END = RUNS_START + 3;
  static final int WAKE_UP_DELAY = RUNS_START + 4;
  static final int IS_POLLING = RUNS_START + 5;
  static final int IS_TERMINATING = RUNS_START + 6;
  static final int CACHE_DEMAND = RUNS_START + 7;
  static final int PINS = 2 * CACHE_LINE_WORDS;
  static final int STATES = 3 * CACHE_LINE_WORDS;
  static final int STATE_WORDS = CACHE_LINE_WORDS;
  private static final int SLOT_WORDS = STATES + 2 * STATE_WORDS;

  static final int MAX_CHUNK_COUNT = 16_384;
  static final int CHUNK_TAGS = NODE_WORDS + NodeRegion.MAX_SLOT_COUNT * SLOT_WORDS;
  static final int SPOOL_ROWS = CHUNK_TAGS + MAX_CHUNK_COUNT;
  static final int SPOOL_ROW_COUNT = 2048;
  static final int SPOOL_ROW_WORDS = 5;
  static final int WORD_COUNT = SPOOL_ROWS + SPOOL_ROW_COUNT * SPOOL_ROW_WORDS;

  // The data of a slot: its two rings, and two reports.
  static final int ENTRY_HEADER_BYTES = Long.BYTES;
  static final int RING_BYTES = 4 << 20;
  static final int REQUEST_RING_BYTES = RING_BYTES / 8;
  static final int REPORT_ENTRY_BYTES = 32 << 10;
  static final int SLOT_DATA_BYTES = RING_BYTES + 2 * REPORT_ENTRY_BYTES;

  // The cache of history follows the slots.
  static final long CACHE_ADDRESS = (long) NodeRegion.MAX_SLOT_COUNT * SLOT_DATA_BYTES;

  private Layout() {}

  static int getSlotWord(int slotIndex, int field) {
    return NODE_WORDS + slotIndex * SLOT_WORDS + field;
  }

  static long getSlotAddress(int slotIndex) {
    return (long) slotIndex * SLOT_DATA_BYTES;
  }

  static long getChunkAddress(int chunkIndex, int chunkBytes) {
    return CACHE_ADDRESS + NodeCache.CAPACITY_BYTES + (long) chunkIndex * chunkBytes;
  }

  static int getChunkIndex(long address, int chunkBytes) {
    return (int) ((address - getChunkAddress(0, chunkBytes)) / chunkBytes);
  }

  /** Returns the distance from an entry with a body of {@code byteCount} to the next entry. */
  static int getEntryBytes(int byteCount) {
    return ENTRY_HEADER_BYTES + ((byteCount + Long.BYTES - 1) & -Long.BYTES);
  }
}
