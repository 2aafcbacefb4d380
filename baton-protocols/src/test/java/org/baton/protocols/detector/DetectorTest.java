package org.baton.protocols.detector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.protocols.TestGroup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"heartbeat", "phi-accrual", "swim"})
class DetectorTest {
  private static final int MEMBER_COUNT = 60;

  private final String name;
  private final TestGroup group = TestGroup.create(MEMBER_COUNT);
  private final List<Peer> stopped = List.of(group.voters().get(7));
  private final DetectorNetwork network;

  DetectorTest(String name) {
    this.name = name;
    this.network = new DetectorNetwork(name, group, Map.of());
    network.runMillis(2000);
  }

  @Test
  void healthyGroupHasNoSuspicionsAndFewMessages() {
    assertThat(network.getSuspicionCount()).isZero();
    assertThat(network.getMessageCount() / MEMBER_COUNT / 2).isBetween(30L, 70L);
  }

  @Test
  void suspectsSilentMemberAndTrustsItAgain() {
    network.isolateMembers(stopped);
    network.runMillis(140);
    assertThat(network.getSuspects(stopped)).containsExactlyElementsOf(stopped);

    network.isolateMembers(List.of());
    network.runMillis(100);
    assertThat(network.getSuspects(List.of())).isEmpty();
  }

  @Test
  void suspectsMembersWhoseObserversStoppedToo() {
    List<Peer> stoppedHalf = group.voters().subList(0, MEMBER_COUNT / 2);
    network.isolateMembers(stoppedHalf);
    network.runMillis(3000);
    assertThat(network.getSuspects(stoppedHalf)).containsExactlyInAnyOrderElementsOf(stoppedHalf);

    network.isolateMembers(List.of());
    network.runMillis(200);
    assertThat(network.getSuspects(List.of())).isEmpty();
  }

  @Test
  void suspectsAtOnceWhenPeerIsDown() {
    network.reportPeerDown(stopped.getFirst());

    assertThat(network.getSuspects(List.of())).containsExactlyElementsOf(stopped);
  }

  @Test
  void refutationsExtendTheTimeoutForAWhile() {
    List<Long> suspicionCounts = new ArrayList<>();
    for (int stall = 0; stall < 8; stall++) {
      long previousCount = network.getSuspicionCount();
      network.isolateMembers(group.voters());
      network.runMillis(250);
      network.refuteAllSuspicions();
      network.isolateMembers(List.of());
      network.runMillis(500);
      suspicionCounts.add(network.getSuspicionCount() - previousCount);
    }
    assertThat(suspicionCounts.getFirst()).isPositive();
    assertThat(suspicionCounts.getLast()).isLessThan(suspicionCounts.getFirst() / 10);

    network.runMillis(60_000);
    network.isolateMembers(stopped);
    network.runMillis(180);
    assertThat(network.getSuspects(stopped)).containsExactlyElementsOf(stopped);
  }

  @Test
  void honorsLongTimeout() {
    DetectorNetwork slowNetwork = new DetectorNetwork(name, group, Map.of("timeout_ms", "30000"));
    slowNetwork.runMillis(5000);
    slowNetwork.isolateMembers(stopped);
    slowNetwork.runMillis(27_000);
    assertThat(slowNetwork.getSuspicionCount()).isZero();

    slowNetwork.runMillis(5000);
    assertThat(slowNetwork.getSuspects(stopped)).containsExactlyElementsOf(stopped);
  }

  @Test
  void onlySwimToleratesOneBrokenLink() {
    Peer subject = stopped.getFirst();
    Set<Peer> link =
        Set.of(subject, new ObserverRing(group.voters(), 2).getObservers(subject).getFirst());
    network.blockMessages(
        (source, destination) -> link.contains(source) && link.contains(destination));
    network.runMillis(5000);

    assertThat(network.getSuspicionCount()).isEqualTo(name.equals("swim") ? 0 : 1);
  }

  @Test
  void singleMemberSendsNothing() {
    DetectorNetwork singleNetwork = new DetectorNetwork(name, TestGroup.create(1), Map.of());
    singleNetwork.runMillis(1000);

    assertThat(singleNetwork.getMessageCount()).isZero();
  }

  @Test
  void refusesTimeoutOutOfRange() {
    assertThatThrownBy(() -> new DetectorNetwork(name, group, Map.of("timeout_ms", "0")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("timeout_ms=0");
  }
}
