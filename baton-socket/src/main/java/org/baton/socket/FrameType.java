package org.baton.socket;

import java.net.ProtocolException;

/** The frame types of the protocol. A client sends the codes below 64. */
enum FrameType {
  HELLO(1),
  SEND(2),
  RESOLVE(3),
  GET_STATUS(4),
  SNAPSHOT_CHUNK(5),
  SNAPSHOT_END(6),
  SNAPSHOT_FAILED(7),
  SNAPSHOT_STARTED(8),
  SNAPSHOT_CAPTURED(9),
  RESTORED(10),
  CONSUMED(11),
  READ_BARRIER(12),
  SUBSCRIBE(16),
  OPEN_NAME(24),
  SEND_NAMED(25),
  RETIRE_NAME(26),
  DISCARD_REFUSED(27),

  ERROR(64),
  WELCOME(65),
  MESSAGE(66),
  VIEW(67),
  ACCEPTED(68),
  REFUSED(69),
  RESOLVED(70),
  STATUS(71),
  SNAPSHOT_REQUEST(72),
  RESTORE_CHUNK(73),
  RESTORE_END(74),
  RESTART(75),
  TERMINATED(76),
  CALL_FAILED(77),
  TICK(78),
  BARRIER_PASSED(79),
  HISTORY(83),
  LOAD_CHECKPOINT(84),
  SUBSCRIBED(85),
  SUBSCRIPTION_FAILED(86),
  NAME_OPENED(96),
  NAME_ACCEPTED(97),
  NAME_CLOSED(98);

  private static final FrameType[] VALUES = values();

  final byte code;

  FrameType(int code) {
    this.code = (byte) code;
  }

  static FrameType fromCode(int code) throws ProtocolException {
    for (FrameType type : VALUES) {
      if (type.code == code) {
        return type;
      }
    }
    throw new ProtocolException("frame type " + code + " is unknown");
  }
}
