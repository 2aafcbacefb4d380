package org.baton.simulator.kit;

import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.api.ModuleDescription;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/** The programming mistakes that a factory can make after it has created a built-in module. */
enum ConstructorMistake {
  RETURNS_NULL("null") {
    @Override
    @Nullable ProtocolModule createInstance(ModuleContext context, Roster roster) {
      return null;
    }
  },
  THROWS_ERROR("planted error") {
    @Override
    ProtocolModule createInstance(ModuleContext context, Roster roster) {
      throw new ExceptionInInitializerError("planted error");
    }
  },
  RECURSES("StackOverflowError") {
    @Override
    @Nullable ProtocolModule createInstance(ModuleContext context, Roster roster) {
      return roster.getMembers().isEmpty() ? null : createInstance(context, roster);
    }
  },
  THROWS_IN_START("planted error") {
    @Override
    ProtocolModule createInstance(ModuleContext context, Roster roster) {
      Runnable handler = ModuleMistake.THROWS_ERROR.declareHandler(context, roster);
      return new ProtocolModule() {
        @Override
        public void start() {
          handler.run();
        }
      };
    }
  };

  private final String expectedReason;

  ConstructorMistake(String expectedReason) {
    this.expectedReason = expectedReason;
  }

  /** Returns a part of the reason in the swap history. */
  String getExpectedReason() {
    return expectedReason;
  }

  /** The factory makes this mistake while {@code isEnabled} is set. */
  ModuleFactory createFactory(String builtInName, AtomicBoolean isEnabled) {
    ModuleFactory builtIn = FaultyModule.findBuiltIn(builtInName);
    return new ModuleFactory() {
      @Override
      public ModuleDescription describe() {
        return builtIn.describe();
      }

      @Override
      @SuppressWarnings("NullAway") // One mistake returns null.
      public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
        ProtocolModule module = builtIn.create(context, roster, parameters);
        return isEnabled.get() ? createInstance(context, roster) : module;
      }
    };
  }

  abstract @Nullable ProtocolModule createInstance(ModuleContext context, Roster roster);
}
