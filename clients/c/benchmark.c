// One of three members: benchmark SOCKET GROUP PAYLOAD_BYTES MESSAGE_COUNT send|receive.
// Each checks every byte. The sender prints its rate, and the latencies of messages and barriers.
#define _POSIX_C_SOURCE 200809L
#include "baton_client.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum {
  MEMBER_COUNT = 3,
  MAX_PENDING_BYTES = 8 << 20,
  MAX_PENDING_COUNT = 10000,
  SAMPLE_COUNT = 500,
  // Payloads are slices of this many random bytes, which no block is large enough to compress.
  POOL_BYTES = 64 << 20,
};

static baton_member *member;
static char pool[POOL_BYTES + BATON_MAX_MESSAGE_BYTES];
static size_t payload_bytes;
static uint64_t delivered_count;

static void require(bool condition, const char *description) {
  if (!condition) {
    fprintf(stderr, "expected %s; last error: %s\n", description, baton_get_error(member));
    exit(1);
  }
}

static double read_clock_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static const char *get_payload(uint64_t sequence) {
  return pool + sequence * payload_bytes % POOL_BYTES;
}

static void send_next_message(void) {
  const char *payload = get_payload(baton_get_next_sequence(member));
  require(baton_send_message(member, payload, payload_bytes) == BATON_OK, "a send");
}

static baton_event receive_event(void) {
  baton_event event;
  require(baton_receive_event(member, -1, &event) == BATON_OK, "an event");
  require(event.type != BATON_REFUSED && event.type != BATON_CALL_FAILED, "no refusal");
  if (event.type == BATON_MESSAGE) {
    require(event.sequence == ++delivered_count && event.data.size == payload_bytes &&
                memcmp(event.data.data, get_payload(delivered_count), payload_bytes) == 0,
            "the next payload");
  }
  return event;
}

static double measure_rate(uint64_t message_count) {
  double start_seconds = read_clock_seconds();
  uint64_t last_sequence = delivered_count + message_count;
  while (delivered_count < last_sequence) {
    uint64_t sequence = baton_get_next_sequence(member);
    uint64_t pending_count = sequence - delivered_count;
    if (sequence <= last_sequence && pending_count <= MAX_PENDING_COUNT &&
        pending_count * payload_bytes <= MAX_PENDING_BYTES &&
        baton_has_capacity(member, payload_bytes)) {
      send_next_message();
    } else {
      receive_event();
    }
  }
  return (double)message_count / (read_clock_seconds() - start_seconds);
}

static int compare_samples(const void *left, const void *right) {
  double difference = *(const double *)left - *(const double *)right;
  return (difference > 0) - (difference < 0);
}

static void print_latencies(const char *label, baton_event_type type) {
  double millis[SAMPLE_COUNT];
  for (int index = 0; index < SAMPLE_COUNT; index++) {
    double start_seconds = read_clock_seconds();
    if (type == BATON_MESSAGE) {
      send_next_message();
    } else {
      require(baton_request_read_barrier(member, 0) == BATON_OK, "a request");
    }
    while (receive_event().type != type) {
    }
    millis[index] = 1000 * (read_clock_seconds() - start_seconds);
  }
  qsort(millis, SAMPLE_COUNT, sizeof *millis, compare_samples);
  printf(", %s p50 %.2f ms, p99 %.2f ms", label, millis[SAMPLE_COUNT / 2],
         millis[SAMPLE_COUNT * 99 / 100]);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 6) {
    fprintf(stderr, "usage: %s SOCKET GROUP PAYLOAD_BYTES MESSAGE_COUNT send|receive\n",
            arguments[0]);
    return 2;
  }
  payload_bytes = strtoul(arguments[3], NULL, 10);
  uint64_t message_count = strtoull(arguments[4], NULL, 10);
  uint64_t state = 1;
  for (size_t index = 0; index < sizeof pool; index++) {
    state = state * 6364136223846793005U + 1442695040888963407U;
    pool[index] = (char)(state >> 56);
  }
  baton_options options = {.socket_path = arguments[1], .group = arguments[2]};
  require(baton_connect(&options, &member) == BATON_OK, "a connection");
  baton_event event;
  do {
    event = receive_event();
  } while (event.type != BATON_VIEW || event.count < MEMBER_COUNT);
  if (strcmp(arguments[5], "send") == 0) {
    measure_rate(message_count); // Warms the daemons up.
    printf("%zu B: %.0f messages/s", payload_bytes, measure_rate(message_count));
    print_latencies("message", BATON_MESSAGE);
    print_latencies("barrier", BATON_BARRIER_PASSED);
    printf("\n");
  }
  while (delivered_count < 2 * message_count + SAMPLE_COUNT) {
    receive_event();
  }
  // A receiver stays in the view until the sender has finished.
  while (strcmp(arguments[5], "send") != 0 && receive_event().type != BATON_VIEW) {
  }
  baton_close(member);
  return 0;
}
