package org.baton.spi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ParametersTest {
  @Test
  void readsValuesAndDefaults() {
    Parameters parameters = new Parameters(Map.of("timeout_ms", "150"));

    assertThat(parameters.getInt("timeout_ms", 100, 1, 1000)).isEqualTo(150);
    assertThat(parameters.getDouble("threshold", 8.5, 0, 20)).isEqualTo(8.5);
    parameters.requireAllRead();
  }

  @Test
  void refusalsNameTheParameterAndTheCause() {
    assertThatThrownBy(() -> readCount("many")).hasMessage("parameter count=many is not a number");
    assertThatThrownBy(() -> readCount("1.5")).hasMessage("parameter count=1.5 is not an integer");
    assertThatThrownBy(() -> readCount("11")).hasMessageContaining("count=11 is outside the range");
    assertThatThrownBy(() -> readCount("NaN")).hasMessageContaining("is outside the range");
  }

  @Test
  void unreadParameterIsRefusedWithTheKnownNames() {
    Parameters parameters = new Parameters(Map.of("timout_ms", "150"));
    parameters.getInt("timeout_ms", 100, 1, 1000);

    assertThatThrownBy(parameters::requireAllRead)
        .hasMessage("unknown parameters [timout_ms]; the module accepts [timeout_ms]");
  }

  private static int readCount(String text) {
    return new Parameters(Map.of("count", text)).getInt("count", 1, 1, 10);
  }
}
