package org.baton.core.replacement;

import java.util.function.Function;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.spi.ContractViolation;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.TotalOrder;

/** Maps module kinds to services, and starts their modules. */
public final class SwappableServices {
  private static final int MAX_REASON_LENGTH = 400;

  private SwappableServices() {}

  public static Service<?, ?, ?> getService(ModuleKind kind) {
    return switch (kind) {
      case FAILURE_DETECTOR -> FailureDetector.SERVICE;
      case RELIABLE_MULTICAST -> ReliableMulticast.SERVICE;
      case TOTAL_ORDER -> TotalOrder.SERVICE;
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
