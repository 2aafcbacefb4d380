/*
 * The space in the log of a node that a majority needs (node.stream.NodeLog, node.stream.BlockRefusal and
 * member.attachment.LogPins).
 *
 * A record takes one chunk, and a slot has one block. takeover.pml shows that a pin protects its range, so
 * a running member pins a slot here in the step that executes it. The leader and the archives can crash at
 * any time. From then on nothing is decided and nothing becomes durable, until this node has voted for
 * every slot that the leader has proposed.
 *
 * nodeVotes       The node then holds all of those slots, by its own steps and those of its running members.
 * voteIsKept      The log has the block of each slot that the node holds and has not executed.
 * recordsIntact   No member reads a chunk that may have been reused.
 *
 * The log is extended only by what stopped members pin, so without STOPS its size is fixed.
 *
 * Each BUG_ switch breaks one rule, and must violate a property.
 */

#ifndef MAX_SLOT
#define MAX_SLOT 4
#endif
#ifndef STOPS
#define STOPS 0 /* The number of members that may stop for good. */
#endif

#define MEMBER_COUNT 2
#define MAX_UNDURABLE_SLOTS 2 /* UndurableLimit */
#define LOG_CHUNKS (MAX_UNDURABLE_SLOTS + 1) /* One chunk stays free for a copy. */
#define MAX_OTHER_RECORDS 3
#define check(property, condition) property = (condition); assert(property)

/* The leader. */
byte proposedSlot, decidedSlot, durableSlot;
bool hasCrashed, haveFaultsEnded;

/* The node. A successor needs the blocks of the slots after releasedSlot. */
byte heldSlot, executedSlot, releasedSlot, knownDecidedSlot, knownDurableSlot;
byte logStart, logEnd, chunkCount = LOG_CHUNKS, otherRecordCount;

/* By slot: the newest record of its block, and the record to which the stream refers. */
byte blockPositions[MAX_SLOT + 2], streamPositions[MAX_SLOT + 2];

/* A member needs the log for the slots after unpinnedSlot, up to readSlot. */
typedef Member {
  byte unpinnedSlot, readSlot, pinStart, pinEnd;
  bool isStopped
}
Member members[MEMBER_COUNT];
byte stopCount;

/* Scratch variables, which are valid within one d_step. */
hidden byte i, j;
hidden byte nodeVotes, voteIsKept, recordsIntact;

/* The chunks before the log's start that members pin, and the block of a slot at that start. */
byte pinnedChunks, stoppedChunks, oldestSlot;

#define isPinnedBy(member, position) \
  (members[member].pinStart <= (position) && (position) < members[member].pinEnd)
#define isPinned(position) (isPinnedBy(0, position) || isPinnedBy(1, position))
#define freeChunks (chunkCount - (logEnd - logStart) - pinnedChunks)
#define isRefusing (heldSlot < proposedSlot && freeChunks < 2)
#define hasDeadRecords (logEnd - logStart > heldSlot - releasedSlot)

inline measureLog() {
  pinnedChunks = 0;
  stoppedChunks = 0;
  for (i : 1 .. logStart) {
    pinnedChunks = pinnedChunks + isPinned(i - 1);
    stoppedChunks = stoppedChunks +
      (members[0].isStopped && isPinnedBy(0, i - 1) || members[1].isStopped && isPinnedBy(1, i - 1))
  }
  oldestSlot = 0;
  for (i : releasedSlot + 1 .. heldSlot) {
    oldestSlot = (blockPositions[i] == logStart -> i : oldestSlot)
  }
  for (i : executedSlot + 1 .. heldSlot) {
    check(voteIsKept, blockPositions[i] >= logStart)
  }
  skip
}

/* A pin is one range, which includes the records between the slots. */
inline updatePin(member) {
  members[member].pinStart = members[member].pinEnd;
  for (j : members[member].unpinnedSlot + 1 .. members[member].readSlot) {
    members[member].pinStart =
      (streamPositions[j] < members[member].pinStart -> streamPositions[j] : members[member].pinStart)
  }
  skip
}

inline readExecutedSlot(member) {
  if
  :: !members[member].isStopped ->
    members[member].readSlot = executedSlot;
    members[member].pinEnd = logEnd;
    updatePin(member)
  :: else
  fi
}

#define nextPosition(member) streamPositions[members[member].unpinnedSlot + 1]
#define hasPinnedSlot(member) \
  (!members[member].isStopped && members[member].unpinnedSlot < members[member].readSlot)

/* The member delivers its oldest slot, or copies it into its own memory. */
inline readOldestSlot(member) {
  check(recordsIntact, nextPosition(member) >= logStart || isPinned(nextPosition(member)));
  members[member].unpinnedSlot++;
  updatePin(member);
  measureLog()
}

active [MEMBER_COUNT] proctype runMember() {
  do
  :: d_step {
    hasPinnedSlot(_pid) && members[_pid].unpinnedSlot < knownDurableSlot -> readOldestSlot(_pid)
  }
#ifndef BUG_PIN_UNTIL_DURABLE
  /* LogPins.copyOverrunSlots */
  :: d_step { hasPinnedSlot(_pid) && members[_pid].pinStart < logStart -> readOldestSlot(_pid) }
#endif
#ifdef BUG_UNPIN_BEFORE_COPY
  :: d_step {
    hasPinnedSlot(_pid) && members[_pid].pinStart < logStart ->
    members[_pid].pinStart = logStart;
    measureLog()
  }
#endif
  :: d_step {
    !haveFaultsEnded && !members[_pid].isStopped && stopCount < STOPS ->
    stopCount++;
    members[_pid].isStopped = true;
    measureLog()
  }
  od
}

/* Before the crash, the other nodes are a majority. A slot carries the decided index. */
active proctype runLeader() {
  do
  :: d_step {
    !hasCrashed && proposedSlot < MAX_SLOT && proposedSlot - durableSlot < MAX_UNDURABLE_SLOTS ->
    proposedSlot++;
    knownDecidedSlot = decidedSlot
  }
  :: d_step { !hasCrashed && decidedSlot < proposedSlot -> decidedSlot++ }
  :: d_step { !hasCrashed && durableSlot < decidedSlot -> durableSlot++ }
  :: d_step { !hasCrashed && knownDurableSlot < durableSlot -> knownDurableSlot = durableSlot }
  :: d_step { !hasCrashed -> hasCrashed = true }
  :: d_step { hasCrashed && !haveFaultsEnded -> haveFaultsEnded = true }
  :: timeout -> d_step { check(nodeVotes, heldSlot == proposedSlot) }
  od
}

#if defined(BUG_RELEASE_ONLY_DURABLE_SLOTS)
#define isReleasable (releasedSlot < executedSlot && releasedSlot < knownDurableSlot)
#elif defined(BUG_RELEASE_HELD_SLOTS)
#define isReleasable (releasedSlot < heldSlot && isRefusing)
#else
#define isReleasable (releasedSlot < executedSlot && (releasedSlot < knownDurableSlot || isRefusing))
#endif

active proctype runNode() {
  do
  /* NodeLog.tryAddBlocks, which precedes the vote. */
  :: d_step {
    heldSlot < proposedSlot && !isRefusing ->
    heldSlot++;
    blockPositions[heldSlot] = logEnd;
    logEnd++;
    measureLog()
  }
  :: d_step {
    executedSlot < heldSlot && executedSlot < knownDecidedSlot ->
    executedSlot++;
    streamPositions[executedSlot] = blockPositions[executedSlot];
    readExecutedSlot(0);
    readExecutedSlot(1);
    measureLog()
  }

  /* A record that soon becomes dead, such as a saved state or a dropped block. */
  :: d_step {
    !haveFaultsEnded && otherRecordCount < MAX_OTHER_RECORDS && freeChunks >= 2 ->
    otherRecordCount++;
    logEnd++;
    measureLog()
  }

  /* SkipModule.releaseStableSlots */
  :: d_step { isReleasable -> releasedSlot++; measureLog() }

  /* NodeLog.truncate */
  :: d_step { logStart < logEnd && oldestSlot == 0 -> logStart++; measureLog() }

  /* NodeLog.renewOldBlocks */
  :: d_step {
    oldestSlot > 0 && hasDeadRecords && freeChunks >= 1 ->
    blockPositions[oldestSlot] = logEnd;
    logEnd++;
    measureLog()
  }

#ifndef BUG_FIXED_SIZE
  /* The code waits for 500 ms, in which the other steps have been taken. */
  :: d_step { isRefusing && chunkCount < LOG_CHUNKS + stoppedChunks -> chunkCount++ }
#endif
  od
}
