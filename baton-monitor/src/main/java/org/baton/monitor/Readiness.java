package org.baton.monitor;

import java.util.Optional;
import org.baton.core.member.diagnostics.Stall;
import org.baton.core.node.health.MemberHealth;
import org.baton.runtime.admin.MemberReport;

/** A member is ready if it is caught up, in a majority that accepts messages. */
final class Readiness {
  private Readiness() {}

  /** Returns why the member is not ready, or empty if it is. */
  static Optional<String> findUnreadyCause(MemberReport report) {
    if (report.status().view().id() == 0
        || !report.status().view().members().contains(report.member())) {
      return Optional.of("the member has not joined");
    }
    if (!report.status().hasMajority()) {
      return Optional.of("the member cannot reach a majority");
    }
    if (report.diagnostics().stall().isPresent()) {
      return report.diagnostics().stall().map(Stall::formatDescription);
    }
    MemberHealth health = report.diagnostics().findHealth(report.member()).orElse(null);
    if (health == null) {
      return Optional.of("no coordinator answered");
    }
    return switch (health.state()) {
      case HEALTHY, SUSPECTED -> Optional.empty();
      case LEAVING -> Optional.of("the member is leaving");
      case LAGGING -> Optional.of("the member lags by " + health.lagMillis() + " ms");
      case UNRESPONSIVE -> Optional.of("the member has missed a coordinator's ping");
    };
  }
}
