package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.blockUntil;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitForView;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.api.Snapshot;
import org.baton.api.Termination;
import org.baton.api.View;
import org.junit.jupiter.api.Test;

class JoinTest extends GroupTestBase {
  @Test
  void joinersUnderLoadContinueExactlyAfterTheirSnapshots() throws Exception {
    List<RecordingApplication> members = new ArrayList<>(group.startMembers(1));
    Member sender = members.getFirst().getMember();
    for (int i = 0; i < 4; i++) {
      members.add(new RecordingApplication());
      group.startMember(members.getLast(), "127.0.0.1:0");
    }
    long messageCount = 0;
    while (!members.stream().allMatch(it -> it.getMember().whenJoined().isDone())) {
      messageCount = sendMessages(sender, 10, 100);
      Thread.sleep(1);
    }

    waitForView(members);
    assertSameDeliveries(members, (int) messageCount);
  }

  @Test
  void donorThatCrashesInTheMiddleOfASnapshotIsReplaced() throws Exception {
    CompletableFuture<RecordingApplication> firstDonor = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    class Donor extends RecordingApplication {
      @Override
      public Snapshot takeSnapshot() {
        if (getDeliveryCount() == 0 || !firstDonor.complete(this)) {
          return super.takeSnapshot();
        }
        return output -> {
          output.write(new byte[3 << 20]);
          blockUntil(release);
        };
      }
    }
    List<RecordingApplication> members = new ArrayList<>(group.startMembers(3, Donor::new));
    sendMessages(members.getFirst().getMember(), 50_000, 10);
    assertSameDeliveries(members, 50_000);
    members.add(new RecordingApplication());
    Member joiner = group.startMember(members.getLast(), "127.0.0.1:0");
    Member donor = firstDonor.get().getMember();
    waitUntil(() -> donor.getStatus().counters().get("transfer_bytes_sent") > 2 << 20);
    assertThat(joiner.offer(ByteBuffer.allocate(1))).isEqualTo(Refusal.NOT_JOINED.code());

    donor.close();
    release.complete(null);
    members.remove(firstDonor.get());
    waitForView(members);
    assertSameDeliveries(members, 50_000);
  }

  @Test
  void failingSnapshotFailsTheJoinerAndNotTheDonor() {
    RecordingApplication donor =
        group.addMember(
            new RecordingApplication() {
              @Override
              public Snapshot takeSnapshot() {
                throw new IllegalStateException("the order book is locked");
              }
            });
    Member joiner = group.startMember(new RecordingApplication(), "127.0.0.1:0");

    assertThatThrownBy(joiner.whenJoined()::join).hasMessageContaining("the order book is locked");
    assertThat(donor.getMember().multicast(new byte[1]).join())
        .isInstanceOf(SendResult.Accepted.class);
  }

  @Test
  void failingRestoreFailsTheJoin() {
    group.startMembers(1);
    RecordingApplication application =
        new RecordingApplication() {
          @Override
          public void restore(long index, InputStream snapshot) throws IOException {
            throw new IOException("unknown state version");
          }
        };

    assertThatThrownBy(group.startMember(application, "127.0.0.1:0").whenJoined()::join)
        .hasMessageContaining("unknown state version");
  }

  @Test
  void joinerThatRejectsAForeignSnapshotEntersNoView() {
    List<Integer> viewSizes = new CopyOnWriteArrayList<>();
    Member founder =
        group
            .addMember(
                new RecordingApplication() {
                  @Override
                  public Snapshot takeSnapshot() {
                    return output -> output.write('A');
                  }

                  @Override
                  public void onView(View view) {
                    super.onView(view);
                    viewSizes.add(view.members().size());
                  }
                })
            .getMember();
    RecordingApplication other =
        new RecordingApplication() {
          @Override
          public void restore(long index, InputStream snapshot) throws IOException {
            throw new IOException("foreign snapshot format " + (char) snapshot.read());
          }
        };

    assertThatThrownBy(group.startMember(other, "127.0.0.1:0").whenJoined()::join)
        .hasMessageContaining("foreign snapshot format A");

    waitUntil(() -> !founder.getStatus().departures().isEmpty());
    assertThat(founder.multicast(new byte[1]).join()).isInstanceOf(SendResult.Accepted.class);
    assertThat(viewSizes).containsOnly(1);
  }

  @Test
  void terminationThatClosesTheSnapshotOfARestoreKeepsItsCause() {
    group.addMember(
        new RecordingApplication() {
          @Override
          public Snapshot takeSnapshot() {
            return output -> output.write(new byte[4 << 20]);
          }
        });
    var readFailure = new CompletableFuture<IOException>();
    RecordingApplication joiner =
        new RecordingApplication() {
          @Override
          public void restore(long index, InputStream snapshot) throws IOException {
            var _ = getMember().leave();
            waitUntil(() -> getMember().whenJoined().isCompletedExceptionally());
            try {
              snapshot.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
              readFailure.complete(e);
              throw e;
            }
          }
        };

    var _ = group.startMember(joiner, "127.0.0.1:0");

    assertThat(joiner.termination.join().cause()).isEqualTo(Termination.Cause.LEFT);
    assertThat(readFailure).isCompleted();
  }

  @Test
  void invalidSettingsAreRefusedWithTheCause() {
    ModuleSpec sequencer = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer");
    assertFoundingFails(it -> it.module(ModuleSpec.of(ModuleKind.TOTAL_ORDER, "absent")), "absent");
    assertFoundingFails(it -> it.module(sequencer.withParameters(Map.of("typo", "1"))), "typo");
    assertFoundingFails(it -> it.advertisedAddress("0.0.0.0:7000"), "wildcard");
    assertThatThrownBy(() -> Baton.join(createBuilder("127.0.0.1:0").build(), _ -> {}))
        .hasMessageContaining("seeds is empty");

    String usedAddress = group.startMembers(1).getFirst().getMember().getSelf().address();
    assertThatThrownBy(() -> Baton.found(createBuilder(usedAddress).build(), _ -> {}))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(usedAddress);
  }

  private static MemberConfig.Builder createBuilder(String bindAddress) {
    return MemberConfig.builder(LocalGroup.NAME, bindAddress).memoryOnly().disableSecurity();
  }

  private static void assertFoundingFails(
      UnaryOperator<MemberConfig.Builder> change, String cause) {
    MemberConfig config = change.apply(createBuilder("127.0.0.1:0")).build();
    assertThatThrownBy(() -> Baton.found(config, _ -> {}))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(cause);
  }
}
