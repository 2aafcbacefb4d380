package org.baton.core.node.swap;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.node.compose.LoadedPart;
import org.baton.core.node.relay.LogSettings;
import org.baton.core.platform.ModuleLoader;
import org.baton.core.stack.Supervisor;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.ModuleServices;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Transport;
import org.baton.spi.service.WallClock;

/** Maps module kinds to services, and starts their modules. */
public final class SwappableServices {
  private static final int MAX_REASON_LENGTH = 400;

  /** The messages of these exceptions explain themselves. */
  private static final Pattern REDUNDANT_CLASS_NAME =
      Pattern.compile("^[a-z.]+\\.(ContractViolation|IllegalArgumentException): ");

  private static final List<Service<?, ?, ?>> COMMON_SERVICES =
      List.of(
          Clock.SERVICE,
          WallClock.SERVICE,
          Randomness.SERVICE,
          Transport.SERVICE,
          FailureDetector.SERVICE);

  private SwappableServices() {}

  public static Service<?, ?, ?> getService(ModuleKind kind) {
    return switch (kind) {
      case FAILURE_DETECTOR -> FailureDetector.SERVICE;
      case RELIABLE_MULTICAST -> ReliableMulticast.SERVICE;
      case TOTAL_ORDER -> Agreement.SERVICE;
    };
  }

  /**
   * Confines a module to the common services, those of its kind and its {@code bridgedServices}, in
   * a trial too.
   */
  static Supervisor createSupervisor(
      ModuleKind kind,
      ModuleServices.Role role,
      List<Service<?, ?, ?>> bridgedServices,
      Consumer<Throwable> faultHandler) {
    List<Service<?, ?, ?>> ownServices =
        switch (kind) {
          case FAILURE_DETECTOR -> List.of();
          case RELIABLE_MULTICAST -> List.of(ReliableMulticast.SERVICE, BlockStore.SERVICE);
          case TOTAL_ORDER -> List.of(Agreement.SERVICE);
        };
    return new Supervisor() {
      @Override
      public void onFault(Throwable cause) {
        faultHandler.accept(cause);
      }

      @Override
      public boolean permits(Service<?, ?, ?> service) {
        return COMMON_SERVICES.contains(service)
            || ownServices.contains(service)
            || bridgedServices.contains(service);
      }

      @Override
      public boolean permitsInterception(Service<?, ?, ?> service) {
        return role == ModuleServices.Role.INTERCEPTOR
            && (service.equals(getService(kind)) || bridgedServices.contains(service));
      }
    };
  }

  /** Returns the constructor of an instance that runs apart from the other modules of its kind. */
  public static Function<ModuleContext, ProtocolModule> bindConstructor(
      ModuleFactory factory, ModuleSpec spec, Roster roster) {
    try {
      return bindConstructor(LoadedPart.of(factory), spec, roster, 0, () -> {});
    } catch (ModuleLoader.Refused e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /**
   * Returns the function that constructs an instance, and refuses parameters that it ignores.
   *
   * @param onFixedRoles runs for a multicast instance that does not accept new roles
   */
  static Function<ModuleContext, ProtocolModule> bindConstructor(
      LoadedPart part, ModuleSpec spec, Roster roster, long mainId, Runnable onFixedRoles) {
    boolean isMain = part.services().role() == ModuleServices.Role.MAIN;
    return stackContext -> {
      ModuleContext context = part.wrapContext(stackContext, mainId);
      if (isMain && spec.kind() == ModuleKind.RELIABLE_MULTICAST) {
        context = new MulticastContext(context, roster, onFixedRoles);
      }
      Parameters parameters = new Parameters(spec.parameters());
      ProtocolModule module = part.factory().create(context, roster, parameters);
      if (isMain && spec.kind() == ModuleKind.TOTAL_ORDER) {
        // Validates the log's parameters, and marks them as read.
        LogSettings.read(parameters);
      }
      parameters.requireAllRead();
      return module;
    };
  }

  /** Describes a fault for the swap history. */
  static String describeFault(Peer member, String prefix, Throwable cause) {
    return describeFault(
        member, prefix + REDUNDANT_CLASS_NAME.matcher(cause.toString()).replaceFirst(""));
  }

  /** Bounds the length, because the description is ordered and retained on every member. */
  public static String describeFault(Peer member, String cause) {
    return "on " + member + ": " + cause.substring(0, Math.min(cause.length(), MAX_REASON_LENGTH));
  }
}
