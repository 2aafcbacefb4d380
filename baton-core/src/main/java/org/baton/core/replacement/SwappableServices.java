package org.baton.core.replacement;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.stack.Supervisor;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.TotalOrder;
import org.baton.spi.service.Transport;
import org.baton.spi.service.VoteLog;

/** Maps module kinds to services, and starts their modules. */
public final class SwappableServices {
  private static final int MAX_REASON_LENGTH = 400;

  private static final List<Service<?, ?, ?>> COMMON_SERVICES =
      List.of(Clock.SERVICE, Randomness.SERVICE, Transport.SERVICE, FailureDetector.SERVICE);

  private SwappableServices() {}

  public static Service<?, ?, ?> getService(ModuleKind kind) {
    return switch (kind) {
      case FAILURE_DETECTOR -> FailureDetector.SERVICE;
      case RELIABLE_MULTICAST -> ReliableMulticast.SERVICE;
      case TOTAL_ORDER -> TotalOrder.SERVICE;
    };
  }

  /** Confines a module to the common services and to those of its kind, in a trial too. */
  static Supervisor createSupervisor(ModuleKind kind, Consumer<Throwable> faultHandler) {
    List<Service<?, ?, ?>> ownServices =
        switch (kind) {
          case FAILURE_DETECTOR -> List.of();
          case RELIABLE_MULTICAST -> List.of(ReliableMulticast.SERVICE, BlockStore.SERVICE);
          case TOTAL_ORDER -> List.of(TotalOrder.SERVICE, VoteLog.SERVICE);
        };
    return new Supervisor() {
      @Override
      public void onFault(Throwable cause) {
        faultHandler.accept(cause);
      }

      @Override
      public boolean permits(Service<?, ?, ?> service) {
        return COMMON_SERVICES.contains(service) || ownServices.contains(service);
      }
    };
  }

  /** Returns the function that constructs an instance, and refuses parameters that it ignores. */
  static Function<ModuleContext, ProtocolModule> bindConstructor(
      ModuleFactory factory, ModuleSpec spec, Roster roster) {
    return context -> {
      Parameters parameters = new Parameters(spec.parameters());
      ProtocolModule module = factory.create(context, roster, parameters);
      parameters.requireAllRead();
      return module;
    };
  }

  /** Describes a fault for the swap history. */
  static String describeFault(Peer member, Throwable cause) {
    boolean selfExplanatory =
        cause instanceof ContractViolation || cause instanceof IllegalArgumentException;
    return describeFault(
        member, selfExplanatory ? String.valueOf(cause.getMessage()) : cause.toString());
  }

  /** Bounds the length, because the description is ordered and retained on every member. */
  static String describeFault(Peer member, String cause) {
    return "on " + member + ": " + cause.substring(0, Math.min(cause.length(), MAX_REASON_LENGTH));
  }
}
