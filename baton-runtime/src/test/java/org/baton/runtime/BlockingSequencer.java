package org.baton.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.protocols.order.Sequencer;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;

/** The sequencer, with a handler that blocks while a test tells it to. */
public final class BlockingSequencer implements ModuleFactory {
  static final ModuleSpec SPEC = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "blocking-sequencer");

  /** The handler blocks while this future is incomplete. */
  static volatile CompletableFuture<Void> release = CompletableFuture.completedFuture(null);

  @Override
  public ModuleDescription describe() {
    return new ModuleDescription(SPEC.kind(), SPEC.name(), 10);
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    ProtocolModule sequencer = new Sequencer.Factory().create(context, roster, parameters);
    return new ProtocolModule() {
      private final Timer timer = new Timer(context, this::onTick);

      @Override
      public void start() {
        sequencer.start();
        onTick();
      }

      private void onTick() {
        LocalGroup.blockUntil(release);
        timer.schedule(MILLISECONDS.toNanos(5));
      }
    };
  }
}
