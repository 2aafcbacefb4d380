package org.baton.scenario.swap;

import java.util.List;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;

/**
 * A module that a group should refuse. No member knows it until a scenario ships it in a jar.
 *
 * <p>With the parameter {@code delegate}, it is that factory's module, but fails to initialize on
 * the members named in {@code failing_members}. Without, it takes requests and does nothing.
 */
public abstract class FaultyFactory implements ModuleFactory {
  static final String NAME = "faulty";
  static final String DELEGATE = "delegate";
  static final String FAILING_MEMBERS = "failing_members";

  private final ModuleKind kind;

  FaultyFactory(ModuleKind kind) {
    this.kind = kind;
  }

  static Class<? extends FaultyFactory> selectClass(ModuleKind kind) {
    return switch (kind) {
      case FAILURE_DETECTOR -> OfFailureDetector.class;
      case RELIABLE_MULTICAST -> OfReliableMulticast.class;
      case TOTAL_ORDER -> OfTotalOrder.class;
    };
  }

  abstract void provideIdleService(ModuleContext context);

  @Override
  public ModuleDescription describe() {
    return new ModuleDescription(kind, NAME, Integer.MAX_VALUE);
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    String memberName = roster.getSelf().name();
    if (List.of(parameters.getString(FAILING_MEMBERS, "").split(",")).contains(memberName)) {
      throw new IllegalStateException("injected initialization failure on " + memberName);
    }
    String delegate = parameters.getString(DELEGATE, "");
    if (delegate.isEmpty()) {
      provideIdleService(context);
      return new ProtocolModule() {};
    }
    try {
      return Class.forName(delegate)
          .asSubclass(ModuleFactory.class)
          .getConstructor()
          .newInstance()
          .create(context, roster, parameters);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("parameter delegate=" + delegate + " is not a factory", e);
    }
  }

  /** Without a delegate, never suspects a member. */
  public static final class OfFailureDetector extends FaultyFactory {
    public OfFailureDetector() {
      super(ModuleKind.FAILURE_DETECTOR);
    }

    @Override
    void provideIdleService(ModuleContext context) {
      context.provide(FailureDetector.SERVICE, (Peer suspect) -> {});
    }
  }

  /** Without a delegate, never routes a run or a block. */
  public static final class OfReliableMulticast extends FaultyFactory {
    public OfReliableMulticast() {
      super(ModuleKind.RELIABLE_MULTICAST);
    }

    @Override
    void provideIdleService(ModuleContext context) {
      context.provide(
          ReliableMulticast.SERVICE,
          new ReliableMulticast() {
            @Override
            public void multicast(Run run) {}

            @Override
            public void disseminate(BlockId block) {}
          });
    }
  }

  /** Creates a {@link SlowSequencer}. */
  public static final class OfSlowOrder extends OfTotalOrder {
    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new SlowSequencer(context, parameters);
    }
  }

  /** Without a delegate, never outputs a run. */
  public static class OfTotalOrder extends FaultyFactory {
    public OfTotalOrder() {
      super(ModuleKind.TOTAL_ORDER);
    }

    @Override
    void provideIdleService(ModuleContext context) {
      context.provide(Agreement.SERVICE, block -> {});
    }
  }
}
