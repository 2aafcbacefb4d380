package org.baton.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class KnownIssueTest {
  @KnownIssue(value = "O1: a late removal", failure = "removed after \\d+ ms")
  void failWithLateRemoval() {
    throw new AssertionError("\nremoved after\n  5031 ms");
  }

  @Test
  void expectedFailureSkipsTheTest() {
    assertThatResultOf(this::failWithLateRemoval).isInstanceOf(TestAbortedException.class);
  }

  @Test
  void additionalFailureFailsTheTest() {
    assertThatResultOf(
            () -> {
              throw new AssertionError("removed after 5031 ms, and a message was lost");
            })
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("a message was lost");
  }

  @Test
  void exceptionFailsTheTest() {
    assertThatResultOf(
            () -> {
              throw new IllegalStateException("removed after 5031 ms");
            })
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void passingFailsTheTest() {
    assertThatResultOf(() -> {}).isInstanceOf(AssertionError.class).hasMessageContaining("O1");
  }

  private static AbstractThrowableAssert<?, ?> assertThatResultOf(Executable test) {
    return assertThatThrownBy(
        () ->
            KnownIssueInterceptor.expectFailure(
                KnownIssueTest.class
                    .getDeclaredMethod("failWithLateRemoval")
                    .getAnnotation(KnownIssue.class),
                () -> {
                  test.execute();
                  return null;
                }));
  }
}
