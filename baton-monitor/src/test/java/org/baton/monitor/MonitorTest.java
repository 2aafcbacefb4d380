package org.baton.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionStart;
import org.junit.jupiter.api.Test;

class MonitorTest extends MonitorTestBase {
  private static final String TOKEN = "0123456789:abcdef";
  private static final Path ALERT_RULES =
      Path.of(System.getProperty("baton.home"), "etc/alerts.yml");

  @Test
  void isReadyOnlyWhileCaughtUpInAMajorityAndLiveUntilTerminated() throws Exception {
    awaitResponse("/livez", 200, "ok");
    awaitResponse("/readyz", 503, "no member is attached");
    CompletableFuture<Void> release = new CompletableFuture<>();
    Member other = addMember("a", _ -> {});
    Member member = addMember("b", _ -> release.join());
    monitor.attach(member);
    awaitResponse("/readyz", 200, "ok");

    other.multicast(new byte[1]).get();
    try {
      awaitResponse("/readyz", 503, "lags by");
    } finally {
      release.complete(null);
    }
    awaitResponse("/readyz", 200, "ok");

    other.close();
    awaitResponse("/readyz", 503, "cannot reach a majority");
    awaitResponse("/livez", 200, "ok");
    awaitResponse("/metrics", 200, "baton_has_majority{group=\"orders\"} 0");

    member.close();
    awaitResponse("/livez", 503, "terminated");

    monitor.detach();
    awaitResponse("/livez", 200, "ok");
    awaitResponse("/readyz", 503, "no member is attached");
  }

  @Test
  void exposesValidMetricsAndAllThatTheAlertRulesUse() throws Exception {
    Member member = addMember(MARKUP_NAME, _ -> {});
    addMember("second", _ -> {});
    monitor.attach(member);
    member.multicast(new byte[1]).get();
    member.multicast(new byte[Member.MAX_MESSAGE_BYTES + 1]).get();

    String metrics = sendRequest("GET /metrics", "Host: localhost").split("\r\n\r\n", 2)[1];

    assertThat(metrics)
        .contains(
            "baton_ordered_index{group=\"orders\"} 1",
            "baton_send_latency_seconds_count{group=\"orders\"} 1\n",
            "baton_stage_latency_seconds_bucket{group=\"orders\",stage=\"sync\",le=\"0.001\"}",
            "baton_sends_refused_total{group=\"orders\",reason=\"too_large\"} 1",
            "name=\"<img src=x>\\\"\\\\\\n\"")
        .contains(
            Pattern.compile("baton_\\w+")
                .matcher(Files.readString(ALERT_RULES))
                .results()
                .map(name -> name.group() + "{")
                .toList());
    assertThat(metrics).contains(listDocumentedMetrics());
    Process promtool = startPromtool("check", "metrics");
    try (var input = promtool.outputWriter()) {
      input.write(metrics);
    }
    assertSuccess(promtool);
  }

  @Test
  void exposesTheLagOfEachSubscriber() throws Exception {
    Member first = addMember("first", _ -> {});
    Member second = addMember("second", _ -> {});
    first.multicast(new byte[1]).get();
    var release = new CompletableFuture<Void>();
    var config =
        new SubscriberConfig(
            "orders",
            "audit",
            List.of(first.getSelf().address()),
            Credentials.inDirectory(directory, "subscriber"));

    try (Subscription subscription =
        Baton.subscribe(config, SubscriptionStart.oldest(), _ -> release.join())) {
      subscription.whenStarted().get();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () -> {
                String source = subscription.getStatus().source().orElse("");
                monitor.attach(source.equals(first.getSelf().address()) ? first : second);
                assertThat(sendRequest("GET /metrics", "Host: localhost"))
                    .contains(
                        "baton_subscriber_lag_messages{group=\"orders\",subscriber=\"audit\"} 1");
              });
      release.complete(null);
    }
  }

  /** Returns the start of the TYPE line of each metric in the manual's table. */
  private static List<String> listDocumentedMetrics() throws IOException {
    return Files.readAllLines(Path.of(System.getProperty("baton.home"), "docs/monitoring.md"))
        .stream()
        .dropWhile(line -> !line.startsWith("| Metric |"))
        .takeWhile(line -> line.startsWith("|"))
        .flatMap(
            line ->
                Pattern.compile("`(\\w+)`").matcher(line).region(0, line.indexOf('|', 1)).results())
        .map(name -> "# TYPE baton_" + name.group(1) + " ")
        .toList();
  }

  /** Runs the sample of docs/monitoring.md. */
  @Test
  void reusesThePortOfAClosedMonitor() throws IOException {
    Member member = addMember("a", _ -> {});
    int port = this.monitor.getPort();
    this.monitor.close();

    Monitor monitor = Monitor.start(MonitorConfig.onLoopback(port));
    monitor.attach(member); // Again after each rejoin.

    try (monitor) {
      awaitResponse("/livez", 200, "ok");
    }
  }

  @Test
  void alertRulesFireOnlyOnTheirConditions() throws Exception {
    assertSuccess(startPromtool("test", "rules", "src/test/resources/alerts-test.yml"));
  }

  @Test
  void withoutATokenServesOnlyLoopbackAndOnlyReads() throws IOException {
    assertThatThrownBy(() -> Monitor.start(new MonitorConfig("0.0.0.0:0", Optional.empty())))
        .hasMessageContaining("a token file is required");
    assertThat(sendRequest("GET /", "Host: [::1]:80"))
        .startsWith("HTTP/1.1 200")
        .contains("default-src 'self'");
    assertThat(sendRequest("GET /", "Host: localhost.example.com")).startsWith("HTTP/1.1 403");
    assertThat(sendRequest("DELETE /", "Host: localhost")).startsWith("HTTP/1.1 405");
    assertThat(sendRequest("GET /../Monitor.class", "Host: localhost")).startsWith("HTTP/1.1 404");
  }

  @Test
  void withATokenRequiresItExceptForProbes() throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "short\n");
    var config = new MonitorConfig("0", Optional.of(tokenFile));
    assertThatThrownBy(config::validate).hasMessageContaining("16 to 1024");
    Files.writeString(tokenFile, "\uFEFF" + TOKEN + "\r\n\r\n");
    monitor.close();
    monitor = Monitor.start(config);

    for (String path : List.of("/", "/state", "/metrics")) {
      for (String authorization : List.of("", "Basic !", "Bearer x" + TOKEN)) {
        assertThat(sendRequest("GET " + path, "Authorization: " + authorization))
            .startsWith("HTTP/1.1 401")
            .contains("WWW-Authenticate: Basic");
      }
    }
    String basic = Base64.getEncoder().encodeToString(("any:" + TOKEN).getBytes(UTF_8));
    assertThat(sendRequest("GET /", "Authorization: Basic " + basic)).startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET /", "Authorization: bearer " + TOKEN)).startsWith("HTTP/1.1 200");
    awaitResponse("/readyz", 503, "no member is attached");
  }

  @Test
  void closesTheOldestStalledConnectionsAndAnswersProbes() throws IOException {
    List<Socket> clients = new ArrayList<>();
    try {
      for (int index = 0; index < 3 * HttpServer.MAX_CONNECTIONS; index++) {
        clients.add(new Socket(InetAddress.ofLiteral("127.0.0.1"), monitor.getPort()));
        clients.getLast().getOutputStream().write("GET /li".repeat(index % 2).getBytes(UTF_8));
        assertThat(sendRequest("GET /livez", "Host: localhost")).startsWith("HTTP/1.1 200");
      }
      for (Socket client : clients.subList(0, 2 * HttpServer.MAX_CONNECTIONS)) {
        client.setSoTimeout(5000);
        assertThat(client.getInputStream().read()).isEqualTo(-1);
      }
    } finally {
      for (Socket client : clients) {
        client.close();
      }
    }
  }

  @Test
  void answersHeadWithoutABodyAndRefusesMalformedRequests() throws IOException {
    assertThat(sendRequest("HEAD /livez?verbose", "Host: localhost"))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n");
    for (String request : List.of("GET /%zz", "GET /" + "a".repeat(5000), "GET")) {
      assertThat(sendRequest(request, "Host: localhost")).startsWith("HTTP/1.1 400");
    }
  }

  /** Aborts the test if promtool is absent. bin/verify requires it. */
  private static Process startPromtool(String... arguments) {
    try {
      return startProcess("promtool", arguments);
    } catch (IOException e) {
      return abort(e.getMessage());
    }
  }

  private void awaitResponse(String path, int expectedStatusCode, String expectedText) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(sendRequest("GET " + path, "Host: localhost"))
                    .startsWith("HTTP/1.1 " + expectedStatusCode)
                    .contains(expectedText));
  }

  /** Uses a socket, because HttpClient cannot set the Host header. */
  private String sendRequest(String methodAndPath, String header) throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), monitor.getPort())) {
      socket
          .getOutputStream()
          .write((methodAndPath + " HTTP/1.0\r\n" + header + "\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
