package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.baton.api.MemberConfig;
import org.junit.jupiter.api.Test;

class DirectMemoryLimitTest {
  private final MemberConfig.Builder builder =
      MemberConfig.builder("test", "127.0.0.1:0").memoryOnly().disableSecurity();
  private final MemberConfig config = builder.build();

  @Test
  void lowersOnlyARetentionThatDoesNotFit() {
    assertThat(DirectMemoryLimit.limitRetention(config, 5L << 30)).isEqualTo(config);
    assertThat(DirectMemoryLimit.limitRetention(config, 128 << 20))
        .isEqualTo(builder.retentionBytes(48 << 20).build());
  }

  @Test
  void refusesALimitBelowThreeSendBuffers() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DirectMemoryLimit.limitRetention(config, 64 << 20))
        .withMessageContainingAll("67108864", "sendBufferBytes", "-XX:MaxDirectMemorySize");
  }
}
