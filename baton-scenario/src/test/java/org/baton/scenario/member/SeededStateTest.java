package org.baton.scenario.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SeededStateTest {
  private final SeededState state = new SeededState(7, 100_000);

  private void verifyState(long index, byte[] bytes) throws IOException {
    state.verifyState(index, new ByteArrayInputStream(bytes));
  }

  @Test
  void onlyTheExactSnapshotIsAccepted() throws IOException {
    var output = new ByteArrayOutputStream();
    state.writeState(42, output);
    byte[] bytes = output.toByteArray();
    assertThat(bytes).hasSize(100_000);
    verifyState(42, bytes);

    assertThatThrownBy(() -> verifyState(43, bytes)).hasMessageContaining("index 43 is wrong");
    assertThatThrownBy(() -> verifyState(42, Arrays.copyOf(bytes, 99_999)))
        .hasMessageContaining("offset 99999");
    assertThatThrownBy(() -> verifyState(42, Arrays.copyOf(bytes, 100_001)))
        .hasMessageContaining("exceeds 100000 bytes");
    bytes[70_000] ^= 1;
    assertThatThrownBy(() -> verifyState(42, bytes)).hasMessageContaining("offset 70000");
  }
}
