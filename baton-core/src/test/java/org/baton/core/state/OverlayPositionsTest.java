package org.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.junit.jupiter.api.Test;

class OverlayPositionsTest {
  @Test
  void removalFromALargeGroupMovesNobodyAndAJoinerFillsTheVacancy() {
    List<Node> nodes = createNodes(1000);
    nodes.remove(17);
    assertThat(OverlayPositions.assignPositions(nodes)).isEqualTo(nodes);

    nodes.add(createNode(2000));
    assertThat(OverlayPositions.assignPositions(nodes).getLast().position()).isEqualTo(17);
  }

  @Test
  void shrinkingGroupKeepsItsPositionsDistinctAndDense() {
    Random random = new Random(1);
    List<Node> nodes = createNodes(300);
    while (nodes.size() > 1) {
      nodes.remove(random.nextInt(nodes.size()));
      nodes = new ArrayList<>(OverlayPositions.assignPositions(nodes));

      assertThat(nodes).extracting(Node::position).doesNotHaveDuplicates();
      assertThat(OverlayPositions.listIdsByPosition(nodes))
          .hasSizeLessThanOrEqualTo(nodes.size() <= 64 ? nodes.size() : nodes.size() * 9 / 8);
    }
  }

  private static List<Node> createNodes(int count) {
    return new ArrayList<>(
        OverlayPositions.assignPositions(
            IntStream.rangeClosed(1, count).mapToObj(OverlayPositionsTest::createNode).toList()));
  }

  private static Node createNode(long id) {
    return Node.create(new Peer(id, "m", "h", "h:" + id));
  }
}
