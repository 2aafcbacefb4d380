package org.baton.spi.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class CodecTest {
  enum Side {
    BUY,
    SELL
  }

  sealed interface Message {}

  record Empty() implements Message {}

  record Scalars(boolean flag, int count, long id, double ratio, String text, Side side)
      implements Message {}

  record Containers(List<Long> ids, Map<String, Integer> counts, Optional<Empty> nested)
      implements Message {}

  record Unsupported(Thread thread) {}

  private static final Codec<Message> CODEC = Codec.of(Message.class);

  @Property(seed = "1")
  void scalarsRoundTrip(
      @ForAll boolean flag,
      @ForAll int count,
      @ForAll long id,
      @ForAll double ratio,
      @ForAll String text,
      @ForAll Side side) {
    assertRoundTrip(new Scalars(flag, count, id, ratio, text, side));
  }

  @Property(seed = "2")
  void containersRoundTrip(
      @ForAll List<Long> ids,
      @ForAll @Size(max = 8) Map<String, Integer> counts,
      @ForAll boolean present) {
    assertRoundTrip(
        new Containers(ids, counts, present ? Optional.of(new Empty()) : Optional.empty()));
  }

  @Property(seed = "3")
  void truncatedOrExtendedMessageIsMalformed(@ForAll List<Long> ids, @ForAll int lengthSeed) {
    byte[] bytes = CODEC.encode(new Containers(ids, Map.of("a", 1), Optional.empty()));
    int length = Math.floorMod(lengthSeed, bytes.length + 1);
    byte[] resized = Arrays.copyOf(bytes, length == bytes.length ? length + 1 : length);

    assertThatThrownBy(() -> CODEC.decode(resized)).isInstanceOf(MalformedMessageException.class);
  }

  @Property(seed = "4", tries = 5000)
  void corruptMessageIsMalformedOrDecodesToAValidOne(@ForAll int indexSeed, @ForAll byte value) {
    byte[] bytes =
        CODEC.encode(new Containers(List.of(1L, -5L), Map.of("key", 300), Optional.empty()));
    bytes[Math.floorMod(indexSeed, bytes.length)] = value;
    try {
      assertRoundTrip(CODEC.decode(bytes));
    } catch (MalformedMessageException e) {
      assertThat(e).message().isNotBlank();
    }
  }

  @Test
  void encodingIsStable() {
    Message message = new Containers(List.of(1L, -1L), Map.of("a", 64), Optional.of(new Empty()));
    String tag = "e48051";
    String fields = "040201" + "0202618001" + "02";
    assertThat(HexFormat.of().formatHex(CODEC.encode(message)))
        .isEqualTo(tag + "0a" + fields + "00");
    assertThat(HexFormat.of().formatHex(Codec.ofFixedLayout(Message.class).encode(message)))
        .isEqualTo(tag + fields);
  }

  @Test
  void unsupportedComponentIsNamed() {
    assertThatThrownBy(() -> Codec.of(Unsupported.class)).hasMessageContaining("java.lang.Thread");
  }

  private static void assertRoundTrip(Message message) {
    assertThat(CODEC.decode(CODEC.encode(message))).isEqualTo(message);
  }
}
