"""A gateway that may be killed or lose power at any time, and still doubles and loses no order.

Usage: gateway.py SOCKET GROUP NAME LOG RATE

It appends RATE random orders a second to LOG, and sends each under NAME. An order's number is its
position in the log. With a RATE of 0, it exits once the whole log is accepted.

An order is synced before it is sent. Otherwise a power loss would give its number to a later order,
which the group would drop as a repetition.
"""

import os
import sys
import time

from baton_client import Member, NameAccepted, NameClosed, NameOpened, Refused, Terminated, View

ORDER_BYTES = 128
MAX_UNACCEPTED_COUNT = 5000
# A gateway that keeps no record of its results resends more than it has to.
RESENT_COUNT = 100
# The orders of one interval share a sync.
BATCH_INTERVAL_SECONDS = 0.005


def open_log(path: str) -> int:
    log = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o600)
    directory = os.open(os.path.dirname(os.path.realpath(path)), os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)
    return log


def recover_log(log: int, accepted_number: int) -> None:
    """Exit if the log lacks an accepted order, and remove an incomplete last one."""
    order_count, incomplete_bytes = divmod(os.fstat(log).st_size, ORDER_BYTES)
    if accepted_number > order_count:
        sys.exit(
            f"the group has accepted order {accepted_number}, but LOG has only {order_count};"
            " restore the log, or new orders would be dropped as repetitions"
        )
    if incomplete_bytes:
        os.ftruncate(log, order_count * ORDER_BYTES)


def append_orders(log: int, order_count: int) -> None:
    orders = os.urandom(order_count * ORDER_BYTES)
    while orders:
        orders = orders[os.write(log, orders) :]


def run_gateway(member: Member, name: str, log: int, rate: int) -> None:
    is_opening = False
    next_number = accepted_number = created_count = synced_count = 0
    start_time = batch_time = time.monotonic()
    while True:
        event = member.receive_event(BATCH_INTERVAL_SECONDS)
        match event:
            case View() if member.has_joined and not is_opening:
                member.open_name(name)
                is_opening = True
            case NameOpened(last_number=accepted_number):
                recover_log(log, accepted_number)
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
        if next_number == 0 or time.monotonic() < batch_time:
            continue
        due_count = int((time.monotonic() - start_time) * rate) - created_count
        append_orders(log, due_count)
        created_count += due_count
        # The count precedes the sync, and includes the unsynced orders of an earlier process.
        if (order_count := os.fstat(log).st_size // ORDER_BYTES) > synced_count:
            os.fsync(log)
            synced_count = order_count
        count = min(synced_count, accepted_number + MAX_UNACCEPTED_COUNT) - next_number + 1
        orders = os.pread(log, max(count, 0) * ORDER_BYTES, (next_number - 1) * ORDER_BYTES)
        for offset in range(0, len(orders), ORDER_BYTES):
            member.send_named(name, next_number, orders[offset : offset + ORDER_BYTES], flush=False)
            next_number += 1
        if rate == 0 and accepted_number == synced_count:
            return
        batch_time = time.monotonic() + BATCH_INTERVAL_SECONDS


if __name__ == "__main__":
    path, group, own_name, log_path, rate_text = sys.argv[1:]
    with Member(path, group, has_state=False) as connected:
        run_gateway(connected, own_name, open_log(log_path), int(rate_text))
