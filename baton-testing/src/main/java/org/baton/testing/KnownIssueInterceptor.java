package org.baton.testing;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

final class KnownIssueInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    expectFailure(
        requireNonNull(method.getExecutable().getAnnotation(KnownIssue.class)), invocation);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  static void expectFailure(KnownIssue issue, Invocation<@Nullable Void> test) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError error) {
      String message = String.valueOf(error.getMessage()).strip().replaceAll("\\s+", " ");
      if (message.matches(issue.failure())) {
        throw new TestAbortedException(issue.value(), error);
      }
      throw new AssertionError(
          "expected a failure that matches <%s>, but got <%s>".formatted(issue.failure(), message),
          error);
    }
    throw new AssertionError("the test passes; remove the known issue " + issue.value());
  }
}
