package org.baton.scenario.workload;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.format.Scenario.Size;

/** Fills one reused buffer with the payloads of one sender: a send time, then the contents. */
public final class PayloadGenerator {
  /** The scheduled send time. It counts toward a payload's size. */
  static final int HEADER_BYTES = Long.BYTES;

  private final Corpus corpus;
  private final SplittableRandom random;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  PayloadGenerator(Corpus corpus, SplittableRandom random) {
    this.corpus = corpus;
    this.random = random;
  }

  /** Returns the next payload, which is valid until the next call. */
  public ByteBuffer generatePayload(Size size, long scheduledNanos) {
    int length = drawLength(size);
    int capacity = Math.max(length, HEADER_BYTES) + corpus.getMaxMessageBytes();
    if (buffer.capacity() < capacity) {
      buffer = ByteBuffer.allocate(2 * capacity);
    }
    // An explicit size is filled with as many messages as it takes, the last one truncated.
    int end = HEADER_BYTES;
    do {
      end = corpus.writeMessage(buffer.array(), end);
    } while (end < length);
    buffer.clear().limit(length < 0 ? end : length);
    HistoryRecorder.setScheduledTime(buffer, scheduledNanos);
    return buffer;
  }

  /** Returns -1 for the length of the corpus's next message. */
  private int drawLength(Size size) {
    return switch (size) {
      case Size.Fixed(int bytes) -> bytes;
      case Size.Uniform(int min, int max) -> random.nextInt(min, max + 1);
      case Size.LogUniform(int min, int max) ->
          Math.min(max, (int) (min * Math.pow((max + 1.0) / min, random.nextDouble())));
      case Size.Mixture(List<Size.Component> components) -> drawLength(drawComponent(components));
      case Size.Corpus() -> -1;
    };
  }

  private Size drawComponent(List<Size.Component> components) {
    Size selected = components.getFirst().size();
    double weightSum = 0;
    for (int i = 0; i < components.size(); i++) {
      weightSum += components.get(i).weight();
      if (random.nextDouble(weightSum) < components.get(i).weight()) {
        selected = components.get(i).size();
      }
    }
    return selected;
  }
}
