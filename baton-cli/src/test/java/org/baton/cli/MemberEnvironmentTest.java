package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.runtime.BatonRuntime;
import org.baton.transport.security.CredentialGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member whose certificate expires, whose name lookups fail, or that lacks file descriptors. */
class MemberEnvironmentTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"29, true", "31, false"})
  void statusAndCheckWarnOfAnExpiringCertificate(int validDays, boolean expectsWarning) {
    CredentialGenerator.generateAll(directory, "orders", Duration.ofDays(validDays));
    Credentials credentials = Credentials.inDirectory(directory, "member");
    try (Member member =
        BatonRuntime.foundTemporaryGroup(
            configureMember().credentials(credentials).build(), _ -> {})) {
      member.whenJoined().join();
      for (String command :
          List.of(
              "status --address=" + member.getSelf().address(),
              "member --check --found --memory-only --bind=127.0.0.1:0")) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.addAll(List.of("--group=orders", "--credentials=" + directory));
        String errors = CommandResult.execute(arguments).assertExitCode(0).errors();

        assertThat(errors.contains("is valid only until")).as(command).isEqualTo(expectsWarning);
      }
    }
  }

  @Test
  void failedLookupIsNotCached() throws Exception {
    ProcessBuilder builder = CommandProcess.createFounder(directory);
    List<String> command = builder.command();
    command.set(command.indexOf(BatonCommand.class.getName()), LookupProcess.class.getName());
    command.add(1, "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")));

    assertThat(CommandProcess.runToExit(builder).assertExitCode(0).output()).isEqualTo("127.0.0.2");
  }

  @Test
  void lowDescriptorLimitIsNamed() throws Exception {
    int limit = System.getProperty("java.class.path").split("\\.jar", -1).length + 20;
    ProcessBuilder builder = CommandProcess.createFounder(directory);
    builder.command().addAll(0, List.of("sh", "-c", "ulimit -n " + limit + "; exec \"$@\"", "sh"));

    assertThat(CommandProcess.runToExit(builder).assertExitCode(2).errors())
        .contains("limit of " + limit, "ulimit -n", "LimitNOFILE");
  }

  private static MemberConfig.Builder configureMember() {
    return MemberConfig.builder("orders", "127.0.0.1:0").memoryOnly();
  }

  /** Beside a member, looks a name up before and after it is added to the hosts file. */
  static final class LookupProcess {
    static void main() throws IOException {
      BatonRuntime.foundTemporaryGroup(configureMember().disableSecurity().build(), _ -> {})
          .close();
      try {
        var _ = InetAddress.getAllByName("late.test");
      } catch (UnknownHostException _) {
        Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.2 late.test");
        System.out.print(InetAddress.getAllByName("late.test")[0].getHostAddress());
      }
    }
  }
}
