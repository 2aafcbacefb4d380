"""Runs benchmark.c on three daemons: benchmark.py [PAYLOAD_BYTES [MESSAGE_COUNT]]."""

import argparse
import random
import socket
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(DIRECTORY.parent / "python"))

from local_group import GROUP, TIMEOUT_SECONDS, LocalGroup  # noqa: E402


def compile_program(name: str, output_directory: str, *flags: str) -> Path:
    program = Path(output_directory, name)
    sources = [DIRECTORY / f"{name}.c", DIRECTORY / "baton_client.c"]
    subprocess.run(["gcc", "-std=c11", "-O2", *flags, "-o", program, *sources], check=True)
    return program


def find_free_port() -> int:
    """Return one below the ephemeral range, which no connection takes meanwhile."""
    for port in random.sample(range(20_000, 30_000), 100):
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise RuntimeError("100 ports from 20000 to 29999 are all in use")


def start_daemons(group: LocalGroup, names: str) -> list[Path]:
    """Return their sockets. The first daemon is the founder."""
    port = find_free_port()
    group.start_daemon(names[0], "--found", port=port)
    for name in names[1:]:
        group.start_daemon(name, f"--seed=127.0.0.1:{port}")
    return [group.get_socket_path(name) for name in names]


def run_benchmark(payload_bytes: int, message_count: int) -> str:
    with LocalGroup() as group:
        program = compile_program("benchmark", group.enter_context(tempfile.TemporaryDirectory()))
        clients = []
        for path, role in zip(start_daemons(group, "abc"), ["receive", "receive", "send"]):
            command = [str(it) for it in (program, path, GROUP, payload_bytes, message_count, role)]
            clients.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
            group.callback(clients[-1].kill)
        outputs = [client.communicate(timeout=TIMEOUT_SECONDS)[0] for client in clients]
        if any(client.returncode for client in clients):
            raise RuntimeError(f"the exit codes are {[it.returncode for it in clients]}")
    return outputs[-1]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("payload_bytes", type=int, nargs="?", default=200)
    parser.add_argument("message_count", type=int, nargs="?", default=3_000_000)
    options = parser.parse_args()
    print(run_benchmark(options.payload_bytes, options.message_count), end="")
