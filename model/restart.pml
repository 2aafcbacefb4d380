/*
 * Restart from disk as a new generation, racing view changes and other restarts.
 *
 * A generation is the ballot of the restart that founded it. Its log is abstracted to the set of
 * messages that it has ordered, because log.pml checks the order within a generation.
 *
 * Power loss needs no step of its own: all state that the properties depend on is on disk, and a
 * generation or a restart that loses power takes no further step. Conversely, any generation may
 * keep running, as it does behind a partition, until fences stop it. A directory that is lost or
 * empty never answers for its former identity.
 *
 * model/check sets the bounds below. Each BUG_ switch breaks one rule, and must violate a property.
 */

#define DISK_COUNT 3
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef VIEW_CHANGES
#define VIEW_CHANGES 1
#endif
#ifndef MESSAGES
#define MESSAGES 1
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS 7 /* One bit per disk. */
#endif
#ifndef VOTER_SETS
#define VOTER_SETS 128 /* Bit n allows the voter set n in a later view. */
#endif

#define GENERATION_COUNT (RESTARTS + 1)
#define VIEW_COUNT (1 + VIEW_CHANGES + RESTARTS)
#define NONE 7

#define contains(set, element) (((set) >> (element)) & 1)
#define countElements(set) (contains(set, 0) + contains(set, 1) + contains(set, 2))
#define isMajority(set, all) (2 * countElements((set) & (all)) > countElements(all))

typedef View {
  unsigned voters : 3;
  unsigned archivers : 3;
  unsigned generation : 2;
  unsigned liveViews : 6; /* The views that may be live until this one is settled, with itself. */
  unsigned syncedDisks : 3 /* The disks that have recorded it as prepared. */
}

/* A view record is a view and whether it is settled, as one number. */
#define toRecord(view, settled) (2 * (view) + (settled))
#define getRank(record) (views[(record) / 2].generation * 2 * VIEW_COUNT + (record))
#define getLiveViews(record) ((record) % 2 -> 1 << (record) / 2 : views[(record) / 2].liveViews)

typedef Disk {
  unsigned fence : 2; /* Earlier generations can no longer write to this disk. */
  unsigned record : 4;
  unsigned archiveGeneration : 2;
  unsigned archive : 3
}

typedef Generation {
  byte reportedArchives[DISK_COUNT]; /* What each archive member has reported as synced. */
  unsigned log : 3;
  unsigned currentView : 3 = NONE;
  unsigned preparedView : 3 = NONE;
  unsigned isFounded : 1;
  /* The replies to the fence, until the generation is founded. */
  unsigned fencedDisks : 3;
  unsigned highestRecord : 4;
  unsigned archiveGeneration : 2
}

View views[VIEW_COUNT];
Disk disks[DISK_COUNT];
Generation generations[GENERATION_COUNT];
byte viewChangeCount, messageCount, acceptedMessages;

/* Scratch variables, which are valid within one d_step. */
hidden byte i, j, holders, isComplete, durableMessages, viewSet, newView;
hidden byte acceptedSurvives, singleGroup;

#define check(property, condition) property = (condition); assert(property)
#define self generations[_pid]
#define isSettled(generation) (generations[generation].currentView != NONE)

/* Sets durableMessages to those that a majority of a view's archive members have reported. */
inline findDurableMessages(view) {
  durableMessages = 0;
  for (i : 0 .. MESSAGES - 1) {
    holders = 0;
    for (j : 0 .. DISK_COUNT - 1) {
      holders = holders | contains(self.reportedArchives[j], i) << j
    }
    durableMessages = durableMessages | isMajority(holders, views[view].archivers) << i
  }
}

/*
 * Every generation continues from all messages that an earlier one ever accepts. Once a generation
 * is settled, no earlier one has a majority of voters that are not fenced.
 */
inline checkProperties() {
  for (i : 0 .. GENERATION_COUNT - 1) {
    for (j : 0 .. i - 1) {
      if
      :: isSettled(i) && isSettled(j) ->
        holders = (disks[0].fence <= j) | (disks[1].fence <= j) << 1 | (disks[2].fence <= j) << 2;
        check(singleGroup, !isMajority(holders, views[generations[j].currentView].voters))
      :: else
      fi
    }
    if
    :: isSettled(i) -> durableMessages = generations[i].log
    :: else
    fi
  }
  check(acceptedSurvives, (acceptedMessages & ~durableMessages) == 0)
}

/* The replicated state machine: it settles the prepared view, and derives what is accepted. */
inline finishStep() {
  if
  :: self.preparedView != NONE ->
    isComplete = true;
    viewSet = views[self.preparedView].liveViews;
#ifdef BUG_SETTLE_WITHOUT_OLD_MAJORITY
    viewSet = 1 << self.preparedView;
#endif
    for (i : 0 .. VIEW_COUNT - 1) {
      isComplete = isComplete &&
        (!contains(viewSet, i) || isMajority(views[self.preparedView].syncedDisks, views[i].voters))
    }
#ifndef BUG_SETTLE_BEFORE_ARCHIVE_HANDOFF
    /* The new archive members hold all that was accepted, or that a restart has recovered. */
    findDurableMessages(self.preparedView);
    viewSet = (isSettled(_pid) -> acceptedMessages : self.log) & self.log;
    isComplete = isComplete && (viewSet & ~durableMessages) == 0;
#endif
    if
    :: isComplete ->
      self.currentView = self.preparedView;
      self.preparedView = NONE;
      views[self.currentView].syncedDisks = 0
    :: else
    fi
  :: else
  fi;
  if
  :: isSettled(_pid) ->
    findDurableMessages(self.currentView);
    acceptedMessages = acceptedMessages | durableMessages
  :: else
  fi;
  checkProperties()
}

#define canWrite(disk) (self.isFounded && (IGNORES_FENCE || disks[disk].fence <= _pid))
#ifdef BUG_WRITE_AFTER_FENCE
#define IGNORES_FENCE true
#else
#define IGNORES_FENCE false
#endif
#define isArchiver(disk, view) ((view) != NONE && contains(views[view].archivers, disk))

inline raiseFence(disk) {
  disks[disk].fence = (disks[disk].fence < _pid -> _pid : disks[disk].fence)
}

/* An archive of an earlier generation is replaced atomically. */
#define canArchive(disk) \
  (canWrite(disk) && (isArchiver(disk, self.currentView) || isArchiver(disk, self.preparedView)) \
   && (self.reportedArchives[disk] != self.log || disks[disk].archiveGeneration < _pid))
inline syncArchive(disk) {
  raiseFence(disk);
  disks[disk].archiveGeneration = _pid;
  disks[disk].archive = self.log;
  self.reportedArchives[disk] = self.log;
  finishStep()
}

#define ownRecord \
  (self.preparedView != NONE -> toRecord(self.preparedView, 0) : toRecord(self.currentView, 1))
#define canRecord(disk) (canWrite(disk) && disks[disk].record != ownRecord)
inline syncRecord(disk) {
  raiseFence(disk);
  disks[disk].record = ownRecord;
  if
  :: self.preparedView != NONE ->
    views[self.preparedView].syncedDisks = views[self.preparedView].syncedDisks | 1 << disk
  :: else
  fi;
  finishStep()
}

#ifdef BUG_CHOOSE_ARCHIVE_BY_LENGTH
#define getArchiveRank(generation, archive) countElements(archive)
#else
#define getArchiveRank(generation, archive) ((generation) * (MESSAGES + 1) + countElements(archive))
#endif

#define canFence(disk) (!self.isFounded && disks[disk].fence < _pid)
inline collectFence(disk) {
  disks[disk].fence = _pid;
  self.fencedDisks = self.fencedDisks | 1 << disk;
  if
  :: getRank(disks[disk].record) > getRank(self.highestRecord) ->
    self.highestRecord = disks[disk].record
  :: else
  fi;
  if
  :: getArchiveRank(disks[disk].archiveGeneration, disks[disk].archive) >
     getArchiveRank(self.archiveGeneration, self.log) ->
    self.archiveGeneration = disks[disk].archiveGeneration;
    self.log = disks[disk].archive
  :: else
  fi
}

/* Sets isComplete if the fences cover every view that the highest record lists. */
inline checkFences() {
  viewSet = getLiveViews(self.highestRecord);
  isComplete = true;
  for (i : 0 .. VIEW_COUNT - 1) {
    j = isMajority(self.fencedDisks, views[i].archivers);
#ifdef BUG_IGNORE_PREPARED_ARCHIVERS
    j = j || self.highestRecord == toRecord(i, 0);
#endif
    j = j && isMajority(self.fencedDisks, views[i].voters);
    isComplete = isComplete && (j || !contains(viewSet, i))
  }
}

/* Expects the views that may be live in viewSet. */
inline prepareView() {
  views[newView].voters = voters;
  views[newView].archivers = archivers;
  views[newView].generation = _pid;
  views[newView].liveViews = viewSet | 1 << newView;
  self.preparedView = newView
}

/* The archive members are all voters, or only the last one. */
inline selectView() {
  do
  :: VOTER_SETS >> voters > 1 -> voters++
  :: contains(VOTER_SETS, voters) -> break
  od;
  if
  :: archivers = voters
  :: countElements(voters) > 1 -> archivers = (voters >= 4 -> 4 : 2)
  fi
}

active [GENERATION_COUNT] proctype runGeneration() {
  /* The parameters of one step. They are 0 between steps, so that they add no states. */
  byte voters, archivers;

  d_step {
    _pid == 0 || generations[0].isFounded ->
    if
    :: _pid == 0 ->
      views[0].voters = FIRST_VOTERS;
      views[0].archivers = FIRST_VOTERS;
      self.currentView = 0;
      self.isFounded = 1;
      for (i : 0 .. DISK_COUNT - 1) {
        disks[i].record = toRecord(0, 1)
      }
    :: else
    fi;
    skip
  };
  do
  :: d_step { canFence(0) -> collectFence(0) }
  :: d_step { canFence(1) -> collectFence(1) }
  :: d_step { canFence(2) -> collectFence(2) }
  :: d_step { canArchive(0) -> syncArchive(0) }
  :: d_step { canArchive(1) -> syncArchive(1) }
  :: d_step { canArchive(2) -> syncArchive(2) }
  :: d_step { canRecord(0) -> syncRecord(0) }
  :: d_step { canRecord(1) -> syncRecord(1) }
  :: d_step { canRecord(2) -> syncRecord(2) }

  /* A restart founds its generation, whose first view has the generation's number. */
  :: atomic {
    !self.isFounded && self.fencedDisks > 0 ->
    selectView();
    d_step {
      checkFences();
      if
      :: isComplete ->
#ifdef BUG_FORGET_UNSETTLED_VIEWS
        viewSet = viewSet & ~(self.highestRecord % 2 -> 0 : 1 << self.highestRecord / 2);
#endif
        newView = _pid;
        prepareView();
        self.isFounded = 1;
        self.fencedDisks = 0;
        self.highestRecord = 0;
        self.archiveGeneration = 0
      :: else
      fi;
      voters = 0;
      archivers = 0
    }
  }

  /* A view change is prepared. It cancels an earlier one that has not settled. */
  :: atomic {
    isSettled(_pid) && viewChangeCount < VIEW_CHANGES ->
    selectView();
    d_step {
      viewSet = 1 << self.currentView;
      newView = GENERATION_COUNT + viewChangeCount;
      viewChangeCount++;
      prepareView();
      voters = 0;
      archivers = 0
    }
  }

  /* A message is ordered. This needs no quorum, because votes may precede the fences. */
  :: d_step {
    isSettled(_pid) && messageCount < MESSAGES ->
    self.log = self.log | 1 << messageCount;
    messageCount++
  }
  od
}
