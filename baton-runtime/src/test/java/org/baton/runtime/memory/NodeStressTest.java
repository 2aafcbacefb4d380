package org.baton.runtime.memory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.NodeRegion;
import org.baton.core.memory.NodeState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** Stops and kills {@link StressMember} processes at arbitrary instructions. */
@EnabledOnOs(OS.LINUX)
class NodeStressTest {
  private static final int ROUND_COUNT = Integer.getInteger("baton.stress.rounds", 60);
  private static final int ROUNDS_PER_KILL = 15;
  private static final int PROCESS_COUNT = 3;

  private record Child(long memberId, Process process) {}

  private final List<Child> children = new ArrayList<>();
  private long lastMemberId = StressMember.NODE_ID;

  @TempDir(factory = SharedMemoryTempDirFactory.class)
  Path directory;

  @AfterEach
  void killChildren() throws InterruptedException {
    for (Child child : children) {
      child.process().destroyForcibly().waitFor();
    }
  }

  @Test
  @Timeout(300)
  void membersSeeOneIntactLogWhileOthersAreStoppedAndKilled() throws Exception {
    try (var nodes =
        new NodeDirectory(
            Optional.of(directory),
            NodeRegion.DEFAULT_LOG_BYTES,
            StressMember.NODE_ID,
            Thread.ofPlatform().factory(),
            new DeliveryThread(Thread.ofPlatform().daemon().factory()))) {
      NodeMemory memory = nodes.createNode();
      for (int round = 1; round <= ROUND_COUNT; round++) {
        while (children.size() < PROCESS_COUNT) {
          long memberId = startChild();
          waitUntil(() -> memory.findMember(memberId) != null);
        }
        Child child = children.get(round % PROCESS_COUNT);
        MemberSlot slot = requireNonNull(memory.findMember(child.memberId()));

        waitUntil(slot::isWaiting);
        sendSignal("STOP", child);
        awaitReuseAndTakeovers(memory);
        assertThat(slot.isAlive()).isTrue();
        waitUntil(() -> !slot.isWaiting());
        sendSignal("CONT", child);
        awaitReuseAndTakeovers(memory);

        if (round % ROUNDS_PER_KILL == 0) {
          children.remove(child);
          child.process().destroyForcibly();
          waitUntil(() -> !slot.isAlive());
          child.process().waitFor();
        }
      }
    }
    killChildren();
    NodeDirectory.deleteAbandoned(directory);
    assertThat(directory).isEmptyDirectory();
  }

  private void awaitReuseAndTakeovers(NodeMemory memory) throws InterruptedException {
    NodeState initial = memory.getState();
    waitUntil(() -> memory.getState().start() > initial.end() + (16 << 20));
    waitUntil(() -> memory.getState().term() > initial.term() + 1);
  }

  private void waitUntil(BooleanSupplier condition) throws InterruptedException {
    do {
      Thread.sleep(1);
      assertThat(children).allMatch(child -> child.process().isAlive(), "has found no violation");
    } while (!condition.getAsBoolean());
  }

  private long startChild() throws IOException {
    long memberId = ++lastMemberId;
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                StressMember.class.getName(),
                directory.toString(),
                Long.toString(memberId))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    children.add(new Child(memberId, process));
    return memberId;
  }

  private static void sendSignal(String name, Child child) throws Exception {
    String command = "kill -" + name + " " + child.process().pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  static final class SharedMemoryTempDirFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "baton-test");
    }
  }
}
