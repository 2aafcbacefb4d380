package org.baton.simulator;

import static org.baton.simulator.RestartScripts.TIMEOUT;

import java.time.Duration;
import java.util.Optional;
import org.baton.core.assembly.SettingRequest;
import org.baton.core.state.Setting;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;

/** Changes settings as the admin server and its client do. */
final class SettingScripts {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private SettingScripts() {}

  /** Returns the reason for a refusal, or empty once {@code setting} is durable. */
  static Optional<String> requestSetting(Cluster cluster, SimulatedMember member, Setting setting) {
    SettingRequest.Result result = requestSetting(cluster, member, setting, TIMEOUT);
    return switch (result) {
      case SettingRequest.Applied _ -> Optional.empty();
      case SettingRequest.Refused(String reason) -> Optional.of(reason);
      default -> throw new AssertionError(setting.describe() + " ended as " + result);
    };
  }

  /** Starts at the member's durable revision, and continues at each later one. */
  static SettingRequest.Result requestSetting(
      Cluster cluster, SimulatedMember member, Setting setting, Duration timeout) {
    SettingRequest.Result result =
        new SettingRequest.Outdated(member.findDurableState().orElseThrow().settings().revision());
    while (result instanceof SettingRequest.Outdated(long revision)) {
      result =
          pollRequest(cluster, member, new SettingRequest(revision, setting, "operator"), timeout);
    }
    return result;
  }

  static SettingRequest.Result pollRequest(
      Cluster cluster, SimulatedMember member, SettingRequest request, Duration timeout) {
    SettingRequest.Result result = cluster.await(member.advanceSetting(request));
    for (long count = timeout.dividedBy(POLL_INTERVAL);
        count > 0 && result instanceof SettingRequest.Pending;
        count--) {
      cluster.runFor(POLL_INTERVAL);
      result = cluster.await(member.advanceSetting(request));
    }
    return result;
  }
}
