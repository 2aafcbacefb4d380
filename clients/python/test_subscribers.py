"""Tests subscribers and local checkpoints against real daemons."""

import faulthandler
import signal
import threading
import unittest
from contextlib import suppress

import baton_client as baton
from local_group import GROUP, TIMEOUT_SECONDS, LocalGroup


def receive_until(client, event_type):
    return next(event for event in client if isinstance(event, event_type))


def discard_events(member):
    with suppress(baton.BatonError, OSError):
        list(member)


class SubscriberTest(unittest.TestCase):
    def setUp(self):
        faulthandler.dump_traceback_later(TIMEOUT_SECONDS)
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        self.group = self.enterContext(LocalGroup())
        self.group.start_daemon("a", "--found", "--archive-members=1")
        self.member = self.group.connect_member("a", has_state=False)
        self.address = self.member.peer.address
        receive_until(self.member, baton.View)
        self.positions = {}
        self.messages = [self.multicast(b"%d" % number) for number in (1, 2, 3)]

    def multicast(self, payload):
        self.member.send_message(payload)
        message = receive_until(self.member, baton.Message)
        self.positions[message.index] = self.member.get_position(message)
        return message

    def subscribe(self, path, start, name="risk"):
        return self.enterContext(baton.Subscriber(path, GROUP, name=name, start=start))

    def assert_fails(self, code, detail, path, start, name="risk"):
        with self.assertRaisesRegex(baton.BatonError, detail) as failure:
            self.subscribe(path, start, name)
        self.assertEqual(failure.exception.code, code)
        return failure.exception

    def test_subscribers_start_anywhere_and_bad_starts_are_named(self):
        path = self.group.start_subscriber_daemon("s", self.address)
        oldest = self.subscribe(path, "oldest")
        resumed = self.subscribe(path, self.positions[2])
        at_index = self.subscribe(path, 2)
        self.messages.append(self.multicast(bytes(baton.MAX_MESSAGE_BYTES)))

        for subscriber, first_index in ((oldest, 1), (at_index, 2), (resumed, 3)):
            for expected in self.messages[first_index - 1 :]:
                message = receive_until(subscriber, baton.Message)
                self.assertEqual(message, expected)
                self.assertEqual(subscriber.get_position(message), self.positions[message.index])
        self.assertIsNone(oldest.receive_event(0.1))
        self.assertEqual(self.assert_fails("INDEX_IN_FUTURE", "index 9", path, 9).index, 4)
        self.assert_fails("OTHER_GROUP", "not from this group", path, "1:1:1:1")
        self.assert_fails("INVALID_ARGUMENT", "'x' is not an index", path, "x")
        self.assert_fails("INVALID_ARGUMENT", "subscriber name", path, 1, "a b")
        self.assert_fails("PROTOCOL_VIOLATION", "baton subscr", self.group.get_socket_path("a"), 1)
        plain = self.group.start_subscriber_daemon("plain", self.address, "--disable-security")
        self.assert_fails("REFUSED", "requires TLS", plain, 1)
        self.group.signal_daemon("s", signal.SIGTERM)
        self.assertEqual(self.group.wait_for_exit("s"), 0)
        self.assertRaisesRegex(baton.BatonError, "DISCONNECTED", oldest.receive_event)

    def test_joiner_resumes_from_its_checkpoint_unless_that_is_foreign(self):
        threading.Thread(target=discard_events, args=[self.member], daemon=True).start()
        self.group.start_daemon("b", f"--seed={self.address}")
        path = self.group.get_socket_path("b")

        with self.assertRaisesRegex(baton.BatonError, "INVALID_ARGUMENT: the checkpoint"):
            baton.Member(path, GROUP, has_state=False, checkpoint="7")
        with baton.Member(path, GROUP, has_state=False, checkpoint=self.positions[1]) as joiner:
            self.assertEqual(joiner.receive_event(), baton.LoadCheckpoint(1))
            self.assertEqual([joiner.receive_event(), joiner.receive_event()], self.messages[1:])
            while not joiner.has_joined:
                self.assertIsInstance(joiner.receive_event(), baton.View)
        with baton.Member(path, GROUP, has_state=False, checkpoint="1:1:1:1") as joiner:
            self.assertEqual(joiner.receive_event(), baton.Restore(3, b""))


if __name__ == "__main__":
    unittest.main()
