package org.baton.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpRequest;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.member.diagnostics.Diagnostics.Coverage;
import org.baton.runtime.admin.MemberReport;

/** Answers HTTP requests about the attached member. Each has its own thread, and may block. */
final class Endpoints implements HttpServer.Handler {
  private static final Pattern ASSET_PATH = Pattern.compile("/[a-z-]+\\.(html|css|js|svg)");

  /** Longer than the watchdog needs to replace a protocol thread that is stuck in a module. */
  private static final long REPORT_TIMEOUT_SECONDS = 5;

  /** Everything that the web page shows. {@code timeMillis} is the member's wall clock. */
  private record PageState(
      String group,
      long timeMillis,
      Optional<String> failure,
      Optional<String> unreadyCause,
      MemberReport report,
      List<TrafficHistory.Sample> samples) {}

  /** The message is safe to show without a credential. */
  private static final class MemberUnavailableException extends Exception {
    MemberUnavailableException(String message) {
      super(message);
    }
  }

  private final AccessPolicy accessPolicy;
  private final Supplier<Optional<ManagedMember>> attachedMember;
  private final TrafficHistory history;
  private final PrometheusRegistry jvmMetrics = new PrometheusRegistry();

  Endpoints(
      AccessPolicy accessPolicy,
      Supplier<Optional<ManagedMember>> attachedMember,
      TrafficHistory history) {
    this.accessPolicy = accessPolicy;
    this.attachedMember = attachedMember;
    this.history = history;
    JvmMetrics.builder().register(jvmMetrics);
  }

  @Override
  public Response handleRequest(HttpRequest request) throws IOException {
    try {
      return routeRequest(request);
    } catch (URISyntaxException e) {
      return Response.ofText(HTTP_BAD_REQUEST, "malformed path: " + e.getReason());
    } catch (MemberUnavailableException e) {
      return Response.ofText(HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  private Response routeRequest(HttpRequest request)
      throws IOException, URISyntaxException, MemberUnavailableException {
    if (!List.of("GET", "HEAD").contains(request.method().name())) {
      return Response.ofText(HTTP_BAD_METHOD, "this server is read-only");
    }
    String path = Objects.requireNonNullElse(new URI(request.uri()).getPath(), "");
    // Load balancers send no credential, and a probe reveals no name or address.
    if (path.equals("/livez")) {
      // A daemon that waits for a client has no member, and a restart would not help it.
      Optional<ManagedMember> member = attachedMember.get();
      if (member.isPresent()) {
        collectReport(member.get(), Coverage.NONE);
      }
      return Response.ofText(HTTP_OK, "ok");
    }
    if (path.equals("/readyz")) {
      Optional<String> cause =
          Readiness.findUnreadyCause(collectReport(getMember(), Coverage.SELF));
      return Response.ofText(cause.isEmpty() ? HTTP_OK : HTTP_UNAVAILABLE, cause.orElse("ok"));
    }
    Optional<Response> refusal = accessPolicy.findRefusal(request);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    return switch (path) {
      case "/metrics" -> formatMetrics(getMember());
      case "/state" -> formatPageState(getMember());
      case "/" -> readAsset("/index.html");
      default -> readAsset(path);
    };
  }

  private Response formatMetrics(ManagedMember member)
      throws IOException, MemberUnavailableException {
    List<MetricSnapshot> snapshots =
        new ArrayList<>(MemberMetrics.collectMetrics(member, collectReport(member, Coverage.SELF)));
    jvmMetrics.scrape().forEach(snapshots::add);
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
    return new Response(HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private Response formatPageState(ManagedMember member) throws MemberUnavailableException {
    MemberReport report = collectReport(member, Coverage.GROUP);
    var state =
        new PageState(
            member.getGroup(),
            System.currentTimeMillis(),
            report.findFailure(),
            Readiness.findUnreadyCause(report),
            report,
            history.listSamples());
    return new Response(HTTP_OK, "application/json", OperatorJson.MAPPER.writeValueAsBytes(state));
  }

  private static Response readAsset(String path) throws IOException {
    try (InputStream asset =
        ASSET_PATH.matcher(path).matches()
            ? Endpoints.class.getResourceAsStream("page" + path)
            : null) {
      return asset == null
          ? Response.ofText(
              HTTP_NOT_FOUND, "not found; the paths are /, /metrics, /livez and /readyz")
          : new Response(
              HTTP_OK, URLConnection.guessContentTypeFromName(path), asset.readAllBytes());
    }
  }

  private ManagedMember getMember() throws MemberUnavailableException {
    return attachedMember
        .get()
        .orElseThrow(() -> new MemberUnavailableException("no member is attached"));
  }

  private static MemberReport collectReport(ManagedMember member, Coverage coverage)
      throws MemberUnavailableException {
    try {
      return MemberReport.collectFrom(member, coverage).get(REPORT_TIMEOUT_SECONDS, SECONDS);
    } catch (ExecutionException _) {
      throw new MemberUnavailableException("the member has terminated");
    } catch (TimeoutException _) {
      throw new MemberUnavailableException(
          "the protocol thread did not answer within " + REPORT_TIMEOUT_SECONDS + " s");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new MemberUnavailableException("the monitor is closing");
    }
  }
}
