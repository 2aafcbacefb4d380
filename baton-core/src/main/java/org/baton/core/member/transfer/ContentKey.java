package org.baton.core.member.transfer;

/** Names what a download requests. */
sealed interface ContentKey {
  /** The jar with this SHA-256, which is equal on every source. */
  record Jar(String hash) implements ContentKey {}

  /** Any snapshot that includes {@code minSlot}. The first chunk names the one that was chosen. */
  record AnySnapshot(long minSlot) implements ContentKey {}

  /** What one source has produced for an {@link AnySnapshot} or a {@link File}. */
  record Export(long id) implements ContentKey {}

  /** A file of a {@link FileTransfer}. */
  record File(String encodedId) implements ContentKey {}
}
