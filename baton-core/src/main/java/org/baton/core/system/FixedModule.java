package org.baton.core.system;

import java.util.Locale;
import java.util.Objects;
import org.baton.core.stack.ModuleIdentity;

/** The fixed modules. Their ids are on the wire, so never change or reuse one. */
public enum FixedModule {
  CLOCK(1),
  TRANSPORT(2),
  BLOCK_STORE(3),
  LOG(4),
  DELIVERY(5),
  OUTBOX(6),
  VIEW(7),
  REPLACEMENT(8),
  STATUS_PUBLISHER(9),
  STATE_TRANSFER(10),
  JAR_LIBRARY(11),
  ARCHIVE(12),
  RESTART(13),
  DIAGNOSTICS(14),
  RELAY(15),
  ENDORSER(16),
  DURABILITY(17),
  STREAM(18),
  NODE_MEMBERS(19),
  NODE_LIBRARY(20),

  OWN_NODE(21),
  ADMISSION(22),
  PREPARATION(23),
  FLOW(24),
  LIVENESS(25),
  HEALTH(26),
  FAILOVER(27),
  MODULE_FRAMES(30),
  REMOVAL(28),
  SHUTDOWN(29),
  DELEGATE_ANNOUNCER(31),
  HISTORY(32);

  /** Fixed modules have the ids up to this one. */
  public static final long LAST_ID = 32;

  private final long id;

  FixedModule(long id) {
    this.id = Objects.checkIndex(id, FixedModule.LAST_ID + 1);
  }

  public ModuleIdentity getIdentity() {
    return new ModuleIdentity(id, name().toLowerCase(Locale.ROOT).replace('_', '-'));
  }
}
