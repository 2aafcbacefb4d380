package org.baton.scenario.run;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.baton.scenario.deployment.Deployment;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.linux.Signal;

/** The subscribers that this machine runs. */
final class SubscriberProcesses implements Closeable {
  /** Exceeds the time for which a subscriber waits for the last message. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(40);

  private final Scenario.Subscribers settings;
  private final Map<Integer, Process> processes = new TreeMap<>();

  SubscriberProcesses(Scenario.Subscribers settings) {
    this.settings = settings;
  }

  void startProcesses(MemberLauncher launcher, Deployment deployment) throws IOException {
    for (int index = deployment.getMachineIndex();
        index < settings.count();
        index += deployment.getMachineCount()) {
      processes.put(index, launcher.launchSubscriber(index));
    }
    for (var entry : processes.entrySet()) {
      if (entry.getValue().inputReader().readLine() == null) {
        throw new IOException("subscriber " + entry.getKey() + " has not started; see its log");
      }
    }
  }

  /** Stops subscriber 0 for the scenario's period, or until this task is interrupted. */
  void stopFirstSubscriber(long startNanos, LiveDisplay display) throws InterruptedException {
    Process process = processes.get(0);
    if (process == null || settings.stopDuration().isZero()) {
      return;
    }
    Tasks.sleepUntil(startNanos + settings.stopAt().toNanos());
    try {
      Signal.STOP.sendTo(process.toHandle());
      display.printEvent("%s", "subscriber 0 stops");
      Tasks.sleepUntil(startNanos + settings.getResumeTime().toNanos());
    } finally {
      Signal.CONTINUE.sendTo(process.toHandle());
    }
    display.printEvent("%s", "subscriber 0 continues");
  }

  /** Lets them catch up and exit. The check finds those that have failed. */
  void finishHistories() throws IOException, InterruptedException {
    for (Process process : processes.values()) {
      process.getOutputStream().close();
    }
    for (Process process : processes.values()) {
      process.waitFor(EXIT_TIMEOUT);
    }
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
  }
}
