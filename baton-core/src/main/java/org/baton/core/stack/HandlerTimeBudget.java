package org.baton.core.stack;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Reserves half of the protocol thread for the fixed modules.
 *
 * <p>A <b>stall</b> occurs when the time in supervised handlers exceeds all other time by {@link
 * #MAX_EXCESS_NANOS}. All supervised modules are then suspended until the other time has caught up,
 * and the stall is charged to the {@link Account} that used most of it.
 *
 * <p>Long stalls on different members would still expire one election after another. After those, a
 * suspension is <b>extended</b> until the group has no member to remove. See
 * journal/decisions/threads-and-watchdog.md.
 */
public final class HandlerTimeBudget {
  /** The watchdog abandons a longer handler, so any further time was a pause of the process. */
  public static final long MAX_HANDLER_NANOS = MILLISECONDS.toNanos(700);

  /** How often the stack must run during a suspension. */
  static final long POLL_INTERVAL_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();

  private static final long MAX_EXCESS_NANOS = MILLISECONDS.toNanos(100);

  /** Two pauses of the process inside handlers stay below this. */
  private static final long MAX_CHARGED_NANOS = 2 * MAX_HANDLER_NANOS + MAX_EXCESS_NANOS;

  /** Stalls of all modules that add up to this extend a suspension. */
  private static final long EXTENSION_THRESHOLD_NANOS = MILLISECONDS.toNanos(500);

  /** The deadline for the removal of a crashed member. */
  private static final long MAX_EXTENSION_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  /** A charge decreases by 1 ns in this many nanoseconds without an excess or a suspension. */
  private static final int DECAY_DIVISOR = 10;

  /** The handler time of all instances of one installation. */
  public static final class Account {
    /** The handler time since the excess was last 0. */
    private long recentNanos;

    /** The value of {@code idleNanos} at which the charge will have decayed to 0. */
    private long clearedAtIdleNanos;
  }

  private final Account totalAccount = new Account();
  private final List<Account> recentAccounts = new ArrayList<>();
  private @Nullable Account lastChargedAccount;
  private long idleNanosAtLastStall;
  private long updatedNanos;
  private long excessNanos;
  private long extensionNanos;
  private long idleNanos;
  private long untakenHandlerNanos;
  private boolean suspended;

  HandlerTimeBudget(long nowNanos) {
    updatedNanos = nowNanos;
  }

  boolean isSuspended() {
    return suspended;
  }

  /** Tells whether the latest stall is recent, and was not charged to {@code account}. */
  boolean isDelayedByOthers(Account account) {
    return lastChargedAccount != null
        && lastChargedAccount != account
        && idleNanos - idleNanosAtLastStall < MAX_HANDLER_NANOS;
  }

  /** Has no effect before the extension starts, because its cause may be older than the stall. */
  void endExtension() {
    if (excessNanos == 0) {
      extensionNanos = 0;
    }
  }

  /** Returns the handler time since the previous call. */
  long takeHandlerNanos() {
    long handlerNanos = untakenHandlerNanos;
    untakenHandlerNanos = 0;
    return handlerNanos;
  }

  /** No supervised handler ran between the previous call and {@code nowNanos}. */
  void recordOtherTime(long nowNanos) {
    long otherNanos = Math.max(nowNanos - updatedNanos, 0);
    updatedNanos = nowNanos;
    if (suspended) {
      // A pause of the process gives the fixed modules no time.
      otherNanos = Math.min(otherNanos, MAX_EXCESS_NANOS);
    }
    long surplusNanos = Math.max(otherNanos - excessNanos, 0);
    excessNanos = Math.max(excessNanos - otherNanos, 0);
    idleNanos += Math.max(surplusNanos - extensionNanos, 0);
    extensionNanos = Math.max(extensionNanos - surplusNanos, 0);
    if (excessNanos == 0 && extensionNanos == 0) {
      suspended = false;
      recentAccounts.forEach(account -> account.recentNanos = 0);
      recentAccounts.clear();
    }
  }

  /**
   * A handler of {@code account} ran between the previous call and {@code nowNanos}.
   *
   * @return true if the stalls charged to {@code account} exceed their limit
   */
  boolean recordHandlerTime(Account account, long nowNanos) {
    long handlerNanos = Math.min(nowNanos - updatedNanos, MAX_HANDLER_NANOS);
    updatedNanos = nowNanos;
    if (account.recentNanos == 0 && handlerNanos > 0) {
      recentAccounts.add(account);
    }
    account.recentNanos += handlerNanos;
    untakenHandlerNanos += handlerNanos;
    excessNanos += handlerNanos;
    if (excessNanos > MAX_EXCESS_NANOS) {
      suspended = true;
      chargeStall(Collections.max(recentAccounts, Comparator.comparingLong(it -> it.recentNanos)));
    }
    return getChargedNanos(account) > MAX_CHARGED_NANOS;
  }

  private long getChargedNanos(Account account) {
    return Math.max(account.clearedAtIdleNanos - idleNanos, 0) / DECAY_DIVISOR;
  }

  private void chargeStall(Account account) {
    for (Account charged : List.of(account, totalAccount)) {
      charged.clearedAtIdleNanos =
          idleNanos + DECAY_DIVISOR * (getChargedNanos(charged) + excessNanos);
    }
    if (getChargedNanos(totalAccount) >= EXTENSION_THRESHOLD_NANOS) {
      extensionNanos = MAX_EXTENSION_NANOS;
    }
    lastChargedAccount = account;
    idleNanosAtLastStall = idleNanos;
  }
}
