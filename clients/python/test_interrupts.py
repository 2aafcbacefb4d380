"""Tests the client against a scripted daemon, which can block it at an exact byte."""

import array
import contextlib
import itertools
import linecache
import signal
import socket
import struct
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import baton_client as baton
from baton_client import _FrameType as FrameType


def encode_message(index, sender_id, sequence):
    fields = struct.pack(">QQQQQI", index, sender_id, sequence, 0, 0, 0)
    return encode_frame(FrameType.MESSAGE, fields)


def encode_frame(frame_type, body):
    return struct.pack(">IB", len(body), frame_type) + body


def read_frames(connection):
    """Return the complete frames up to the end of the stream."""
    stream = bytearray()
    with suppress(ConnectionError, BlockingIOError):
        while received := connection.recv(1 << 20):
            stream += received
    frames = []
    while len(stream) >= 5 and len(stream) >= 5 + (length := int.from_bytes(stream[:4])):
        frames.append((stream[4], bytes(stream[5 : 5 + length])))
        del stream[: 5 + length]
    return frames


def interrupt_at_line(line_count, action):
    """Raise KeyboardInterrupt at a line of the client. Return False if `action` ended before."""
    counter = itertools.count()

    def trace(frame, event, _):
        if frame.f_code.co_filename != baton.__file__:
            return None
        # CPython runs no signal handler before a statement that only returns a variable.
        source = linecache.getline(baton.__file__, frame.f_lineno).strip()
        if event == "line" and source != "return event" and next(counter) == line_count:
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        action()
        return False
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(None)


def interrupt_at_call(call_count, action):
    """Raise KeyboardInterrupt where CPython runs a handler. Return whether `action` got it."""
    counter = itertools.count()

    def profile(frame, event, _):
        if frame.f_code.co_filename == baton.__file__ and event in ("call", "c_return"):
            if next(counter) == call_count:
                raise KeyboardInterrupt

    sys.setprofile(profile)
    try:
        action()
        return False
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)


def run_handler_at_call(call_count, handler, action):
    """Run `handler` at a call in the client, as CPython would. Return whether it ran."""
    counter = itertools.count()

    def profile(frame, event, _):
        if frame.f_code.co_filename == baton.__file__ and event in ("call", "return", "c_return"):
            if next(counter) == call_count:
                handler()

    sys.setprofile(profile)
    try:
        action()
    finally:
        sys.setprofile(None)
    return next(counter) > call_count


class InterruptTest(unittest.TestCase):
    def setUp(self):
        self.path = Path(self.enterContext(tempfile.TemporaryDirectory()), "member.sock")
        self.executor = self.enterContext(ThreadPoolExecutor())
        self.listener = self.enterContext(socket.socket(socket.AF_UNIX))
        self.listener.bind(str(self.path))
        self.listener.listen()

    def connect_member(self):
        def accept_client():
            connection, _ = self.listener.accept()
            connection.recv(1024)
            welcome = struct.pack(">QIIII", 7, 0, 0, 0, 32 << 20)
            connection.sendall(encode_frame(FrameType.WELCOME, welcome))
            return connection

        accepted = self.executor.submit(accept_client)
        member = self.enterContext(baton.Member(self.path, "orders"))
        daemon = self.enterContext(accepted.result())
        daemon.settimeout(60)
        return member, daemon

    def assert_interrupted_while_blocked(self, action):
        def raise_if_blocked(_, frame):
            # A blocked call is at the same instruction at two signals in a row.
            positions.append((frame.f_code, frame.f_lasti))
            if positions[-1] == positions[-2]:
                signal.setitimer(signal.ITIMER_REAL, 0)
                raise KeyboardInterrupt

        positions = [None]
        previous_handler = signal.signal(signal.SIGALRM, raise_if_blocked)
        self.addCleanup(signal.signal, signal.SIGALRM, previous_handler)
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        self.assertRaises(KeyboardInterrupt, action)

    def test_blocked_send_resumes_its_frame(self):
        member, daemon = self.connect_member()
        payload = bytes(baton.MAX_MESSAGE_BYTES)
        self.assert_interrupted_while_blocked(lambda: member.send_message(payload))

        frames = self.executor.submit(read_frames, daemon)
        member.send_message(b"cancel all")
        member.leave_group()

        expected = [(1).to_bytes(8) + payload, (2).to_bytes(8) + b"cancel all"]
        self.assertTrue([body for _, body in frames.result()] == expected)
        self.assertEqual(member.get_pending_ids(), [(7, 1), (7, 2)])

    def test_signal_handler_can_leave_during_a_blocked_send(self):
        def leave_if_blocked(_, frame):
            if ".poll()" in linecache.getline(frame.f_code.co_filename, frame.f_lineno):
                signal.setitimer(signal.ITIMER_REAL, 0)
                # The daemon starts to read only when the handler's own write is blocked too.
                signal.signal(signal.SIGALRM, start_reading)
                signal.setitimer(signal.ITIMER_REAL, 0.2)
                member.leave_group()

        def start_reading(*_):
            results.append(self.executor.submit(read_frames, daemon))

        member, daemon = self.connect_member()
        payload, results = bytes(baton.MAX_MESSAGE_BYTES), []
        previous_handler = signal.signal(signal.SIGALRM, leave_if_blocked)
        self.addCleanup(signal.signal, signal.SIGALRM, previous_handler)
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)

        self.assertEqual(member.send_message(payload), (7, 1))

        self.assertTrue([body for _, body in results[0].result()] == [(1).to_bytes(8) + payload])

    def test_interrupted_snapshot_is_never_completed(self):
        member, daemon = self.connect_member()
        self.assert_interrupted_while_blocked(lambda: member.send_snapshot(1, bytes(8 << 20)))

        frames = self.executor.submit(read_frames, daemon)
        with self.assertRaisesRegex(baton.BatonError, "INTERRUPTED"):
            member.send_snapshot(1, bytes(8 << 20))

        self.assertNotIn(FrameType.SNAPSHOT_END, [frame_type for frame_type, _ in frames.result()])

    def test_interrupt_at_any_line_of_a_send_leaves_a_valid_stream(self):
        for line_count in itertools.count():
            member, daemon = self.connect_member()
            if not interrupt_at_line(line_count, lambda: member.send_message(b"a")):
                break
            with suppress(baton.BatonError):
                member.send_message(b"b")
                member.leave_group()

            sends = [(int.from_bytes(body[:8]), body[8:]) for _, body in read_frames(daemon)]
            self.assertIn(sends, [[], [(1, b"a")], [(1, b"b")], [(1, b"a"), (2, b"b")]])
            self.assertGreaterEqual(len(member.get_pending_ids()), len(sends))
        self.assertGreater(line_count, 5)

    def test_named_call_that_raises_has_no_effect_or_ends_the_connection(self):
        for call in (
            lambda member: member.send_named("gateway", 1, b"a"),
            lambda member: member.open_name("gateway"),
            lambda member: member.retire_name("gateway"),
        ):
            for call_count in itertools.count():
                member, daemon = self.connect_member()
                opened = struct.pack(">I7sQ", 7, b"gateway", 0)
                daemon.sendall(encode_frame(FrameType.NAME_OPENED, opened))
                member.receive_event()
                if not interrupt_at_call(call_count, lambda: call(member)):
                    break
                try:
                    member.send_named("gateway", 1, b"b")
                except baton.BatonError as error:
                    self.assertEqual(error.code, "INTERRUPTED")
                    continue
                member.leave_group()

                self.assertEqual([body[-1:] for _, body in read_frames(daemon)], [b"b"])
            self.assertGreater(call_count, 5)

    def test_opening_is_sent_again_only_after_its_answer(self):
        member, daemon = self.connect_member()
        daemon.setblocking(False)
        name = struct.pack(">I7s", 7, b"gateway")
        opened = encode_frame(FrameType.NAME_OPENED, name + bytes(8))
        closed = encode_frame(FrameType.NAME_CLOSED, name + bytes(17))
        refused = encode_frame(FrameType.REFUSED, struct.pack(">QI", 1, 0))
        # The first closure ends the ownership, and the second answers the opening.
        steps = (b"", [1]), (refused, [1]), (opened, [2]), (closed, []), (closed, [3])
        for frame, expected_sequences in steps:
            daemon.sendall(frame)
            member.receive_event(0)

            member.open_name("gateway")
            member.open_name("gateway")

            sequences = [int.from_bytes(body[:8]) for _, body in read_frames(daemon)]
            self.assertEqual(sequences, expected_sequences)

    def test_array_is_measured_in_bytes(self):
        member, daemon = self.connect_member()
        daemon.sendall(encode_frame(FrameType.NAME_OPENED, struct.pack(">I7sQ", 7, b"gateway", 0)))
        member.receive_event()
        frames = self.executor.submit(read_frames, daemon)
        doubles = array.array("d", bytes(2 << 20))

        member.send_snapshot(1, doubles)
        with self.assertRaisesRegex(ValueError, "payload has 2097152 bytes"):
            member.send_named("gateway", 1, doubles)

        member.leave_group()
        self.assertEqual([len(body) - 8 for _, body in frames.result()], [256 << 10] * 8 + [0])

    def test_interrupt_at_any_line_of_a_receive_skips_no_message(self):
        for line_count in itertools.count():
            member, daemon = self.connect_member()
            for index in (1, 2):
                daemon.sendall(encode_message(index, 7, 1))
            if not interrupt_at_line(line_count, member.receive_event):
                break
            with suppress(baton.BatonError):
                self.assertEqual(member.receive_event(0), baton.Message(1, 7, 1, b""))
        self.assertGreater(line_count, 5)

    def test_next_receive_acknowledges_a_restore_and_a_capture(self):
        member, daemon = self.connect_member()
        daemon.setblocking(False)
        request_id = (3).to_bytes(8)
        daemon.sendall(encode_frame(FrameType.RESTORE_END, bytes(8)))
        daemon.sendall(encode_frame(FrameType.SNAPSHOT_REQUEST, request_id))

        self.assertEqual(member.receive_event(), baton.Restore(0, b""))
        self.assertEqual(read_frames(daemon), [])
        self.assertEqual(member.receive_event(), baton.SnapshotRequest(3))
        expected = [(FrameType.RESTORED, b""), (FrameType.SNAPSHOT_STARTED, request_id)]
        self.assertEqual(read_frames(daemon), expected)
        self.assertIsNone(member.receive_event(0))
        self.assertEqual(read_frames(daemon), [(FrameType.SNAPSHOT_CAPTURED, request_id)])

    def test_message_is_reported_as_consumed_by_the_next_receive(self):
        member, daemon = self.connect_member()
        daemon.setblocking(False)
        for index in (1, 2, 3):
            daemon.sendall(encode_message(index, 7, index))

        member.receive_event()
        self.assertEqual(read_frames(daemon), [])
        time.sleep(2 * baton._REPORT_INTERVAL_SECONDS)
        member.receive_event()
        self.assertEqual(read_frames(daemon), [(FrameType.CONSUMED, (1).to_bytes(8))])
        member.receive_event()
        self.assertIsNone(member.receive_event(0))
        self.assertEqual(read_frames(daemon)[-1], (FrameType.CONSUMED, (3).to_bytes(8)))

    def test_interrupt_at_any_line_of_a_receive_skips_no_snapshot_request(self):
        for line_count in itertools.count():
            member, daemon = self.connect_member()
            daemon.sendall(encode_frame(FrameType.SNAPSHOT_REQUEST, (3).to_bytes(8)))
            if not interrupt_at_line(line_count, member.receive_event):
                break
            with suppress(baton.BatonError):
                self.assertEqual(member.receive_event(0), baton.SnapshotRequest(3))
        self.assertGreater(line_count, 5)

    def test_interrupt_at_any_line_of_a_result_keeps_its_send_pending(self):
        for frame_type in (FrameType.ACCEPTED, FrameType.REFUSED):
            for line_count in itertools.count():
                member, daemon = self.connect_member()
                member.send_message(b"a")
                daemon.sendall(encode_frame(frame_type, struct.pack(">QI", 1, 0)))
                if not interrupt_at_line(line_count, member.receive_event):
                    break
                self.assertEqual(member.get_pending_ids(), [(7, 1)])
            self.assertGreater(line_count, 5)

    def test_signal_handler_can_send_and_leave_at_any_call(self):
        def send_message(payload):
            ids[payload] = member.send_message(payload)

        def send_and_leave():
            member.request_status()
            send_message(b"cancel all")
            member.leave_group()

        def send_and_receive():
            send_message(b"order")
            self.assertEqual(member.receive_event(), baton.Accepted(1))

        for call_count in itertools.count():
            member, daemon = self.connect_member()
            ids = {}
            send_message(b"first")
            daemon.sendall(encode_frame(FrameType.ACCEPTED, (1).to_bytes(8)))
            if not run_handler_at_call(call_count, send_and_leave, send_and_receive):
                break

            frames = read_frames(daemon)
            frames.remove((FrameType.GET_STATUS, b""))
            expected = sorted(it.sequence.to_bytes(8) + payload for payload, it in ids.items())
            self.assertEqual([body for _, body in frames], expected[: ids[b"cancel all"].sequence])
            self.assertEqual(sorted(ids.values()), [(7, 1), *member.get_pending_ids()])
        self.assertGreater(call_count, 20)

    def test_refusal_covers_a_signal_handlers_send_or_the_send_raises(self):
        def send_message():
            with contextlib.suppress(baton.UnhandledRefusalError):
                ids.append(member.send_message(b"b"))

        outcomes = []
        for call_count in itertools.count():
            member, daemon = self.connect_member()
            ids, events = [member.send_message(b"a")], []
            daemon.sendall(encode_frame(FrameType.REFUSED, struct.pack(">QI", 1, 0)))
            if not run_handler_at_call(
                call_count, send_message, lambda: events.append(member.receive_event())
            ):
                break

            outcomes.append((ids[1:], events[0].sequences, member.get_pending_ids()))
        self.assertEqual(outcomes[:-1], [([(7, 2)], range(1, 3), [])] * (call_count - 1))
        # The last handler ran when receive_event had returned.
        self.assertEqual(outcomes[-1], ([], range(1, 2), []))
        self.assertGreater(call_count, 20)

    def receive_refusal(self, member, daemon, first_sequence):
        daemon.sendall(encode_frame(FrameType.REFUSED, struct.pack(">QI", first_sequence, 0)))
        return member.receive_event()

    def test_only_its_repetition_takes_the_id_of_a_refused_send(self):
        member, daemon = self.connect_member()
        ids = [member.send_message(b"a"), member.send_message(b"b")]
        self.receive_refusal(member, daemon, 1)
        self.assertIsNone(member.receive_event(0))

        for payload, expected_id in zip([b"a", b"b"], ids):
            self.assertRaises(baton.UnhandledRefusalError, member.send_message, b"c")
            self.assertEqual(member.send_message(payload), expected_id)
        self.assertEqual(member.send_message(b"c"), (7, 3))
        member.close()
        self.assertEqual(b"".join(body[8:] for _, body in read_frames(daemon)), b"ababc")

    def test_discarding_a_refusal_frees_its_ids_but_not_those_of_a_later_one(self):
        member, daemon = self.connect_member()
        member.send_message(b"a")
        member.send_message(b"b")
        first_refusal = self.receive_refusal(member, daemon, 1)
        member.send_message(b"a")
        second_refusal = self.receive_refusal(member, daemon, 1)

        member.discard_refused(first_refusal)
        self.assertRaises(baton.UnhandledRefusalError, member.send_message, b"c")
        member.discard_refused(second_refusal)
        self.assertEqual([member.send_message(b"c"), member.send_message(b"d")], [(7, 1), (7, 2)])

    def test_index_of_a_message_is_its_delivery_index(self):
        member, daemon = self.connect_member()
        daemon.sendall(encode_message(42, 7, 1))

        self.assertEqual(member.receive_event().index, 42)

    def test_default_timeout_does_not_apply(self):
        self.addCleanup(socket.setdefaulttimeout, None)
        socket.setdefaulttimeout(0.2)
        member, daemon = self.connect_member()

        send = self.executor.submit(member.send_message, bytes(baton.MAX_MESSAGE_BYTES))

        self.assertRaises(TimeoutError, send.exception, 1)
        daemon.close()
        self.assertEqual(send.result(), (7, 1))

    def test_at_most_1024_requests_are_unanswered(self):
        member, daemon = self.connect_member()
        daemon.setblocking(False)
        for sequence in range(2000):
            member.request_resolution(baton.MessageId(5, sequence))
            self.assertEqual(len(read_frames(daemon)), 1 if sequence < 1024 else 0)

        for sequence in range(2000 - 1024):
            daemon.sendall(encode_frame(FrameType.RESOLVED, struct.pack(">QQI", 5, sequence, 0)))
            self.assertEqual(member.receive_event(), baton.Resolved((5, sequence), ""))
            self.assertIsNone(member.receive_event(0))
            expected = (FrameType.RESOLVE, struct.pack(">QQ", 5, 1024 + sequence))
            self.assertEqual(read_frames(daemon), [expected])
