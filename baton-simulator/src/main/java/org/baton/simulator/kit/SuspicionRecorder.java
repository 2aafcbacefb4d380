package org.baton.simulator.kit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.FailureDetector;

/** A factory that records whom the latest instance on each member suspects, if it is a detector. */
final class SuspicionRecorder extends ForwardingFactory {
  private final Map<Peer, Set<Peer>> suspectsByObserver = new HashMap<>();
  private final List<String> suspicions = new ArrayList<>();

  SuspicionRecorder(ModuleFactory factory) {
    super(factory);
  }

  Set<Peer> getSuspects(Peer observer) {
    return suspectsByObserver.getOrDefault(observer, Set.of());
  }

  /** Describes each suspicion that was raised since the previous call. */
  List<String> takeSuspicions() {
    List<String> taken = List.copyOf(suspicions);
    suspicions.clear();
    return taken;
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    Set<Peer> suspects = new HashSet<>();
    suspectsByObserver.put(roster.getSelf(), suspects);
    ModuleContext recordingContext =
        new ForwardingContext(context) {
          @Override
          public <N> N getNotifier(Service<?, ?, N> service) {
            N notifier = super.getNotifier(service);
            return notifier instanceof FailureDetector.Events events
                ? service
                    .notifications()
                    .cast(new RecordingEvents(roster.getSelf(), suspects, events))
                : notifier;
          }
        };
    return super.create(recordingContext, roster, parameters);
  }

  private final class RecordingEvents implements FailureDetector.Events {
    private final Peer observer;
    private final Set<Peer> suspects;
    private final FailureDetector.Events next;

    RecordingEvents(Peer observer, Set<Peer> suspects, FailureDetector.Events next) {
      this.observer = observer;
      this.suspects = suspects;
      this.next = next;
    }

    @Override
    public void onSuspect(Peer member) {
      if (suspects.add(member)) {
        suspicions.add(observer + " suspected " + member);
      }
      next.onSuspect(member);
    }

    @Override
    public void onTrust(Peer member) {
      suspects.remove(member);
      next.onTrust(member);
    }
  }
}
