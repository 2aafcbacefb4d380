package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.NamedSendResult;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.api.Termination;
import org.baton.core.platform.Release;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class InspectionCommandsTest extends AdminTestBase {
  @Test
  void showsTheStatusAndTheStack() throws Exception {
    members.getLast().leave().get();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !members.getFirst().getStatus().departures().isEmpty());

    assertThat(run("status").assertExitCode(0).output())
        .containsPattern("majority +yes")
        .containsPattern("total order +sequencer")
        .containsPattern("a#\\w+ .* leader")
        .containsPattern("c#\\w+ +left");
    JsonNode status = run("status", "--json").assertExitCode(0).parseJson().get("status");
    assertThat(status.get("has_majority").asBoolean()).isTrue();
    assertThat(status.at("/view/members").findValuesAsString("name")).containsExactly("a", "b");
    assertThat(status.at("/departures/0/member/id").stringValue())
        .isEqualTo(Long.toString(members.getLast().getSelf().id()));

    assertThat(run("stack").assertExitCode(0).output())
        .containsPattern("sequencer +active +Agreement");
  }

  @Test
  void statusListsZonesAndWarns() throws Exception {
    assertThat(run("status").output()).doesNotContain("ZONE");

    Member member = startMember("d", builder -> builder.host("other").zone("East-1"));

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              CommandResult result = run("status").assertExitCode(0);
              assertThat(result.output()).containsPattern("\\(none\\) +3 +0 +1\\s+east-1 +1 +0 +1");
              assertThat(result.errors())
                  .contains(
                      "warning: the loss of the hosts without a zone, with 3 of the 4 members, stops");
              assertThat(member.getZoneStatus().zones().getLast().members())
                  .containsExactly(member.getSelf());
            });
  }

  @Test
  void latencyShowsTheStagesOnceAMessageIsDelivered() {
    assertThat(run("latency").assertExitCode(0).output()).startsWith("no message in the last");

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              members.getLast().offer(ByteBuffer.allocate(1));
              assertThat(run("latency").assertExitCode(0).output())
                  .containsPattern("total +[0-9.]+ +[0-9.]+ +127.0.0.1")
                  .containsPattern("HOST +ROUND TRIP +RESPONSE +QUEUEING");
              JsonNode latency = run("latency", "--json").assertExitCode(0).parseJson();
              assertThat(latency.at("/hosts/0/stage_millis/TOTAL").asDouble()).isPositive();
            });
    assertThat(run("status").output()).containsPattern("latency +");
  }

  @Test
  void tailPrintsTheExactBytesThatSendReads() throws Exception {
    byte[] payload = {0, '\n', -1};
    String file = Files.write(directory.resolve("payload"), payload).toString();
    var tail = CompletableFuture.supplyAsync(() -> run("tail", "--count=1", "--json"));
    List<Long> sequences = new ArrayList<>();
    while (!tail.isDone()) {
      sequences.add(
          run("send", "--file", file, "--json")
              .assertExitCode(0)
              .parseJson()
              .get("sequence")
              .asLong());
    }

    JsonNode message = tail.get().assertExitCode(0).parseJson();
    assertThat(message.get("payload").binaryValue()).isEqualTo(payload);
    assertThat(message.get("sequence").asLong()).isIn(sequences);

    Files.write(Path.of(file), new byte[Member.MAX_MESSAGE_BYTES + 1]);
    assertBadInput("exceeds the limit", "send", "--file", file);
    assertBadInput("exactly one of", "send");
    assertBadInput("--count 0", "tail", "--count=0");
  }

  @Test
  void sendNeedsThePermissionOfTheApplication() {
    Collections.swap(members, 0, 1);

    assertThat(run("send", "text").assertExitCode(1).output()).startsWith("refused: b#");
    assertThat(members.getFirst().offer(ByteBuffer.allocate(0))).isEqualTo(1);
  }

  @Test
  void namesAreListedAndRetired() throws Exception {
    NamedSender owner = members.getLast().openSender("gateway-7").get();
    owner.send(41, ByteBuffer.allocate(1)).get();
    members.getFirst().openSender("gateway-8").get();

    assertThat(run("names", "list").assertExitCode(0).output()).containsPattern("gateway-7 +41\n");
    assertThat(run("names", "retire", "gateway-9").assertExitCode(1).errors())
        .contains("no sender name 'gateway-9'");
    assertThat(run("names", "retire", "gateway-7").assertExitCode(0).output())
        .contains("gateway-7 is retired after number 41");

    assertThat(run("names", "list", "--json").assertExitCode(0).parseJson().propertyNames())
        .containsExactly("gateway-8");
    assertThat(owner.send(42, ByteBuffer.allocate(1)).get())
        .isEqualTo(new NamedSendResult.Refused(42, Refusal.FENCED));
  }

  @Test
  void retirementNeedsThePermissionOfTheApplication() throws Exception {
    Collections.swap(members, 0, 1);
    NamedSender owner = members.getFirst().openSender("gateway-7").get();

    assertThat(run("names", "retire", "gateway-7").assertExitCode(1).errors())
        .contains("its application is its only sender");
    assertThat(owner.send(1, ByteBuffer.allocate(1)).get())
        .isInstanceOf(NamedSendResult.Accepted.class);
  }

  @Test
  void upgradeListsTheReleasesAndOnlyAnOperatorFinalizes() {
    int level = Release.CURRENT.maxLevel();

    assertThat(run("upgrade", "status").assertExitCode(0).output())
        .containsPattern("c +" + Release.CURRENT.version())
        .contains("feature level " + level + "; no member supports a higher one");
    JsonNode status = run("upgrade", "status", "--json").assertExitCode(0).parseJson();
    assertThat(status.at("/releases/0/members")).hasSize(3);
    assertThat(status.at("/releases/0/release/max_level").asInt()).isEqualTo(level);
    run("upgrade", "finalize", "--identity=member").assertExitCode(3);
    assertThat(run("upgrade", "finalize").assertExitCode(0).output()).contains("already at");
  }

  @Test
  void settingsNameTheCauseOfARefusal() {
    run("config", "set", "archive-members", "5").assertExitCode(1);
    assertBadInput("expected archive-members", "config", "set", "archives", "5");
    run("drain", "127.0.0.1").assertExitCode(1);
    assertBadInput("'other' is unknown", "undrain", "other");
    assertThat(run("undrain", "127.0.0.1").assertExitCode(0).output()).contains("done");
  }

  @Test
  void onlyAnOperatorShutsTheGroupDown() {
    run("shutdown", "--identity=member").assertExitCode(3);
    run("send", "order").assertExitCode(0);

    assertThat(run("shutdown").assertExitCode(0).output()).contains("stopped after index 1");

    assertThat(members)
        .allMatch(it -> it.whenTerminated().join().cause() == Termination.Cause.SHUT_DOWN);
  }

  @Test
  void onlyAnOperatorEvictsAndTheDepartureNamesThem() {
    run("evict", "c", "--identity=member").assertExitCode(3);
    assertBadInput("matches no member", "evict", "d");
    assertBadInput("the limit is 200", "evict", "c", "--reason=" + "x".repeat(201));

    run("evict", "c", "--identity=release", "--reason=bad disk").assertExitCode(0);

    assertThat(run("status").output())
        .containsPattern("members +2")
        .containsPattern("c#\\w+ +evicted +requested by release: bad disk");
  }
}
