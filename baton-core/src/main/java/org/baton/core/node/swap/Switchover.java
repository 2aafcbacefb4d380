package org.baton.core.node.swap;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.ModuleKind;
import org.baton.core.service.Group;
import org.baton.core.service.Leaves;
import org.baton.core.service.Suspicions;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.state.GroupState;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.Cut;
import org.baton.spi.service.ReliableMulticast;
import org.jspecify.annotations.Nullable;

/**
 * The interceptors that make a change of provider invisible to both sides of a service, so that no
 * module contains code for swaps.
 */
final class Switchover implements Group.Events {
  private final List<BlockHeader> unreleasedBlocks = new ArrayList<>();
  private final Suspicions suspicions;
  private final ReliableMulticast multicast;
  private @Nullable Roster routingRoster;
  private @Nullable Agreement order;
  private @Nullable Roster roster;
  private long orderInstanceId;

  Switchover(FixedModuleContext context) {
    this.suspicions = context.require(Suspicions.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    context.subscribe(Leaves.SERVICE, (updated, _) -> routingRoster = updated);
    context.subscribe(Group.SERVICE, this);
    context.interceptRequests(Agreement.SERVICE, this::interceptOrder);
  }

  /** Transfers what the previous provider left open to its successor. */
  void onProviderReplaced(ModuleKind kind) {
    if (kind == ModuleKind.TOTAL_ORDER) {
      unreleasedBlocks.forEach(requireNonNull(order)::offerBlock);
    } else if (kind == ModuleKind.FAILURE_DETECTOR) {
      suspicions.resetDetector();
    } else if (routingRoster != null) {
      multicast.updateRoles(routingRoster);
    }
  }

  /** A new instance trusts every node. */
  void onModulesLaunched(ModuleKind kind) {
    if (kind != ModuleKind.FAILURE_DETECTOR) {
      suspicions.repeatSuspicions();
    }
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    long instanceId = state.deployment().getInstallation(ModuleKind.TOTAL_ORDER).instanceId();
    if (newRoster != roster && instanceId == orderInstanceId) {
      requireNonNull(order).updateRoles(newRoster);
    }
    roster = newRoster;
    orderInstanceId = instanceId;
    unreleasedBlocks.removeIf(block -> !isWrittenByVoter(block));
  }

  private boolean isWrittenByVoter(BlockHeader block) {
    return requireNonNull(roster).isVoter(block.getId().writerId());
  }

  private Agreement interceptOrder(Agreement next) {
    order = next;
    return new Agreement() {
      @Override
      public void offerBlock(BlockHeader block) {
        if (isWrittenByVoter(block)) {
          unreleasedBlocks.add(block);
          next.offerBlock(block);
        }
      }

      @Override
      public void releaseBlocks(Cut cut) {
        unreleasedBlocks.removeIf(block -> cut.contains(block.getId()));
        next.releaseBlocks(cut);
      }
    };
  }
}
