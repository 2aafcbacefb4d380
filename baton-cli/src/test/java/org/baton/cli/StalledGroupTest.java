package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.monitor.Monitor;
import org.baton.monitor.MonitorConfig;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StalledGroupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void healthyMemberThatSendsNothingReportsTheStall() throws Exception {
    var release = new CompletableFuture<Void>();
    Application blocked = _ -> release.join();
    var settings = MemberConfig.builder("orders", "127.0.0.1:0").memoryOnly().disableSecurity();
    try (Member sender = BatonRuntime.foundTemporaryGroup(settings.build(), blocked);
        Member second =
            Baton.join(settings.seeds(List.of(sender.getSelf().address())).build(), blocked);
        Member observer = Baton.join(settings.build(), _ -> {});
        Monitor monitor = Monitor.start(MonitorConfig.onLoopback(0))) {
      CompletableFuture.allOf(second.whenJoined(), observer.whenJoined()).get();
      monitor.attach(observer);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                sender.offer(ByteBuffer.allocate(1));
                assertThat(runStatus(observer).assertExitCode(1).errors())
                    .contains("has accepted nothing", "throttled");
              });
      assertThat(probeReadiness(monitor)).isEqualTo(503);

      release.complete(null);
      await().atMost(TIMEOUT).until(() -> probeReadiness(monitor) == 200);
      runStatus(observer).assertExitCode(0);
    } finally {
      release.complete(null);
    }
  }

  private static CommandResult runStatus(Member member) {
    String address = "--address=" + member.getSelf().address();
    return CommandResult.execute(
        List.of("status", "--group=orders", "--disable-security", address));
  }

  private static int probeReadiness(Monitor monitor) throws IOException {
    URI probe = URI.create("http://127.0.0.1:" + monitor.getPort() + "/readyz");
    return ((HttpURLConnection) probe.toURL().openConnection()).getResponseCode();
  }
}
