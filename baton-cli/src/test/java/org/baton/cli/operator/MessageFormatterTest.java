package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.core.text.PlainText;
import org.junit.jupiter.api.Test;

class MessageFormatterTest {
  @Test
  void escapesAPayloadLikePlainText() {
    var formatter = new MessageFormatter(/* isJson= */ false);
    var random = new SplittableRandom(1);
    var sender = new Peer(1, "gateway", "host", "host:7800");
    for (int round = 0; round < 10_000; round++) {
      byte[] payload = createPayload(random);
      var line =
          new MessageFormatter.Line(7, MessagePosition.NONE, 0, sender, 3, "", 0, payload, false);

      ByteBuffer text = formatter.formatLines(List.of(line));

      String expected = PlainText.escape("7 " + sender + " 3 " + new String(payload, UTF_8)) + "\n";
      assertThat(text.flip()).isEqualTo(ByteBuffer.wrap(expected.getBytes(UTF_8)));
    }
  }

  /** Mixes arbitrary bytes with valid UTF-8 sequences of each length. */
  private static byte[] createPayload(SplittableRandom random) {
    var payload = new ByteArrayOutputStream();
    for (int count = random.nextInt(20); count > 0; count--) {
      if (random.nextBoolean()) {
        payload.write(random.nextInt(256));
      } else {
        payload.writeBytes(
            Character.toString(random.nextInt(1 << random.nextInt(5, 21))).getBytes(UTF_8));
      }
    }
    return payload.toByteArray();
  }
}
