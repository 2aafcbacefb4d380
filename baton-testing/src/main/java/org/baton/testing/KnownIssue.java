package org.baton.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that fails because of a row of docs/known-issues.md. The test counts as skipped if
 * it fails with the expected assertion. It fails the build if it passes, or fails in another way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssueInterceptor.class)
public @interface KnownIssue {
  /** The issue's id, a colon, and what goes wrong. */
  String value();

  /**
   * A regular expression for the whole message of the {@link AssertionError}, in which each
   * sequence of whitespace is one space.
   */
  String failure();
}
