// A replicated sum: counter SOCKET GROUP NUMBER. It adds NUMBER, and prints each new sum.
#define _POSIX_C_SOURCE 200809L
#include "baton_client.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

// The numbers are decimal text, as in counter.py.
static int64_t parse_number(baton_bytes bytes) {
  char text[24] = "";
  memcpy(text, bytes.data, bytes.size < sizeof text ? bytes.size : sizeof text - 1);
  return strtoll(text, NULL, 10);
}

static void send_snapshot(baton_member *member, uint64_t request_id, int64_t sum) {
  char text[24];
  int size = snprintf(text, sizeof text, "%" PRId64, sum);
  baton_write_snapshot(member, request_id, text, (size_t)size);
  baton_end_snapshot(member, request_id);
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) {
    fprintf(stderr, "usage: %s SOCKET GROUP NUMBER\n", arguments[0]);
    return 2;
  }
  const char *number = arguments[3];
  baton_options options = {.socket_path = arguments[1], .group = arguments[2], .has_state = true};
  baton_member *member;
  baton_event event;
  int64_t sum = 0;
  baton_result result = baton_connect(&options, &member);
  while (result != BATON_CLOSED) {
    if ((result = baton_receive_event(member, -1, &event)) != BATON_OK) {
      continue;
    }
    if (event.type == BATON_RESTORE_CHUNK) { // So small a snapshot has only one.
      sum = parse_number(event.data);
    } else if (event.type == BATON_SNAPSHOT_REQUEST) {
      send_snapshot(member, event.id, sum);
    } else if (event.type == BATON_MESSAGE) {
      sum = (int64_t)((uint64_t)sum + (uint64_t)parse_number(event.data));
      printf("sum %" PRId64 "\n", sum);
      fflush(stdout);
    } else if (event.type == BATON_REFUSED) { // Also while a founder is alone.
      nanosleep(&(struct timespec){.tv_nsec = 100000000}, NULL);
    } else if (event.type == BATON_TERMINATED) {
      printf("%.*s\n", (int)event.code.size, event.code.data);
    }
    if (baton_has_joined(member) && baton_get_next_sequence(member) == 1) {
      baton_send_message(member, number, strlen(number));
    }
  }
  fprintf(stderr, "%s\n", baton_get_error(member));
  baton_close(member);
  return 1;
}
