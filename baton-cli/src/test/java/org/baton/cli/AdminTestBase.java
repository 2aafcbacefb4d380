package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.SwapRecord;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator's commands against three members with TLS in this JVM. */
@Timeout(180)
abstract class AdminTestBase {
  static final String GROUP = "orders";

  @TempDir Path credentials;
  @TempDir Path directory;

  final List<Member> members = new CopyOnWriteArrayList<>();
  volatile Consumer<SwapRecord> swapListener = _ -> {};

  @BeforeEach
  void startGroup() throws Exception {
    runCredentials("create", credentials.toString()).assertExitCode(0);
    runCredentials("issue", credentials.toString(), "release", "--role=operator").assertExitCode(0);
    for (String name : List.of("a", "b", "c")) {
      startMember(name);
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> members.getFirst().getStatus().view().members().size() == 3);
  }

  @AfterEach
  void closeMembers() {
    members.forEach(Member::close);
  }

  void assertBadInput(String expectedCause, String... arguments) {
    assertThat(run(arguments).assertExitCode(2).errors()).contains(expectedCause).hasLineCount(1);
  }

  /** Runs a command with the address of the first member only. */
  CommandResult run(String... arguments) {
    return runWithOutput(new StringWriter(), arguments);
  }

  CommandResult runWithOutput(Writer output, String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--address=" + members.getFirst().getSelf().address());
    command.addAll(List.of("--group=" + GROUP, "--credentials=" + credentials));
    return CommandResult.execute(command, output);
  }

  static CommandResult runCredentials(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("credentials");
    command.add("--group=" + GROUP);
    return CommandResult.execute(command);
  }

  MemberConfig.Builder configureStorage(MemberConfig.Builder builder, String name) {
    return builder.memoryOnly();
  }

  Member startMember(String name) throws Exception {
    return startMember(name, builder -> builder);
  }

  Member startMember(String name, UnaryOperator<MemberConfig.Builder> settings) throws Exception {
    MemberConfig config =
        configureStorage(settings.apply(MemberConfig.builder(GROUP, "127.0.0.1:0")), name)
            .name(name)
            .seeds(members.stream().map(member -> member.getSelf().address()).toList())
            .credentials(Credentials.inDirectory(credentials, "member"))
            .build();
    Application application =
        new Application() {
          @Override
          public void onMessage(Message message) {}

          @Override
          public boolean permitsOperatorSends() {
            return name.equals("a");
          }

          @Override
          public void onSwap(SwapRecord swap) {
            swapListener.accept(swap);
          }
        };
    members.add(
        members.isEmpty()
            ? BatonRuntime.foundTemporaryGroup(config, application)
            : Baton.join(config, application));
    members.getLast().whenJoined().get();
    return members.getLast();
  }
}
