package org.baton.scenario.member;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.LineCodec;
import org.baton.scenario.control.Report;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.workload.PayloadGenerator;
import org.baton.scenario.workload.Workload;

/** Warms a member process up as a gateway would, with throwaway recorders and applications. */
final class WarmUp {
  /** No sender has this stream, so the run repeats none of the payloads. */
  private static final int PAYLOAD_STREAM = -1;

  private final Workload workload;
  private final Command.Configure settings;
  private final Path directory = Files.createTempDirectory("baton-warm-up");
  private final List<Path> historyFiles = new ArrayList<>();

  private WarmUp(Workload workload, Command.Configure settings) throws IOException {
    this.workload = workload;
    this.settings = settings;
  }

  static void runIfLoaded(MemberConfig config, Workload workload, Command.Configure settings)
      throws IOException, InterruptedException {
    if (workload.needsWarmUp()) {
      new WarmUp(workload, settings).run(config);
    }
  }

  private void run(MemberConfig config) throws IOException, InterruptedException {
    PayloadGenerator payloads =
        workload.createPayloads(settings.memberIndex(), PAYLOAD_STREAM, settings.incarnation());
    Scenario.Size size = workload.scenario().rate().getFirst().size();
    Baton.warmUp(
        config,
        this::createApplication,
        () -> payloads.generatePayload(size, System.nanoTime() + settings.clockOffsetNanos()));
    for (Path file : historyFiles) {
      Files.delete(file);
    }
    Files.delete(directory);
    System.gc();
  }

  private Application createApplication() {
    historyFiles.add(directory.resolve("history-" + historyFiles.size()));
    try {
      HistoryRecorder recorder = MemberMain.createRecorder(settings, historyFiles.getLast());
      var application =
          new ScenarioApplication(
              new SeededState(0, 0),
              new CheckpointFile(directory.resolve("checkpoint")),
              new Load(workload, settings, recorder),
              new DeliveryThrottle(workload),
              new LineCodec<>(Report.class)::encode);
      application.setSelf(new Peer(1, "", "", ""), () -> 1);
      return recorder.wrap(application);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
