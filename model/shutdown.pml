/*
 * The shutdown of a group (member.lifecycle.GroupShutdown and node.view.ShutdownCoordinator).
 *
 * The log is one sequence, which log.pml checks. Each member learns of its phase and of the durable
 * index at any later time. The leader reads the members' reports in one step, and its command is
 * ordered in a later one, so a new leader needs no step of its own. Any member may crash, and a
 * member that has crashed or terminated may be evicted. The last member starts as a learner.
 *
 * sameLastIndex  Each voter that ends with the group has delivered every ordered message.
 * allAccepted    It has no send without a result.
 * viewIsKept     No member is evicted because it has ended with the group.
 *
 * Each BUG_ switch breaks one rule, and must violate a property.
 */

#define MEMBER_COUNT 3
#define MAX_SENDS 2
#define RUNNING 0
#define DRAINING 1
#define STOPPED 2
#define NONE 255

byte phase, epoch, orderedIndex, durableIndex, sendCount, proposedEpoch = NONE;
byte knownPhases[MEMBER_COUNT], deliveredIndexes[MEMBER_COUNT], queuedCounts[MEMBER_COUNT];
byte lastOwnIndexes[MEMBER_COUNT];
bool isVoter[MEMBER_COUNT], hasCrashed[MEMBER_COUNT], hasEnded[MEMBER_COUNT];

hidden byte sameLastIndex, allAccepted, viewIsKept;

#define check(property, condition) property = (condition); assert(property)
#define isRunning (!hasCrashed[_pid] && !hasEnded[_pid])
#define isAccepted(member) (queuedCounts[member] == 0 && deliveredIndexes[member] >= lastOwnIndexes[member])

#ifdef BUG_STOP_BEFORE_SENDS_ARE_REFUSED
#define isDrained(member) isAccepted(member)
#else
#define isDrained(member) (knownPhases[member] != RUNNING && isAccepted(member))
#endif
#ifdef BUG_STOP_BEFORE_DELIVERY
#define hasDelivered(member) true
#else
#define hasDelivered(member) (deliveredIndexes[member] == orderedIndex)
#endif
#define isReady(member) (!isVoter[member] || (isDrained(member) && hasDelivered(member)))
#ifdef BUG_STOP_IN_A_LATER_EPOCH
#define isProposalValid (proposedEpoch != NONE)
#else
#define isProposalValid (proposedEpoch == epoch)
#endif
#ifdef BUG_CHANGE_VIEW_AFTER_STOP
#define mayChangeView true
#else
#define mayChangeView (phase != STOPPED)
#endif

active [MEMBER_COUNT] proctype runMember() {
  bool isLearner = _pid == MEMBER_COUNT - 1;
  isVoter[_pid] = !isLearner;
  do
  :: d_step {
    isRunning && isVoter[_pid] && knownPhases[_pid] == RUNNING && sendCount < MAX_SENDS ->
    sendCount++;
    queuedCounts[_pid]++
  }
  :: d_step {
    isVoter[_pid] && queuedCounts[_pid] > 0 ->
    queuedCounts[_pid]--;
    orderedIndex++;
    lastOwnIndexes[_pid] = orderedIndex
  }
  :: d_step { isRunning && deliveredIndexes[_pid] < durableIndex -> deliveredIndexes[_pid]++ }
  :: d_step { isRunning && knownPhases[_pid] < phase -> knownPhases[_pid]++ }
  :: d_step { isRunning -> hasCrashed[_pid] = true }
  :: d_step { isLearner && mayChangeView -> isLearner = false; isVoter[_pid] = true; epoch++ }
  :: d_step {
    !isRunning && isVoter[_pid] && mayChangeView ->
    check(viewIsKept, !hasEnded[_pid]);
    isVoter[_pid] = false;
    epoch++
  }
  :: d_step {
    isRunning && knownPhases[_pid] == STOPPED ->
    hasEnded[_pid] = true;
    check(allAccepted, isAccepted(_pid));
    check(sameLastIndex, !isVoter[_pid] || deliveredIndexes[_pid] == orderedIndex)
  }
  od
}

active proctype runLeader() {
  isVoter[0] && isVoter[1];
  do
  :: d_step { phase == RUNNING -> phase = DRAINING }
  :: d_step { durableIndex < orderedIndex -> durableIndex++ }
  :: d_step { phase == DRAINING && isReady(0) && isReady(1) && isReady(2) -> proposedEpoch = epoch }
  :: d_step { phase == DRAINING && isProposalValid -> phase = STOPPED }
  od
}
