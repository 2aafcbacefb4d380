"""Tests gateway.py against a scripted member, and records what its log has synced."""

import contextlib
import io
import os
import stat
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import baton_client as baton
import gateway
from gateway import ORDER_BYTES


class ScriptedMember:
    """Opens the name at `last_number`, accepts each order, and terminates after 20 of them."""

    def __init__(self, last_number, on_send):
        self.events = [baton.NameOpened("gateway", last_number)]
        self.on_send = on_send

    def receive_event(self, _):
        return self.events.pop(0) if self.events else None

    def send_named(self, name, number, payload, flush):
        self.on_send(number, payload)
        self.events.append(baton.NameAccepted(name, number))
        if number == 20:
            self.events.append(baton.Terminated("LEFT", ""))


class GatewayTest(unittest.TestCase):
    def setUp(self):
        self.path = Path(self.enterContext(tempfile.TemporaryDirectory()), "orders.log")
        self.synced_bytes = 0
        self.is_directory_synced = False
        self.orders = {}
        self.enterContext(mock.patch("os.fsync", self.record_sync))
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def record_sync(self, descriptor):
        status = os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            self.is_directory_synced = True
        else:
            self.synced_bytes = status.st_size

    def record_send(self, number, payload):
        self.assertLessEqual(number * ORDER_BYTES, self.synced_bytes)
        self.assertTrue(self.is_directory_synced)
        self.orders[number] = payload

    def run_gateway(self, last_number, rate):
        log = gateway.open_log(str(self.path))
        self.addCleanup(os.close, log)
        gateway.run_gateway(ScriptedMember(last_number, self.record_send), "gateway", log, rate)

    def test_new_orders_are_synced_before_they_are_sent(self):
        self.assertRaisesRegex(SystemExit, "LEFT", self.run_gateway, 0, 1000)
        self.assertIn(20, self.orders)

    def test_orders_of_a_killed_gateway_are_synced_before_they_are_sent(self):
        self.path.write_bytes(os.urandom(3 * ORDER_BYTES))
        self.run_gateway(0, 0)
        self.assertEqual(b"".join(self.orders.values()), self.path.read_bytes())

    def test_gateway_stops_if_the_group_is_ahead_of_its_log(self):
        self.path.write_bytes(bytes(3 * ORDER_BYTES))
        self.assertRaisesRegex(SystemExit, "order 4.*only 3", self.run_gateway, 4, 1000)
        self.assertEqual(self.orders, {})
        self.assertEqual(self.path.stat().st_size, 3 * ORDER_BYTES)

    def test_incomplete_last_order_is_not_sent(self):
        self.path.write_bytes(bytes(ORDER_BYTES + 100))
        self.assertRaisesRegex(SystemExit, "LEFT", self.run_gateway, 0, 1000)
        self.assertNotEqual(self.orders[2][:100], bytes(100))


if __name__ == "__main__":
    unittest.main()
