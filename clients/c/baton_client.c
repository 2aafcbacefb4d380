#define _POSIX_C_SOURCE 200809L
#include "baton_client.h"

#include <errno.h>
#include <inttypes.h>
#include <poll.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum {
  PROTOCOL_VERSION = 4,
  HEADER_BYTES = 5,
  CHUNK_BYTES = 256 << 10,
  MAX_TEXT_BYTES = 4096,
  MAX_NAME_BYTES = 64,
  // The output is flushed at CHUNK_BYTES, so the largest frame always fits behind that.
  OUTPUT_BYTES = CHUNK_BYTES + BATON_MAX_MESSAGE_BYTES + MAX_TEXT_BYTES,
  MAX_INPUT_BODY_BYTES = 64 << 20,
  // What a send takes of the member's send buffer, beside its payload and its name.
  SEND_OVERHEAD_BYTES = 4,
  NAMED_OVERHEAD_BYTES = 13,
  MAX_UNANSWERED_COUNT = 1024,
  REPORT_INTERVAL_MILLIS = 50,
};

// The frames that are no baton_event_type.
enum {
  HELLO = 1,
  SEND = 2,
  RESOLVE = 3,
  SNAPSHOT_CHUNK = 5,
  SNAPSHOT_END = 6,
  SNAPSHOT_FAILED = 7,
  SNAPSHOT_STARTED = 8,
  SNAPSHOT_CAPTURED = 9,
  RESTORED = 10,
  CONSUMED = 11,
  READ_BARRIER = 12,
  OPEN_NAME = 24,
  SEND_NAMED = 25,
  RETIRE_NAME = 26,
  DISCARD_REFUSED = 27,
  ERROR = 64,
  WELCOME = 65,
};

typedef struct {
  uint64_t cumulative_bytes; // The size of all sends up to this one.
  uint64_t payload_hash;     // 0 unless it is an unnamed message.
} send_record;

// A name that the connection owns or is opening, as far as the returned events tell.
typedef struct {
  uint64_t opening_sequence; // 0 unless an opening is unanswered.
  bool is_owned;
  size_t size;
  char text[MAX_NAME_BYTES];
} name_state;

struct baton_member {
  int descriptor;
  uint64_t id;
  bool has_joined, is_closed, is_output_ended;
  char error[512];

  char *input;
  size_t input_capacity, input_start, input_end;
  size_t output_size, frame_start;

  uint64_t send_buffer_bytes, last_sequence, accepted_sequence;
  // Below this bound, a sequence number after the last one still names a refused send.
  uint64_t refused_end;
  // A ring by sequence number, from the last accepted send to the last pending or refused one.
  send_record *sends;
  size_t ring_size;
  int unanswered_count;

  name_state *names;
  size_t name_count, name_capacity;

  uint64_t message_index, reported_index;
  int64_t report_deadline_millis;
  // The frame that the next baton_receive_event sends first, or 0.
  int acknowledgement_type;
  uint64_t snapshot_request_id;

  char output[OUTPUT_BYTES];
};

// A body that is being decoded. A read beyond its end returns zeros.
typedef struct {
  baton_bytes rest;
  bool is_truncated;
} field_reader;

static baton_bytes read_bytes(field_reader *reader, size_t size) {
  if (size > reader->rest.size) {
    reader->is_truncated = true;
    size = 0;
  }
  baton_bytes bytes = {reader->rest.data, size};
  reader->rest.data += size;
  reader->rest.size -= size;
  return bytes;
}

static uint64_t read_integer(field_reader *reader, size_t size) {
  baton_bytes bytes = read_bytes(reader, size);
  uint64_t value = 0;
  for (size_t index = 0; index < bytes.size; index++) {
    value = value << 8 | (unsigned char)bytes.data[index];
  }
  return value;
}

static baton_bytes read_string(field_reader *reader) {
  return read_bytes(reader, (size_t)read_integer(reader, 4));
}

static void read_peer(field_reader *reader, baton_peer *peer) {
  peer->id = read_integer(reader, 8);
  peer->name = read_string(reader);
  peer->host = read_string(reader);
  peer->address = read_string(reader);
}

static int64_t read_clock_millis(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

// The first BATON_CLOSED is final, and ends the connection.
__attribute__((format(printf, 3, 4))) static baton_result
set_error(baton_member *member, baton_result result, const char *format, ...) {
  if (member->is_closed) {
    return BATON_CLOSED;
  }
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(member->error, sizeof member->error, format, arguments);
  va_end(arguments);
  if (result == BATON_CLOSED) {
    member->is_closed = true;
    shutdown(member->descriptor, SHUT_RDWR);
  }
  return result;
}

static baton_result check_writable(baton_member *member) {
  return member->is_closed || member->is_output_ended
             ? set_error(member, BATON_INVALID, "LEAVING: baton_leave_group has been called")
             : BATON_OK;
}

static baton_result check_size(baton_member *member, const char *parameter, size_t size,
                               size_t limit) {
  return size > limit
             ? set_error(member, BATON_INVALID, "TOO_LARGE: %s has %zu bytes; the limit is %zu",
                         parameter, size, limit)
             : check_writable(member);
}

static void put_bytes(baton_member *member, const void *data, size_t size) {
  if (size > 0) {
    memcpy(member->output + member->output_size, data, size);
    member->output_size += size;
  }
}

static void store_integer(char *destination, uint64_t value, size_t size) {
  for (size_t index = 0; index < size; index++) {
    destination[index] = (char)(value >> 8 * (size - 1 - index));
  }
}

static void put_integer(baton_member *member, uint64_t value, size_t size) {
  store_integer(member->output + member->output_size, value, size);
  member->output_size += size;
}

static void put_string(baton_member *member, const char *text) {
  size_t size = strlen(text);
  put_integer(member, size, 4);
  put_bytes(member, text, size);
}

static void begin_frame(baton_member *member, int type) {
  member->frame_start = member->output_size;
  put_integer(member, (uint64_t)type, HEADER_BYTES);
}

static baton_result end_frame(baton_member *member) {
  size_t body_bytes = member->output_size - member->frame_start - HEADER_BYTES;
  store_integer(member->output + member->frame_start, body_bytes, 4);
  return member->output_size >= CHUNK_BYTES ? baton_flush(member) : BATON_OK;
}

static baton_result put_integer_frame(baton_member *member, int type, uint64_t value) {
  begin_frame(member, type);
  put_integer(member, value, 8);
  return end_frame(member);
}

baton_result baton_flush(baton_member *member) {
  size_t offset = 0;
  while (offset < member->output_size && !member->is_closed && !member->is_output_ended) {
    ssize_t count = send(member->descriptor, member->output + offset, member->output_size - offset,
                         MSG_NOSIGNAL);
    if (count >= 0) {
      offset += (size_t)count;
    } else if (errno == EPIPE || errno == ECONNRESET) {
      break; // The frames that remain to be read say why the daemon has closed the connection.
    } else if (errno == EAGAIN) { // An event loop has set O_NONBLOCK.
      struct pollfd request = {.fd = member->descriptor, .events = POLLOUT};
      if (poll(&request, 1, -1) < 0 && errno != EINTR) {
        set_error(member, BATON_CLOSED, "DISCONNECTED: poll failed: %s", strerror(errno));
      }
    } else if (errno != EINTR) {
      set_error(member, BATON_CLOSED, "DISCONNECTED: send failed: %s", strerror(errno));
    }
  }
  member->output_size = 0;
  return member->is_closed ? BATON_CLOSED : BATON_OK;
}

static baton_result flush_with_report(baton_member *member) {
  if (member->message_index > member->reported_index) {
    member->reported_index = member->message_index;
    put_integer_frame(member, CONSUMED, member->message_index);
  }
  member->report_deadline_millis = read_clock_millis() + REPORT_INTERVAL_MILLIS;
  return baton_flush(member);
}

// Reads once, into a buffer that holds at least `frame_bytes` from the start of the next frame.
static baton_result fill_input(baton_member *member, size_t frame_bytes, int timeout_millis) {
  member->input_end -= member->input_start;
  memmove(member->input, member->input + member->input_start, member->input_end);
  member->input_start = 0;
  if (frame_bytes > member->input_capacity) {
    char *input = realloc(member->input, frame_bytes);
    if (input == NULL) {
      return set_error(member, BATON_CLOSED, "NO_MEMORY: a frame has %zu bytes", frame_bytes);
    }
    member->input = input;
    member->input_capacity = frame_bytes;
  }
  struct pollfd request = {.fd = member->descriptor, .events = POLLIN};
  ssize_t count = poll(&request, 1, timeout_millis);
  if (count == 0) {
    return BATON_NO_EVENT;
  }
  if (count > 0) {
    count = recv(member->descriptor, member->input + member->input_end,
                 member->input_capacity - member->input_end, 0);
  }
  if (count > 0) {
    member->input_end += (size_t)count;
    return BATON_OK;
  }
  if (count < 0 && (errno == EINTR || errno == EAGAIN)) {
    return BATON_NO_EVENT;
  }
  return set_error(member, BATON_CLOSED, "DISCONNECTED: %s",
                   count == 0 ? "the daemon has closed the connection" : strerror(errno));
}

// Turns an ERROR frame into BATON_CLOSED.
static baton_result read_frame(baton_member *member, int timeout_millis, int *type,
                               field_reader *body) {
  int64_t deadline_millis = timeout_millis > 0 ? read_clock_millis() + timeout_millis : 0;
  while (!member->is_closed) {
    field_reader input = {
        {member->input + member->input_start, member->input_end - member->input_start}, false};
    size_t body_bytes = (size_t)read_integer(&input, 4);
    *type = (int)read_integer(&input, 1);
    if (body_bytes > MAX_INPUT_BODY_BYTES) {
      return set_error(member, BATON_CLOSED, "PROTOCOL_VIOLATION: a frame has %zu bytes",
                       body_bytes);
    }
    *body = (field_reader){read_bytes(&input, body_bytes), false};
    if (!input.is_truncated) {
      member->input_start += HEADER_BYTES + body_bytes;
      if (*type != ERROR) {
        return BATON_OK;
      }
      baton_bytes code = read_string(body);
      baton_bytes detail = read_string(body);
      return set_error(member, BATON_CLOSED, "%.*s: %.*s", (int)code.size, code.data,
                       (int)detail.size, detail.data);
    }
    baton_result result = flush_with_report(member);
    if (timeout_millis > 0) {
      int64_t remaining_millis = deadline_millis - read_clock_millis();
      timeout_millis = remaining_millis > 0 ? (int)remaining_millis : 0;
    }
    if (result == BATON_OK) {
      result = fill_input(member, HEADER_BYTES + body_bytes, timeout_millis);
    }
    if (result != BATON_OK) {
      return result;
    }
  }
  return BATON_CLOSED;
}

static baton_result open_socket(baton_member *member, const char *path) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  if (check_size(member, "socket_path", strlen(path), sizeof address.sun_path - 1) != BATON_OK) {
    return BATON_INVALID;
  }
  memcpy(address.sun_path, path, strlen(path));
  member->descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (member->descriptor < 0 ||
      connect(member->descriptor, (struct sockaddr *)&address, sizeof address) != 0) {
    return set_error(member, BATON_CLOSED, "DISCONNECTED: cannot connect to %s: %s", path,
                     strerror(errno));
  }
  return BATON_OK;
}

static baton_result exchange_hello(baton_member *member, const baton_options *options) {
  if (check_size(member, "group", strlen(options->group), MAX_TEXT_BYTES) != BATON_OK) {
    return BATON_INVALID;
  }
  begin_frame(member, HELLO);
  put_integer(member, PROTOCOL_VERSION, 4);
  put_string(member, options->group);
  put_integer(member, options->has_state, 1);
  put_integer(member, options->tick_interval_millis, 4);
  end_frame(member);
  int type = 0;
  field_reader body = {{"", 0}, true};
  baton_result result;
  do {
    result = read_frame(member, -1, &type, &body);
  } while (result == BATON_NO_EVENT);
  if (result != BATON_OK) {
    return result;
  }
  baton_peer self;
  read_peer(&body, &self);
  member->id = self.id;
  member->send_buffer_bytes = read_integer(&body, 4);
  return type == WELCOME && !body.is_truncated
             ? BATON_OK
             : set_error(member, BATON_CLOSED, "PROTOCOL_VIOLATION: the first frame is no WELCOME");
}

baton_result baton_connect(const baton_options *options, baton_member **member) {
  baton_member *created = *member = calloc(1, sizeof *created);
  if (created == NULL) {
    return BATON_CLOSED;
  }
  created->descriptor = -1;
  created->input_capacity = CHUNK_BYTES;
  created->input = malloc(created->input_capacity);
  created->ring_size = 1024;
  created->sends = calloc(created->ring_size, sizeof(send_record));
  if (created->input == NULL || created->sends == NULL) {
    return set_error(created, BATON_CLOSED, "NO_MEMORY: cannot allocate the buffers");
  }
  if (options->socket_path == NULL || options->group == NULL) {
    return set_error(created, BATON_CLOSED, "INVALID_ARGUMENT: socket_path or group is NULL");
  }
  created->is_closed = open_socket(created, options->socket_path) != BATON_OK ||
                       exchange_hello(created, options) != BATON_OK;
  return created->is_closed ? BATON_CLOSED : BATON_OK;
}

void baton_close(baton_member *member) {
  if (member != NULL) {
    if (member->descriptor >= 0) {
      close(member->descriptor);
    }
    free(member->input);
    free(member->sends);
    free(member->names);
    free(member);
  }
}

const char *baton_get_error(const baton_member *member) {
  return member == NULL ? "NO_MEMORY: cannot allocate the member" : member->error;
}

uint64_t baton_get_id(const baton_member *member) { return member->id; }

bool baton_has_joined(const baton_member *member) { return member->has_joined; }

int baton_get_descriptor(const baton_member *member) { return member->descriptor; }

uint64_t baton_get_next_sequence(const baton_member *member) { return member->last_sequence + 1; }

bool baton_read_peer(baton_bytes *members, baton_peer *peer) {
  field_reader reader = {*members, false};
  read_peer(&reader, peer);
  *members = reader.rest;
  return !reader.is_truncated;
}

static void decode_view(baton_member *member, field_reader *body, baton_event *event) {
  event->id = read_integer(body, 8);
  event->index = read_integer(body, 8);
  event->count = read_integer(body, 4);
  event->data = body->rest;
  for (uint64_t rank = 0; rank < event->count && !body->is_truncated; rank++) {
    baton_peer peer;
    read_peer(body, &peer);
    member->has_joined |= peer.id == member->id;
  }
}

static name_state *find_name(baton_member *member, baton_bytes name) {
  for (size_t index = 0; index < member->name_count; index++) {
    name_state *state = &member->names[index];
    if (state->size == name.size && memcmp(state->text, name.data, name.size) == 0) {
      return state;
    }
  }
  return NULL;
}

static void remove_name_if_unused(baton_member *member, name_state *state) {
  if (!state->is_owned && state->opening_sequence == 0) {
    *state = member->names[--member->name_count];
  }
}

// The closure of an ownership precedes the answer to the name's next opening.
static void update_name(baton_member *member, baton_bytes name, bool is_opened) {
  name_state *state = find_name(member, name);
  if (state != NULL) {
    if (is_opened || !state->is_owned) {
      state->opening_sequence = 0;
    }
    state->is_owned = is_opened;
    remove_name_if_unused(member, state);
  }
}

static void remove_refused_openings(baton_member *member) {
  for (size_t index = member->name_count; index-- > 0;) {
    if (member->names[index].opening_sequence > member->last_sequence) {
      member->names[index].opening_sequence = 0;
      remove_name_if_unused(member, &member->names[index]);
    }
  }
}

// Returns false if the sequence number is not that of a send without a result.
static bool decode_send_result(baton_member *member, field_reader *body, baton_event *event) {
  event->sequence = read_integer(body, 8);
  if (event->sequence <= member->accepted_sequence || event->sequence > member->last_sequence) {
    return false;
  }
  if (event->type == BATON_ACCEPTED) {
    member->accepted_sequence = event->sequence;
  } else {
    event->code = read_string(body);
    event->count = member->last_sequence - event->sequence + 1;
    if (member->refused_end <= member->last_sequence) {
      member->refused_end = member->last_sequence + 1;
    }
    member->last_sequence = event->sequence - 1;
    remove_refused_openings(member);
  }
  return true;
}

// Returns false for an unexpected frame.
static bool decode_event(baton_member *member, field_reader *body, baton_event *event) {
  switch (event->type) {
  case BATON_MESSAGE:
    member->message_index = event->index = read_integer(body, 8);
    event->sender_id = read_integer(body, 8);
    event->sequence = read_integer(body, 8);
    event->timestamp_micros = read_integer(body, 8);
    event->number = read_integer(body, 8);
    event->name = read_string(body);
    event->data = body->rest;
    return true;
  case BATON_VIEW:
    decode_view(member, body, event);
    return true;
  case BATON_ACCEPTED:
  case BATON_REFUSED:
    return decode_send_result(member, body, event);
  case BATON_RESOLVED:
    member->unanswered_count--;
    event->sender_id = read_integer(body, 8);
    event->sequence = read_integer(body, 8);
    event->code = read_string(body);
    return true;
  case BATON_SNAPSHOT_REQUEST:
    member->snapshot_request_id = event->id = read_integer(body, 8);
    member->acknowledgement_type = SNAPSHOT_CAPTURED;
    put_integer_frame(member, SNAPSHOT_STARTED, event->id);
    baton_flush(member);
    return true;
  case BATON_RESTORE_CHUNK:
    event->data = body->rest;
    return true;
  case BATON_RESTORE_END:
    event->index = read_integer(body, 8);
    member->acknowledgement_type = RESTORED;
    return true;
  case BATON_RESTART:
    event->id = read_integer(body, 8);
    event->index = read_integer(body, 8);
    event->is_forced = read_integer(body, 1) != 0;
    return true;
  case BATON_TICK:
    event->timestamp_micros = read_integer(body, 8);
    return true;
  case BATON_BARRIER_PASSED:
    member->unanswered_count--;
    event->id = read_integer(body, 8);
    event->index = read_integer(body, 8);
    return true;
  case BATON_NAME_OPENED:
  case BATON_NAME_ACCEPTED:
    event->name = read_string(body);
    event->number = read_integer(body, 8);
    if (event->type == BATON_NAME_OPENED) {
      update_name(member, event->name, true);
    }
    return true;
  case BATON_NAME_CLOSED:
    event->name = read_string(body);
    event->number = read_integer(body, 8);
    event->is_end_known = read_integer(body, 1) != 0;
    update_name(member, event->name, false);
    break;
  case BATON_CALL_FAILED:
    member->unanswered_count--;
    event->id = read_integer(body, 8);
    break;
  case BATON_TERMINATED:
    break;
  default:
    return false;
  }
  event->code = read_string(body);
  event->detail = read_string(body);
  return true;
}

baton_result baton_receive_event(baton_member *member, int timeout_millis, baton_event *event) {
  if (member->acknowledgement_type != 0) {
    begin_frame(member, member->acknowledgement_type);
    if (member->acknowledgement_type == SNAPSHOT_CAPTURED) {
      put_integer(member, member->snapshot_request_id, 8);
    }
    member->acknowledgement_type = 0;
    end_frame(member);
    baton_flush(member);
  }
  if (member->message_index > member->reported_index &&
      read_clock_millis() >= member->report_deadline_millis) {
    flush_with_report(member);
  }
  int type = 0;
  field_reader body = {{"", 0}, true};
  baton_result result = read_frame(member, timeout_millis, &type, &body);
  if (result != BATON_OK) {
    return result;
  }
  *event = (baton_event){.type = (baton_event_type)type};
  return decode_event(member, &body, event) && !body.is_truncated
             ? BATON_OK
             : set_error(member, BATON_CLOSED,
                         "PROTOCOL_VIOLATION: a frame of type %d is malformed or unexpected", type);
}

static send_record *get_send(const baton_member *member, uint64_t sequence) {
  return &member->sends[sequence & (member->ring_size - 1)];
}

bool baton_has_capacity(const baton_member *member, size_t payload_bytes) {
  uint64_t pending_bytes = get_send(member, member->last_sequence)->cumulative_bytes -
                           get_send(member, member->accepted_sequence)->cumulative_bytes;
  return payload_bytes <= BATON_MAX_MESSAGE_BYTES &&
         pending_bytes + payload_bytes + NAMED_OVERHEAD_BYTES + MAX_NAME_BYTES <=
             member->send_buffer_bytes;
}

static bool grow_ring(baton_member *member) {
  size_t size = 2 * member->ring_size;
  send_record *ring = calloc(size, sizeof *ring);
  if (ring == NULL) {
    return false;
  }
  for (uint64_t sequence = member->accepted_sequence; sequence <= member->last_sequence;
       sequence++) {
    ring[sequence & (size - 1)] = *get_send(member, sequence);
  }
  free(member->sends);
  member->sends = ring;
  member->ring_size = size;
  return true;
}

static uint64_t mix_word(uint64_t hash, uint64_t word) {
  hash = (hash ^ word) * UINT64_C(0x9e3779b97f4a7c15);
  return hash ^ hash >> 32;
}

// Recognizes the repetition of a refused message without a copy of it. The result is never 0.
static uint64_t hash_payload(const char *payload, size_t size) {
  uint64_t lanes[4] = {size}; // Their multiplications overlap.
  uint64_t words[4] = {0};
  while (size > 0) {
    if (size >= sizeof words) {
      memcpy(words, payload, sizeof words);
      payload += sizeof words;
      size -= sizeof words;
    } else {
      memcpy(words, payload, size);
      size = 0;
    }
    lanes[0] = mix_word(lanes[0], words[0]);
    lanes[1] = mix_word(lanes[1], words[1]);
    lanes[2] = mix_word(lanes[2], words[2]);
    lanes[3] = mix_word(lanes[3], words[3]);
  }
  return mix_word(mix_word(mix_word(mix_word(0, lanes[0]), lanes[1]), lanes[2]), lanes[3]) | 1;
}

// Sends a frame that takes the next sequence number. `name` is NULL in a SEND.
static baton_result put_send(baton_member *member, int type, const char *name, uint64_t number,
                             const void *payload, size_t payload_bytes) {
  size_t name_bytes = name == NULL ? 0 : strlen(name);
  baton_result result = check_size(member, "payload", payload_bytes, BATON_MAX_MESSAGE_BYTES);
  if (result != BATON_OK) {
    return result;
  }
  if (type != SEND && (name_bytes == 0 || name_bytes > MAX_NAME_BYTES)) {
    return set_error(member, BATON_INVALID, "INVALID_NAME: name has %zu bytes, expected 1 to %d",
                     name_bytes, MAX_NAME_BYTES);
  }
  uint64_t sequence = member->last_sequence + 1;
  if (sequence - member->accepted_sequence == member->ring_size && !grow_ring(member)) {
    return set_error(member, BATON_INVALID, "NO_MEMORY: too many sends have no result");
  }
  send_record *record = get_send(member, sequence);
  uint64_t hash = type == SEND ? hash_payload(payload, payload_bytes) : 0;
  if (sequence < member->refused_end && record->payload_hash != 0 && record->payload_hash != hash) {
    return set_error(member, BATON_INVALID,
                     "UNHANDLED_REFUSAL: send %" PRIu64 " was refused; repeat its payload, or call "
                     "baton_discard_refused_numbers, first",
                     sequence);
  }
  record->payload_hash = hash;
  record->cumulative_bytes =
      get_send(member, sequence - 1)->cumulative_bytes + payload_bytes +
      (type == SEND ? SEND_OVERHEAD_BYTES : NAMED_OVERHEAD_BYTES + name_bytes);
  member->last_sequence = sequence;
  begin_frame(member, type);
  put_integer(member, sequence, 8);
  if (type == SEND_NAMED) {
    put_integer(member, number, 8);
  }
  if (name != NULL) {
    put_string(member, name);
  }
  put_bytes(member, payload, payload_bytes);
  return end_frame(member);
}

baton_result baton_send_message(baton_member *member, const void *payload, size_t payload_bytes) {
  return put_send(member, SEND, NULL, 0, payload, payload_bytes);
}

static bool reserve_name(baton_member *member) {
  if (member->name_count == member->name_capacity) {
    size_t capacity = 2 * member->name_capacity + 1;
    name_state *names = realloc(member->names, capacity * sizeof *names);
    if (names == NULL) {
      return false;
    }
    member->names = names;
    member->name_capacity = capacity;
  }
  return true;
}

// The events identify only the name, so a second unanswered opening would make them ambiguous.
baton_result baton_open_name(baton_member *member, const char *name) {
  if (!reserve_name(member)) {
    return set_error(member, BATON_INVALID, "NO_MEMORY: too many names are open");
  }
  baton_bytes text = name == NULL ? (baton_bytes){"", 0} : (baton_bytes){name, strlen(name)};
  name_state *state = find_name(member, text);
  if (state != NULL && state->opening_sequence != 0) {
    return check_writable(member);
  }
  baton_result result = put_send(member, OPEN_NAME, name, 0, NULL, 0);
  if (result == BATON_OK) {
    if (state == NULL) {
      state = &member->names[member->name_count++];
      *state = (name_state){.size = text.size};
      memcpy(state->text, text.data, text.size);
    }
    state->opening_sequence = member->last_sequence;
  }
  return result;
}

baton_result baton_send_named(baton_member *member, const char *name, uint64_t number,
                              const void *payload, size_t payload_bytes) {
  return number == 0 || number > INT64_MAX
             ? set_error(member, BATON_INVALID, "INVALID_ARGUMENT: number must be 1 to 2^63 - 1")
             : put_send(member, SEND_NAMED, name, number, payload, payload_bytes);
}

baton_result baton_retire_name(baton_member *member, const char *name) {
  return put_send(member, RETIRE_NAME, name, 0, NULL, 0);
}

baton_result baton_discard_refused_numbers(baton_member *member) {
  baton_result result = check_writable(member);
  if (result != BATON_OK) {
    return result;
  }
  member->refused_end = 0;
  begin_frame(member, DISCARD_REFUSED);
  return end_frame(member);
}

// The daemon ends a connection that has too many unanswered requests.
static baton_result reserve_request(baton_member *member) {
  baton_result result =
      member->unanswered_count == MAX_UNANSWERED_COUNT
          ? set_error(member, BATON_INVALID, "TOO_MANY_REQUESTS: %d requests are unanswered",
                      MAX_UNANSWERED_COUNT)
          : check_writable(member);
  member->unanswered_count += result == BATON_OK;
  return result;
}

baton_result baton_request_read_barrier(baton_member *member, uint64_t request_id) {
  baton_result result = reserve_request(member);
  return result == BATON_OK ? put_integer_frame(member, READ_BARRIER, request_id) : result;
}

baton_result baton_request_resolution(baton_member *member, uint64_t sender_id, uint64_t sequence) {
  baton_result result = reserve_request(member);
  if (result != BATON_OK) {
    return result;
  }
  begin_frame(member, RESOLVE);
  put_integer(member, sender_id, 8);
  put_integer(member, sequence, 8);
  return end_frame(member);
}

baton_result baton_write_snapshot(baton_member *member, uint64_t request_id, const void *data,
                                  size_t size) {
  baton_result result = check_writable(member);
  for (size_t offset = 0; offset < size && result == BATON_OK; offset += CHUNK_BYTES) {
    begin_frame(member, SNAPSHOT_CHUNK);
    put_integer(member, request_id, 8);
    put_bytes(member, (const char *)data + offset,
              size - offset < CHUNK_BYTES ? size - offset : CHUNK_BYTES);
    result = end_frame(member);
  }
  return result;
}

baton_result baton_end_snapshot(baton_member *member, uint64_t request_id) {
  baton_result result = check_writable(member);
  return result == BATON_OK ? put_integer_frame(member, SNAPSHOT_END, request_id) : result;
}

baton_result baton_fail_snapshot(baton_member *member, uint64_t request_id, const char *detail) {
  baton_result result = check_size(member, "detail", strlen(detail), MAX_TEXT_BYTES);
  if (result != BATON_OK) {
    return result;
  }
  begin_frame(member, SNAPSHOT_FAILED);
  put_integer(member, request_id, 8);
  put_string(member, detail);
  return end_frame(member);
}

baton_result baton_leave_group(baton_member *member) {
  baton_result result = baton_flush(member);
  member->is_output_ended = true;
  shutdown(member->descriptor, SHUT_WR);
  return result;
}
