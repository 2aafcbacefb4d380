package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.baton.api.Message;
import org.baton.api.Peer;

/**
 * A message as {@code tail} and {@code archive read} print it. JSON has the payload in Base64.
 *
 * @param unconfirmed the message is not known to be durable. JSON omits false
 */
record MessageLine(
    long index,
    Peer sender,
    long sequence,
    byte[] payload,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unconfirmed) {
  static void printMessage(Message message, Console console) {
    printMessage(message, /* unconfirmed= */ false, console);
  }

  /**
   * Prints {@code message} as one line.
   *
   * @throws CancellationException if the output is closed or full
   */
  static void printMessage(Message message, boolean unconfirmed, Console console) {
    byte[] payload = new byte[message.payload().remaining()];
    message.payload().duplicate().get(payload);
    var line =
        new MessageLine(
            message.index(), message.sender(), message.sequence(), payload, unconfirmed);
    console.printResult(line, List.of(line.toString()));
    if (console.hasOutputFailed()) {
      throw new CancellationException(Console.OUTPUT_FAILURE);
    }
  }

  @Override
  public String toString() {
    return (unconfirmed ? "unconfirmed " : "")
        + index
        + " "
        + sender
        + " "
        + sequence
        + " "
        + new String(payload, UTF_8);
  }
}
