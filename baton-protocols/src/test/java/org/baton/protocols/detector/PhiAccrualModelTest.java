package org.baton.protocols.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.junit.jupiter.api.Test;

class PhiAccrualModelTest {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(33);

  @Test
  void toleratesLongerSilenceFromIrregularSubject() {
    List<Peer> members = TestGroup.create(2).voters();
    PhiAccrualModel model = new PhiAccrualModel(PERIOD_NANOS, 8);
    for (long period = 0; period < 500; period++) {
      model.recordHeartbeat(members.get(0), period * PERIOD_NANOS);
      model.recordHeartbeat(members.get(1), period / 5 * 5 * PERIOD_NANOS);
    }

    assertThat(model.isOverdue(members.get(0), 3 * PERIOD_NANOS)).isTrue();
    assertThat(model.isOverdue(members.get(1), 6 * PERIOD_NANOS)).isFalse();
    assertThat(model.isOverdue(members.get(1), 15 * PERIOD_NANOS)).isTrue();
  }
}
