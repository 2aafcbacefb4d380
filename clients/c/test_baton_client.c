// Tests against two real daemons, whose sockets are the arguments. The first one founds the group.
// With one argument, it prints the error with which that connection ends.
#include "baton_client.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define REQUIRE(condition) require(condition, #condition, __LINE__)

enum { STATE_BYTES = 700000, MAX_POLL_COUNT = 60000 };

static baton_member *members[2];
static char state[STATE_BYTES], restored_state[STATE_BYTES];
static size_t restored_bytes;
static uint64_t last_indexes[2], last_timestamps[2];

static void require(bool condition, const char *text, int line) {
  if (!condition) {
    fprintf(stderr, "line %d: %s is false; errors: '%s', '%s'\n", line, text,
            baton_get_error(members[0]), baton_get_error(members[1]));
    exit(1);
  }
}

static bool is_equal(baton_bytes bytes, const char *text) {
  return bytes.size == strlen(text) && memcmp(bytes.data, text, bytes.size) == 0;
}

static bool has_error(int index, const char *prefix) {
  return strncmp(baton_get_error(members[index]), prefix, strlen(prefix)) == 0;
}

static bool poll_event(int index, baton_event *event) {
  baton_result result = baton_receive_event(members[index], 1, event);
  REQUIRE(result != BATON_CLOSED);
  if (result != BATON_OK) {
    return false;
  }
  if (event->type == BATON_SNAPSHOT_REQUEST) {
    baton_write_snapshot(members[index], event->id, state, sizeof state);
    baton_end_snapshot(members[index], event->id);
  } else if (event->type == BATON_RESTORE_CHUNK) {
    REQUIRE(restored_bytes + event->data.size <= STATE_BYTES);
    memcpy(restored_state + restored_bytes, event->data.data, event->data.size);
    restored_bytes += event->data.size;
  } else if (event->type == BATON_MESSAGE || event->type == BATON_TICK) {
    REQUIRE(event->timestamp_micros > 0 && event->timestamp_micros >= last_timestamps[index]);
    last_timestamps[index] = event->timestamp_micros;
    REQUIRE(event->type == BATON_TICK || event->index == ++last_indexes[index]);
  }
  return true;
}

// With `serves_other`, the other member's events are handled and dropped meanwhile.
static baton_event await_event(int index, baton_event_type type, bool serves_other) {
  baton_event event;
  for (int poll_count = 0; !poll_event(index, &event) || event.type != type; poll_count++) {
    REQUIRE(poll_count < MAX_POLL_COUNT);
    if (serves_other) {
      poll_event(1 - index, &event);
    }
  }
  return event;
}

static void connect_member(int index, const char *path) {
  baton_options options = {path, "orders", true, 100};
  REQUIRE(baton_connect(&options, &members[index]) == BATON_OK);
}

static void test_lone_founder_refuses_pipelined_sends(void) {
  await_event(0, BATON_VIEW, false);
  REQUIRE(baton_has_joined(members[0]));
  size_t send_count = 0;
  for (; baton_has_capacity(members[0], 10000); send_count++) {
    REQUIRE(baton_send_message(members[0], state, 10000) == BATON_OK);
  }
  REQUIRE(send_count == (32 << 20) / 10004);
  baton_event event = await_event(0, BATON_REFUSED, false);
  REQUIRE(event.sequence == 1 && event.count == send_count && is_equal(event.code, "NO_MAJORITY"));
  REQUIRE(baton_get_next_sequence(members[0]) == 1 && baton_has_capacity(members[0], 10000));
}

static void test_only_its_repetition_takes_the_id_of_a_refused_send(void) {
  REQUIRE(baton_send_message(members[0], state + 1, 10000) == BATON_INVALID);
  REQUIRE(has_error(0, "UNHANDLED_REFUSAL: send 1 was refused"));
  REQUIRE(baton_open_name(members[0], "gateway") == BATON_INVALID);
  REQUIRE(baton_send_message(members[0], state, 10000) == BATON_OK);
  REQUIRE(await_event(0, BATON_REFUSED, false).count == 1);

  REQUIRE(baton_send_message(members[0], state, 10000) == BATON_OK);
  REQUIRE(baton_send_message(members[0], state, 9999) == BATON_INVALID);
  REQUIRE(has_error(0, "UNHANDLED_REFUSAL: send 2 was refused"));
  REQUIRE(await_event(0, BATON_REFUSED, false).count == 1);
  REQUIRE(baton_discard_refused_numbers(members[0]) == BATON_OK);
}

static void test_joiner_restores_the_snapshot(void) {
  REQUIRE(baton_request_read_barrier(members[1], 5) == BATON_OK);
  baton_event event = await_event(1, BATON_CALL_FAILED, false);
  REQUIRE(event.id == 5 && is_equal(event.code, "NOT_JOINED"));
  while (!baton_has_joined(members[1])) {
    event = await_event(1, BATON_VIEW, true);
  }
  REQUIRE(restored_bytes == STATE_BYTES && memcmp(state, restored_state, STATE_BYTES) == 0);
  baton_peer peer;
  REQUIRE(baton_read_peer(&event.data, &peer) && peer.id == baton_get_id(members[0]));
  REQUIRE(baton_read_peer(&event.data, &peer) && is_equal(peer.name, "b"));
  REQUIRE(!baton_read_peer(&event.data, &peer));
}

static void test_barrier_follows_an_accepted_message(void) {
  static char payload[BATON_MAX_MESSAGE_BYTES + 1];
  memcpy(payload + BATON_MAX_MESSAGE_BYTES - STATE_BYTES, state, STATE_BYTES);
  REQUIRE(baton_send_message(members[1], payload, sizeof payload) == BATON_INVALID);
  REQUIRE(has_error(1, "TOO_LARGE: payload has 1048577 bytes"));
  REQUIRE(baton_send_message(members[1], payload, sizeof payload - 1) == BATON_OK);
  REQUIRE(baton_flush(members[1]) == BATON_OK);
  baton_event event = await_event(0, BATON_MESSAGE, true);
  REQUIRE(event.sender_id == baton_get_id(members[1]) && event.sequence == 1);
  REQUIRE(event.data.size == sizeof payload - 1);
  REQUIRE(memcmp(event.data.data, payload, event.data.size) == 0);

  REQUIRE(baton_send_message(members[0], NULL, 0) == BATON_OK);
  REQUIRE(await_event(0, BATON_ACCEPTED, false).sequence == 1);
  REQUIRE(baton_request_read_barrier(members[1], 7) == BATON_OK);
  event = await_event(1, BATON_BARRIER_PASSED, false);
  REQUIRE(event.id == 7 && event.index == 2 && last_indexes[1] == 2);
  await_event(1, BATON_TICK, true);
}

static void test_unanswered_requests_are_limited(void) {
  for (uint64_t id = 0; id < 1024; id++) {
    REQUIRE(baton_request_read_barrier(members[0], id) == BATON_OK);
  }
  REQUIRE(baton_request_resolution(members[0], 1, 1) == BATON_INVALID);
  REQUIRE(has_error(0, "TOO_MANY_REQUESTS"));
  for (int count = 0; count < 1024; count++) {
    await_event(0, BATON_BARRIER_PASSED, false);
  }
  REQUIRE(baton_request_resolution(members[0], baton_get_id(members[0]), 1) == BATON_OK);
  REQUIRE(is_equal(await_event(0, BATON_RESOLVED, false).code, "DELIVERED"));
}

static void test_new_owner_fences_a_name(void) {
  REQUIRE(baton_open_name(members[0], "") == BATON_INVALID && has_error(0, "INVALID_NAME"));
  REQUIRE(baton_open_name(members[0], "gateway") == BATON_OK);
  REQUIRE(await_event(0, BATON_NAME_OPENED, true).number == 0);
  REQUIRE(baton_send_named(members[0], "gateway", 0, "x", 1) == BATON_INVALID);
  REQUIRE(baton_discard_refused_numbers(members[0]) == BATON_OK);
  REQUIRE(baton_send_named(members[0], "gateway", 9, "order", 5) == BATON_OK);
  REQUIRE(await_event(0, BATON_NAME_ACCEPTED, false).number == 9);
  baton_event event = await_event(1, BATON_MESSAGE, false);
  REQUIRE(event.number == 9 && is_equal(event.name, "gateway") && is_equal(event.data, "order"));

  REQUIRE(baton_open_name(members[1], "gateway") == BATON_OK);
  REQUIRE(await_event(1, BATON_NAME_OPENED, false).number == 9);
  event = await_event(0, BATON_NAME_CLOSED, false);
  REQUIRE(event.number == 9 && event.is_end_known && is_equal(event.code, "FENCED"));
  REQUIRE(baton_retire_name(members[1], "gateway") == BATON_OK);
  REQUIRE(is_equal(await_event(1, BATON_NAME_CLOSED, true).code, "RETIRED"));
}

static void test_repeated_opening_shares_the_answer(void) {
  uint64_t sequence = baton_get_next_sequence(members[0]);
  for (int count = 0; count < 3; count++) {
    REQUIRE(baton_open_name(members[0], "gateway") == BATON_OK);
    if (count > 0) {
      REQUIRE(is_equal(await_event(0, BATON_NAME_CLOSED, false).code, "FENCED"));
    }
    REQUIRE(baton_open_name(members[0], "gateway") == BATON_OK);
    REQUIRE(baton_get_next_sequence(members[0]) == ++sequence);
    await_event(0, BATON_NAME_OPENED, false);
  }
  REQUIRE(baton_send_named(members[0], "unopened", 1, "", 0) == BATON_OK);
  REQUIRE(baton_open_name(members[0], "other") == BATON_OK);
  REQUIRE(await_event(0, BATON_REFUSED, false).count == 2);
  REQUIRE(baton_open_name(members[0], "other") == BATON_OK);
  REQUIRE(is_equal(await_event(0, BATON_NAME_OPENED, false).name, "other"));
}

static void test_burst_passes_a_non_blocking_descriptor(void) {
  REQUIRE(fcntl(baton_get_descriptor(members[0]), F_SETFL, O_NONBLOCK) == 0);
  for (int count = 0; count < 8; count++) {
    REQUIRE(baton_send_message(members[0], state, sizeof state) == BATON_OK);
  }
  for (int count = 0; count < 8; count++) {
    baton_event event = await_event(0, BATON_MESSAGE, true);
    REQUIRE(event.data.size == sizeof state && memcmp(event.data.data, state, sizeof state) == 0);
  }
}

static void test_leaver_terminates(void) {
  REQUIRE(baton_leave_group(members[1]) == BATON_OK);
  REQUIRE(baton_send_message(members[1], "x", 1) == BATON_INVALID && has_error(1, "LEAVING"));
  REQUIRE(is_equal(await_event(1, BATON_TERMINATED, true).code, "LEFT"));
  baton_event event;
  REQUIRE(baton_receive_event(members[1], -1, &event) == BATON_CLOSED);
  REQUIRE(baton_send_message(members[1], "x", 1) == BATON_CLOSED && has_error(1, "DISCONNECTED"));
}

static void print_final_error(const char *path) {
  baton_options options = {path, "other", false, 0};
  baton_event event;
  baton_result result = baton_connect(&options, &members[0]);
  while (result != BATON_CLOSED) {
    result = baton_receive_event(members[0], -1, &event);
  }
  puts(baton_get_error(members[0]));
}

int main(int argument_count, char **arguments) {
  if (argument_count == 2) {
    print_final_error(arguments[1]);
  } else {
    REQUIRE(argument_count == 3);
    for (size_t index = 0; index < STATE_BYTES; index++) {
      state[index] = (char)(index % 251);
    }
    connect_member(0, arguments[1]);
    test_lone_founder_refuses_pipelined_sends();
    test_only_its_repetition_takes_the_id_of_a_refused_send();
    connect_member(1, arguments[2]);
    test_joiner_restores_the_snapshot();
    test_barrier_follows_an_accepted_message();
    test_unanswered_requests_are_limited();
    test_new_owner_fences_a_name();
    test_repeated_opening_shares_the_answer();
    test_burst_passes_a_non_blocking_descriptor();
    test_leaver_terminates();
  }
  baton_close(members[0]);
  baton_close(members[1]);
  return 0;
}
