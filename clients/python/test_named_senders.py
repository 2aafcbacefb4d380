"""Tests named senders against real daemons. BATON_KILL_COUNT lengthens the test of gateways."""

import faulthandler
import hashlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
import unittest
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import baton_client as baton
from local_group import GROUP, TIMEOUT_SECONDS, LocalGroup

KILL_COUNT = int(os.environ.get("BATON_KILL_COUNT", "3"))
GATEWAY_RATE = int(os.environ.get("BATON_GATEWAY_RATE", "2000"))
GATEWAY_COUNT = 1 if KILL_COUNT < 10 else 4
FAULTS = ("kill the client", "kill the client and its daemon", "pause both, and start a standby")


def receive_until(member, event_type):
    return next(event for event in member if isinstance(event, event_type))


class NamedSenderTest(unittest.TestCase):
    def setUp(self):
        faulthandler.dump_traceback_later(TIMEOUT_SECONDS + 10 * KILL_COUNT)
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        self.group = self.enterContext(LocalGroup())
        self.group.start_daemon("a", "--found", "--archive-members=2")
        self.member = self.group.connect_member("a", has_state=False)
        self.seed = f"--seed={self.member.peer.address}"

    def await_view_size(self, member_count):
        while len(receive_until(self.member, baton.View).members) < member_count:
            pass

    def test_names_are_opened_fenced_and_retired(self):
        older = self.member
        receive_until(older, baton.View)
        older.open_name("gateway")
        self.assertEqual(receive_until(older, baton.Refused).reason, "NO_MAJORITY")
        self.group.start_daemon("b", self.seed)
        newer = self.group.connect_member("b", has_state=False)
        while not newer.has_joined:
            newer.receive_event()
        self.await_view_size(2)
        older.open_name("gateway")
        self.assertEqual(receive_until(older, baton.NameOpened), ("gateway", 0))

        largest = bytes(baton.MAX_MESSAGE_BYTES)
        older.send_named("gateway", 5, largest)
        self.assertEqual(older.get_pending_ids(), [])
        self.assertEqual(receive_until(older, baton.NameAccepted), ("gateway", 5))
        message = receive_until(newer, baton.Message)
        self.assertEqual((message.sender_name, message.number), ("gateway", 5))
        self.assertEqual(message.payload, largest)
        older.send_named("gateway", 3, b"skipped")
        refusal = receive_until(older, baton.Refused)
        self.assertEqual(refusal.reason, "OUT_OF_ORDER")
        older.discard_refused(refusal)

        newer.open_name("gateway")
        self.assertEqual(receive_until(newer, baton.NameOpened), ("gateway", 5))
        older.send_named("gateway", 6, b"fenced")
        closure = receive_until(older, baton.NameClosed)
        self.assertEqual(closure[:4], ("gateway", 5, True, "FENCED"))
        with self.assertRaisesRegex(baton.NameNotOpenError, "gateway"):
            older.send_named("gateway", 7, b"")
        newer.send_named("gateway", 5, b"repeated")
        self.assertEqual(receive_until(newer, baton.NameAccepted), ("gateway", 5))
        unnamed_id = older.send_message(b"unnamed")
        message = receive_until(newer, baton.Message)
        self.assertEqual((message.index, message.sender_name, message.number), (2, "", 0))
        self.assertEqual((message.sender_id, message.sequence), unnamed_id)

        path = self.group.start_subscriber_daemon("s", older.peer.address)
        subscriber = self.enterContext(baton.Subscriber(path, GROUP, name="audit", start="oldest"))
        replayed = [receive_until(subscriber, baton.Message) for _ in range(2)]
        self.assertEqual([it[-2:] for it in replayed], [("gateway", 5), ("", 0)])
        archived = self.group.read_archive("a")[0]
        self.assertEqual((archived["sender_name"], archived["number"]), ("gateway", 5))

        with self.assertRaisesRegex(ValueError, "number is 0"):
            newer.send_named("gateway", 0, b"")
        for name, cause in ("", "0 bytes"), ("x" * 65, "65 bytes"), ("a\tb", "U.0009"):
            with self.assertRaisesRegex(ValueError, cause):
                newer.open_name(name)
        newer.retire_name("gateway")
        self.assertEqual(receive_until(newer, baton.NameClosed).reason, "RETIRED")
        older.open_name("gateway")
        self.assertEqual(receive_until(older, baton.NameOpened), ("gateway", 0))

    def test_killed_gateways_double_and_lose_no_order(self):
        # A paused gateway and a killed one never take the majority.
        for index in range(GATEWAY_COUNT):
            self.group.start_daemon(f"voter-{index}", self.seed, has_socket=False)
        self.await_view_size(GATEWAY_COUNT + 1)
        self.fault_counts = Counter()
        self.kill_indexes = iter(range(KILL_COUNT))
        self.lock = threading.Lock()
        names = [f"gateway-{index}" for index in range(GATEWAY_COUNT)]
        digests, counts = defaultdict(hashlib.sha256), Counter()
        with ThreadPoolExecutor(GATEWAY_COUNT) as executor:
            results = [executor.submit(self.run_gateways, name) for name in names]
            while (event := self.member.receive_event(1)) or not all(r.done() for r in results):
                self.assertNotIsInstance(event, baton.Terminated)
                if isinstance(event, baton.Message):
                    counts[event.sender_name] += 1
                    self.assertEqual(event.number, counts[event.sender_name])
                    digests[event.sender_name].update(event.payload)

        for name, result in zip(names, results):
            self.assertEqual(digests[name].digest(), hashlib.sha256(result.result()).digest())
        self.assertEqual(self.fault_counts.total(), KILL_COUNT)
        print(f"{counts.total()} orders, {dict(self.fault_counts)}", file=sys.stderr)

    def run_gateways(self, name):
        """Return the gateway's log, once the group has accepted all of it."""
        generator = random.Random(name)
        log_path = self.group.get_socket_path(name).with_suffix(".log")
        daemon, standby = f"{name}-x", f"{name}-y"
        self.group.start_daemon(daemon, self.seed)
        self.group.start_daemon(standby, self.seed)
        gateway = self.start_gateway(daemon, name, log_path, GATEWAY_RATE)
        for kill_index in self.kill_indexes:
            time.sleep(generator.uniform(0.1, 1))
            self.assertIsNone(gateway.poll())
            fault = FAULTS[kill_index % len(FAULTS)]
            previous = gateway
            if fault == FAULTS[2]:
                self.group.signal_daemon(daemon, signal.SIGSTOP)
                previous.send_signal(signal.SIGSTOP)
                gateway = self.start_gateway(standby, name, log_path, GATEWAY_RATE)
                self.group.signal_daemon(daemon, signal.SIGCONT)
                previous.send_signal(signal.SIGCONT)
                time.sleep(generator.uniform(0, 0.2))
                previous.kill()
                daemon, standby = standby, daemon
            else:
                if fault == FAULTS[1]:
                    self.group.signal_daemon(daemon, signal.SIGKILL)
                previous.kill()
                if fault == FAULTS[1]:
                    self.group.wait_for_exit(daemon)
                    self.group.start_daemon(daemon, self.seed)
                gateway = self.start_gateway(daemon, name, log_path, GATEWAY_RATE)
            with self.lock:
                self.fault_counts[fault] += 1
        gateway.kill()
        self.assertEqual(self.start_gateway(daemon, name, log_path, 0).wait(TIMEOUT_SECONDS), 0)
        return log_path.read_bytes()

    def start_gateway(self, daemon, name, log_path, rate):
        """Return once the gateway owns `name`."""
        script = Path(__file__).with_name("gateway.py")
        arguments = [self.group.get_socket_path(daemon), GROUP, name, log_path, str(rate)]
        gateway = subprocess.Popen([sys.executable, script, *arguments], stdout=subprocess.PIPE)
        self.group.enter_context(gateway)
        self.group.callback(gateway.kill)
        self.assertRegex(gateway.stdout.readline(), b"opened [0-9]+")
        return gateway
