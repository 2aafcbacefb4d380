package org.baton.runtime.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.baton.api.NameException;
import org.baton.api.NameException.Reason;
import org.baton.api.NamedSender;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameRetirementTest {
  @ParameterizedTest
  @CsvSource({
    "false, NOT_JOINED, true",
    "false, NO_MAJORITY, true",
    "false, FENCED, true",
    "false, TERMINATED, false",
    "true, FENCED, true",
    "true, NO_MAJORITY, false",
    "true, UNKNOWN, false",
    "true, TERMINATED, false"
  })
  void onlyAFailureWithoutEffectIsARefusal(boolean wasOpened, Reason reason, boolean isRefusal) {
    var error = new NameException(reason, "cause");

    CompletableFuture<AdminMessage> reply =
        NameRetirement.retireName(
            wasOpened ? completedFuture(createFailingSender(error)) : failedFuture(error));

    if (isRefusal) {
      assertThat(reply).isCompletedWithValue(new AdminMessage.Refused("cause"));
    } else {
      assertThat(reply.exceptionNow()).isSameAs(error);
    }
  }

  private static NamedSender createFailingSender(NameException error) {
    return (NamedSender)
        Proxy.newProxyInstance(
            NamedSender.class.getClassLoader(),
            new Class<?>[] {NamedSender.class},
            (_, _, _) -> failedFuture(error));
  }
}
