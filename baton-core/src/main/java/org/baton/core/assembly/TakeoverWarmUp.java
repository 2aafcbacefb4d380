package org.baton.core.assembly;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.credit.SendCredit;
import org.baton.core.memory.InProcessNode;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.core.node.stream.NodeLog;
import org.baton.core.service.DelegatePort;
import org.baton.core.service.MemberReport;
import org.baton.core.service.ModuleLibrary;
import org.baton.core.slot.EpochStart;
import org.baton.core.stack.HandlerGuard;
import org.baton.core.state.SwapProposal;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;

/**
 * Loads, generates and links the code of a takeover, which a follower would otherwise do while its
 * node waits. A throwaway node in the heap gets two terms. It starts no swappable module, and its
 * frames are never flushed. See journal/decisions/takeover.md.
 */
public final class TakeoverWarmUp {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int TURN_COUNT = 4;

  private TakeoverWarmUp() {}

  /** Blocks, and may run on any thread. */
  public static void run(LocalMember member, Supplier<MemberReport> report) {
    Peer self = member.self();
    var local =
        new LocalMember(
            self, member.config(), member.hasState(), member.platform(), new Counters());
    var port =
        new DelegatePort(
            self.id(), report, () -> null, SendCredit.INITIAL_CREDIT, EmptyLibrary::new);
    var heap = new InProcessNode(CHUNK_BYTES, null, () -> 0);
    try (NodeMemory memory = heap.attach(self.id(), self.id(), InProcessNode.NodeThread.NONE);
        NodeMemory _ = heap.attach(self.id(), ~self.id(), InProcessNode.NodeThread.NONE)) {
      runTerm(
          local,
          port,
          memory,
          node -> node.enter(EpochStart.found(self, local.config().modules())));
      runTerm(local, port, memory, NodeStack::recover);
    }
  }

  private static void runTerm(
      LocalMember local, DelegatePort port, NodeMemory memory, Consumer<NodeStack> start) {
    try (LogWriter writer = requireNonNull(memory.tryTakeOver(memory.getState().term()))) {
      NodeLog log = new NodeLog(memory, writer, local.counters());
      NodeStack node = new NodeStack(local, port, log, new HandlerGuard());
      start.accept(node);
      for (int turn = 0; turn < TURN_COUNT; turn++) {
        node.runOnce();
        log.commit();
      }
      node.stop();
      node.releaseBlocks();
    }
  }

  private static final class EmptyLibrary implements ProtocolModule, ModuleLibrary {
    EmptyLibrary(ModuleContext context) {
      context.provide(ModuleLibrary.SERVICE, this);
    }

    @Override
    public void load(ModuleSpec spec, Listener<ModuleLibrary.Results> listener) {}

    @Override
    public void reload(ModuleSpec spec, Listener<ModuleLibrary.Results> listener) {}

    @Override
    public void authorize(SwapProposal proposal, Listener<ModuleLibrary.Results> listener) {}
  }
}
