/*
 * A node's log in shared memory (org.baton.core.memory), one memory access per step.
 *
 * Any writer can take the term at any time, so every timeout is covered. A paused or dead member
 * takes no step, which every schedule includes. Each record fills one chunk, and a position counts
 * records. The properties make the log a stable storage, so a takeover is a pause to log.pml:
 *
 * appendOnly     Each commit extends the published log.
 * recordsIntact  Whoever reads a pinned position gets the published record.
 *
 * A writer may truncate at any position, so it overruns every reader that has not pinned its next
 * record. After a commit, a writer pins only what it appends.
 *
 * Each BUG_ switch breaks one rule, and must violate a property.
 */

#ifndef WRITER_COUNT
#define WRITER_COUNT 2
#endif
#ifndef READER_COUNT
#define READER_COUNT 0 /* 0 or 1. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_END
#define MAX_END 3
#endif
#ifndef CHUNK_COUNT
#define CHUNK_COUNT 2
#endif

#define PIN_COUNT (WRITER_COUNT + READER_COUNT)
#define UNUSED 255

typedef NodeState {
  byte start;
  byte end;
  byte lastChunk
}

typedef Chunk {
  byte tag; /* The position of its end. */
  byte record;
  byte previousChunk
}

NodeState buffers[2 * WRITER_COUNT];
Chunk chunks[CHUNK_COUNT];
byte pinStarts[PIN_COUNT] = UNUSED, pinEnds[PIN_COUNT];

/*
 * The head word holds a buffer's index, and a version that never repeats. The version is not stored:
 * currentCopies has a bit for each process whose copy of the word is still current.
 */
byte headBuffer, currentCopies;

/* History variables. */
byte term, publishedRecords[MAX_END];

hidden byte appendOnly, recordsIntact, goalUnreached;
#define check(property, condition) property = (condition); assert(property)
#define isCurrent ((currentCopies >> _pid) & 1)
#define toRecord(position) (1 + (position) * WRITER_COUNT + _pid)

inline readHead() {
  do
  :: d_step { buffer = headBuffer; currentCopies = currentCopies | 1 << _pid };
    state.start = buffers[buffer].start;
    d_step { state.end = buffers[buffer].end; state.lastChunk = buffers[buffer].lastChunk };
    if
#ifdef BUG_SKIP_HEAD_VALIDATION
    :: break
#else
    :: isCurrent -> break
#endif
    :: else
    fi
  od
}

/* Writes the own buffer that is not the one in the variable "buffer". */
inline writeBuffer() {
#ifdef BUG_SINGLE_BUFFER
  buffer = 2 * _pid;
#else
  buffer = (buffer == 2 * _pid -> 2 * _pid + 1 : 2 * _pid);
#endif
  buffers[buffer].start = state.start;
  buffers[buffer].end = state.end;
  buffers[buffer].lastChunk = state.lastChunk
}

inline publishBuffer() {
  headBuffer = buffer;
  currentCopies = 1 << _pid
}

/* Follows the chain backwards, from the end of the state to the position "first". */
inline readRecords(first) {
  d_step { chunk = state.lastChunk; index = state.end };
  do
  :: d_step {
    index > first ->
    index--;
    check(recordsIntact, chunks[chunk].record == publishedRecords[index]);
    chunk = chunks[chunk].previousChunk
  }
  :: d_step { index <= first -> chunk = 0; index = 0 }; break
  od
}

inline closePin() {
  d_step {
    pinStarts[_pid] = UNUSED;
    pinEnds[_pid] = 0;
    currentCopies = currentCopies & ~(1 << _pid);
    state.start = 0;
    state.end = 0;
    state.lastChunk = 0;
    buffer = 0;
    chunk = 0;
    index = 0
  }
}

active [WRITER_COUNT] proctype runWriter() {
  NodeState state;
  byte buffer, chunk, index, tag;

takeOver:
  term < MAX_TERM;
  readHead();
  pinEnds[_pid] = state.end;
  pinStarts[_pid] = state.start;
  writeBuffer();
  if
  :: d_step { isCurrent && term < MAX_TERM -> publishBuffer(); term++ }
  :: else -> goto deposed
  fi;
  skip;
  readRecords(state.start);

append:
  if
  :: state.end < MAX_END
  :: !isCurrent -> goto deposed
  fi;
#ifndef BUG_UNPINNED_APPEND
  pinEnds[_pid] = state.end + 1;
#endif
  atomic {
    select(chunk : 0 .. CHUNK_COUNT - 1);
    tag = chunks[chunk].tag;
    if
    :: tag > state.start -> chunk = 0; tag = 0; goto append
    :: else
    fi
  };
  do
  :: index < PIN_COUNT && pinStarts[index] < tag ->
    atomic {
      if
      :: tag <= pinEnds[index] -> chunk = 0; tag = 0; index = 0; goto append
      :: else -> index++
      fi
    }
  :: atomic { index < PIN_COUNT && pinStarts[index] >= tag -> index++ }
  :: atomic { index == PIN_COUNT -> index = 0; break }
  od;
  atomic {
    if
#ifndef BUG_CLAIM_WITHOUT_CAS
    :: chunks[chunk].tag != tag -> chunk = 0; tag = 0; goto append
#endif
    :: else ->
#ifdef CHECK_REACHABILITY
      check(goalUnreached, tag == 0 || isCurrent); /* A deposed writer reuses a chunk. */
#endif
      chunks[chunk].tag = state.end + 1;
      tag = 0
    fi
  };
  atomic {
    chunks[chunk].record = toRecord(state.end);
    chunks[chunk].previousChunk = state.lastChunk;
    state.lastChunk = chunk;
    chunk = 0;
    state.end++;
    if
    :: state.start = state.end - 1
    :: state.start = state.end
    :: skip
    fi
  };
  writeBuffer();
  if
#ifdef BUG_CHECK_THEN_STORE
  :: isCurrent -> atomic {
#else
  :: atomic { isCurrent ->
#endif
    publishBuffer();
    check(appendOnly, publishedRecords[state.end - 1] == 0);
    publishedRecords[state.end - 1] = toRecord(state.end - 1)
  }
  :: else -> goto deposed
  fi;
  pinStarts[_pid] = state.end;
  goto append;

deposed:
  skip;
  closePin();
  goto takeOver
}

#if READER_COUNT
#define isRetained (buffers[headBuffer].start <= position) /* A readHead, which is atomic if the first is. */

/*
 * Finds the chunk of one record without a pin, and then pins only that record, as a callback does.
 * It may stop for any time between the two. An overrun reader starts again at another position.
 */
active proctype runReader() {
  NodeState state;
  byte buffer, chunk, index, position;

reopen:
  skip;
  closePin();
  select(position : 0 .. MAX_END - 1);
  readHead();
  skip;
  d_step { state.end > position -> chunk = state.lastChunk; index = state.end - 1; state.start = 0 };
  do
  :: index > position ->
    d_step { chunk = chunks[chunk].previousChunk; index-- }
  :: else -> break
  od;
  skip;
#ifdef BUG_VALIDATE_BEFORE_PIN
  isRetained;
#endif
  pinEnds[_pid] = position + 1;
  pinStarts[_pid] = position;
#ifndef BUG_VALIDATE_BEFORE_PIN
  if
  :: isRetained
  :: else -> goto reopen
  fi;
#endif
  atomic {
#ifdef CHECK_OVERRUN
    check(goalUnreached, buffers[headBuffer].start <= position + 1); /* The log has passed a pin. */
#endif
    check(recordsIntact, chunks[chunk].record == publishedRecords[position])
  }
}
#endif
