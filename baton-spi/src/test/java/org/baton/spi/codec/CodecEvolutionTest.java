package org.baton.spi.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two releases with different declarations read each other's bytes. */
class CodecEvolutionTest {
  private sealed interface Older {
    enum Side {
      BUY
    }

    record Order(long id) {}

    record Batch(List<Older.Order> orders, Older.Side side) implements Older {}
  }

  private sealed interface Newer {
    enum Side {
      BUY,
      SELL
    }

    record Details(
        boolean urgent,
        int count,
        double price,
        Newer.Side side,
        List<Long> ids,
        Map<String, Long> limits,
        Optional<Long> parentId) {}

    record Order(long id, String note, Details details) {}

    record Batch(List<Newer.Order> orders, Newer.Side side, long sequence) implements Newer {}

    record Cancel() implements Newer {}
  }

  private record Envelope(long id, Older content) {}

  private record Ids(List<Long> ids) {}

  private record Wrapper(Ids first, long second) {}

  private static final Codec<Older> OLDER = Codec.of(Older.class);
  private static final Codec<Newer> NEWER = Codec.of(Newer.class);
  private static final Older OLDER_BATCH =
      new Older.Batch(List.of(new Older.Order(1), new Older.Order(2)), Older.Side.BUY);

  @Test
  void olderReaderSkipsUnknownFieldsAtEveryLevel() {
    var details =
        new Newer.Details(
            true, 3, 1.5, Newer.Side.SELL, List.of(4L), Map.of("a", 5L), Optional.of(6L));

    assertThat(OLDER.decode(NEWER.encode(createBatch("note", details, 7)))).isEqualTo(OLDER_BATCH);
  }

  @Test
  void newerReaderDefaultsMissingFieldsAtEveryLevel() {
    assertThat(NEWER.decode(OLDER.encode(OLDER_BATCH)))
        .isEqualTo(createBatch("", createDefaults(), 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 7, 1 << 14, 1 << 21})
  void recordLengthMayNeedAnotherByte(int boundary) {
    for (int length = boundary - 20; length <= boundary; length++) {
      Newer batch = createBatch("x".repeat(length), createDefaults(), 7);
      assertThat(NEWER.decode(NEWER.encode(batch))).isEqualTo(batch);
    }
  }

  @Test
  void olderReaderRejectsAnUnknownVariantOrConstant() {
    assertMalformed(OLDER, NEWER.encode(new Newer.Cancel()), "is no Older");
    assertMalformed(
        OLDER, NEWER.encode(new Newer.Batch(List.of(), Newer.Side.SELL, 0)), "outside 0 to 0");
  }

  @Test
  void sealedFieldHasNoDefault() {
    byte[] bytes = Codec.of(Older.Order.class).encode(new Older.Order(1));

    assertMalformed(Codec.of(Envelope.class), bytes, "is no Older");
  }

  @Test
  void fieldCannotExtendBeyondItsRecord() {
    // The inner record ends after the first of its two ids.
    byte[] bytes = HexFormat.of().parseHex("05" + "03" + "048001" + "02");

    assertMalformed(Codec.of(Wrapper.class), bytes, "unterminated integer");
  }

  private static Newer createBatch(String note, Newer.Details details, long sequence) {
    var orders = List.of(new Newer.Order(1, note, details), new Newer.Order(2, note, details));
    return new Newer.Batch(orders, Newer.Side.BUY, sequence);
  }

  private static Newer.Details createDefaults() {
    return new Newer.Details(false, 0, 0, Newer.Side.BUY, List.of(), Map.of(), Optional.empty());
  }

  private static void assertMalformed(Codec<?> codec, byte[] bytes, String cause) {
    assertThatThrownBy(() -> codec.decode(bytes))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining(cause);
  }
}
