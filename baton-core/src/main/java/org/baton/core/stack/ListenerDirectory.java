package org.baton.core.stack;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import org.baton.spi.Listener;
import org.jspecify.annotations.Nullable;

/** Finds the handler that a listener names, and holds replies to modules that have yet to start. */
final class ListenerDirectory {
  static final int MAX_WAITING_REPLIES = 1 << 12;

  private record WaitingReply(long moduleId, Call call) {}

  private final LongObjectHashMap<InstalledModule> modules = new LongObjectHashMap<>();
  private final ArrayDeque<WaitingReply> waitingReplies = new ArrayDeque<>();
  private long highestModuleId;

  void register(InstalledModule module) {
    if (modules.putIfAbsent(module.getId(), module) != null) {
      throw new IllegalStateException("module id " + module.getId() + " is already in use");
    }
    highestModuleId = Math.max(highestModuleId, module.getId());
  }

  @Nullable InstalledModule unregister(long moduleId) {
    return modules.remove(moduleId);
  }

  @Nullable InstalledModule findModule(long moduleId) {
    return modules.get(moduleId);
  }

  boolean contains(long moduleId) {
    return modules.containsKey(moduleId);
  }

  Collection<InstalledModule> getModules() {
    return modules.values();
  }

  /** Returns the endpoint for replies of type {@code replyType} to {@code listener}. */
  Endpoint getEndpoint(Listener<?> listener, Class<?> replyType) {
    return call -> {
      InstalledModule module = modules.get(listener.moduleId());
      if (module != null && module.isActive()) {
        Handler handler = module.findListener(listener.index(), replyType);
        if (handler == null) {
          call.discard();
        }
        return handler;
      }
      if (isPending(listener.moduleId())) {
        hold(new WaitingReply(listener.moduleId(), call));
      } else {
        call.discard();
      }
      return null;
    };
  }

  /** Removes the replies that no longer wait for a module to start, and returns them in order. */
  ArrayDeque<Call> takeRoutableReplies() {
    ArrayDeque<Call> calls = new ArrayDeque<>();
    for (int remaining = waitingReplies.size(); remaining > 0; remaining--) {
      WaitingReply reply = waitingReplies.remove();
      if (isPending(reply.moduleId())) {
        waitingReplies.add(reply);
      } else {
        calls.add(reply.call());
      }
    }
    return calls;
  }

  void discardWaitingReplies() {
    waitingReplies.forEach(reply -> reply.call().discard());
    waitingReplies.clear();
  }

  /** Module ids increase, so an absent id below the highest belongs to a retired module. */
  private boolean isPending(long moduleId) {
    InstalledModule module = modules.get(moduleId);
    return module == null ? moduleId > highestModuleId : !module.isActive();
  }

  /** Such replies come from other members, whose messages may be lost in any case. */
  private void hold(WaitingReply reply) {
    if (waitingReplies.size() == MAX_WAITING_REPLIES) {
      waitingReplies.remove().call().discard();
    }
    waitingReplies.add(reply);
  }
}
