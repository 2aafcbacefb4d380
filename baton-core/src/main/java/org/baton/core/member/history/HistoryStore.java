package org.baton.core.member.history;

import java.io.DataOutputStream;
import java.io.IOException;

/** The part of the history that one member holds. Thread-safe. */
interface HistoryStore {
  /** Writes an {@link EntryBatch}, or returns false if the first entry is missing. Blocks. */
  boolean exportEntries(HistoryRequest.Entries request, DataOutputStream output) throws IOException;
}
