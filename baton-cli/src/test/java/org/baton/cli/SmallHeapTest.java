package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.runtime.admin.AdminClient;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SmallHeapTest {
  @Test
  void contactedMemberRejectsAJarThatExceedsItsHeap(@TempDir Path directory) throws Exception {
    Process member = startMember(directory);
    try (var refusingSocket = new Socket()) {
      refusingSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      String address = readAddress(member);
      var client = new AdminClient(List.of(address), "orders", Optional.empty());

      SwapRecord tooLarge = swapJar(client, Artifact.MAX_BYTES);

      assertThat(tooLarge.state()).isEqualTo(SwapRecord.State.REJECTED);
      assertThat(tooLarge.reason()).contains("heap", "-Xmx");
      var addresses = List.of("127.0.0.1:" + refusingSocket.getLocalPort(), address);
      assertThat(
              swapJar(new AdminClient(addresses, "orders", Optional.empty()), Artifact.MAX_BYTES))
          .as("after an address that has received nothing")
          .returns(tooLarge.reason(), SwapRecord::reason);
      for (int i = 0; i < 3; i++) {
        client.getStatus(); // By its reply, the previous connection has released its share.
        assertThat(swapJar(client, 28 << 20).state())
            .as("a file that just fits, but is no jar")
            .isEqualTo(SwapRecord.State.ABORTED);
      }
    } finally {
      member.destroyForcibly().waitFor();
    }
  }

  @Test
  @KnownIssue(
      value = "H12: a load keeps several copies of the jar on the heap",
      failure = ".*the member's heap has no room for a request of 65 MiB.*")
  void memberReadsAFileOfTheMaximumJarSize(@TempDir Path directory) throws Exception {
    Process member = startMember(directory);
    try {
      var client = new AdminClient(List.of(readAddress(member)), "orders", Optional.empty());

      assertThat(swapJar(client, Artifact.MAX_BYTES).reason()).doesNotContain("-Xmx");
    } finally {
      member.destroyForcibly().waitFor();
    }
  }

  private static Process startMember(Path directory) throws Exception {
    ProcessBuilder builder = CommandProcess.createFounder(directory, "--archive-members=1");
    builder.command().remove("--memory-only");
    builder.command().replaceAll(it -> it.replace("--founding-directory", "--data-directory"));
    builder
        .command()
        .addAll(
            1,
            List.of(
                "-Xmx192m",
                "-XX:+UseSerialGC",
                "-Xmn80m",
                "-XX:SurvivorRatio=3",
                "-XX:+ExitOnOutOfMemoryError"));
    return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  private static String readAddress(Process member) {
    return new Scanner(member.inputReader()).findWithinHorizon("127\\.0\\.0\\.1:\\d+", 0);
  }

  private static SwapRecord swapJar(AdminClient client, int byteCount) throws Exception {
    var jar = new Artifact(new byte[byteCount]);
    SwapRequest request = SwapRequest.of(jar.selectModule(ModuleKind.TOTAL_ORDER, "large"));
    return client.swap(request.withArtifacts(jar), Duration.ofSeconds(20), _ -> {});
  }
}
