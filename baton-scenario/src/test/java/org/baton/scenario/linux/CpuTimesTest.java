package org.baton.scenario.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuTimesTest {
  @Test
  void stealFractionLeavesOutGuestTime() {
    CpuTimes earlier = CpuTimes.parseLine("cpu  100 0 100 100 0 0 0 10 5 0");
    CpuTimes later = CpuTimes.parseLine("cpu  150 0 110 115 0 0 0 35 45 0");
    assertThat(later.getStealFractionSince(earlier)).isEqualTo(0.25);
  }
}
