// A client of `baton member --socket`, for C11 and C++. See docs/c-client.md.
// A baton_member starts no thread, and is not thread-safe.
#ifndef BATON_CLIENT_H
#define BATON_CLIENT_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define BATON_MAX_MESSAGE_BYTES ((size_t)1 << 20)

// One connection, and so one incarnation of a group member.
typedef struct baton_member baton_member;

typedef enum {
  BATON_OK = 0,
  BATON_NO_EVENT = 1, // The timeout has elapsed, or a signal has interrupted the wait.
  BATON_INVALID = -1, // The call had no effect, and the connection continues.
  BATON_CLOSED = -2,  // The connection has ended. Sends without a result are unknown.
} baton_result;

// Not terminated by a null character. Valid until the next baton_receive_event or baton_close.
typedef struct {
  const char *data;
  size_t size;
} baton_bytes;

typedef struct {
  const char *socket_path;
  const char *group;
  bool has_state;                // The client handles the restore and snapshot events.
  uint32_t tick_interval_millis; // From 100 to 3,600,000, or 0 for no BATON_TICK events.
} baton_options;

typedef struct {
  uint64_t id;
  baton_bytes name, host, address;
} baton_peer;

// The values are the protocol's frame types. Each comment lists the fields that are set.
typedef enum {
  BATON_MESSAGE = 66,          // index, sender_id, sequence, timestamp_micros, number, name, data
  BATON_VIEW = 67,             // id, index, count; data for baton_read_peer
  BATON_ACCEPTED = 68,         // sequence: every send up to it
  BATON_REFUSED = 69,          // sequence, count, code: the next send has that sequence again
  BATON_RESOLVED = 70,         // sender_id, sequence, code
  BATON_SNAPSHOT_REQUEST = 72, // id: capture the state before the next event
  BATON_RESTORE_CHUNK = 73,    // data
  BATON_RESTORE_END = 74,      // index: replace the state before the next event
  BATON_RESTART = 75,          // id of the generation, index, is_forced
  BATON_TERMINATED = 76,       // code, detail: the last event
  BATON_CALL_FAILED = 77,      // id, code, detail
  BATON_TICK = 78,             // timestamp_micros
  BATON_BARRIER_PASSED = 79,   // id, index
  BATON_NAME_OPENED = 96,      // name, number
  BATON_NAME_ACCEPTED = 97,    // name, number
  BATON_NAME_CLOSED = 98,      // name, number, is_end_known, code, detail
} baton_event_type;

typedef struct {
  baton_event_type type;
  bool is_forced, is_end_known;
  uint64_t id, index, sender_id, sequence, timestamp_micros, number, count;
  baton_bytes name, data, code, detail;
} baton_event;

// Waits until the daemon has admitted this client. Sets *member even on failure, for
// baton_get_error, so always pass it to baton_close. It is NULL only if there is no memory.
baton_result baton_connect(const baton_options *options, baton_member **member);

// Disconnects without a flush, and frees `member`, which may be NULL. The member leaves the group.
void baton_close(baton_member *member);

// Returns "CODE: detail" for the last BATON_INVALID or BATON_CLOSED.
const char *baton_get_error(const baton_member *member);

// Returns the sender id of this member's messages.
uint64_t baton_get_id(const baton_member *member);

// Tells whether a BATON_VIEW has contained this member. Earlier sends are refused.
bool baton_has_joined(const baton_member *member);

// For an event loop. Before each wait, call baton_receive_event with 0 until it has no event.
// The loop may set O_NONBLOCK. A write still waits while the socket's buffer is full.
int baton_get_descriptor(const baton_member *member);

// Reports the preceding event as handled, flushes before it waits, and sets *event to the next one.
// A negative `timeout_millis` means no timeout.
baton_result baton_receive_event(baton_member *member, int timeout_millis, baton_event *event);

// Moves the first member of a BATON_VIEW's data into *peer. Returns false after the last one.
bool baton_read_peer(baton_bytes *members, baton_peer *peer);

// Tells whether a send of `payload_bytes`, with any name, fits into the member's send buffer.
bool baton_has_capacity(const baton_member *member, size_t payload_bytes);

// Returns the sequence number of the next send, opening or retirement.
uint64_t baton_get_next_sequence(const baton_member *member);

// The following calls buffer their frame until baton_flush, the next wait for an event, or until
// 256 KiB are buffered. A write has no timeout, and cannot deadlock with the daemon.
baton_result baton_send_message(baton_member *member, const void *payload, size_t payload_bytes);

// See docs/named-senders.md. While an opening is unanswered, another one of its name has no effect,
// takes no sequence number, and shares its answer.
baton_result baton_open_name(baton_member *member, const char *name);
baton_result baton_send_named(baton_member *member, const char *name, uint64_t number,
                              const void *payload, size_t payload_bytes);
baton_result baton_retire_name(baton_member *member, const char *name);

// Gives up the sends of all BATON_REFUSED events so far that were not repeated: their sequence
// numbers, and their numbers under a name. Until then, only its repetition takes the sequence
// number of a refused unnamed message. Any other send is BATON_INVALID, with UNHANDLED_REFUSAL.
baton_result baton_discard_refused_numbers(baton_member *member);

// The answer is BATON_BARRIER_PASSED or BATON_CALL_FAILED, with `request_id` as its id.
baton_result baton_request_read_barrier(baton_member *member, uint64_t request_id);

// The answer is BATON_RESOLVED, for an unknown send of an earlier connection.
baton_result baton_request_resolution(baton_member *member, uint64_t sender_id, uint64_t sequence);

// Answer a BATON_SNAPSHOT_REQUEST with any number of writes and an end, or with a failure.
baton_result baton_write_snapshot(baton_member *member, uint64_t request_id, const void *data,
                                  size_t size);
baton_result baton_end_snapshot(baton_member *member, uint64_t request_id);
baton_result baton_fail_snapshot(baton_member *member, uint64_t request_id, const char *detail);

baton_result baton_flush(baton_member *member);

// Flushes, and sends nothing more. Events continue, with all results, until BATON_TERMINATED.
baton_result baton_leave_group(baton_member *member);

#ifdef __cplusplus
}
#endif
#endif
