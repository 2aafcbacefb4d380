/*
 * Founding a group (FoundingAuthorization, Founder, FoundingRecord): concurrent founders, crashes,
 * joins and FAULTS emptied directories.
 *
 * An operator authorizes member 0 once, and a supervisor repeats every founder's command for ever.
 * With REPEATED_AUTHORIZATION, the operator authorizes every start, so only the seeds can stop one.
 * With MEMORY_ONLY, a crash erases everything but an authorization that is not yet consumed.
 *
 * A founder's participants are its seeds and itself. A request and its reply are one step, and the
 * founder acts on the reply arbitrarily late. A silent seed is one that is not scheduled. A history
 * is the ballot with which its group started; restart.pml covers what follows.
 *
 * Properties:
 * - singleGroup: no group starts while a directory holds the history of another.
 * - foundingSucceeds: until a directory is emptied or has a history, no seed's record stops every
 *   founder.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 4
#endif
#ifndef FOUNDER_COUNT
#define FOUNDER_COUNT 2
#endif
#ifndef SEEDS
#define SEEDS 7 /* One bit per member. */
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif
#ifndef FAULTS
#define FAULTS 1
#endif

#define hasBit(set, index) (((set) >> (index)) & 1)
#define getParticipants(index) (SEEDS | 1 << (index))
#define assertProperty(name, condition) name = (condition); assert(name)

/* On disk, per member. 0 means none. A founder's first incarnation is named by its first ballot. */
byte histories[MEMBER_COUNT], promises[MEMBER_COUNT], recordedFounders[MEMBER_COUNT];
bool isOwn[MEMBER_COUNT];
bool hasAuthorizationFile = true;
/* In memory, per founder. */
byte ballots[MEMBER_COUNT], confirmations[MEMBER_COUNT];
bool isRecording[MEMBER_COUNT], isAuthorized[MEMBER_COUNT];
byte usedBallots, faultCount;

/* The arguments of one step. They are 0 between steps. */
byte founder, member;

hidden byte i, j, canFinish, singleGroup, foundingSucceeds;

#ifdef BUG_FORGET_OWN_RECORD
#define getOwnRecord(index) (isRecording[index] && isOwn[index] -> recordedFounders[index] : 0)
#else
#define getOwnRecord(index) (isOwn[index] -> recordedFounders[index] : 0)
#endif
#define isCompatible(seed, index) \
  (recordedFounders[seed] == 0 || recordedFounders[seed] == getOwnRecord(index))
#define isPhaseComplete (confirmations[founder] == getParticipants(founder))
#define isAsked (ballots[founder] != 0 && hasBit(getParticipants(founder), member) && \
  (member == founder || hasBit(confirmations[founder], founder)))

#if defined(BUG_FOUND_WITHOUT_AUTHORIZATION) || defined(REPEATED_AUTHORIZATION)
#define mayFound true
#elif defined(BUG_SEEDS_AUTHORIZE)
#define mayFound (isAuthorized[founder] || getParticipants(founder) != 1 << founder)
#else
#define mayFound isAuthorized[founder]
#endif

inline endAttempt(index) {
  ballots[index] = 0;
  confirmations[index] = 0;
  isRecording[index] = false
}

inline eraseMember() {
  histories[member] = 0;
  promises[member] = 0;
  recordedFounders[member] = 0;
  isOwn[member] = false;
  isAuthorized[member] = false;
  endAttempt(member)
}

inline answerFounder() {
  promises[member] = ballots[founder];
  if
  :: isRecording[founder] && recordedFounders[member] == 0 ->
    recordedFounders[member] = (member == founder -> ballots[founder] : recordedFounders[founder]);
    isOwn[member] = member == founder
  :: else
  fi;
  confirmations[founder] = confirmations[founder] | 1 << member
}

inline startGroup() {
  for (i : 0 .. MEMBER_COUNT - 1) {
    assertProperty(singleGroup, histories[i] == 0)
  }
  histories[founder] = ballots[founder];
  endAttempt(founder)
}

inline checkProgress() {
  foundingSucceeds = faultCount > 0;
  for (i : 0 .. MEMBER_COUNT - 1) {
    canFinish = i < FOUNDER_COUNT;
    for (j : 0 .. MEMBER_COUNT - 1) {
      canFinish = canFinish && (!hasBit(getParticipants(i), j) || isCompatible(j, i))
    }
    foundingSucceeds = foundingSucceeds || canFinish || histories[i] != 0
  }
  assert(foundingSucceeds)
}

active proctype runSystem() {
  do
  :: atomic {
    select (founder : 0 .. FOUNDER_COUNT - 1);
    select (member : 0 .. MEMBER_COUNT - 1);
    if
    :: member < BALLOTS && !hasBit(usedBallots, member) && histories[founder] == 0 ->
      endAttempt(founder);
      usedBallots = usedBallots | 1 << member;
      ballots[founder] = member + 1
    :: hasAuthorizationFile ->
#ifndef BUG_KEEP_AUTHORIZATION
      hasAuthorizationFile = false;
#endif
      isAuthorized[0] = true
    :: isAsked && histories[member] == 0 &&
#ifndef BUG_IGNORE_BALLOTS
       promises[member] <= ballots[founder] &&
#endif
       isCompatible(member, founder) ->
      answerFounder()
#ifdef BUG_REFUSAL_IS_ANSWER
    :: isAsked && member != founder -> confirmations[founder] = confirmations[founder] | 1 << member
#endif
#ifdef BUG_START_AFTER_PROMISES
    :: isPhaseComplete && histories[founder] == 0 -> d_step { startGroup() }
#else
    :: isPhaseComplete && !isRecording[founder] && mayFound ->
      isRecording[founder] = true;
      confirmations[founder] = 0
    :: isPhaseComplete && isRecording[founder] && histories[founder] == 0 -> d_step { startGroup() }
#endif
    :: histories[member] == 0 && histories[founder] != 0 -> /* A join. */
      histories[member] = histories[founder];
      endAttempt(member)
#ifdef MEMORY_ONLY
    :: faultCount = 1; /* A crash. */
      eraseMember()
#else
    :: endAttempt(member); /* A crash. */
      isAuthorized[member] = false
#ifdef BUG_PROMISE_IN_MEMORY
      promises[member] = 0
#endif
    :: faultCount < FAULTS ->
      faultCount++;
      hasAuthorizationFile = hasAuthorizationFile && member != 0;
      eraseMember()
#endif
    fi;
    d_step {
      checkProgress();
      founder = 0;
      member = 0
    }
  }
  od
}
