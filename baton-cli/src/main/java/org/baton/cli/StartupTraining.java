package org.baton.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.runtime.BatonRuntime;

/**
 * The training run for the launcher's ahead-of-time cache. It runs operator commands against a
 * member of its own on loopback, and then a warm-up. The argument is a directory with credentials
 * of the group "training". It runs on a member's class path, which cannot create them.
 */
public final class StartupTraining {
  private static final String GROUP = "training";
  private static final int PAYLOAD_BYTES = 400;
  private static final List<String> COMMANDS =
      List.of("status", "status --json", "swap swim", "history", "stack");

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    MemberConfig config =
        MemberConfig.builder(GROUP, "127.0.0.1:0")
            .credentials(Credentials.inDirectory(directory, "member"))
            .memoryOnly()
            .build();
    try (Member member = BatonRuntime.foundTemporaryGroup(config, _ -> {})) {
      member.whenJoined().orTimeout(1, TimeUnit.MINUTES).join();
      for (String command : COMMANDS) {
        List<String> words = new ArrayList<>(List.of(command.split(" ")));
        // Every connection option is explicit, so that the environment cannot select a real group.
        words.add("--address=" + member.getSelf().address());
        words.add("--group=" + GROUP);
        words.add("--credentials=" + directory);
        words.add("--identity=operator");
        if (BatonCommand.executeCommand(words.toArray(String[]::new)) != 0) {
          throw new IllegalStateException("the training command '" + command + "' failed");
        }
      }
    }
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    Baton.warmUp(
        MemberConfig.builder(GROUP, "127.0.0.1:0").disableSecurity().memoryOnly().build(),
        () -> _ -> {},
        payload::clear);
  }
}
