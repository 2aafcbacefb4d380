package org.baton.checker;

import java.util.List;

/**
 * The result of checking one invariant.
 *
 * @param checkedCount the number of cases to which the invariant applied
 * @param violations descriptions of the first violations
 * @param notes cases that the histories were insufficient to decide
 */
public record InvariantResult(
    long checkedCount, long violationCount, List<String> violations, List<String> notes) {
  public boolean passed() {
    return violationCount == 0;
  }
}
