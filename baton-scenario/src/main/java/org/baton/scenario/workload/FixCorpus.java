package org.baton.scenario.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The FIX traffic of one order gateway: orders, cancels, execution reports and allocations. Every
 * message has its own sequence number, identifiers and times, so none ever repeats.
 */
final class FixCorpus implements Corpus {
  // With the send time that precedes it, a payload has at most 2,000 bytes.
  private static final int MAX_BYTES = 2000 - PayloadGenerator.HEADER_BYTES;
  private static final int MAX_ALLOCATION_ENTRY_BYTES = 64;
  private static final int INSTRUMENT_COUNT = 2000;
  private static final int ACCOUNT_COUNT = 5000;
  private static final int TRADER_COUNT = 300;
  private static final byte[] DATE = "20270315-".getBytes(US_ASCII);
  private static final byte[][] VENUES =
      Stream.of("XNYS", "XNAS", "ARCX", "BATS", "EDGX", "IEXG", "XLON", "XHKG")
          .map(venue -> venue.getBytes(US_ASCII))
          .toArray(byte[][]::new);
  private static final byte[] CURRENCY = "USD".getBytes(US_ASCII);

  private final FixWriter writer = new FixWriter();
  private final SplittableRandom random;
  private final byte[] gateway;
  private long sequence;
  private long timeMicros = 34_200_000_000L;
  private long priceCents;
  private int quantity;

  FixCorpus(SplittableRandom random, int memberIndex) {
    this.random = random;
    gateway = ("GW" + (1000 + memberIndex)).getBytes(US_ASCII);
    sequence = random.nextLong(1_000_000);
  }

  @Override
  public int getMaxMessageBytes() {
    return MAX_BYTES;
  }

  @Override
  public int writeMessage(byte[] target, int offset) {
    writer.startMessage(target, offset);
    int percentile = random.nextInt(100);
    if (percentile < 34) {
      writeOrder();
    } else if (percentile < 51) {
      writeCancel();
    } else if (percentile < 90) {
      writeExecutionReport();
    } else {
      writeAllocation();
    }
    return writer.finishMessage();
  }

  private void writeOrder() {
    writeCommonFields('D');
    writeOrderTerms();
    writer.startField(21).putCharacter('1');
    writer.startField(100).putBytes(selectVenue());
    writeParties(1 + random.nextInt(2));
  }

  private void writeCancel() {
    writeCommonFields('F');
    writer.startField(41).putIdentifier(random.nextLong(), 12);
    writer.startField(37).putNumber(random.nextLong(1_000_000_000L, 9_000_000_000L));
  }

  private void writeExecutionReport() {
    writeCommonFields('8');
    writeOrderTerms();
    int filled = 1 + random.nextInt(quantity);
    writer.startField(37).putNumber(random.nextLong(1_000_000_000L, 9_000_000_000L));
    writer.startField(17).putIdentifier(random.nextLong(), 12).putIdentifier(random.nextLong(), 4);
    writer.startField(150).putCharacter('F');
    writer.startField(39).putCharacter(filled == quantity ? '2' : '1');
    writer.startField(32).putNumber(filled);
    writer.startField(31).putPrice(priceCents);
    writer.startField(151).putNumber(quantity - filled);
    writer.startField(14).putNumber(filled);
    writer.startField(6).putPrice(priceCents + random.nextInt(3));
    writer.startField(30).putBytes(selectVenue());
    writeParties(1 + random.nextInt(3));
  }

  private void writeAllocation() {
    writeCommonFields('J');
    writer.startField(70).putIdentifier(random.nextLong(), 12);
    writer.startField(6).putPrice(priceCents);
    int entryLimit = (MAX_BYTES - writer.getLength()) / MAX_ALLOCATION_ENTRY_BYTES;
    int entryCount = random.nextInt(4, entryLimit + 1);
    writer.startField(78).putNumber(entryCount);
    for (int i = 0; i < entryCount; i++) {
      int share = 1 + random.nextInt(quantity);
      writer.startField(79).putIdentifier(selectEntity(ACCOUNT_COUNT), 8);
      writer.startField(80).putNumber(share);
      writer.startField(467).putIdentifier(random.nextLong(), 12);
      writer.startField(153).putPrice(priceCents);
      writer.startField(154).putPrice(priceCents * share);
    }
  }

  private void writeCommonFields(char messageType) {
    timeMicros += random.nextInt(1, 4000);
    long instrument = selectEntity(INSTRUMENT_COUNT);
    priceCents = 500 + (instrument >>> 48) + random.nextInt(40);
    quantity = 100 * random.nextInt(1, 50);
    writer.startField(35).putCharacter(messageType);
    writer.startField(49).putBytes(gateway);
    writer.startField(56).putBytes(selectVenue());
    writer.startField(34).putNumber(++sequence);
    writer.startField(52).putBytes(DATE).putTimeOfDay(timeMicros);
    writer.startField(11).putIdentifier(random.nextLong(), 12);
    writer.startField(1).putIdentifier(selectEntity(ACCOUNT_COUNT), 8);
    writer.startField(55).putIdentifier(instrument, 4);
    writer.startField(48).putCharacter('U').putCharacter('S').putDigits(instrument >>> 8, 10);
    writer.startField(22).putCharacter('4');
    writer.startField(54).putCharacter('1' + random.nextInt(2));
    writer.startField(38).putNumber(quantity);
    writer.startField(60).putBytes(DATE).putTimeOfDay(timeMicros - random.nextInt(900));
  }

  private void writeOrderTerms() {
    writer.startField(40).putCharacter('2');
    writer.startField(44).putPrice(priceCents);
    writer.startField(15).putBytes(CURRENCY);
    writer.startField(59).putCharacter('0' + 3 * random.nextInt(2));
    writer.startField(528).putCharacter('A');
  }

  private void writeParties(int partyCount) {
    writer.startField(453).putNumber(partyCount);
    for (int i = 0; i < partyCount; i++) {
      writer.startField(448).putIdentifier(selectEntity(TRADER_COUNT), 8);
      writer.startField(447).putCharacter('D');
      writer.startField(452).putNumber(1 + 2L * i);
    }
  }

  private byte[] selectVenue() {
    return VENUES[random.nextInt(VENUES.length)];
  }

  /** Returns the fixed random bits of one of {@code count} entities, a few of which are popular. */
  private long selectEntity(int count) {
    double uniform = random.nextDouble();
    return Seeds.derive(count, (long) (count * uniform * uniform * uniform));
  }
}
