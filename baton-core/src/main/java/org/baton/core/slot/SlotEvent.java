package org.baton.core.slot;

import org.baton.api.Application;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.spi.codec.Since;

/** A callback other than a message, or an outcome of named senders. Archives store these. */
public sealed interface SlotEvent {
  record ViewEvent(View view) implements SlotEvent {}

  record SwapEvent(SwapRecord swap) implements SlotEvent {}

  record RolesEvent(Roles roles) implements SlotEvent {}

  record RestartEvent(Restart restart) implements SlotEvent {}

  @Since(2)
  record TickEvent(long timeMicros) implements SlotEvent {}

  @Since(2)
  record NameOpened(NameOwner owner) implements SlotEvent {}

  /** {@code id} is that of the name's last {@link NameOwner}. */
  @Since(2)
  record NameRetired(long id) implements SlotEvent {}

  /** A run has taken its sequences without a delivery. It was fenced, or only had requests. */
  @Since(2)
  record RunDropped(long senderId, long lastSequence) implements SlotEvent {}

  default void deliverTo(Application application) {
    switch (this) {
      case ViewEvent(View view) -> application.onView(view);
      case SwapEvent(SwapRecord swap) -> application.onSwap(swap);
      case RolesEvent(Roles roles) -> application.onRoles(roles);
      case RestartEvent(Restart restart) -> application.onRestart(restart);
      case TickEvent(long timeMicros) -> application.onTick(timeMicros);
      case NameOpened _, NameRetired _, RunDropped _ -> {}
    }
  }
}
