package org.baton.api;

/** The result of {@link NamedSender#send}. */
public sealed interface NamedSendResult {
  /** Every surviving member delivers the message. With an archive, it survives power loss. */
  record Accepted(long number) implements NamedSendResult {}

  /** The name has an accepted message with this number or a higher one. Nothing is delivered. */
  record Repeated(long number) implements NamedSendResult {}

  /** No member delivers the message of this send. */
  record Refused(long number, Refusal reason) implements NamedSendResult {}

  /**
   * The member terminated first, or lagged while the name changed its owner repeatedly. The name's
   * next owner can send the message again, without a risk of doubling it.
   */
  record Unknown(long number) implements NamedSendResult {}
}
