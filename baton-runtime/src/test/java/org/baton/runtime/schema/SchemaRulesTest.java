package org.baton.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The schema check accepts compatible changes, and detects each kind of incompatible one. */
class SchemaRulesTest {
  enum Side {
    BUY,
    SELL
  }

  sealed interface Request {}

  record Order(long id, long price, Side side) implements Request {}

  record Cancel() implements Request {}

  record Envelope(long id, Request request) {}

  record Signed(long id, long expiry) {}

  private final Schema schema = new Schema();

  @BeforeEach
  void addTypes() {
    schema.addUse(new CodecUse(Envelope.class, CodecUse.Kind.CHANNEL, Optional.of(7), ""));
    schema.addUse(new CodecUse(Signed.class, CodecUse.Kind.FIXED_LAYOUT, Optional.empty(), ""));
  }

  /** {@code $} stands for the name of this class. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          appended field        | true  | $.Order record: long id, long price
          first field           | true  | $.Order record:
          appended constant     | true  | $.Side enum: BUY
          added variant         | true  | $.Request sealed: $.Order
          shorter sample        | true  | $.Order sample: 0102
          reordered fields      | false | $.Order record: long price, long id
          inserted field        | false | $.Order record: long id, $.Side side
          changed field type    | false | $.Order record: String id
          removed field         | false | $.Cancel record: long id
          reordered constants   | false | $.Side enum: SELL, BUY
          removed variant       | false | $.Request sealed: $.Amend, $.Order
          removed type          | false | $.Amend record:
          appended sealed field | false | $.Envelope sample: 0102
          changed channel id    | false | $.Envelope channel: 6
          extended fixed layout | false | $.Signed fixed-record: long id
          """)
  void classifiesTheChange(String change, boolean compatible, String recordedLine) {
    String text = recordedLine.replace("$", getClass().getSimpleName());

    assertThat(schema.listBrokenLines(text)).as(change).hasSize(compatible ? 0 : 1);
  }

  @Test
  void detectsOtherBytesForTheSameDeclarations() {
    assertThat(schema.listBrokenLines(schema.toText())).isEmpty();
    assertThat(
            schema.listBrokenLines(
                schema.toText().replace("Cancel sample: 00", "Cancel sample: 0100")))
        .hasSize(1);
  }
}
