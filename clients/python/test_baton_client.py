"""Tests the client against real daemons."""

import faulthandler
import hashlib
import random
import select
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

import baton_client as baton
from local_group import GROUP, TIMEOUT_SECONDS, LocalGroup

DIRECTORY = Path(__file__).resolve().parent


class Replica:
    """A client whose state is the concatenation of all payloads."""

    def __init__(self, member, defers_snapshots):
        self.member = member
        self.defers_snapshots = defers_snapshots
        self.deferred_snapshots = {}
        self.state = bytearray(b"log:")
        self.last_index = 0
        self.events = []

    def apply_events(self):
        while not self.get_events(baton.Terminated) and (event := self.member.receive_event(0)):
            match event:
                case baton.Message(index, _, _, payload):
                    assert index == self.last_index + 1, f"index {index} after {self.last_index}"
                    self.last_index = index
                    self.state += payload
                    continue
                case baton.Restore(last_index, snapshot):
                    self.last_index, self.state = last_index, bytearray(snapshot)
                case baton.SnapshotRequest(request_id) if self.defers_snapshots:
                    self.deferred_snapshots[request_id] = bytes(self.state)
                case baton.SnapshotRequest(request_id):
                    self.member.send_snapshot(request_id, bytes(self.state))
            self.events.append(event)

    def resume_snapshots(self):
        self.defers_snapshots = False
        while self.deferred_snapshots:
            self.member.send_snapshot(*self.deferred_snapshots.popitem())

    def get_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    def discard_events(self, event_type):
        self.events = [event for event in self.events if not isinstance(event, event_type)]


class ClientTest(unittest.TestCase):
    def setUp(self):
        # wait_until cannot time out while a socket call blocks.
        faulthandler.dump_traceback_later(TIMEOUT_SECONDS)
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        self.group = self.enterContext(LocalGroup())
        self.replicas = []
        self.sent_payloads = []
        self.random = random.Random(1)

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline, "the condition timed out")
            time.sleep(0.005)
            for replica in self.replicas:
                replica.apply_events()

    def add_replica(self, name, sender=None, defers_snapshots=False):
        """Wait until the replica has joined, while `sender` sends."""
        replica = Replica(self.group.connect_member(name), defers_snapshots)
        self.replicas.append(replica)

        def has_joined():
            if sender:
                self.send_messages(sender, 1, 100)
            return replica.member.has_joined

        self.wait_until(has_joined)
        return replica

    def send_messages(self, sender, count, payload_bytes):
        for _ in range(count):
            self.sent_payloads.append(self.random.randbytes(payload_bytes))
            sender.member.send_message(self.sent_payloads[-1], flush=False)

    def assert_states_match(self):
        self.wait_until(
            lambda: all(
                replica.last_index >= len(self.sent_payloads)
                and not replica.member.get_pending_ids()
                for replica in self.replicas
            )
        )
        expected = hashlib.sha256(b"log:" + b"".join(self.sent_payloads)).hexdigest()
        for replica in self.replicas:
            self.assertEqual(replica.get_events(baton.Refused), [])
            self.assertEqual(hashlib.sha256(replica.state).hexdigest(), expected)

    def resolve_message(self, replica, message_id):
        for _ in range(TIMEOUT_SECONDS * 100):
            replica.discard_events(baton.Resolved)
            replica.member.request_resolution(message_id)
            self.wait_until(lambda: replica.get_events(baton.Resolved))
            (resolved,) = replica.get_events(baton.Resolved)
            self.assertEqual(resolved.message_id, message_id)
            if resolved.resolution != "PENDING":
                break
        return resolved.resolution

    def evict_by_pause(self, replica, observer):
        """Return the id of a message that `replica` sends while it is evicted and paused."""
        # A snapshot would fill the socket, and block the thread that must send SIGCONT.
        replica.defers_snapshots = True
        peer = replica.member.peer
        self.group.signal_daemon(peer.name, signal.SIGSTOP)
        for request_id, snapshot in replica.deferred_snapshots.items():
            # One small chunk fits, and stays unread ahead of the send.
            chunk = request_id.to_bytes(8) + snapshot[:1024]
            replica.member._connection.write_frame(baton._FrameType.SNAPSHOT_CHUNK, chunk)
            replica.deferred_snapshots[request_id] = snapshot[1024:]
        self.wait_until(lambda: peer not in observer.get_events(baton.View)[-1].members)
        unknown_id = replica.member.send_message(b"after the eviction")
        self.group.signal_daemon(peer.name, signal.SIGCONT)
        return unknown_id

    def replace_evicted(self, replica, unknown_id, sender):
        """Return the next incarnation of `replica`, which defers its snapshots."""
        replica.resume_snapshots()
        self.wait_until(lambda: replica.get_events(baton.Terminated))
        self.assertEqual(replica.events[-1].cause, "EVICTED")
        self.replicas.remove(replica)
        successor = self.add_replica(replica.member.peer.name, sender, defers_snapshots=True)
        self.assertEqual(self.resolve_message(successor, unknown_id), "NEVER_DELIVERED")
        self.assert_states_match()
        return successor

    def assert_pipelined_sends_are_refused(self, member):
        payload = bytes(baton.MAX_MESSAGE_BYTES)
        while member.has_capacity(len(payload)):
            member.send_message(payload)
        refusal = member.receive_event()
        self.assertEqual(refusal, baton.Refused(range(1, 32), "NOT_JOINED"))
        member.discard_refused(refusal)
        self.assertTrue(member.has_capacity(len(payload)))

    def test_replicas_stay_identical_through_joins_and_faults(self):
        self.group.start_daemon("a", "--found", "--archive-members=4")
        first = self.add_replica("a")
        seed = f"--seed={first.member.peer.address}"
        # A founder accepts nothing while it is alone.
        self.group.start_daemon("d", seed)
        self.add_replica("d")
        self.wait_until(lambda: len(first.get_events(baton.View)[-1].members) == 2)
        self.send_messages(first, 2000, 200)
        self.send_messages(first, 1, 0)
        self.send_messages(first, 2, baton.MAX_MESSAGE_BYTES)
        self.assert_states_match()
        with self.assertRaisesRegex(ValueError, "1048577 bytes"):
            first.member.send_message(bytes(baton.MAX_MESSAGE_BYTES + 1))

        # Joiners restore a snapshot of several chunks under traffic.
        for name in "bc":
            self.group.start_daemon(name, seed)
            third = self.add_replica(name, sender=first)
            self.assertGreaterEqual(third.get_events(baton.Restore)[0].last_index, 2003)
        self.assert_states_match()

        # A restarted client is a new member.
        self.sent_payloads.append(b"before the disconnect")
        unknown_id = third.member.send_message(self.sent_payloads[-1])
        self.replicas.remove(third)
        self.assert_states_match()
        third.member.close()
        self.assertEqual(third.member.get_pending_ids(), [unknown_id])
        third = self.add_replica("c", sender=first)
        self.assertNotEqual(third.member.peer.id, unknown_id.sender_id)
        self.assertEqual(self.resolve_message(third, unknown_id), "DELIVERED")
        self.assert_states_match()

        # A paused daemon is evicted, and tells its client. Status shows that it has its snapshot.
        self.wait_until(lambda: third.get_events(baton.SnapshotRequest))
        third.member.request_status()
        self.wait_until(lambda: third.get_events(baton.Status))
        unknown_id = self.evict_by_pause(third, observer=first)
        third = self.replace_evicted(third, unknown_id, sender=first)

        # The same directly after a join, so that the snapshot arrives during the termination.
        unknown_id = self.evict_by_pause(third, observer=first)
        third = self.replace_evicted(third, unknown_id, sender=first)

        # The same with a snapshot that is written to the closed connection.
        self.wait_until(lambda: third.get_events(baton.SnapshotRequest))
        unknown_id = self.evict_by_pause(third, observer=first)
        poller = select.poll()
        poller.register(third.member, select.POLLHUP)
        self.assertTrue(poller.poll(TIMEOUT_SECONDS * 1000), "the connection is still open")
        third = self.replace_evicted(third, unknown_id, sender=first)
        third.resume_snapshots()

        third.member.request_status()
        self.wait_until(lambda: third.get_events(baton.Status))
        self.assertEqual(third.get_events(baton.Status)[0][:2], (True, third.last_index))

        # A leave completes the pending sends.
        self.send_messages(third, 100, 200)
        third.member.leave_group()
        self.wait_until(lambda: third.get_events(baton.Terminated))
        self.assertEqual(third.events[-1].cause, "LEFT")
        self.assert_states_match()

        self.group.signal_daemon("a", signal.SIGKILL)
        with self.assertRaisesRegex(baton.BatonError, "DISCONNECTED"):
            list(first.member)

    def test_documented_counter_restarts_from_the_archive(self):
        self.group.start_daemon("a", "--found", "--archive-members=1")
        source = (DIRECTORY / "counter.py").read_text()
        guide = (DIRECTORY / "../../docs/local-socket.md").read_text()
        self.assertIn(source[source.index("total = 0") :], guide)
        path = self.group.get_socket_path("a")
        with self.assertRaisesRegex(baton.BatonError, "WRONG_GROUP"):
            baton.Member(path, "quotes")

        with self.group.connect_member("a") as member:
            for event in member:
                match event:
                    case baton.SnapshotRequest(request_id):
                        # A founder cannot send until it has archived this snapshot.
                        self.assert_pipelined_sends_are_refused(member)
                        member.send_snapshot(request_id, b"100")
                    case baton.View():
                        member.send_message(b"20")
                    case baton.Accepted():
                        break

        command = [sys.executable, DIRECTORY / "counter.py", path, GROUP, "3"]
        counter = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0))
        self.addCleanup(counter.kill)
        for expected in b"sum 120\n", b"sum 123\n":
            self.wait_until(lambda: select.select([counter.stdout], [], [], 0)[0])
            self.assertEqual(counter.stdout.readline(), expected)
        self.group.signal_daemon("a", signal.SIGTERM)
        self.assertIn(b"cause='LEFT'", counter.communicate(timeout=TIMEOUT_SECONDS)[0])
        self.assertEqual(self.group.wait_for_exit("a"), 0)
        self.assertFalse(path.exists())
