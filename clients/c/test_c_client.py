"""Runs the C programs, with the sanitizers, against real daemons and against malformed frames."""

import socket
import struct
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from benchmark import DIRECTORY, GROUP, TIMEOUT_SECONDS, LocalGroup
from benchmark import compile_program, run_benchmark, start_daemons


def encode_frame(frame_type, body):
    return struct.pack(">IB", len(body), frame_type) + body


WELCOME = encode_frame(65, struct.pack(">QIIII", 1, 0, 0, 0, 1 << 20))


class CClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = cls.enterClassContext(tempfile.TemporaryDirectory())
        flags = "-g", "-fsanitize=address,undefined", "-fno-sanitize-recover"
        cls.program = compile_program("test_baton_client", cls.directory, *flags)
        cls.counter = compile_program("counter", cls.directory, *flags)

    def run_program(self, *paths):
        return subprocess.check_output([self.program, *paths], text=True, timeout=TIMEOUT_SECONDS)

    def start_program(self, *command):
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.kill)
        return process

    def test_two_members(self):
        paths = start_daemons(self.enterContext(LocalGroup()), "ab")
        self.assertRegex(self.run_program(paths[0]), "^WRONG_GROUP: .* group 'orders'")
        self.assertEqual(self.run_program(*paths), "")

    def test_counter_shares_a_group_with_the_python_counter(self):
        first, second = start_daemons(self.enterContext(LocalGroup()), "ab")
        python_counter = sys.executable, "-B", DIRECTORY.parent / "python" / "counter.py"
        counters = [
            self.start_program(self.counter, first, GROUP, "40"),
            self.start_program(*python_counter, second, GROUP, "2"),
        ]
        for counter in counters:
            self.assertEqual([counter.stdout.readline() for _ in range(2)][-1], "sum 42\n")

    def test_benchmark_checks_its_messages(self):
        self.assertRegex(run_benchmark(200, 5000), r"^200 B: \d+ messages/s, .* barrier p50")

    def test_invalid_path(self):
        self.assertRegex(self.run_program(Path(self.directory, "none")), "cannot connect to .*none")
        self.assertRegex(self.run_program("x" * 200), "^TOO_LARGE: socket_path has 200 bytes")

    def test_malformed_frames(self):
        cases = [
            (encode_frame(66, bytes(44)), "the first frame is no WELCOME"),
            (WELCOME + encode_frame(66, bytes(44))[:-1], "DISCONNECTED"),
            (WELCOME + encode_frame(66, bytes(40) + b"\xff" * 4), "type 66 is malformed"),
            (WELCOME + encode_frame(67, bytes(16) + b"\xff" * 4), "type 67 is malformed"),
            (WELCOME + encode_frame(68, struct.pack(">Q", 1)), "type 68 is malformed"),
            (WELCOME + encode_frame(200, b""), "type 200 is malformed"),
            (WELCOME + b"\xff" * 5, "a frame has 4294967295 bytes"),
        ]
        path = Path(self.directory, "fake.sock")
        listener = self.enterContext(socket.create_server(str(path), family=socket.AF_UNIX))
        for frames, expected_error in cases:
            with self.subTest(expected_error):
                client = self.start_program(self.program, path)
                with listener.accept()[0] as connection:
                    connection.recv(1024)
                    connection.sendall(frames)
                self.assertIn(expected_error, client.communicate(timeout=TIMEOUT_SECONDS)[0])
                self.assertEqual(client.returncode, 0)
