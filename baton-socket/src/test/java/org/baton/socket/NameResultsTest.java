package org.baton.socket;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.NamedSender;
import org.baton.core.member.send.OwnedNames;
import org.baton.core.member.send.SendQueue;
import org.baton.core.platform.Platform.ThreadRole;
import org.baton.core.slot.NameTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test decides what each slot contains. The client reads nothing until the end. */
class NameResultsTest {
  private static final String NAME = "gateway";
  private static final long MEMBER_ID = 7;

  private final SendQueue queue =
      new SendQueue(MEMBER_ID, 32 << 20, () -> 0, Runnable::run, () -> ThreadRole.OTHER, () -> {});
  private final OwnedNames names = queue.getNames();
  private final NameTable table = new NameTable();
  private final FrameWriter output = new FrameWriter(LocalSocketServer.PROTOCOL_VERSION);
  private final SendRequests requests =
      new SendRequests(queue.createPipelinedSender(() -> {}), output);

  NameResultsTest() {
    queue.open();
    names.setLevel(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void openingThatIsRepeatedBeforeItsAnswerReportsNothing(boolean sharesSlot) throws IOException {
    openName(1, NAME);
    openName(2, NAME);
    openInTable(NAME, 1);
    if (!sharesSlot) {
      applySlot(1);
    }
    long id = openInTable(NAME, 2);
    applySlot(2);
    sendNumber(3, 1, NAME);
    table.tryAdvance(id, 1);
    names.applyAcceptance(table, 3);

    assertThat(readResults()).containsExactly("NAME_OPENED 0", "NAME_ACCEPTED 1");
  }

  @Test
  void resultsOfAnOwnershipPrecedeThoseOfItsSuccessor() throws IOException {
    openName(1, NAME);
    long id = openInTable(NAME, 1);
    applySlot(1);
    sendNumber(2, 4, NAME);
    openName(3, NAME);
    table.tryAdvance(id, 4);
    openInTable(NAME, 2);
    applySlot(3);

    assertThat(readResults())
        .containsExactly("NAME_OPENED 0", "NAME_ACCEPTED 4", "NAME_CLOSED 4", "NAME_OPENED 4");
  }

  @Test
  void numbersRefusedDuringTheOpeningBlockHigherOnesUnlessTheyAreRepetitions() throws IOException {
    table.tryAdvance(requireNonNull(table.tryOpen(NAME, MEMBER_ID + 1, 1)).id(), 1);
    openName(1, NAME);
    sendNumber(2, 1, NAME);
    sendNumber(3, 2, NAME);
    openInTable(NAME, 1);
    applySlot(1);

    sendNumber(2, 3, NAME);
    sendNumber(2, 2, NAME);
    sendNumber(3, 3, NAME);

    assertThat(readResults())
        .containsExactly("REFUSED 2 NAME_NOT_OPEN", "NAME_OPENED 1", "REFUSED 2 OUT_OF_ORDER");
  }

  @Test
  void unreadResultsOfAllNamesLeaveCapacityForReplies() throws IOException {
    int nameCount = NamedSender.MAX_NAME_COUNT;
    long sequence = 0;
    for (int id = 1; id <= nameCount; id++) {
      openName(++sequence, createLongName(id));
      openInTable(createLongName(id), id);
    }
    applySlot(sequence);
    for (long number = 1; number <= 3; number++) {
      for (int id = 1; id <= nameCount; id++) {
        sendNumber(++sequence, number, createLongName(id));
        table.tryAdvance(id, number);
      }
      names.applyAcceptance(table, sequence);
    }
    output.requireReplyCapacity();
    for (int id = 1; id <= nameCount; id++) {
      table.tryOpen(createLongName(id), MEMBER_ID + 1, id);
    }
    applySlot(sequence);
    output.requireReplyCapacity();

    assertThat(readResults())
        .hasSize(3 * nameCount)
        .containsOnly("NAME_OPENED 0", "NAME_ACCEPTED 3", "NAME_CLOSED 3");
  }

  @Test
  void unreadResultsOfOpeningsAreLimited() throws IOException {
    int validCount = 32_768;
    openRepeatedly(1, validCount);

    assertThatThrownBy(() -> openRepeatedly(validCount + 1, 4 * validCount))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("unread results of openings");
  }

  private void openRepeatedly(long firstSequence, long lastSequence) throws IOException {
    String name = createLongName(1);
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      openName(sequence, name);
      openInTable(name, sequence);
      applySlot(sequence);
    }
  }

  private static String createLongName(int id) {
    return "%064d".formatted(id);
  }

  private void openName(long sequence, String name) throws IOException {
    requests.onOpenName(
        decodeFrame(new FrameBuilder(FrameType.OPEN_NAME).putLong(sequence).putString(name)));
  }

  private void sendNumber(long sequence, long number, String name) throws IOException {
    var frame = new FrameBuilder(FrameType.SEND_NAMED).putLong(sequence).putLong(number);
    requests.onNamedSend(decodeFrame(frame.putString(name)));
  }

  private long openInTable(String name, long requestId) {
    return requireNonNull(table.tryOpen(name, MEMBER_ID, requestId)).id();
  }

  private void applySlot(long lastSequence) {
    names.applyOwners(table, false);
    names.applyAcceptance(table, lastSequence);
  }

  private static Frame decodeFrame(FrameBuilder builder) throws IOException {
    ByteBuffer buffer = builder.toBuffer();
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return requireNonNull(Frame.readFrom(new ByteArrayInputStream(bytes), bytes.length));
  }

  private List<String> readResults() throws IOException {
    output.endWith(new FrameBuilder(FrameType.TERMINATED));
    var written = new ByteArrayOutputStream();
    output.writeTo(Channels.newChannel(written));
    var input = new ByteArrayInputStream(written.toByteArray());
    List<String> results = new ArrayList<>();
    while (true) {
      Frame frame = requireNonNull(Frame.readFrom(input, written.size()));
      switch (frame.type()) {
        case TERMINATED -> {
          return results;
        }
        case REFUSED -> results.add("REFUSED " + frame.getLong() + " " + frame.getString());
        default -> {
          var _ = frame.getString();
          results.add(frame.type() + " " + frame.getLong());
        }
      }
    }
  }
}
