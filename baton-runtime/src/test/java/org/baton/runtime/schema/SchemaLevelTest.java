package org.baton.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.baton.spi.codec.Since;
import org.junit.jupiter.api.Test;

/** Plants changes in a released level. */
// The codec finds the variants by reflection, and tags them by their simple names.
@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass"})
class SchemaLevelTest {
  private interface Released {
    sealed interface Order {}

    record Buy(long price) implements Order {}
  }

  private interface Gated {
    sealed interface Order {}

    record Buy(long price, @Since(2) long time) implements Order {}

    @Since(2)
    record Amend(long price) implements Order {}
  }

  private interface UngatedComponent {
    sealed interface Order {}

    record Buy(long price, long time) implements Order {}
  }

  private interface UngatedVariant {
    sealed interface Order {}

    record Buy(long price) implements Order {}

    record Amend(long price) implements Order {}
  }

  @Test
  void onlyGatedPartsLeaveALevelUnchanged() {
    assertThat(listChangedLines(Gated.Order.class)).isEmpty();
    assertThat(listChangedLines(UngatedComponent.Order.class))
        .anyMatch(it -> it.contains("Buy record: long price"));
    assertThat(listChangedLines(UngatedVariant.Order.class))
        .singleElement()
        .asString()
        .contains("Order sealed");
  }

  private static List<String> listChangedLines(Class<?> type) {
    String released = createSchema(Released.Order.class).toText();
    return createSchema(type)
        .listChangedLines(released.replace("Released", type.getEnclosingClass().getSimpleName()));
  }

  private static Schema createSchema(Class<?> type) {
    Schema schema = new Schema(1);
    schema.addUse(new CodecUse(type, CodecUse.Kind.CODEC, Optional.empty(), ""));
    return schema;
  }
}
