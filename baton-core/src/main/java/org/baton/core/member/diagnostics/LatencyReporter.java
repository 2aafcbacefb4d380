package org.baton.core.member.diagnostics;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.baton.core.latency.MessageTracer;
import org.baton.core.state.Membership;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/** Adjusts the sampling of this member's messages once a second. */
final class LatencyReporter {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final long memberId;
  private final MessageTracer tracer;
  private final Timer timer;
  private int nodeMemberCount = 1;

  LatencyReporter(ModuleContext context, LocalMember local) {
    this.memberId = local.self().id();
    this.tracer = local.tracer();
    this.timer = new Timer(context, this::report);
  }

  void updateMembership(Membership membership) {
    membership.nodes().stream()
        .filter(node -> node.contains(memberId))
        .forEach(node -> nodeMemberCount = node.listMemberIds().size());
    timer.scheduleIfIdle(INTERVAL_NANOS);
  }

  private void report() {
    tracer.adjustSampling(nodeMemberCount);
    timer.schedule(INTERVAL_NANOS);
  }
}
