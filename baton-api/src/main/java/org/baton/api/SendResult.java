package org.baton.api;

/** The result of a multicast. */
public sealed interface SendResult {
  /** Every surviving member delivers the message. With an archive, it survives power loss. */
  record Accepted(MessageId id) implements SendResult {}

  /** No member delivers the message. Sending it again cannot duplicate it. */
  record Refused(Refusal reason) implements SendResult {}

  /**
   * The sender terminated first. The message is delivered everywhere or nowhere; call {@link
   * Member#resolve} after rejoining, because sending it again could duplicate it.
   */
  record Unknown(MessageId id) implements SendResult {}
}
