package org.baton.core.member.history;

/** Why a read of the history has no result. */
public enum HistoryFailure {
  /** Every source has answered, and none has the first entry. */
  NOT_RETAINED,

  /** A source that may have the first entry has failed, or does not answer. */
  UNAVAILABLE
}
