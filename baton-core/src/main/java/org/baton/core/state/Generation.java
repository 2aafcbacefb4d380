package org.baton.core.state;

/**
 * Identifies one sequence of slots. The number alone does not: every group starts with 1, and a
 * group that returns to a backup uses its later numbers again.
 *
 * @param founderId the member that started it, or 0 if its archives have a format before 4
 */
public record Generation(long number, long founderId) {}
