"""Tests how a real daemon passes from one client to the next."""

import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import baton_client as baton
from local_group import GROUP, TIMEOUT_SECONDS, LocalGroup


def receive_until(member, condition):
    """Answer the snapshot requests, and return the first event that meets `condition`."""
    while (event := member.receive_event(TIMEOUT_SECONDS)) is not None:
        if isinstance(event, baton.SnapshotRequest):
            member.send_snapshot(event.request_id, b"state")
        if condition(event):
            return event
    raise TimeoutError(f"no event for {TIMEOUT_SECONDS} s")


class ShutdownTest(unittest.TestCase):
    def start_members(self, group, *founder_options):
        members = []
        for name in "abc":
            seeds = [f"--seed={it.peer.address}" for it in members]
            group.start_daemon(name, *(seeds or founder_options))
            members.append(group.connect_member(name, has_state=False))
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.receive_full_view, members))
        return members

    def receive_full_view(self, member):
        # The member that restarts the group first receives the archived views and messages again.
        receive_until(
            member,
            lambda it: isinstance(it, baton.View) and len(it.members) == 3 and member.has_joined,
        )

    def test_daemons_exit_at_one_index_and_restart_without_a_force(self):
        group = self.enterContext(LocalGroup())
        members = self.start_members(group, "--found")
        for member in members:
            for _ in range(100):
                member.send_message(b"order")

        last_index = group.shut_down_group(members[1].peer.address)

        for name, member in zip("abc", members, strict=True):
            events = list(member)
            self.assertEqual(sum(isinstance(it, baton.Message) for it in events), last_index)
            self.assertEqual(events[-1].cause, "SHUT_DOWN")
            self.assertEqual(member.get_pending_ids(), [])
            self.assertEqual(group.wait_for_exit(name), 0)
        self.assertGreater(last_index, 0)

        restarted = self.start_members(group)[0]
        restarted.send_message(b"order")
        message = receive_until(restarted, lambda it: isinstance(it, baton.Message))
        self.assertEqual(message.index, last_index + 1)

    def test_lagging_client_that_leaves_after_the_shutdown_gets_every_message(self):
        group = self.enterContext(LocalGroup())
        sender, reader, laggard = self.start_members(group, "--found")
        for _ in range(50):
            sender.send_message(bytes(100_000))
        with ThreadPoolExecutor() as executor:
            streams = [executor.submit(list, member) for member in (sender, reader)]
            last_index = group.shut_down_group(sender.peer.address)
        for stream in streams:
            self.assertEqual(stream.result()[-1].cause, "SHUT_DOWN")
        self.assertEqual(group.wait_for_exit("a"), 0)
        self.assertEqual(group.wait_for_exit("b"), 0)

        laggard.leave_group()
        time.sleep(0.5)

        events = list(laggard)
        self.assertEqual(sum(isinstance(it, baton.Message) for it in events), last_index)
        self.assertEqual(events[-1].cause, "SHUT_DOWN")
        self.assertEqual(group.wait_for_exit("c"), 0)
        self.assertGreater(last_index, 10)


class TimeAndBarrierTest(unittest.TestCase):
    def test_ticks_and_barriers(self):
        group = self.enterContext(LocalGroup())
        group.start_daemon("a", "--found", "--archive-members=1")
        path = group.get_socket_path("a")
        with self.assertRaisesRegex(ValueError, "from 0.1 to 3600 s, but is 0.01"):
            baton.Member(path, GROUP, tick_interval=0.01)
        member = self.enterContext(baton.Member(path, GROUP, tick_interval=0.1))
        receive_until(member, lambda _: member.has_joined)
        member.send_message(b"order")
        message = receive_until(member, lambda it: isinstance(it, baton.Message))
        tick = receive_until(member, lambda it: isinstance(it, baton.Tick))
        self.assertAlmostEqual(message.timestamp_micros / 1e6, time.time(), delta=TIMEOUT_SECONDS)
        self.assertGreaterEqual(tick.timestamp_micros, message.timestamp_micros)

        # The client defers those beyond the limit of unanswered requests.
        expected = {baton.BarrierPassed(member.request_read_barrier(), 1) for _ in range(2000)}
        answers = {
            receive_until(member, lambda it: isinstance(it, baton.BarrierPassed)) for _ in expected
        }
        self.assertEqual(answers, expected)

        # The joiner waits for a snapshot, which the founder's client does not send.
        group.start_daemon("b", f"--seed={member.peer.address}")
        joiner = group.connect_member("b")
        request_id = joiner.request_read_barrier()
        self.assertEqual(joiner.receive_event(TIMEOUT_SECONDS)[:2], (request_id, "NOT_JOINED"))


class DaemonTest(unittest.TestCase):
    def setUp(self):
        self.executor = self.enterContext(ThreadPoolExecutor())
        self.group = self.enterContext(LocalGroup())
        self.group.start_daemon("a", "--found", "--archive-members=1", "--leave-timeout=3s")
        self.member = self.join_member()

    def join_member(self):
        member = self.group.connect_member("a")
        receive_until(member, lambda _: member.has_joined)
        return member

    def leave_with_backlog(self, message_count):
        for _ in range(message_count):
            self.member.send_message(bytes(100_000))
        self.member.leave_group()

    def assert_complete_leave(self, message_count, delay_seconds):
        events = []
        for event in self.member:
            events.append(event)
            time.sleep(delay_seconds if isinstance(event, baton.Message) else 0)
        self.assertEqual(sum(isinstance(it, baton.Message) for it in events), message_count)
        self.assertEqual(events[-1].cause, "LEFT")
        self.assertEqual(self.member.get_pending_ids(), [])

    def test_successor_waits_for_a_leaving_client_that_reads(self):
        self.leave_with_backlog(60)
        successor = self.executor.submit(self.join_member)
        self.assert_complete_leave(60, delay_seconds=0.1)
        self.assertTrue(successor.result(TIMEOUT_SECONDS).has_joined)

    def test_leaving_client_without_a_successor_can_pause(self):
        self.leave_with_backlog(20)
        time.sleep(4)
        self.assert_complete_leave(20, delay_seconds=0)

    def test_daemon_retries_a_rejoin_until_its_credential_files_are_valid(self):
        key_path = self.group.credentials / "member.key"
        key = key_path.read_bytes()
        key_path.write_bytes(b"")
        self.leave_with_backlog(0)
        self.assert_complete_leave(0, delay_seconds=0)

        renewal = threading.Timer(1, key_path.write_bytes, [key])
        renewal.start()
        self.addCleanup(renewal.join)
        self.assertNotEqual(self.join_member().peer.id, self.member.peer.id)
