package org.baton.spi.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A later release's types, restricted to the level of an earlier release's. */
@SuppressWarnings("SameNameButDifferent") // A variant's tag is a hash of its simple name.
final class CodecLevelTest {
  private interface Earlier {
    enum Color {
      RED
    }

    sealed interface Shape {}

    record Circle(int radius) implements Shape {}

    record Drawing(List<Shape> shapes, Map<Color, Long> counts, Optional<Shape> selected) {}
  }

  private enum Color {
    RED,
    @Since(2)
    BLUE
  }

  private sealed interface Shape {}

  private record Circle(int radius, @Since(2) String label, @Since(3) long time) implements Shape {}

  @Since(2)
  private record Square(int width) implements Shape {}

  private record Drawing(List<Shape> shapes, Map<Color, Long> counts, Optional<Shape> selected) {}

  private record Unordered(@Since(2) int first, int second) {}

  private static final Codec<Drawing> CODEC = Codec.of(Drawing.class);
  private static final Drawing DRAWING =
      new Drawing(
          List.of(new Square(1), new Circle(2, "a", 3)),
          Map.of(Color.RED, 4L, Color.BLUE, 5L),
          Optional.of(new Square(6)));

  @Test
  void bytesAtALevelEqualThoseOfItsRelease() {
    var earlier =
        new Earlier.Drawing(
            List.of(new Earlier.Circle(2)), Map.of(Earlier.Color.RED, 4L), Optional.empty());

    assertThat(CODEC.encodeAtLevel(DRAWING, 1))
        .isEqualTo(Codec.of(Earlier.Drawing.class).encode(earlier));
  }

  @Test
  void restrictionKeepsThePartsUpToTheLevel() {
    assertThat(CODEC.restrictToLevel(DRAWING, 1))
        .contains(
            new Drawing(List.of(new Circle(2, "", 0)), Map.of(Color.RED, 4L), Optional.empty()));
    assertThat(CODEC.restrictToLevel(DRAWING, 2).orElseThrow().shapes())
        .containsExactly(new Square(1), new Circle(2, "a", 0));
    assertThat(CODEC.restrictToLevel(DRAWING, 3)).containsSame(DRAWING);
  }

  @Test
  void laterVariantDoesNotExistAtAnEarlierLevel() {
    Codec<Shape> codec = Codec.of(Shape.class);

    assertThat(codec.restrictToLevel(new Square(1), 1)).isEmpty();
    assertThatIllegalArgumentException().isThrownBy(() -> codec.encodeAtLevel(new Square(1), 1));
  }

  @Test
  void bytesAtALevelDoNotDependOnTheOrderOfAMap() {
    var counts = new TreeMap<>(DRAWING.counts());
    var ascending = new Drawing(List.of(), counts, Optional.empty());
    var descending = new Drawing(List.of(), counts.descendingMap(), Optional.empty());

    assertThat(CODEC.encode(ascending)).isNotEqualTo(CODEC.encode(descending));
    assertThat(CODEC.encodeAtLevel(ascending, 2)).isEqualTo(CODEC.encodeAtLevel(descending, 2));
  }

  @Test
  void componentAfterAGatedOneMustBeGated() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.of(Unordered.class))
        .withMessageContaining("second needs a @Since of at least 2");
  }
}
