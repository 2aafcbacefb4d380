package org.baton.core.slot;

import org.baton.api.Application;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.spi.codec.Since;

/** A callback other than a message. Archives store these. */
public sealed interface SlotEvent {
  record ViewEvent(View view) implements SlotEvent {}

  record SwapEvent(SwapRecord swap) implements SlotEvent {}

  record RolesEvent(Roles roles) implements SlotEvent {}

  record RestartEvent(Restart restart) implements SlotEvent {}

  @Since(2)
  record TickEvent(long timeMicros) implements SlotEvent {}

  default void deliverTo(Application application) {
    switch (this) {
      case ViewEvent(View view) -> application.onView(view);
      case SwapEvent(SwapRecord swap) -> application.onSwap(swap);
      case RolesEvent(Roles roles) -> application.onRoles(roles);
      case RestartEvent(Restart restart) -> application.onRestart(restart);
      case TickEvent(long timeMicros) -> application.onTick(timeMicros);
    }
  }
}
