"""Runs `baton member` processes on loopback, for the tests and the benchmark."""

import json
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from baton_client import Member

GROUP = "orders"
TIMEOUT_SECONDS = 120
_LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "baton"


class LocalGroup(ExitStack):
    """Uses TLS and the archive. BATON_COMMAND, a JSON array, replaces bin/baton."""

    def __init__(self) -> None:
        super().__init__()
        self._command = json.loads(os.environ.get("BATON_COMMAND", "[]")) or [_LAUNCHER]
        self._directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.credentials = self._directory / "credentials"
        self._daemons: dict[str, subprocess.Popen[bytes]] = {}
        arguments = [
            "credentials",
            "create",
            f"--group={GROUP}",
            str(self.credentials),
        ]
        subprocess.run([*self._command, *arguments], check=True, stdout=subprocess.DEVNULL)

    def get_socket_path(self, name: str) -> Path:
        return self._directory / f"{name}.sock"

    def start_daemon(
        self, name: str, *options: str, has_socket: bool = True, port: int = 0
    ) -> None:
        """With `has_socket`, return when the daemon listens on it."""
        path = self.get_socket_path(name)
        path.unlink(missing_ok=True)
        arguments = [
            "member",
            f"--group={GROUP}",
            f"--name={name}",
            f"--bind=127.0.0.1:{port}",
            f"--credentials={self.credentials}",
            f"--data-directory={self._directory / name}",
            "--allow-volatile-data-directory",
            *([f"--socket={path}"] if has_socket else []),
        ]
        if "--found" in options:
            authorization = ["authorize-founding", str(self._directory / name)]
            subprocess.run([*self._command, *authorization], stdout=subprocess.DEVNULL, check=True)
        self._start_process(name, [*arguments, *options], has_socket)

    def start_subscriber_daemon(self, name: str, address: str, *options: str) -> Path:
        """Return the path of its socket."""
        path = self.get_socket_path(name)
        arguments = [f"--socket={path}", f"--address={address}", f"--group={GROUP}"]
        credentials = options or [f"--credentials={self.credentials}"]
        self._start_process(name, ["subscriber", *arguments, *credentials], True)
        return path

    def _start_process(self, name: str, arguments: list[str], has_socket: bool) -> None:
        path = self.get_socket_path(name)
        daemon = subprocess.Popen([*self._command, *arguments], stdout=subprocess.DEVNULL)
        self._daemons[name] = daemon
        self.callback(daemon.wait)
        self.callback(daemon.kill)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        # The daemon restricts the permissions after it has started to listen.
        while has_socket and (not path.exists() or path.stat().st_mode & 0o177):
            if daemon.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"daemon {name} did not listen; exit code {daemon.returncode}")
            time.sleep(0.02)

    def shut_down_group(self, address: str) -> int:
        """Return the index of the last message."""
        arguments = [
            "shutdown",
            "--json",
            f"--address={address}",
            f"--group={GROUP}",
            f"--credentials={self.credentials}",
        ]
        return int(json.loads(subprocess.check_output([*self._command, *arguments]))["last_index"])

    def run_tail(self, address: str, *options: str) -> None:
        """Discard the output."""
        target = [f"--address={address}", f"--group={GROUP}", f"--credentials={self.credentials}"]
        command = [*self._command, "tail", *target, *options]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def read_archive(self, name: str) -> list[dict[str, object]]:
        """Return the durable messages in the data directory of a daemon."""
        arguments = ["archive", "read", "--json", str(self._directory / name)]
        output = subprocess.check_output([*self._command, *arguments])
        return [json.loads(line) for line in output.splitlines()]

    def signal_daemon(self, name: str, signal_number: signal.Signals) -> None:
        self._daemons[name].send_signal(signal_number)

    def wait_for_exit(self, name: str) -> int:
        return self._daemons[name].wait(TIMEOUT_SECONDS)

    def connect_member(self, name: str, *, has_state: bool = True) -> Member:
        return self.enter_context(Member(self.get_socket_path(name), GROUP, has_state=has_state))
