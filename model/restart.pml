/*
 * Restarts from disk with one faulty data directory, racing view changes and other restarts.
 *
 * A generation is the ballot of the restart that founded it. A history is a set: bit 0 is a
 * snapshot, and the other bits are messages in their order, which log.pml checks.
 *
 * Power loss needs no step of its own: all state that the properties depend on is on disk, and a
 * generation or a restart that loses power takes no further step. Conversely, any generation may
 * keep running, as it does behind a partition, until fences stop it. A fenced disk takes no write of
 * an earlier generation, so a restart can collect all its answers in one step.
 *
 * The faulty disk has no state. It acknowledges every write, ignores its fences, and answers each
 * restart with any record that was ever written and any prefix of the history. That covers an empty,
 * a truncated and a restored directory. Each disk is on its own host.
 *
 * Each disk n in ALIASES could also pass for the member of disk n + 2: it was cloned from that disk,
 * or has that member's former address. It counts for its own member, whose identity is its newest.
 * If it is faulty, it is an old copy without an identity of its own, and counts for the other member
 * unless that member's disk takes part too.
 *
 * With UNSYNCED_TAILS, a restart may also read ordered messages whose sync has failed. They are on no
 * disk until it has copied them.
 *
 * With MARKERS, a disk may be too full for a prepared record, and stores a marker with its version
 * instead. A restart to which that disk answers then needs that record, or a later one.
 *
 * Disk n + 2 is a copy of each disk n in MOVED, and a running generation counts it for that disk's
 * member too. That is safe only if the original counts as the faulty disk.
 *
 * With SUBSTITUTES, a disk without an archive accepts a proposal at once, and may copy its history
 * later. A majority of the voters with that history replaces the majority of the archives.
 *
 * With WITNESS, the group needs a second copy. A view of one orders nothing, and may be sealed when
 * its member leaves. No view of that generation follows. A restart counts the disk WITNESS as a second
 * voter of a sealed view, and waits if the highest record lists an unsealed view of one.
 *
 * With FOREIGN_FILES, the faulty disk may also have entries of another history with the same
 * generation number, which their founder's id tells apart.
 *
 * Each restart may find any of the disks in UNREADABLE damaged by an I/O error. Such a disk answers
 * without a promise or files, and with or without its record. It keeps its state, and may write again at
 * any time. It counts as the one faulty disk, so the model loses messages if there is another.
 *
 * The disks in HUNG may make no progress. They are intact, and do not answer while they hang.
 *
 * With FORCED, the last disk forces that generation, and crashes after any of its writes before its
 * first view is delivered. Other restarts have lower and higher generations, so a proposal may be partly
 * stored. The disks in FORCE_ANSWERS may answer too. If they are a quorum, the force must lose nothing.
 *
 * model/check sets the bounds below. Each BUG_ switch breaks one rule, and must violate a property.
 */

#define DISK_COUNT 4
#define ALL_DISKS 15 /* A set has one bit per disk. */
#ifndef FAULTY
#define FAULTY 1 /* One disk, or the empty set. Only with WITNESS may a view consist of it. */
#endif
#ifndef ALIASES
#define ALIASES 0
#endif
#ifndef MARKERS
#define MARKERS 0 /* A subset of disks 1 and 2. */
#endif
#ifndef MOVED
#define MOVED 0
#endif
#ifndef SUBSTITUTES
#define SUBSTITUTES 0
#endif
#ifndef WITNESS
#define WITNESS 0 /* One disk, or the empty set. */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef VIEW_CHANGES
#define VIEW_CHANGES 0
#endif
#ifndef MESSAGES
#define MESSAGES 1
#endif
#ifndef FORCED
#define FORCED NONE
#endif
#ifndef FORCE_ANSWERS
#define FORCE_ANSWERS 0
#endif
#ifndef UNREADABLE
#define UNREADABLE 0
#endif
#ifndef HUNG
#define HUNG 0
#endif
#ifndef CONTINUING
#define CONTINUING 15 /* The set of generations that take steps after their replay. */
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS ALL_DISKS
#endif
#ifndef VOTER_SETS
#define VOTER_SETS 32768 /* Bit n allows the voter set n in a later view. */
#endif
#ifndef ARCHIVE_SIZE
#define ARCHIVE_SIZE DISK_COUNT /* The last voters archive. */
#endif

#define GENERATION_COUNT (RESTARTS + 1)
#define VIEW_COUNT (GENERATION_COUNT + VIEW_CHANGES) /* View g is the first of generation g. */
#define NONE 7
#define SNAPSHOT 1
#define FORCING_DISK (DISK_COUNT - 1)

#define contains(set, element) (((set) >> (element)) & 1)
#define countElements(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3))
#define getMajority(set) (countElements(set) / 2 + 1)
#define isMajority(set, all) (countElements((set) & (all)) >= getMajority(all))

/* The members of an earlier generation for which a set of disks counts. */
#ifdef BUG_COUNT_DISK_TWICE
#define matchMembers(set) ((set) | ((set) & ALIASES) << 2)
#else
#define getSoleCopy(set) ((set) & ALIASES & FAULTY & ~((set) >> 2))
#define matchMembers(set) ((set) & ~getSoleCopy(set) | getSoleCopy(set) << 2)
#endif
#define matchHolders(view) (views[view].generation < _pid -> matchMembers(holders) : holders)

typedef View {
  unsigned voters : 4;
  unsigned archivers : 4;
  unsigned generation : 2;
  unsigned minHistory : 3;  /* What was delivered when it was prepared. */
  unsigned baseViews : 6;   /* The views that may be in force until it is committed. */
  unsigned isSealed : 1;
  unsigned markedDisks : 4;
  unsigned syncedDisks : 4  /* The disks that have its latest uncommitted record. */
}

/* A record is a view and a stage, as one number. A restart's proposal lists only the base views. */
#define PROPOSED 0
#define PREPARED 1
#define COMMITTED 2
#define toRecord(view, stage) (3 * (view) + (stage))
#define getView(record) ((record) / 3)
#define getStage(record) ((record) % 3)
#define getGeneration(record) views[getView(record)].generation
#define getRank(record) (getGeneration(record) * 3 * VIEW_COUNT + (record))
#define listViews(record) \
  ((getStage(record) == COMMITTED -> 0 : views[getView(record)].baseViews) | \
   (getStage(record) != PROPOSED) << getView(record))

typedef Disk {
  byte archives[GENERATION_COUNT];
  byte copies[GENERATION_COUNT]; /* From restarts. They do not count towards a delivery. */
  unsigned fence : 2; /* Earlier generations can no longer write to this disk. */
  unsigned marker : 5;
  unsigned record : 5 = COMMITTED
}

typedef Generation {
  unsigned log : 3;
  unsigned delivered : 3; /* Includes the replay. */
  unsigned record : 5;
  unsigned isLossless : 1; /* It is forced, although a quorum has answered. */
  unsigned currentView : 3 = NONE
}

View views[VIEW_COUNT];
Disk disks[DISK_COUNT];
Generation generations[GENERATION_COUNT];
int issuedRecords = 1 << COMMITTED;
byte viewChangeCount, messageCount;
byte replacedRecord; /* What the forcing disk keeps along with the forced record. */

/* The parameters of one step. They are 0 between steps, so that they add no states. */
byte selectedDisks, faultyRecord, faultyLength, foreignEntries, unreadableDisks, unreadRecords;

/* Scratch variables, which are valid within one d_step. */
hidden byte i, j, members, holders, isEnabled, isQuorum, highestRecord, viewSet, source, history, newView;
hidden byte deliveredSurvives, singleGroup, restartCompletes, ownHistory;

#define check(property, condition) property = (condition); assert(property)
#define getStored(disk) (disks[disk].archives[source] | disks[disk].copies[source])
#define self generations[_pid]
#define isEstablished(generation) (generations[generation].currentView != NONE)

/*
 * A generation that delivers anything has all that any earlier one ever delivers. Once it is
 * established, no earlier one has a majority of voters that are not fenced.
 */
inline checkSafety() {
  for (i : 1 .. RESTARTS) {
    for (j : 0 .. i - 1) {
      if
      :: (i != FORCED || generations[i].isLossless) && j != FORCED && generations[i].delivered != 0 ->
        holders = (disks[0].fence <= j) | (disks[1].fence <= j) << 1 | (disks[2].fence <= j) << 2 |
          (disks[3].fence <= j) << 3;
        check(singleGroup, !isEstablished(i) || !isEstablished(j) ||
          !isMajority(holders, views[generations[j].currentView].voters));
        check(deliveredSurvives, (generations[j].delivered & ~generations[i].delivered) == 0)
      :: else
      fi
    }
  }
  skip
}

/* Clears isEnabled unless a majority of each view in viewSet has the generation's record. */
inline requireRecord() {
  holders = views[getView(self.record)].syncedDisks | views[getView(self.record)].markedDisks | FAULTY;
  holders = holders | (holders >> 2 & MOVED);
  for (i : 0 .. VIEW_COUNT - 1) {
    isEnabled = isEnabled && (!contains(viewSet, i) || isMajority(matchHolders(i), views[i].voters))
  }
}

/* Clears isEnabled unless holders are a majority of each archive set of source in viewSet. */
inline requireArchives() {
  for (i : 0 .. VIEW_COUNT - 1) {
    isEnabled = isEnabled && (!contains(viewSet, i) || views[i].generation != source ||
      isMajority(matchHolders(i), views[i].archivers))
  }
}

/* Sets source to the generation of the last view in viewSet. */
inline findSource() {
  source = 0;
  for (i : 0 .. VIEW_COUNT - 1) {
    source = (contains(viewSet, i) && views[i].generation > source -> views[i].generation : source)
  }
}

inline issueRecord(view, stage) {
  self.record = toRecord(view, stage);
  views[view].syncedDisks = 0;
  views[view].markedDisks = 0;
  issuedRecords = issuedRecords | (FAULTY != 0) << self.record
}

/* The answers must meet every majority although one is wrong, unless the set is too small. */
#ifdef BUG_MAJORITY_ANSWERS
#define MARGIN 0
#else
#define MARGIN 1
#endif
#define getSilent(set) ((set) & ~members)
#ifdef BUG_UNREADABLE_IS_INTACT
#define getUnreadable(set) 0
#else
#define getUnreadable(set) ((set) & unreadableDisks)
#endif
#define countFaults(set) (getUnreadable(set) != 0 -> countElements(getUnreadable(set)) : MARGIN)
#define hasAnswered(set) \
  ((getSilent(set) | getUnreadable(set)) == 0 || \
   countElements(getSilent(set)) + countFaults(set) < getMajority(set))
#define readableDisks (selectedDisks & ~unreadableDisks)

#define lacksSecondCopy(view) (WITNESS && countElements(views[view].archivers) == 1)
#ifdef BUG_RESTART_UNSEALED_VIEW
#define needsForce(view) false
#else
#define needsForce(view) (lacksSecondCopy(view) && !views[view].isSealed)
#endif

/* Sets highestRecord, viewSet and source, and isEnabled if selectedDisks are a quorum. */
inline readRecords() {
  isEnabled = contains(issuedRecords, faultyRecord) && getGeneration(faultyRecord) < _pid;
  highestRecord = faultyRecord;
  for (i : 0 .. DISK_COUNT - 1) {
    j = disks[i].record;
#ifndef BUG_KEEP_UNUSED_FORCED_RECORD
    j = (getGeneration(j) == FORCED -> replacedRecord : j);
#endif
    if
    :: contains(selectedDisks & ~unreadRecords, i) ->
      isEnabled = isEnabled && (contains(unreadableDisks, i) -> getGeneration(j) : disks[i].fence) < _pid;
      highestRecord = (getRank(j) > getRank(highestRecord) -> j : highestRecord)
    :: else
    fi
  }
  #ifndef BUG_COUNT_DISK_WITHOUT_MARKER
  for (i : 0 .. DISK_COUNT - 1) {
    j = !contains(selectedDisks, i) || getRank(disks[i].marker) <= getRank(highestRecord);
    check(restartCompletes, j || !isEnabled || selectedDisks != ALL_DISKS);
    isEnabled = isEnabled && j
  }
#endif
  members = matchMembers(selectedDisks);
  viewSet = listViews(highestRecord);
#ifdef BUG_FORGET_PREPARED_VIEW
  viewSet = viewSet & ~((getStage(highestRecord) == PREPARED) << getView(highestRecord));
#endif
  findSource();
  isQuorum = true;
  for (i : 0 .. VIEW_COUNT - 1) {
#ifdef BUG_IGNORE_ARCHIVE_QUORUM
    j = true;
#else
    j = views[i].generation != source || hasAnswered(views[i].archivers);
#endif
    isQuorum = isQuorum && (!contains(viewSet, i) || (j && hasAnswered(views[i].voters) && !needsForce(i)))
  }
  isEnabled = isEnabled && (isQuorum || _pid == FORCED)
}

/* Sets history to the gapless prefix that readableDisks hold between them. */
inline poolArchives() {
#ifdef BUG_CHOOSE_NEWEST_ARCHIVE
  for (i : 0 .. DISK_COUNT * _pid - 1) {
    j = i % DISK_COUNT;
    source = (contains(selectedDisks, j) && disks[j].archives[i / DISK_COUNT] -> i / DISK_COUNT : source)
  }
#endif
  history = generations[source].log & ((1 << faultyLength) - 1);
#ifdef BUG_POOL_BY_NUMBER
  history = history | foreignEntries;
#endif
  for (i : 0 .. DISK_COUNT - 1) {
#ifdef BUG_FORCE_WITHOUT_DOWNLOAD
    j = _pid != FORCED || i == FORCING_DISK;
#else
    j = true;
#endif
    history = history | (j && contains(readableDisks, i) -> getStored(i) : 0)
  }
  for (i : 0 .. MESSAGES) {
    history = (contains(generations[source].log & ~history, i) -> history & ((1 << i) - 1) : history)
  }
}

inline proposeRestart() {
  readRecords();
  poolArchives();
  check(ownHistory, !isEnabled || (history & ~generations[source].log) == 0);
  j = SNAPSHOT;
#ifndef BUG_IGNORE_MIN_INDEX
  for (i : 0 .. VIEW_COUNT - 1) {
    j = j | (contains(viewSet, i) && views[i].generation == source -> views[i].minHistory : 0)
  }
#endif
  check(restartCompletes,
    !isEnabled || selectedDisks != ALL_DISKS || countElements(unreadableDisks) > 1 || (j & ~history) == 0);
  if
  :: isEnabled && (j & ~history) == 0 ->
    for (i : 0 .. DISK_COUNT - 1) {
      disks[i].fence = (contains(readableDisks & ~FAULTY, i) -> _pid : disks[i].fence)
    }
    self.log = history;
    views[_pid].generation = _pid;
    if
    :: _pid == FORCED ->
      replacedRecord = disks[FORCING_DISK].record;
      self.record = toRecord(_pid, PROPOSED);
      self.delivered = history;
      self.isLossless = isQuorum;
      checkSafety()
    :: else ->
      views[_pid].baseViews = viewSet;
      issueRecord(_pid, PROPOSED);
#ifdef BUG_UNREADABLE_STORES_PROPOSAL
      views[_pid].syncedDisks = unreadableDisks
#endif
    fi
  :: else
  fi
}

#ifdef BUG_WRITE_AFTER_FENCE
#define isFenced(disk) false
#else
#define isFenced(disk) (disks[disk].fence > _pid)
#endif
#define canWrite(disk) \
  (self.log != 0 && !contains(FAULTY, disk) && !isFenced(disk) && (_pid != FORCED || disk == FORCING_DISK))
#define isRunning (self.delivered != 0 && contains(CONTINUING, _pid))
#define isProposing (self.log != 0 && self.delivered == 0)

/* A disk accepts a proposal only after it has copied what follows its own last entry. */
#define getTail(disk) (self.log & ~(getStored(disk) | getStored(disk) >> 1 | getStored(disk) >> 2))
#define canRecord(disk) \
  (canWrite(disk) && (disks[disk].record != self.record || (SUBSTITUTES && isProposing)) && \
   (isProposing || getStage(self.record) != PROPOSED))
inline syncRecord(disk) {
  viewSet = listViews(self.record);
  findSource();
  j = !SUBSTITUTES;
  for (i : 0 .. VIEW_COUNT - 1) {
    j = j || (contains(viewSet, i) && contains(views[i].archivers, disk))
  }
  if
#ifndef BUG_REPLAY_BEFORE_COPY
  :: isProposing && getTail(disk) != 0 && (j || disks[disk].record == self.record) ->
    disks[disk].copies[source] = disks[disk].copies[source] | getTail(disk)
#endif
  :: else ->
    disks[disk].fence = (disks[disk].fence < _pid -> _pid : disks[disk].fence);
#ifdef BUG_REPLAY_BEFORE_RECORD
    disks[disk].record = (isProposing -> disks[disk].record : self.record);
#else
    disks[disk].record = self.record;
#endif
    views[getView(self.record)].syncedDisks =
      views[getView(self.record)].syncedDisks | (getStage(self.record) != COMMITTED) << disk
  fi
}

/* Two disks have the record, so it survives the faulty one. */
#ifdef BUG_MARK_SOLE_COPY
#define MIN_COPIES 1
#else
#define MIN_COPIES 2
#endif
#define canMark(disk) \
  (contains(MARKERS, disk) && canRecord(disk) && isEstablished(_pid) && getStage(self.record) == PREPARED && \
   disks[disk].marker != self.record && \
   countElements(views[getView(self.record)].syncedDisks | FAULTY) >= MIN_COPIES)
inline markRecord(disk) {
  disks[disk].marker = self.record;
  views[getView(self.record)].markedDisks = views[getView(self.record)].markedDisks | 1 << disk
}

inline replayHistory() {
  isEnabled = true;
  viewSet = listViews(self.record);
  requireRecord();
  findSource();
  j = SUBSTITUTES && isEnabled;
  requireArchives();
#ifndef BUG_COUNT_VOTER_WITHOUT_COPY
  for (i : 0 .. DISK_COUNT - 1) {
    holders = holders & ~((getTail(i) != 0) << i) | FAULTY
  }
#endif
  for (i : 0 .. VIEW_COUNT - 1) {
    j = j && (!contains(viewSet, i) || isMajority(matchHolders(i), views[i].voters))
  }
  self.delivered = (isEnabled || j -> self.log : 0);
  checkSafety()
}

/* The first archives of a generation have a snapshot. A later one starts after what is delivered. */
#define getUnarchived(disk) \
  (self.log & ~disks[disk].archives[_pid] & ~(isEstablished(_pid) -> self.delivered : 0))
#define canArchive(disk) \
  (canWrite(disk) && isRunning && getUnarchived(disk) != 0 && (!isEstablished(_pid) || \
   contains(views[self.currentView].archivers | views[getView(self.record)].archivers, disk)))
inline syncArchive(disk) {
  disks[disk].archives[_pid] = disks[disk].archives[_pid] | getUnarchived(disk)
}

inline deliverMessage() {
  history = self.log & ~self.delivered;
  history = history & -history;
  isEnabled = true;
  viewSet = listViews(self.record);
  source = _pid;
  holders = FAULTY;
  for (i : 0 .. DISK_COUNT - 1) {
    holders = holders | ((history & disks[i].archives[_pid]) != 0) << i
  }
  requireArchives();
  self.delivered = self.delivered | (isEnabled -> history : 0);
  checkSafety()
}

/* Replaces an earlier prepared view. The first view of a generation waits for its archives. */
inline prepareView() {
  members = selectedDisks;
  do
  :: countElements(members) > ARCHIVE_SIZE -> members = members & (members - 1)
  :: else -> break
  od;
  isEnabled = true;
#ifndef BUG_PREPARE_BEFORE_SNAPSHOTS
  holders = FAULTY;
  for (i : 0 .. DISK_COUNT - 1) {
    holders = holders | (disks[i].archives[_pid] != 0) << i
  }
  isEnabled = isEstablished(_pid) || isMajority(holders, members);
#endif
  if
  :: isEnabled ->
    newView = _pid;
    if
    :: isEstablished(_pid) ->
      newView = GENERATION_COUNT + viewChangeCount;
      viewChangeCount++;
      views[newView].baseViews = 1 << self.currentView
    :: else
    fi;
    views[newView].voters = selectedDisks;
    views[newView].archivers = members;
    views[newView].generation = _pid;
    views[newView].minHistory = self.delivered;
    issueRecord(newView, PREPARED)
  :: else
  fi
}

inline commitView() {
  isEnabled = true;
  newView = getView(self.record);
#ifdef BUG_COMMIT_WITHOUT_OLD_MAJORITY
  viewSet = 1 << newView;
#else
  viewSet = listViews(self.record);
#endif
  requireRecord();
  if
  :: isEnabled ->
    self.currentView = newView;
    issueRecord(newView, COMMITTED)
  :: else
  fi;
  checkSafety()
}

/* Cancels a prepared view. The only archive's end mark acts as minHistory. */
#define canSeal \
  (isEstablished(_pid) && isRunning && lacksSecondCopy(self.currentView) && viewChangeCount < VIEW_CHANGES)
inline sealView() {
  newView = GENERATION_COUNT + viewChangeCount;
  viewChangeCount++;
  views[newView].archivers = views[self.currentView].archivers;
#ifdef BUG_SEAL_WITHOUT_WITNESS
  views[newView].voters = views[self.currentView].voters;
#else
  views[newView].voters = views[self.currentView].voters | WITNESS;
#endif
  views[newView].generation = _pid;
  views[newView].minHistory = self.delivered;
  views[newView].isSealed = true;
#ifndef BUG_CHANGE_VIEW_AFTER_SEAL
  self.currentView = newView;
#endif
  issueRecord(newView, COMMITTED)
}

inline selectUpTo(parameter, maximum) {
  do
  :: parameter < maximum -> parameter++
  :: break
  od;
  skip
}

#define selectElement(subset, set, element) \
  if \
  :: contains(set, element) -> subset = subset | 1 << element \
  :: skip \
  fi
inline selectSubset(subset, set) {
  selectElement(subset, set, 0);
  selectElement(subset, set, 1);
  selectElement(subset, set, 2);
  selectElement(subset, set, 3)
}

active [GENERATION_COUNT] proctype runGeneration() {
  d_step {
    _pid == 0 || isEstablished(0) ->
    if
    :: _pid == 0 ->
      selectedDisks = FIRST_VOTERS;
      self.log = SNAPSHOT;
      self.delivered = SNAPSHOT;
      for (i : 0 .. DISK_COUNT - 1) {
        disks[i].archives[0] = SNAPSHOT
      }
      prepareView();
      for (i : 0 .. DISK_COUNT - 1) {
        disks[i].archives[0] = contains(views[0].archivers & ~FAULTY | WITNESS, i)
      }
      self.currentView = 0;
      issueRecord(0, COMMITTED);
      selectedDisks = 0
    :: else
    fi;
    skip
  };
  do
  :: d_step { canRecord(0) -> syncRecord(0) }
  :: d_step { canRecord(1) -> syncRecord(1) }
  :: d_step { canRecord(2) -> syncRecord(2) }
  :: d_step { canRecord(3) -> syncRecord(3) }
  :: d_step { canMark(1) -> markRecord(1) }
  :: d_step { canMark(2) -> markRecord(2) }
  :: d_step { canArchive(0) -> syncArchive(0) }
  :: d_step { canArchive(1) -> syncArchive(1) }
  :: d_step { canArchive(2) -> syncArchive(2) }
  :: d_step { canArchive(3) -> syncArchive(3) }
  :: d_step { isProposing -> replayHistory() }
  :: d_step { canSeal -> sealView() }
  :: d_step { getStage(self.record) == PREPARED -> commitView() }
  :: d_step { isEstablished(_pid) && self.log != self.delivered -> deliverMessage() }

  :: atomic {
    self.log == 0 ->
    faultyRecord = COMMITTED;
    if
    :: _pid == FORCED ->
      selectedDisks = 1 << FORCING_DISK;
      selectSubset(selectedDisks, FORCE_ANSWERS)
    :: else -> selectUpTo(selectedDisks, ALL_DISKS)
    fi;
#if UNREADABLE
    selectSubset(unreadableDisks, selectedDisks & UNREADABLE & ~((_pid == FORCED) << FORCING_DISK));
    selectSubset(unreadRecords, unreadableDisks);
#endif
#if HUNG
    selectSubset(unreadRecords, selectedDisks & HUNG);
#ifdef BUG_HUNG_DISK_ANSWERS
    unreadableDisks = unreadRecords;
#else
    selectedDisks = selectedDisks & ~unreadRecords;
#endif
#endif
    if
    :: selectedDisks & FAULTY ->
      selectUpTo(faultyRecord, 3 * VIEW_COUNT - 1);
#ifdef FOREIGN_FILES
      selectUpTo(foreignEntries, (2 << MESSAGES) - 1);
#endif
      selectUpTo(faultyLength, (contains(issuedRecords, faultyRecord) -> MESSAGES + 1 : 0))
#ifdef UNSYNCED_TAILS
    :: selectUpTo(faultyLength, MESSAGES + 1)
#endif
    :: else
    fi;
    d_step {
      proposeRestart();
      selectedDisks = 0; faultyRecord = 0; faultyLength = 0; foreignEntries = 0;
      unreadableDisks = 0; unreadRecords = 0
    }
  }

  :: atomic {
    isRunning && (getStage(self.record) == PROPOSED ||
      (isEstablished(_pid) && _pid != FORCED && viewChangeCount < VIEW_CHANGES &&
       !views[self.currentView].isSealed)) ->
    do
    :: _pid == FORCED -> selectedDisks = 1 << FORCING_DISK; break
    :: _pid != FORCED && VOTER_SETS >> selectedDisks > 1 -> selectedDisks++
    :: _pid != FORCED && contains(VOTER_SETS, selectedDisks) -> break
    od;
    skip;
    d_step { prepareView(); selectedDisks = 0 }
  }

  /* A message is ordered. This needs no quorum, because votes may precede the fences. */
  :: d_step {
    isEstablished(_pid) && _pid != FORCED && messageCount < MESSAGES && !lacksSecondCopy(self.currentView) ->
    messageCount++;
    self.log = self.log | 1 << messageCount
  }
  od
}
