package org.baton.api;

/** The failure of {@link Member#readBarrier}. The application's state may be stale. */
public final class ReadBarrierException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final Refusal reason;

  public ReadBarrierException(Refusal reason, String detail) {
    super(detail);
    this.reason = reason;
  }

  /** Returns {@code NO_MAJORITY}, {@code NOT_JOINED} or {@code TERMINATED}. */
  public Refusal getReason() {
    return reason;
  }
}
