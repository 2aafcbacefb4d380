package org.baton.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.history.HistoryEvent.NOT_RECORDED;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventCodecTest {
  private static HistoryEvent decodeFields(long... fields) {
    ByteBuffer bytes = ByteBuffer.allocate(fields.length * Long.BYTES);
    bytes.asLongBuffer().put(fields);
    return EventCodec.decode(bytes);
  }

  @Test
  void decodesTheShorterEventsOfTheFirstRelease() {
    assertThat(decodeFields(100, 3, 7, 8))
        .isEqualTo(new HistoryEvent.Restored(100, 7, 8, NOT_RECORDED, NOT_RECORDED));
    assertThat(decodeFields(100, 6, 1, 42, 0))
        .isEqualTo(new HistoryEvent.RolesChanged(100, List.of(42L), List.of(), NOT_RECORDED));
  }
}
