package org.baton.core.service;

import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.latency.RecentLatency;
import org.baton.core.latency.Stage;
import org.baton.core.state.Command;
import org.baton.core.state.Joiner;
import org.baton.core.state.SyncReport;
import org.baton.spi.codec.Since;

/** A message from a member to its node. It may be lost, so its sender repeats it. */
public sealed interface NodeRequest {
  /** Asks the node to send {@code command} to the proposer. */
  record Submit(Command command) implements NodeRequest {}

  /** Asks for a {@link StreamRecord.BarrierExecuted} with {@code sequence}. */
  @Since(2)
  record RequestBarrier(long sequence) implements NodeRequest {}

  /** The member's archive has changed, or a heartbeat interval has passed. */
  record ReportSync(SyncReport report) implements NodeRequest {}

  /** The member's latencies in the last few seconds. */
  record ReportLatencies(Map<Stage, RecentLatency> latencies) implements NodeRequest {}

  /** A joiner has applied to a member of the leading node. See {@link NodeChoice}. */
  record Admit(Joiner joiner, @Since(3) List<Long> unusableNodeIds) implements NodeRequest {}

  /** The delegate of another node has mistaken this member for its node's delegate. */
  record Redirect(DelegateAddress sender) implements NodeRequest {}

  /** The member's {@link MemberReport.Details} have changed. */
  record ReportChanged() implements NodeRequest {}

  /** The member has received {@code notice} from a member of {@code sourceNode}. */
  record ApplyRemoval(Peer sourceNode, RemovalNotice notice) implements NodeRequest {}
}
