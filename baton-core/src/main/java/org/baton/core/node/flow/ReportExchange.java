package org.baton.core.node.flow;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;

/** Collects the reports that other nodes send through this one. */
final class ReportExchange {
  /** {@code relayed} reports are not relayed again, so an outdated route cannot form a loop. */
  record Reports(List<FlowReport> own, List<FlowReport> relayed) {}

  private final Channel<Reports> channel;
  private final Map<Long, FlowReport> received = new LinkedHashMap<>();
  private boolean isLeader;

  /** {@code onReceived} is told whether a sender waits for credit. */
  ReportExchange(ModuleContext context, Consumer<Boolean> onReceived) {
    channel =
        new Channel<>(
            context,
            ChannelIds.FLOW_REPORTS,
            Reports.class,
            (_, reports) -> {
              boolean hasWaitingSender = addReports(reports.own());
              hasWaitingSender |= isLeader && addReports(reports.relayed());
              onReceived.accept(hasWaitingSender);
            });
  }

  void setLeader(boolean value) {
    isLeader = value;
  }

  /** Returns each member's latest report since the previous call. */
  List<FlowReport> takeReceived() {
    List<FlowReport> reports = List.copyOf(received.values());
    received.clear();
    return reports;
  }

  void sendReports(List<FlowReport> own, Peer destination) {
    if (!own.isEmpty() || !received.isEmpty()) {
      channel.send(destination, new Reports(own, takeReceived()));
    }
  }

  private boolean addReports(List<FlowReport> reports) {
    reports.forEach(report -> received.put(report.memberId(), report));
    return reports.stream().anyMatch(FlowReport::isWaiting);
  }
}
