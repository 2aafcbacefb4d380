package org.baton.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class PayloadHasherTest {
  @Test
  void everyKindOfBufferHasTheChecksumOfItsRemainingBytes() {
    assertThat(CRC32C.class.getModule().isOpen("java.util.zip", getClass().getModule()))
        .as("the intrinsic is accessible")
        .isTrue();
    byte[] bytes = new byte[5000];
    new SplittableRandom(1).nextBytes(bytes);
    ByteBuffer heap = ByteBuffer.wrap(bytes);
    ByteBuffer direct = ByteBuffer.allocateDirect(bytes.length).put(0, bytes);
    var hasher = new PayloadHasher();

    for (int length : List.of(0, 1, 7, 8, 383, 384, 385, 4500)) {
      var expected = new CRC32C();
      expected.update(bytes, 8, length);
      for (ByteBuffer whole :
          List.of(heap, heap.asReadOnlyBuffer(), direct, direct.asReadOnlyBuffer())) {
        ByteBuffer payload = whole.slice(5, 3 + length).position(3);

        assertThat(hasher.hashPayload(payload)).isEqualTo((int) expected.getValue());
        assertThat(payload.position()).isEqualTo(3);
      }
    }
  }
}
