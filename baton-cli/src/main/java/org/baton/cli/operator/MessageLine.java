package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CancellationException;
import org.baton.api.Message;
import org.baton.api.Peer;

/** A message as {@code tail} and {@code archive read} print it. JSON has the payload in Base64. */
record MessageLine(long index, Peer sender, long sequence, byte[] payload) {
  /**
   * Prints {@code message} as one line.
   *
   * @throws CancellationException if the output is closed or full
   */
  static void printMessage(Message message, Console console) {
    byte[] payload = new byte[message.payload().remaining()];
    message.payload().duplicate().get(payload);
    var line = new MessageLine(message.index(), message.sender(), message.sequence(), payload);
    console.printResult(line, List.of(line.toString()));
    if (console.hasOutputFailed()) {
      throw new CancellationException(Console.OUTPUT_FAILURE);
    }
  }

  @Override
  public String toString() {
    return index + " " + sender + " " + sequence + " " + new String(payload, UTF_8);
  }
}
