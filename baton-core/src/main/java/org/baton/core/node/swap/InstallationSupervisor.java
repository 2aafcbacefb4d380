package org.baton.core.node.swap;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import org.baton.core.service.ModuleFault;
import org.baton.core.stack.HandlerTimeBudget;
import org.baton.core.state.Installation;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** The faults and the handler time of one installation on this member, over all its instances. */
final class InstallationSupervisor {
  private static final long FIRST_RESTART_DELAY_NANOS = SECONDS.toNanos(1);

  /** Steep, because each restart of a module that gets stuck may cost a thread. */
  private static final int RESTART_DELAY_FACTOR = 8;

  /** A fault is forgotten once the restarted module has run for this long. */
  private static final long FAULT_EXPIRY_NANOS = HOURS.toNanos(1);

  private long installationId;
  private final Clock clock;
  private final HandlerTimeBudget.Account timeAccount = new HandlerTimeBudget.Account();
  private @Nullable String faultReason;
  private long restartDelayNanos;
  private long restartNanos;
  private long lastInstanceId;
  private boolean stopped;

  InstallationSupervisor(long installationId, Clock clock) {
    this.installationId = installationId;
    this.clock = clock;
  }

  /**
   * Tells whether this supervises {@code installation}. It follows a swap of components, because
   * the main instance continues. That swap clears the faults, but a stopped instance stays stopped.
   */
  boolean follow(Installation installation) {
    if (installation.installationId() != installationId
        && installation.instanceId() == lastInstanceId) {
      installationId = installation.installationId();
      faultReason = null;
      restartNanos = clock.getNanos();
    }
    return installation.installationId() == installationId;
  }

  HandlerTimeBudget.Account getTimeAccount() {
    return timeAccount;
  }

  /** Tells whether no instance has started since the last fault. */
  boolean isStopped() {
    return stopped;
  }

  /** A failed instance never starts again, because its peers rely on the state that it lost. */
  boolean canStart(long instanceId) {
    return isRestartDue() && instanceId != lastInstanceId;
  }

  /** Tells whether only the replacement of {@code instanceId} can start the module again. */
  boolean needsNewInstance(long instanceId) {
    return stopped && isRestartDue() && instanceId == lastInstanceId;
  }

  void recordStart(long instanceId) {
    if (lastInstanceId == 0) {
      // Only a load can fail before the first start, and that says nothing about the module.
      faultReason = null;
    }
    lastInstanceId = instanceId;
    stopped = false;
  }

  void recordFault(String reason) {
    if (isRestartDue()) {
      restartDelayNanos =
          findFault().isPresent()
              ? RESTART_DELAY_FACTOR * restartDelayNanos
              : FIRST_RESTART_DELAY_NANOS;
      restartNanos = clock.getNanos() + restartDelayNanos;
      faultReason = reason;
      stopped = true;
    }
  }

  Optional<ModuleFault> findFault() {
    return Optional.ofNullable(faultReason)
        .filter(_ -> stopped || clock.getNanos() - restartNanos < FAULT_EXPIRY_NANOS)
        .map(reason -> new ModuleFault(installationId, stopped, reason));
  }

  private boolean isRestartDue() {
    return clock.getNanos() >= restartNanos;
  }
}
