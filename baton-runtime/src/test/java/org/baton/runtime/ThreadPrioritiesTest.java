package org.baton.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadPrioritiesTest {
  /** Prints the nice values of a delivery thread, as a follower and after a takeover. */
  static final class Takeover {
    private Takeover() {}

    static void main() throws IOException {
      var priorities = new ThreadPriorities();
      priorities.addThread(Thread.currentThread(), ThreadPriorities.Role.DELIVERY);
      for (boolean isFollower : List.of(true, false)) {
        priorities.setFollower(isFollower);
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        System.out.println(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
      }
    }
  }

  @Test
  void unprivilegedSuccessorHasItsNormalPriority() throws IOException {
    List<String> command = new ArrayList<>(List.of("prlimit", "--nice=0"));
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--bounding-set=-sys_nice"));
    }

    assertThat(runTakeover(command)).containsExactly("0", "0");
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void successorRestoresAPriorityThatWasLowered() throws IOException {
    List<String> niceValues = runTakeover(List.of());

    // Root has no CAP_SYS_NICE in a container.
    assertThat(niceValues).containsExactly(canRaisePriority() ? "9" : "0", "0");
  }

  private static boolean canRaisePriority() throws IOException {
    return readOutput(List.of("nice", "-n", "-1", "nice")).equals(List.of("-1"));
  }

  private static List<String> runTakeover(List<String> prefix) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:ThreadPriorityPolicy=1",
            "-XX:JavaPriority3_To_OSPriority=9",
            "-XX:-PrintWarnings",
            "-cp",
            System.getProperty("java.class.path"),
            Takeover.class.getName()));
    return readOutput(command);
  }

  private static List<String> readOutput(List<String> command) throws IOException {
    try (var output = new ProcessBuilder(command).start().inputReader(UTF_8)) {
      return output.lines().toList();
    }
  }
}
