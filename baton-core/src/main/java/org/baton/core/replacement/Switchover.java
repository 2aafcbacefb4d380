package org.baton.core.replacement;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.Set;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.state.Membership;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Turn;
import org.baton.spi.service.VoteLog;
import org.jspecify.annotations.Nullable;

/**
 * The interceptors that make a change of provider invisible to both sides of a service, so that no
 * module contains code for swaps.
 */
final class Switchover {
  private final VoteLog log;
  private final Set<Peer> suspects = new LinkedHashSet<>();
  private @Nullable TotalOrder order;
  private FailureDetector.@Nullable Events detectorEvents;
  private @Nullable Turn lastTurn;

  Switchover(FixedModuleContext context) {
    this.log = context.require(VoteLog.SERVICE);
    context.interceptRequests(TotalOrder.SERVICE, this::interceptOrder);
    context.interceptNotifications(FailureDetector.SERVICE, this::interceptDetector);
  }

  /** Transfers what the previous provider left open to its successor. */
  void onProviderReplaced(ModuleKind kind) {
    if (kind == ModuleKind.TOTAL_ORDER && lastTurn != null && log.isOpen(lastTurn)) {
      requireNonNull(order).order(lastTurn);
    } else if (kind == ModuleKind.FAILURE_DETECTOR) {
      suspects.forEach(requireNonNull(detectorEvents)::onTrust);
      suspects.clear();
    }
  }

  private TotalOrder interceptOrder(TotalOrder next) {
    order = next;
    return turn -> {
      lastTurn = turn;
      next.order(turn);
    };
  }

  /** Also drops repetitions, so subscribers see only changes. */
  private FailureDetector.Events interceptDetector(FailureDetector.Events next) {
    detectorEvents = next;
    return new FailureDetector.Events() {
      @Override
      public void onSuspect(Peer member) {
        if (suspects.size() < Membership.MAX_MEMBERS && suspects.add(member)) {
          next.onSuspect(member);
        }
      }

      @Override
      public void onTrust(Peer member) {
        if (suspects.remove(member)) {
          next.onTrust(member);
        }
      }
    };
  }
}
