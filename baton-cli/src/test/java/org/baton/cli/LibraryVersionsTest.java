package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.internal.logging.InternalLoggerFactory;
import java.io.File;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.runtime.BatonRuntime;
import org.baton.runtime.NettyLogging;
import org.junit.jupiter.api.Test;

/** An application in its own JVM, with the libraries that it shares with Baton. */
class LibraryVersionsTest {
  /** The log queue's thread takes the name of the caller's, with a suffix. */
  private static final String QUEUED_NETTY_LINE = "\\[main/log] WARN .*a line of Netty";

  static final class Gateway {
    private Gateway() {}

    static void main(String[] arguments) {
      if (List.of(arguments).contains("daemon")) {
        NettyLogging.installHandler();
      }
      MemberConfig config =
          MemberConfig.builder("orders", "127.0.0.1:0").memoryOnly().disableSecurity().build();
      try (Member member = BatonRuntime.foundTemporaryGroup(config, _ -> {})) {
        member.whenJoined().join();
        System.out.println(member.multicast(new byte[1]).join());
        InternalLoggerFactory.getInstance("io.netty.Example").warn("a line of {}", "Netty");
        member.leave().join();
      }
    }
  }

  @Test
  void memberRunsAndLogsWithSlf4j17() throws Exception {
    CommandResult result = runGateway(replaceJars("slf4j-", "old-slf4j")).assertExitCode(0);

    assertThat(result.output()).contains("Accepted");
    assertThat(result.errors()).contains("terminates as LEFT").doesNotContain("Error");
  }

  @Test
  void errorNamesTheRequiredNettyVersion() throws Exception {
    assertThat(runWithOldNetty().errors()).contains("Baton needs Netty 4.2", "baton-embedded");
  }

  @Test
  void daemonQueuesTheLinesOfNetty() throws Exception {
    assertThat(runGateway(System.getProperty("java.class.path"), "daemon").errors())
        .containsPattern(QUEUED_NETTY_LINE);
  }

  private static CommandResult runWithOldNetty() throws Exception {
    return runGateway(replaceJars("netty-transport-4", "old-netty"));
  }

  /** Returns this class path, with the jars in {@code directoryName} for those with the prefix. */
  private static String replaceJars(String namePrefix, String directoryName) {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .filter(entry -> !new File(entry).getName().startsWith(namePrefix))
        .collect(
            Collectors.joining(
                File.pathSeparator, "", File.pathSeparator + "target/" + directoryName + "/*"));
  }

  private static CommandResult runGateway(String classPath, String... arguments) throws Exception {
    ProcessBuilder builder = CommandProcess.createJvm(Gateway.class.getName());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("CLASSPATH", classPath);
    return CommandProcess.runToExit(builder);
  }
}
