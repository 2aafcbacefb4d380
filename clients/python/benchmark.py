"""Measures this client on real daemons with TLS and archives. See docs/local-socket.md."""

import argparse
import multiprocessing
import random
import statistics
import time
from collections import deque
from collections.abc import Callable
from functools import cache
from pathlib import Path

from baton_client import (
    Accepted,
    Event,
    Member,
    Message,
    NameAccepted,
    NameOpened,
    Refused,
    Subscriber,
    Terminated,
    View,
)
from local_group import GROUP, LocalGroup

WARM_UP_SECONDS = 8
MEASURED_SECONDS = 3
PAYLOAD_SIZES = (200, 2_000, 65_536, 1 << 20)
WINDOW_BYTES = 8 << 20
RECEIVED_MESSAGE_COUNT = 1_000_000


@cache
def create_payloads(payload_bytes: int) -> list[bytes]:
    """The list is too long for a block to contain a payload twice, so nothing compresses."""
    generator = random.Random(payload_bytes)
    return [generator.randbytes(payload_bytes) for _ in range(WINDOW_BYTES // payload_bytes)]


def get_payload(sequence: int, payload_bytes: int) -> bytes:
    payloads = create_payloads(payload_bytes)
    return payloads[sequence % len(payloads)]


class CheckedMember(Member):
    """With one sender, a message's number or sequence number is also its index."""

    last_index = 0
    sender_name = ""

    def receive_event(self, timeout: float | None = None) -> Event | None:
        event = super().receive_event(timeout)
        if isinstance(event, Message):
            self.last_index += 1
            assert event.delivery_index == (event.number or event.sequence) == self.last_index
            assert event.payload == get_payload(self.last_index, len(event.payload))
        else:
            assert not isinstance(event, (Refused, Terminated)), event
        return event


def receive_until_sender_leaves(path: Path, sender_id: int) -> None:
    with CheckedMember(path, GROUP, has_state=False) as member:
        for event in member:
            if isinstance(event, View) and all(peer.id != sender_id for peer in event.members):
                return


def measure_sends(member: CheckedMember, payload_bytes: int, window: int, seconds: float) -> str:
    """Keep `window` messages in flight, until each is both delivered and accepted."""
    first_index = sent_sequence = accepted_sequence = member.last_index
    send_times: deque[float] = deque()
    delivery_latencies = []
    start_time = time.perf_counter()
    while True:
        now = time.perf_counter()
        completed_sequence = min(accepted_sequence, member.last_index)
        while now < start_time + seconds and sent_sequence < completed_sequence + window:
            sent_sequence += 1
            send_times.append(now)
            payload = get_payload(sent_sequence, payload_bytes)
            if member.sender_name:
                member.send_named(member.sender_name, sent_sequence, payload, flush=False)
            else:
                member.send_message(payload, flush=False)
        if completed_sequence == sent_sequence:
            break
        event = member.receive_event()
        if isinstance(event, Message):
            delivery_latencies.append((time.perf_counter() - send_times.popleft()) * 1e3)
        elif isinstance(event, NameAccepted):
            accepted_sequence = event.number
        elif isinstance(event, Accepted) and not member.sender_name:
            accepted_sequence = event.sequence
    rate = (sent_sequence - first_index) / (now - start_time)
    percentiles = statistics.quantiles(delivery_latencies, n=100, method="inclusive")
    return (
        f"{payload_bytes} B, window {window}: {rate:,.0f} messages/s, "
        f"{rate * payload_bytes / 1e6:.1f} MB/s, "
        f"delivery p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms"
    )


def measure_round_trips(sender_name: str = "") -> None:
    """One client sends, and three clients in separate processes check every delivery."""
    for payload_bytes in PAYLOAD_SIZES:
        create_payloads(payload_bytes)
    with LocalGroup() as group:
        group.start_daemon("a", "--found")
        sender = CheckedMember(group.get_socket_path("a"), GROUP, has_state=False)
        receivers = []
        # A forked process would keep the sender's socket open.
        pool = group.enter_context(multiprocessing.get_context("spawn").Pool(2))
        for name in "bc":
            group.start_daemon(name, f"--seed={sender.peer.address}")
            arguments = (group.get_socket_path(name), sender.peer.id)
            receivers.append(pool.apply_async(receive_until_sender_leaves, arguments))
        next(event for event in sender if isinstance(event, View) and len(event.members) == 3)
        if sender_name:
            sender.sender_name = sender_name
            sender.open_name(sender_name)
            next(event for event in sender if isinstance(event, NameOpened))

        measure_sends(sender, PAYLOAD_SIZES[0], 1_000, WARM_UP_SECONDS)
        for payload_bytes in PAYLOAD_SIZES:
            for window in min(10_000, WINDOW_BYTES // payload_bytes), 1:
                print(measure_sends(sender, payload_bytes, window, MEASURED_SECONDS), flush=True)
        sender.close()
        for receiver in receivers:
            receiver.get()


def measure_receive_rate() -> None:
    """A daemon offers more synthetic messages than the client can read. It checks their order."""
    with LocalGroup() as group:
        group.start_daemon("a", "--found")
        member = group.connect_member("a", has_state=False)
        group.start_daemon("b", f"--seed={member.peer.address}", "--rate=1000000", has_socket=False)
        messages = (event for event in member if isinstance(event, Message))
        for index, message in zip(range(1, 2 * RECEIVED_MESSAGE_COUNT + 1), messages):
            assert message.delivery_index == message.sequence == index
            if index == RECEIVED_MESSAGE_COUNT:
                start_time = time.perf_counter()
        assert index == 2 * RECEIVED_MESSAGE_COUNT, f"the member terminated at index {index}"
        rate = RECEIVED_MESSAGE_COUNT / (time.perf_counter() - start_time)
        print(f"200 B, receiving only: {rate:,.0f} messages/s")


def measure_subscribers() -> None:
    """Read an archive's history through this client, and through `baton tail --from`."""
    with LocalGroup() as group:
        group.start_daemon("a", "--found", "--archive-members=1")
        member = CheckedMember(group.get_socket_path("a"), GROUP, has_state=False)
        group.enter_context(member)
        next(event for event in member if isinstance(event, View))
        address = member.peer.address
        path = group.start_subscriber_daemon("s", address)
        for payload_bytes, seconds in (PAYLOAD_SIZES[0], 15), (PAYLOAD_SIZES[-1], 3):
            first_index = member.last_index + 1
            create_payloads(payload_bytes)
            measure_sends(
                member, payload_bytes, min(10_000, WINDOW_BYTES // payload_bytes), seconds
            )
            for count in member.last_index - first_index + 1, 1:
                start_time = time.perf_counter()
                with Subscriber(path, GROUP, name="benchmark", start=first_index) as subscriber:
                    messages = (event for event in subscriber if isinstance(event, Message))
                    for index, message in zip(range(first_index, first_index + count), messages):
                        assert message.delivery_index == index
                client_end_time = time.perf_counter()
                group.run_tail(address, f"--from={first_index}", f"--count={count}", "--json")
                print(
                    f"{count:,} of {payload_bytes} B: client {client_end_time - start_time:.3f} s, "
                    f"tail {time.perf_counter() - client_end_time:.3f} s",
                    flush=True,
                )


if __name__ == "__main__":
    modes: dict[str, Callable[[], None]] = {
        "round-trip": measure_round_trips,
        "named": lambda: measure_round_trips("gateway-7"),
        "receive": measure_receive_rate,
        "subscribe": measure_subscribers,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=modes)
    modes[parser.parse_args().mode]()
