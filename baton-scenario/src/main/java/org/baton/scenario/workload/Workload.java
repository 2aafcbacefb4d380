package org.baton.scenario.workload;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.Scenario.RateSegment;
import org.baton.scenario.format.Scenario.Senders;
import org.baton.scenario.format.Scenario.Size;

/**
 * The load of a scenario, as a function of its seed. Times count from the start of the scenario. A
 * member divides its share among streams, one for each thread that sends.
 */
public record Workload(Scenario scenario, Optional<Path> payloadFile) {
  private static final int BURST_KEY = -1;
  private static final int RANK_KEY = -2;
  private static final int SAMPLE_BLOCK_BYTES = 16 << 10;
  private static final int SAMPLE_BLOCK_COUNT = 64;

  /** Cold JVMs keep up with fewer deliveries per second in the whole group than this. */
  private static final int MIN_WARM_UP_DELIVERY_RATE = 1_000_000;

  public boolean needsWarmUp() {
    return scenario.rate().stream()
        .anyMatch(
            segment ->
                segment.messagesPerSecond() * scenario.members() >= MIN_WARM_UP_DELIVERY_RATE);
  }

  /** Throws if the scenario and the payload file cannot produce payloads together. */
  public void validate() throws IOException {
    if (payloadFile.isPresent()) {
      FileCorpus.validateFile(payloadFile.get());
    } else if (scenario.payload() == Scenario.Payload.RANDOM
        && scenario.rate().stream().anyMatch(segment -> usesCorpusSizes(segment.size()))) {
      throw new IllegalArgumentException(
          "the size distribution corpus requires the payload fix or --payload-file");
    }
  }

  private static boolean usesCorpusSizes(Size size) {
    return size instanceof Size.Corpus
        || (size instanceof Size.Mixture(var components)
            && components.stream().anyMatch(component -> usesCorpusSizes(component.size())));
  }

  /** Returns the send times of a stream that carries {@code fraction} of the member's share. */
  public ArrivalProcess createArrivals(int memberIndex, int streamIndex, double fraction) {
    var bursts = new Bursts(scenario.arrivals(), Seeds.derive(scenario.seed(), BURST_KEY));
    return new ArrivalProcess(
        this, memberIndex, fraction, bursts, deriveSeed(memberIndex, streamIndex));
  }

  /** Returns the payloads of a stream. They differ between the incarnations of a member. */
  public PayloadGenerator createPayloads(int memberIndex, int streamIndex, int incarnation)
      throws IOException {
    var random =
        new SplittableRandom(Seeds.derive(deriveSeed(memberIndex, streamIndex), incarnation));
    Corpus corpus;
    if (payloadFile.isPresent()) {
      corpus = new FileCorpus(payloadFile.get(), random.nextDouble());
    } else if (scenario.payload() == Scenario.Payload.FIX) {
      corpus = new FixCorpus(random.split(), memberIndex);
    } else {
      corpus = new RandomCorpus(random.split());
    }
    return new PayloadGenerator(corpus, random);
  }

  /** Returns how much zlib level 1 shrinks 16 KB blocks of one sender's payloads. */
  public double measureCompressionRatio() throws IOException {
    PayloadGenerator payloads = createPayloads(0, 0, 0);
    ByteBuffer sample = ByteBuffer.allocate(SAMPLE_BLOCK_COUNT * SAMPLE_BLOCK_BYTES);
    var gaps = new SplittableRandom(scenario.seed());
    long timeNanos = 0;
    for (int count = 0; sample.hasRemaining() && count < sample.capacity(); count++) {
      timeNanos += gaps.nextInt(1_000_000);
      ByteBuffer payload = payloads.generatePayload(scenario.rate().getLast().size(), timeNanos);
      sample.put(payload.limit(Math.min(payload.limit(), sample.remaining())));
    }
    long compressedBytes = 0;
    for (int offset = 0; offset < sample.position(); offset += SAMPLE_BLOCK_BYTES) {
      try (var deflater = new Deflater(1)) {
        deflater.setInput(sample.array(), offset, SAMPLE_BLOCK_BYTES);
        deflater.finish();
        compressedBytes += deflater.deflate(new byte[2 * SAMPLE_BLOCK_BYTES]);
      }
    }
    return Math.max(1, sample.position() / (double) Math.max(1, compressedBytes));
  }

  public RateSegment getSegment(long timeNanos) {
    return scenario.rate().get(findSegmentIndex(timeNanos));
  }

  /** Returns the indexes in {@code view}, from the busiest sender to the least busy. */
  public List<Integer> rankSenders(BitSet view, long timeNanos) {
    long period = timeNanos / getReshuffleNanos(timeNanos);
    long seed = Seeds.derive(Seeds.derive(scenario.seed(), RANK_KEY), period);
    return view.stream()
        .boxed()
        .sorted(Comparator.comparingLong(index -> Seeds.derive(seed, index)))
        .toList();
  }

  /** Returns a member's part of the group's rate. The shares within {@code view} add up to 1. */
  double computeShare(int memberIndex, BitSet view, long timeNanos) {
    int rank = rankSenders(view, timeNanos).indexOf(memberIndex) + 1;
    if (rank == 0) {
      return 0;
    }
    return switch (getSegment(timeNanos).senders()) {
      case Senders.Uniform() -> 1.0 / view.cardinality();
      case Senders.Single() -> rank == 1 ? 1 : 0;
      case Senders.Zipf(double exponent, var _) ->
          Math.pow(rank, -exponent)
              / IntStream.rangeClosed(1, view.cardinality())
                  .mapToDouble(otherRank -> Math.pow(otherRank, -exponent))
                  .sum();
    };
  }

  /** Returns the first time after {@code timeNanos} at which a segment or a reshuffle starts. */
  long findNextChange(long timeNanos) {
    long periodNanos = getReshuffleNanos(timeNanos);
    long reshuffleNanos = (timeNanos / periodNanos + 1) * periodNanos;
    int next = findSegmentIndex(timeNanos) + 1;
    return next == scenario.rate().size()
        ? reshuffleNanos
        : Math.min(reshuffleNanos, scenario.rate().get(next).start().toNanos());
  }

  private long getReshuffleNanos(long timeNanos) {
    return getSegment(timeNanos).senders() instanceof Senders.Zipf(var _, var interval)
        ? interval.map(value -> Math.max(1, value.toNanos())).orElse(Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }

  private int findSegmentIndex(long timeNanos) {
    int index = scenario.rate().size() - 1;
    while (index > 0 && scenario.rate().get(index).start().toNanos() > timeNanos) {
      index--;
    }
    return index;
  }

  private long deriveSeed(int memberIndex, int streamIndex) {
    return Seeds.derive(Seeds.derive(scenario.seed(), memberIndex), streamIndex);
  }
}
