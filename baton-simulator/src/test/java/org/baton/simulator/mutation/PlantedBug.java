package org.baton.simulator.mutation;

import java.util.List;
import org.baton.testing.SourcePatch;

/** A protocol bug, as a replacement of one fragment of a source file of baton-core. */
enum PlantedBug {
  MINORITY_DECIDES(
      "node/log/VoteTally",
      "this.majority = Quorums.getMajoritySize(votes.length);",
      "this.majority = Math.max(votes.length / 2, 1);"),
  MINORITY_ELECTS(
      "node/log/PromiseTally", "promisedWeight + roster", "promisedWeight + 1 + roster"),
  VOTE_AFTER_PROMISE("node/log/Election", "state.promise(prepare.round());", ""),
  VOTE_WITHOUT_BLOCKS("node/log/Replica", "held = log.getHeld();", "held = log.getLast();"),
  RECOVERY_IGNORES_HIGHEST_LOG(
      "node/log/PromiseTally",
      "isAfter(next.getValue()) ? best : next",
      "isAfter(next.getValue()) ? next : best"),

  NO_DUPLICATE_FILTER(
      "node/execution/DeliveryFilter",
      "if (sender == null || firstSequence <= sender.lastSequence) {",
      "if (sender != null && firstSequence <= sender.lastSequence) {"
          + " output.add(new ExecutedSlot.DeliveredRun(sender.peer, block, runIndex));"
          + " orderedIndex += block.getMessageCount(runIndex); }"
          + " if (sender == null || firstSequence <= sender.lastSequence) {"),
  OLDER_OWNER_IS_NOT_FENCED("slot/NameTable", "entriesById.remove(previous.owner.id());", ""),
  NAMED_NUMBER_PASSES_A_REFUSED_ONE(
      "member/send/NumberGuard", "number > refused.getFirst()", "false"),
  SUCCESSOR_FORGETS_NUMBERS(
      "node/execution/DeliveryFilter",
      "names.getTable().saveNumbers()",
      "names.getTable().saveNumbers().stream().map(_ -> 0L).toList()"),
  RESTART_FORGETS_NAMES("member/restart/ArchiveReplay", "names.restore(header.names());", ""),
  EXECUTES_PAST_EPOCH_END(
      "node/execution/DeliveryModule",
      "slot == null || slot.round().epoch() != current.state().getEpoch()",
      "slot == null"),
  BLOCKS_FREED_BEFORE_DELIVERY(
      "member/attachment/LogPins", "pin == null ? null :", "pin == null ? () -> {} :"),
  BLOCKS_FREED_BEFORE_STABLE(
      "node/skip/SkipModule",
      "modules.delivery().releaseBlocks(slotIndex);",
      "modules.delivery().releaseBlocks(modules.delivery().getExecutedSlot());"
          + " tail.restartAt(tail.getStartSlot());"),

  SEND_BEFORE_COMMIT(
      "assembly/Delegation",
      "if (!log.commit()) {",
      "current.node().flushFrames(); if (!log.commit()) {"),
  SUCCESSOR_REWRITES_LANE("node/block/LaneWriter", "writtenPosition = position;", ""),
  COMMIT_IGNORES_TERM(
      "memory/Head",
      "return region.compareAndSetWord(Layout.HEAD, word, nextWord) ? next : null;",
      "if (!region.compareAndSetWord(Layout.HEAD, word, nextWord)) { region.setWord(Layout.HEAD, nextWord); } return next;"),
  SUCCESSOR_FORGETS_PROMISE(
      "node/log/Replica",
      "promise(saved.promisedRound());",
      "promise(clampToEpoch(log.getLast().round()));"),
  SUCCESSOR_FORGETS_VOTES("node/log/Replica", "holdAgain(saved.held());", ""),
  SUCCESSOR_FORGETS_UNDECIDED_SLOTS(
      "node/log/ReplicatedLog",
      "replica.restore(saved, slots);",
      "replica.restore(new SavedReplica(saved.promisedRound(), saved.firstProposerId(), saved.base(),"
          + " saved.executed(), saved.executed(), saved.decidedIndex(), saved.lastIndex()),"
          + " slots.stream().filter(it -> it.index() <= saved.decidedIndex()).toList());"),
  SUCCESSOR_FORGETS_SENDER_SEQUENCES(
      "node/execution/DeliveryFilter", "saved.lastSequences().get(rank)", "0"),
  SUCCESSOR_TAKES_SLOTS_AS_DURABLE(
      "node/durability/DurabilityModule", "heldSlots.addAll(saved.heldSlots());", ""),
  SUCCESSOR_REUSES_SEGMENT(
      "memory/LogWriter",
      "setEnd(head.state().end());",
      "setEnd(head.state().end()); if (getEnd() > getStart()) { appendAddress = segmentAddress + SEGMENT_HEADER_BYTES + getEnd() - region.readHeader(segmentAddress); segmentChunkIndex = Layout.getChunkIndex(appendAddress - 1, region.getChunkBytes()); remainingSegmentBytes = Layout.getChunkAddress(segmentChunkIndex + 1, region.getChunkBytes()) - appendAddress; }"),
  SUCCESSOR_RESUMES_INSTANCES(
      "node/swap/ReplacementModule",
      "!members.isTermRecorded(requireNonNull(groupState).membership())",
      "false"),
  SENDER_DOES_NOT_REPEAT_RUNS(
      "assembly/Delegation", "port.sendQueue().repeatUnacceptedRuns();", ""),
  VOTE_WITHOUT_ACKNOWLEDGEMENT(
      "node/stream/AcknowledgementCounter", "!follower.isWaitingWithHeartbeat()", "false"),

  DELIVERY_BEFORE_DURABILITY(
      "node/durability/DurabilityModule",
      "heldSlots.element().position().slotIndex() <= syncedSlot",
      "syncedSlot > 0"),
  MINORITY_OF_ARCHIVES_SUFFICES(
      "node/durability/SyncReports", "slots[(slots.length - 1) / 2]", "slots[slots.length - 1]"),
  NEW_ARCHIVES_COUNT_BEFORE_RECORD(
      "node/durability/SyncReports",
      "view : durability.record().views()",
      "view : durability.getPreparedView().map(List::of).orElse(durability.getBaseViews())"),
  VIEW_KEEPS_ONLY_LEADERS_POINT(
      "node/durability/DurabilityModule", "preparedPosition.isAfter(archivedPosition)", "false"),
  RESTART_MARGIN_WITHOUT_STALE_DIRECTORY(
      "state/Quorums", "Math.max(faultyCount, 1)", "faultyCount"),
  DIRECTORY_ANSWERS_FOR_TWO_MEMBERS(
      "member/restart/DirectoryMatching",
      "Set<Peer> matchedProcesses = new HashSet<>();",
      "Set<Peer> matchedProcesses = new HashSet<>(); entries.forEach(entry -> members.stream()"
          + ".filter(it -> entry.status().getMemberIds().contains(it.id()) || isSuccessor(entry.member(), it))"
          + ".forEach(it -> matches.putIfAbsent(it, entry)));"),
  DIRECTORY_ANSWERS_FOR_REUSED_NAME(
      "member/restart/DirectoryMatching", "|| hasOtherDirectory(owner, entry)", "|| true"),
  TRUNCATED_FILE_COUNTS_AS_SYNCED(
      "storage/segment/RecordWriter", "actualSize != fileSize", "false"),
  PROVISIONAL_STATE_IS_FINAL(
      "member/service/DurabilityGate",
      "isGenerationFinal = !state.isProvisional()",
      "isGenerationFinal = true"),
  LEADER_TRUSTS_FASTEST_CLOCK(
      "timing/GroupClock", "minOffsets[(count - 1) / 2]", "minOffsets[count - 1]"),
  RESTART_FORGETS_TIME(
      "member/restart/ArchiveReplay", "timeMicros = slot.timeMicros();", "timeMicros = 0;"),
  HISTORY_OMITS_TIME("storage/record/ArchivedSlot", "state, slot.getTimeMicros()", "state, 0"),
  BARRIER_IGNORES_BACKLOG(
      "member/delivery/ReadBarriers", "runAfterSlot(slotIndex,", "runAfterSlot(0,"),
  BARRIER_JOINS_RUNNING_ROUND(
      "node/execution/BarrierBatcher",
      "waitingSequences.merge(",
      "(command == null ? waitingSequences : submittedSequences).merge("),
  REPLAY_BEFORE_COPY(
      "member/restart/Candidacy", "|| copier.copyTail(offered.history())", "|| true");

  private final String className;
  private final String original;
  private final String replacement;

  PlantedBug(String className, String original, String replacement) {
    this.className = className;
    this.original = original;
    this.replacement = replacement;
  }

  Search getSearch() {
    return switch (this) {
      case DIRECTORY_ANSWERS_FOR_TWO_MEMBERS,
          DELIVERY_BEFORE_DURABILITY,
          MINORITY_OF_ARCHIVES_SUFFICES ->
          Search.ARCHIVE_SEEDS;
      case OLDER_OWNER_IS_NOT_FENCED,
          NAMED_NUMBER_PASSES_A_REFUSED_ONE,
          SUCCESSOR_FORGETS_NUMBERS ->
          Search.NAMED_SEEDS;
      case RESTART_FORGETS_NAMES -> Search.NAMED_ARCHIVE_SEEDS;
      case DIRECTORY_ANSWERS_FOR_REUSED_NAME -> Search.NON_ARCHIVING_VOTER_SEEDS;
      case PROVISIONAL_STATE_IS_FINAL -> Search.FOUR_ARCHIVE_SEEDS;
      case BLOCKS_FREED_BEFORE_DELIVERY -> Search.OVERRUN_OF_A_BACKLOG;
      case SUCCESSOR_FORGETS_PROMISE -> Search.TAKEOVER_AFTER_PROMISE;
      case SUCCESSOR_FORGETS_VOTES -> Search.REGRESSION_SEEDS;
      case COMMIT_IGNORES_TERM -> Search.TAKEOVER_AT_EACH_STEP;
      case SEND_BEFORE_COMMIT,
          SUCCESSOR_REWRITES_LANE,
          SUCCESSOR_FORGETS_UNDECIDED_SLOTS,
          SUCCESSOR_FORGETS_SENDER_SEQUENCES,
          SUCCESSOR_REUSES_SEGMENT,
          SENDER_DOES_NOT_REPEAT_RUNS,
          VOTE_WITHOUT_ACKNOWLEDGEMENT ->
          Search.TAKEOVER_SEEDS;
      case SUCCESSOR_TAKES_SLOTS_AS_DURABLE -> Search.POWER_LOSS_AFTER_TAKEOVER;
      case SUCCESSOR_RESUMES_INSTANCES -> Search.TAKEOVER_IN_TRIAL;
      case NEW_ARCHIVES_COUNT_BEFORE_RECORD -> Search.POWER_LOSS_IN_ARCHIVE_CHANGE;
      case VIEW_KEEPS_ONLY_LEADERS_POINT -> Search.POWER_LOSS_AFTER_UNREPORTED_SYNC;
      case RESTART_MARGIN_WITHOUT_STALE_DIRECTORY -> Search.RESTORED_DIRECTORY;
      case TRUNCATED_FILE_COUNTS_AS_SYNCED -> Search.POWER_LOSS_AFTER_TRUNCATION;
      case LEADER_TRUSTS_FASTEST_CLOCK, BARRIER_IGNORES_BACKLOG, BARRIER_JOINS_RUNNING_ROUND ->
          Search.CLOCK_SEEDS;
      case HISTORY_OMITS_TIME -> Search.ARCHIVE_CLOCK_SEEDS;
      case RESTART_FORGETS_TIME -> Search.RESTART_WITH_SLOW_CLOCKS;
      case REPLAY_BEFORE_COPY -> Search.POWER_LOSS_IN_REPLAY;
      default -> className.startsWith("node/log/") ? Search.LEADER_CHURN_SEEDS : Search.HARSH_SEEDS;
    };
  }

  /** The state's hash would end a member before its history could show the bug to the checker. */
  List<SourcePatch> listPatches() {
    return List.of(
        new SourcePatch(className, original, replacement),
        new SourcePatch("slot/StateHashes", "hashesBySlot.put(slotIndex, hash);", "hash = 0;"));
  }
}
