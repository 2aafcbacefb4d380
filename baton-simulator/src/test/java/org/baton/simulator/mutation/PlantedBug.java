package org.baton.simulator.mutation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.baton.simulator.schedule.Profile;

/** A protocol bug, as a replacement of one fragment of a source file of baton-core. */
enum PlantedBug {
  MINORITY_DECIDES(
      "log/VoteTally",
      "this.majority = roster.getMajority();",
      "this.majority = Math.max(roster.getMajority() - 1, 1);"),
  MINORITY_ELECTS(
      "log/PromiseTally",
      "promises.size() + 1 >= roster.getMajority()",
      "promises.size() + 2 >= roster.getMajority()"),
  VOTE_AFTER_PROMISE("log/Election", "state.promise(prepare.round());", ""),
  VOTE_WITHOUT_BLOCKS("log/Replica", "held = log.getHeld();", "held = log.getLast();"),
  RECOVERY_IGNORES_HIGHEST_LOG(
      "log/PromiseTally",
      "isAfter(next.getValue()) ? best : next",
      "isAfter(next.getValue()) ? next : best"),

  NO_DUPLICATE_FILTER(
      "delivery/DeliveryFilter",
      "if (sender == null || firstSequence <= sender.lastSequence) {",
      "if (sender != null && firstSequence <= sender.lastSequence) {"
          + " output.add(new ExecutedSlot.DeliveredRun(sender.peer, block, runIndex));"
          + " orderedIndex += block.getMessageCount(runIndex); }"
          + " if (sender == null || firstSequence <= sender.lastSequence) {"),
  EXECUTES_PAST_EPOCH_END(
      "delivery/DeliveryModule",
      "slot == null || slot.round().epoch() != current.state().getEpoch()",
      "slot == null"),
  BLOCKS_FREED_BEFORE_DELIVERY(
      "delivery/DeliveryModule",
      "Math.min(stableSlot, application.getConsumedSlot())",
      "stableSlot"),
  BLOCKS_FREED_BEFORE_STABLE(
      "delivery/DeliveryModule",
      "Math.min(stableSlot, application.getConsumedSlot())",
      "application.getConsumedSlot()");

  private final String className;
  private final String original;
  private final String replacement;

  PlantedBug(String className, String original, String replacement) {
    this.className = className;
    this.original = original;
    this.replacement = replacement;
  }

  /** Returns the profile of the seeds to search. The others would only make the test slower. */
  Profile getProfile() {
    return className.startsWith("log/") ? Profile.LEADER_CHURN : Profile.HARSH;
  }

  /** Writes the patched source file to {@code directory}, and returns its path. */
  Path writePatchedSource(Path directory) throws IOException {
    Path file =
        Path.of(System.getProperty("baton.home"), "baton-core/src/main/java/org/baton/core")
            .resolve(className + ".java");
    String source = Files.readString(file);
    int index = source.indexOf(original);
    if (index < 0 || index != source.lastIndexOf(original)) {
      throw new IllegalStateException(this + " needs exactly one '" + original + "' in " + file);
    }
    return Files.writeString(
        directory.resolve(file.getFileName()), source.replace(original, replacement));
  }
}
