package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.Message;
import org.junit.jupiter.api.Test;

class PayloadTest extends GroupTestBase {
  private record Observation(int remaining, ByteOrder order, boolean readOnly, ByteBuffer bytes) {}

  @Test
  void bufferHasExactlyThePayloadWhateverThePreviousCallbackDid() {
    List<Observation> actual = new CopyOnWriteArrayList<>();
    var application =
        new RecordingApplication() {
          @Override
          public void onMessage(Message message) {
            ByteBuffer payload = message.payload();
            ByteBuffer copy = ByteBuffer.allocate(payload.capacity());
            copy.put(payload.duplicate().clear()).flip();
            actual.add(
                new Observation(payload.remaining(), payload.order(), payload.isReadOnly(), copy));
            payload.order(ByteOrder.LITTLE_ENDIAN).limit(0);
          }
        };
    group.addMember(application);

    List<Observation> expected = new ArrayList<>();
    for (int length : new int[] {1, 0, 300, 300, 7, 2048, 2049, 2049, 100_000, 1}) {
      byte[] payload = new byte[length];
      Arrays.fill(payload, (byte) (expected.size() + 1));
      expected.add(new Observation(length, ByteOrder.BIG_ENDIAN, true, ByteBuffer.wrap(payload)));
      assertThat(application.getMember().offer(ByteBuffer.wrap(payload))).isPositive();
    }

    waitUntil(() -> actual.size() == expected.size());
    assertThat(actual).isEqualTo(expected);
  }
}
