package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.Checkpoint;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Joiners that offer their own saved state. */
class CheckpointTest extends GroupTestBase {
  private static final int SAVED_INDEX = 700;

  @TempDir static Path temporaryDirectory;

  private volatile MessagePosition savedPosition;
  private volatile byte[] savedState;

  private class SavingApplication extends RecordingApplication {
    final List<String> stateSources = new CopyOnWriteArrayList<>();

    @Override
    public void onMessage(Message message) {
      super.onMessage(message);
      if (message.index() == SAVED_INDEX) {
        var bytes = new ByteArrayOutputStream();
        try {
          takeSnapshot().writeTo(bytes);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        savedState = bytes.toByteArray();
        savedPosition = message.position();
      }
    }

    @Override
    public Optional<Checkpoint> findCheckpoint() {
      return Optional.ofNullable(savedPosition).map(it -> new Checkpoint(it, this::loadState));
    }

    void loadState() throws IOException {
      stateSources.add("checkpoint");
      super.restore(SAVED_INDEX, new ByteArrayInputStream(savedState));
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      stateSources.add("snapshot");
      super.restore(index, snapshot);
    }
  }

  private List<SavingApplication> members;

  @BeforeEach
  void startGroup() throws Exception {
    group.dataRoot = Files.createTempDirectory(temporaryDirectory, "group");
    members = startMembersAndSend();
  }

  @Test
  void joinerReplaysFromTheMiddleOfASlot() throws Exception {
    SavingApplication joiner = group.addMember(new SavingApplication());

    sendMessages(joiner.getMember(), 10, 100);

    assertSameDeliveries(List.of(members.getFirst(), joiner), 2010);
    assertThat(joiner.stateSources).containsExactly("checkpoint");
    assertThat(joiner.getMember().getStatus().counters())
        .containsEntry("local_checkpoints_resumed", 1L);
  }

  @Test
  void checkpointOfAnotherGroupIsLoadedByNeitherFounderNorJoiner() throws Exception {
    MessagePosition foreign = savedPosition;
    group.closeMembers();
    group.dataRoot = Files.createTempDirectory(temporaryDirectory, "group");
    members = startMembersAndSend();
    savedPosition = foreign;

    SavingApplication joiner = group.addMember(new SavingApplication());

    assertSameDeliveries(List.of(members.getFirst(), joiner), 2000);
    assertThat(members.getFirst().stateSources).isEmpty();
    assertThat(joiner.stateSources).containsExactly("snapshot");
  }

  @Test
  void unreadableOrFutureCheckpointIsReplacedByASnapshot() {
    savedState = new byte[0];
    SavingApplication unreadable = group.addMember(new SavingApplication());
    savedPosition = savedPosition.withIndex(2001);
    SavingApplication future = group.addMember(new SavingApplication());

    assertSameDeliveries(List.of(members.getFirst(), unreadable, future), 2000);
    assertThat(unreadable.stateSources).containsExactly("checkpoint", "snapshot");
    assertThat(future.stateSources).containsExactly("snapshot");
  }

  private List<SavingApplication> startMembersAndSend() throws InterruptedException {
    List<SavingApplication> started = group.startMembers(2, SavingApplication::new);
    sendMessages(started.getFirst().getMember(), 2000, 100);
    assertSameDeliveries(started, 2000);
    return started;
  }
}
