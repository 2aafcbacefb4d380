package org.baton.core.member.diagnostics;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.MessageTracer;
import org.baton.core.latency.RecentLatency;
import org.baton.core.latency.Stage;
import org.baton.core.member.service.OwnNode;
import org.baton.core.service.NodeRequest;
import org.baton.core.state.Membership;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/** Once a second, tells the node this member's latencies of the last three, unless it has none. */
final class LatencyReporter {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int INTERVAL_COUNT = 3;

  private final long memberId;
  private final MessageTracer tracer;
  private final OwnNode node;
  private final Timer timer;
  private final ArrayDeque<Map<Stage, LatencyHistogram>> histograms =
      new ArrayDeque<>(List.of(Map.of()));
  private int nodeMemberCount = 1;

  LatencyReporter(ModuleContext context, LocalMember local) {
    this.memberId = local.self().id();
    this.tracer = local.tracer();
    this.node = context.require(OwnNode.SERVICE);
    this.timer = new Timer(context, this::reportLatencies);
  }

  void updateMembership(Membership membership) {
    membership.nodes().stream()
        .filter(it -> it.contains(memberId))
        .forEach(it -> nodeMemberCount = it.listMemberIds().size());
    timer.scheduleIfIdle(INTERVAL_NANOS);
  }

  private void reportLatencies() {
    tracer.adjustSampling(nodeMemberCount);
    histograms.add(tracer.getHistograms());
    var start =
        histograms.size() > INTERVAL_COUNT ? histograms.removeFirst() : histograms.getFirst();
    Map<Stage, RecentLatency> latencies = RecentLatency.summarize(start, histograms.getLast());
    if (!latencies.isEmpty()) {
      node.submit(new NodeRequest.ReportLatencies(latencies));
    }
    timer.schedule(INTERVAL_NANOS);
  }
}
