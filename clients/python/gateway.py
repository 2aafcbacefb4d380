"""A gateway that may be killed at any time, and still doubles and loses no order.

Usage: gateway.py SOCKET GROUP NAME LOG RATE

It appends RATE random orders a second to LOG, and sends each under NAME. An order's number is its
position in the log. With a RATE of 0, it exits once the whole log is accepted.
"""

import os
import sys
import time

from baton_client import Member, NameAccepted, NameClosed, NameOpened, Refused, Terminated, View

ORDER_BYTES = 128
MAX_UNACCEPTED_COUNT = 5000
# A gateway that keeps no record of its results resends more than it has to.
RESENT_COUNT = 100


def run_gateway(member: Member, name: str, log: int, rate: int) -> None:
    is_opening = False
    next_number = accepted_number = created_count = 0
    start_time = time.monotonic()
    while True:
        event = member.receive_event(0.002)
        match event:
            case View() if member.has_joined and not is_opening:
                member.open_name(name)
                is_opening = True
            case NameOpened(last_number=accepted_number):
                print("opened", accepted_number, flush=True)
                next_number = max(1, accepted_number - RESENT_COUNT)
                start_time, created_count = time.monotonic(), 0
            case NameAccepted(number=accepted_number):
                pass
            case Refused():
                # The log has all refused orders, and those in flight count as repetitions.
                member.discard_refused(event)
                time.sleep(0.1)
                if next_number == 0:
                    member.open_name(name)
                else:
                    next_number = accepted_number + 1
            case NameClosed() | Terminated():
                sys.exit(f"{name} stops: {event}")
        if next_number == 0:
            continue
        due_count = int((time.monotonic() - start_time) * rate) - created_count
        if due_count > rate // 500:
            os.write(log, os.urandom(due_count * ORDER_BYTES))
            created_count += due_count
        elif event is not None:
            continue
        count = accepted_number + MAX_UNACCEPTED_COUNT - next_number
        orders = os.pread(log, max(count, 0) * ORDER_BYTES, (next_number - 1) * ORDER_BYTES)
        for offset in range(0, len(orders) - ORDER_BYTES + 1, ORDER_BYTES):
            member.send_named(name, next_number, orders[offset : offset + ORDER_BYTES], flush=False)
            next_number += 1
        if rate == 0 and accepted_number == os.fstat(log).st_size // ORDER_BYTES:
            return


if __name__ == "__main__":
    path, group, own_name, log_path, rate_text = sys.argv[1:]
    with Member(path, group, has_state=False) as connected:
        log_descriptor = os.open(log_path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o600)
        run_gateway(connected, own_name, log_descriptor, int(rate_text))
