package org.baton.runtime.admin;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.baton.api.NameException;
import org.baton.api.NameException.Reason;
import org.baton.api.NamedSender;

/** Retires a name for an operator, and tells a request without effect from an unconfirmed one. */
final class NameRetirement {
  private NameRetirement() {}

  /** The result fails if the name may be retired, or may be left without a running owner. */
  static CompletableFuture<AdminMessage> retireName(CompletableFuture<NamedSender> opening) {
    return opening
        .thenCompose(
            sender ->
                sender
                    .retire()
                    .<AdminMessage>thenApply(
                        _ -> new AdminMessage.NameRetired(sender.getAcceptedNumber())))
        .exceptionallyCompose(
            failure ->
                failure instanceof CompletionException
                        && failure.getCause() instanceof NameException error
                        && hasNoEffect(error.getReason(), !opening.isCompletedExceptionally())
                    ? CompletableFuture.completedFuture(
                        new AdminMessage.Refused(String.valueOf(error.getMessage())))
                    : CompletableFuture.failedFuture(failure));
  }

  /** A newer owner would have fenced the previous one without this request too. */
  private static boolean hasNoEffect(Reason reason, boolean wasOpened) {
    return reason == Reason.FENCED || (!wasOpened && reason != Reason.TERMINATED);
  }
}
