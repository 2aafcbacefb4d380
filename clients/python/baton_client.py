"""A client of `baton member --socket` and `baton subscriber`. See docs/local-socket.md.

It needs Python 3.11 and nothing else. Its classes start no thread, and are not thread-safe.
"""

import inspect
import itertools
import os
import select
import socket
import struct
import time
import unicodedata
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from enum import IntEnum
from typing import NamedTuple, Self

PROTOCOL_VERSION = 4
MAX_MESSAGE_BYTES = 1 << 20
MAX_NAME_BYTES = 64
MAX_NUMBER = (1 << 63) - 1

_HEADER = struct.Struct(">IB")
_MESSAGE_FIELDS = struct.Struct(">QQQQQI")
_U32 = struct.Struct(">I")
_U64 = struct.Struct(">Q")
_CHUNK_BYTES = 256 << 10
# A message takes this many bytes of the member's send buffer, beside its payload.
_SEND_OVERHEAD_BYTES = 4
# A name adds this many bytes to that, beside its own.
_NAME_OVERHEAD_BYTES = 9
_MAX_UNANSWERED_REQUESTS = 1024
_REPORT_INTERVAL_SECONDS = 0.05


class _FrameType(IntEnum):
    HELLO = 1
    SEND = 2
    RESOLVE = 3
    GET_STATUS = 4
    SNAPSHOT_CHUNK = 5
    SNAPSHOT_END = 6
    SNAPSHOT_FAILED = 7
    SNAPSHOT_STARTED = 8
    SNAPSHOT_CAPTURED = 9
    RESTORED = 10
    CONSUMED = 11
    READ_BARRIER = 12
    SUBSCRIBE = 16
    OPEN_NAME = 24
    SEND_NAMED = 25
    RETIRE_NAME = 26
    DISCARD_REFUSED = 27
    ERROR = 64
    WELCOME = 65
    MESSAGE = 66
    VIEW = 67
    ACCEPTED = 68
    REFUSED = 69
    RESOLVED = 70
    STATUS = 71
    SNAPSHOT_REQUEST = 72
    RESTORE_CHUNK = 73
    RESTORE_END = 74
    RESTART = 75
    TERMINATED = 76
    CALL_FAILED = 77
    TICK = 78
    BARRIER_PASSED = 79
    HISTORY = 83
    LOAD_CHECKPOINT = 84
    SUBSCRIBED = 85
    SUBSCRIPTION_FAILED = 86
    NAME_OPENED = 96
    NAME_ACCEPTED = 97
    NAME_CLOSED = 98


# Each of these frames answers one request.
_ANSWER_TYPES = {
    _FrameType.RESOLVED,
    _FrameType.STATUS,
    _FrameType.CALL_FAILED,
    _FrameType.BARRIER_PASSED,
}


class BatonError(Exception):
    """The connection has ended. `code` is the daemon's error code, DISCONNECTED or INTERRUPTED."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code


class SubscriptionError(BatonError):
    """A subscription cannot continue. docs/subscribers.md describes each `code` and its `index`."""

    def __init__(self, code: str, detail: str, index: int) -> None:
        super().__init__(code, detail)
        self.index = index


class UnhandledRefusalError(RuntimeError):
    """A send would take the id of a refused one. Nothing was sent, and the connection continues."""


class NameNotOpenError(RuntimeError):
    """The name is not open on this connection. Nothing was sent, and the connection continues."""


class Peer(NamedTuple):
    id: int
    name: str
    host: str
    address: str


class MessageId(NamedTuple):
    sender_id: int
    sequence: int


class Message(NamedTuple):
    delivery_index: int
    sender_id: int
    sequence: int
    payload: bytes
    timestamp_micros: int = 0
    sender_name: str = ""
    number: int = 0

    @property
    def index(self) -> int:  # type: ignore[override]
        """The index in the group's order, instead of the method that a tuple has by this name."""
        return self.delivery_index


class Tick(NamedTuple):
    """The group time, at one position in the group's order. See Member's `tick_interval`."""

    timestamp_micros: int


class View(NamedTuple):
    id: int
    last_index: int
    members: list[Peer]


class Accepted(NamedTuple):
    """Every send_message up to `sequence` is accepted. Names have events of their own."""

    sequence: int


class Refused(NamedTuple):
    """No member delivers these sends. Repeat them in order, or call Member.discard_refused."""

    sequences: range
    reason: str


class NameOpened(NamedTuple):
    """This connection owns `name`. No earlier owner's message follows `last_number`."""

    name: str
    last_number: int


class NameAccepted(NamedTuple):
    """Every send of `name` up to `number` is accepted, or is a repetition."""

    name: str
    number: int


class NameClosed(NamedTuple):
    """This connection does not own `name`. With `is_end_known`, no later send is delivered."""

    name: str
    accepted_number: int
    is_end_known: bool
    reason: str
    detail: str


class Resolved(NamedTuple):
    message_id: MessageId
    resolution: str


class Status(NamedTuple):
    has_majority: bool
    ordered_index: int
    durable_index: int


class BarrierPassed(NamedTuple):
    """The events before this one include all that was accepted before request_read_barrier."""

    request_id: int
    last_index: int


class CallFailed(NamedTuple):
    """The call that returned `request_id` has failed. The connection continues."""

    request_id: int
    code: str
    detail: str


class SnapshotRequest(NamedTuple):
    """Capture the state before the next event, and pass it to Member.send_snapshot."""

    request_id: int


class Restore(NamedTuple):
    """Replace the state. The next message has the index `last_index + 1`."""

    last_index: int
    snapshot: bytes


class LoadCheckpoint(NamedTuple):
    """Load the state that was offered. The next message has the index `last_index + 1`."""

    last_index: int


class Restart(NamedTuple):
    generation: int
    recovered_index: int
    forced: bool


class Terminated(NamedTuple):
    """The last event. Connect again to join as a new member, unless `cause` is SHUT_DOWN."""

    cause: str
    detail: str


SequenceEvent = Message | Tick | View | Restart
Delivery = SequenceEvent | SnapshotRequest | Restore | LoadCheckpoint | Terminated
Reply = Accepted | Refused | Resolved | Status | BarrierPassed | CallFailed
NameEvent = NameOpened | NameAccepted | NameClosed
Event = Delivery | Reply | NameEvent


class _FieldReader:
    def __init__(self, body: bytes) -> None:
        self._body = body
        self._offset = 0

    def read_bytes(self, byte_count: int) -> bytes:
        start = self._offset
        self._offset += byte_count
        if self._offset > len(self._body):
            raise ValueError(f"a field ends at offset {self._offset} of {len(self._body)} bytes")
        return self._body[start : self._offset]

    def read_bool(self) -> bool:
        return self.read_bytes(1) != b"\0"

    def read_u32(self) -> int:
        return int.from_bytes(self.read_bytes(4))

    def read_u64(self) -> int:
        return int.from_bytes(self.read_bytes(8))

    def read_string(self) -> str:
        return self.read_bytes(self.read_u32()).decode()

    def read_peer(self) -> Peer:
        return Peer(self.read_u64(), self.read_string(), self.read_string(), self.read_string())


def _encode_string(text: str) -> bytes:
    encoded = text.encode()
    return _U32.pack(len(encoded)) + encoded


def _encode_name(name: str) -> bytes:
    for character in name:
        if unicodedata.category(character) in ("Cc", "Cs") or character == "\ufffd":
            raise ValueError(
                f"name has the control character or invalid code point U+{ord(character):04X}"
            )
    if not 0 < len(name.encode()) <= MAX_NAME_BYTES:
        raise ValueError(f"name has {len(name.encode())} bytes, expected 1 to {MAX_NAME_BYTES}")
    return _encode_string(name)


def _encode_frame(frame_type: _FrameType, body: bytes) -> bytes:
    return _HEADER.pack(len(body), frame_type) + body


def _decode_message(body: bytes) -> Message:
    index, sender_id, sequence, micros, number, end = _MESSAGE_FIELDS.unpack_from(body)
    end += _MESSAGE_FIELDS.size
    name = body[_MESSAGE_FIELDS.size : end].decode() if number else ""
    return Message(index, sender_id, sequence, body[end:], micros, name, number)


def _decode_sequence_event(frame_type: int, fields: _FieldReader) -> SequenceEvent | None:
    match frame_type:
        case _FrameType.VIEW:
            view_id, last_index = fields.read_u64(), fields.read_u64()
            return View(view_id, last_index, [fields.read_peer() for _ in range(fields.read_u32())])
        case _FrameType.TICK:
            return Tick(fields.read_u64())
        case _FrameType.RESTART:
            return Restart(fields.read_u64(), fields.read_u64(), fields.read_bool())
    return None


def _is_nested_call() -> bool:
    """Tell whether this call of the client has interrupted another, as a signal handler's does."""
    frame = inspect.currentframe()
    while frame and frame.f_globals is globals():
        frame = frame.f_back
    while frame and frame.f_globals is not globals():
        frame = frame.f_back
    return frame is not None


class _Connection:
    """Frames on a buffered socket.

    A signal handler can raise an exception, such as KeyboardInterrupt, between any two statements.
    The state is consistent during each wait, so the next call resumes there. Every change of the
    state lies between begin_update and end_update, where an exception ends the connection.

    A handler can also call the client. CPython runs it only at a call or a loop, so state that it
    may change is updated by consecutive statements without either.
    """

    def __init__(self, connected_socket: socket.socket) -> None:
        self._socket = connected_socket
        self._poller = select.poll()
        self._poller.register(connected_socket, select.POLLIN)
        self._input = b""
        self._offset = 0
        self.output = bytearray()
        self.update_depth = 0
        self._is_writing = False
        self._is_shutdown_pending = False
        self._is_output_ended = False
        # The last message that the application has received, and the last one that was reported.
        self.message_index = 0
        self._reported_index = 0
        self._report_deadline = 0.0

    def begin_update(self) -> None:
        if self.update_depth and not _is_nested_call():
            self.abort()
            raise BatonError("INTERRUPTED", "an exception interrupted an earlier call halfway")
        self.update_depth += 1

    def end_update(self) -> None:
        self.update_depth -= 1

    def abort(self) -> None:
        """End the connection, and make every later call raise INTERRUPTED."""
        self.update_depth += 1
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def queue_frame(self, frame_type: _FrameType, body: bytes) -> None:
        self.output += _encode_frame(frame_type, body)

    def write_frame(self, frame_type: _FrameType, body: bytes) -> None:
        self.queue_frame(frame_type, body)
        self.flush()

    def exchange_handshake(self, request: _FrameType, group: str, fields: bytes) -> _FieldReader:
        self.write_frame(request, _U32.pack(PROTOCOL_VERSION) + _encode_string(group) + fields)
        frame = self.read_frame(None)
        assert frame is not None
        self.end_update()
        frame_type, body = frame
        if frame_type not in (_FrameType.WELCOME, _FrameType.SUBSCRIBED):
            raise _decode_error(frame_type, _FieldReader(body))
        return _FieldReader(body)

    def is_output_full(self) -> bool:
        return len(self.output) >= _CHUNK_BYTES

    def flush(self) -> None:
        while self.output:
            self.begin_update()
            if self._is_writing:
                # The write that this call has interrupted continues with the new frames.
                self.end_update()
                return
            self._is_writing = True
            try:
                del self.output[: self._socket.send(self.output, socket.MSG_DONTWAIT)]
            except BlockingIOError:
                pass
            except ConnectionError:
                # The frames that remain to be read say why the daemon has closed the connection.
                self.output.clear()
            self._is_writing = False
            self.end_update()
            if self.output:
                # A signal handler runs inside poll, and a poll object is not reentrant.
                output_poller = select.poll()
                output_poller.register(self._socket, select.POLLOUT)
                output_poller.poll()
        if self._is_shutdown_pending:
            self._socket.shutdown(socket.SHUT_WR)
            self._is_shutdown_pending = False

    def shut_down_output(self) -> None:
        self._is_output_ended = self._is_shutdown_pending = True
        self.flush()

    def _flush_with_report(self) -> None:
        self.begin_update()
        frame = _encode_frame(_FrameType.CONSUMED, _U64.pack(self.message_index))
        if self.message_index > self._reported_index and not self._is_output_ended:
            self.output += frame
        self._reported_index = self.message_index
        self._report_deadline = time.monotonic() + _REPORT_INTERVAL_SECONDS
        self.end_update()
        self.flush()

    def read_frame(self, timeout: float | None) -> tuple[int, bytes] | None:
        """Return the type and the body, or None after `timeout` seconds.

        The caller applies a frame, and then calls end_update. The call reports `message_index` as
        consumed: before it waits, and periodically while frames are buffered.
        """
        if self.message_index > self._reported_index and time.monotonic() >= self._report_deadline:
            self._flush_with_report()
        deadline = None
        while True:
            self.begin_update()
            body_offset = self._offset + _HEADER.size
            if body_offset <= len(self._input):
                body_bytes, frame_type = _HEADER.unpack_from(self._input, self._offset)
                end_offset = body_offset + body_bytes
                if end_offset <= len(self._input):
                    self._offset = end_offset
                    return frame_type, self._input[body_offset:end_offset]
            self.end_update()
            self._flush_with_report()
            timeout_millis = None
            if timeout is not None:
                deadline = deadline or time.monotonic() + timeout
                timeout_millis = max(0, deadline - time.monotonic()) * 1000
            if not self._poller.poll(timeout_millis):
                return None
            self._fill_input()

    def _fill_input(self) -> None:
        received = b""
        self.begin_update()
        with suppress(ConnectionError):
            received = self._socket.recv(_CHUNK_BYTES)
        self._input = self._input[self._offset :] + received
        self._offset = 0
        self.end_update()
        if not received:
            raise BatonError("DISCONNECTED", "the daemon has closed the connection")


class Member:
    """One connection, and so one incarnation of a group member.

    With `has_state`, handle Restore and answer every SnapshotRequest. Send only after a View that
    contains `peer`; `has_joined` is true from then on. With a `tick_interval`, in seconds, the
    events include each Tick of the group, and the group ticks at least that often.

    `checkpoint` is the result of get_position for state that the application has saved. If the
    group's history continues it, LoadCheckpoint and the later events take the place of Restore.
    """

    def __init__(
        self,
        path: str | os.PathLike[str],
        group: str,
        *,
        has_state: bool = True,
        tick_interval: float | None = None,
        checkpoint: str | None = None,
    ) -> None:
        if tick_interval is not None and not 0.1 <= tick_interval <= 3600:
            raise ValueError(f"tick_interval must be from 0.1 to 3600 s, but is {tick_interval}")
        self._socket = socket.socket(socket.AF_UNIX)
        try:
            self._socket.settimeout(None)  # Overrides socket.setdefaulttimeout.
            self._socket.connect(os.fspath(path))
            self._connection = _Connection(self._socket)
            fields = bytes([has_state]) + _U32.pack(round(1000 * (tick_interval or 0)))
            fields += _encode_string(checkpoint or "")
            welcome = self._connection.exchange_handshake(_FrameType.HELLO, group, fields)
        except BaseException:
            self.close()
            raise
        self.peer = welcome.read_peer()
        self.has_joined = False
        self._position_prefix = ""
        self._buffer_bytes = welcome.read_u32()
        self._accepted_sequence = 0
        self._last_sequence = 0
        # The size of all sends up to each sequence number, from the last accepted one.
        self._cumulative_bytes = {0: 0}
        # The frame type and the content of each pending or refused send, by its sequence number.
        self._sends: dict[int, tuple[_FrameType, bytes]] = {}
        # The encoding of each open name.
        self._open_names: dict[str, bytes] = {}
        self._has_opened_name = False
        # The names between their NameOpened and NameClosed, even if they are being opened again.
        self._owned_names: set[str] = set()
        # The sequence number of each opening whose answer receive_event has yet to return.
        self._opening_sequences: dict[str, int] = {}
        # Below this bound, a sequence number after the last one still names a refused send.
        self._refused_end = 0
        self._last_refusal: Event | None = None
        # The bounds of the sequence numbers whose result receive_event has yet to return.
        self._unreported_bounds = 0, 0
        self._unanswered_count = 0
        self._request_ids = itertools.count(1)
        self._deferred_requests: deque[tuple[_FrameType, bytes]] = deque()
        self._restore_chunks: list[bytes] = []
        self._snapshot_request: SnapshotRequest | None = None
        self._acknowledgement: tuple[_FrameType, bytes] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Event]:
        """Yield the events up to and including Terminated."""
        while (event := self.receive_event()) is not None:
            yield event
            if isinstance(event, Terminated):
                return

    def receive_event(self, timeout: float | None = None) -> Event | None:
        """Return the next event, or None after `timeout` seconds without a frame.

        The call tells the daemon that the preceding event has been handled.
        """
        if self._connection.update_depth and _is_nested_call():
            raise RuntimeError("receive_event must not be called from a signal handler")
        if self._acknowledgement is not None:
            self._send_acknowledgement(*self._acknowledgement)
        while self._snapshot_request is None and (frame := self._connection.read_frame(timeout)):
            frame_type, body = frame
            event: Event | None = None
            if frame_type == _FrameType.MESSAGE:
                event = _decode_message(body)
                self._connection.message_index = event.delivery_index
            elif frame_type == _FrameType.HISTORY:
                self._position_prefix = _FieldReader(body).read_string()
            elif frame_type == _FrameType.RESTORE_CHUNK:
                self._restore_chunks.append(body)
            elif frame_type == _FrameType.SNAPSHOT_REQUEST:
                self._snapshot_request = SnapshotRequest(*_U64.unpack(body))
                self._connection.queue_frame(_FrameType.SNAPSHOT_STARTED, body)
            elif frame_type == _FrameType.REFUSED:
                fields = _FieldReader(body)
                first_sequence, reason, end_sequence = fields.read_u64(), fields.read_string(), 0
                while end_sequence != self._last_sequence + 1:  # Repeats if a handler has sent.
                    end_sequence = self._last_sequence + 1
                    event = Refused(range(first_sequence, end_sequence), reason)
                    refused_end = max(self._refused_end, end_sequence)
                    openings = self._opening_sequences.copy()
                    openings = {name: it for name, it in openings.items() if it < first_sequence}
                # No call may follow: a handler's send would reuse a sequence of the event.
                self._unreported_bounds = first_sequence, end_sequence
                self._last_sequence, self._opening_sequences = first_sequence - 1, openings
                self._last_refusal, self._refused_end = event, refused_end
            else:
                event = self._decode_event(frame_type, _FieldReader(body))
            if event is not None:
                # CPython runs no signal handler between an assignment and a return.
                self._connection.update_depth, self._unreported_bounds = 0, (0, 0)
                return event
            self._connection.end_update()
        if (event := self._snapshot_request) is not None:
            self._connection.flush()
            self._connection.begin_update()
            self._snapshot_request = None
            self._acknowledgement = _FrameType.SNAPSHOT_CAPTURED, _U64.pack(event.request_id)
            self._connection.update_depth = 0
        return event

    def get_position(self, message: Message) -> str:
        """Return the position of the last Message, to store with the state that includes it."""
        return f"{self._position_prefix}{message.delivery_index}"

    def has_capacity(self, payload_bytes: int, name: str = "") -> bool:
        """Tell whether a send of `payload_bytes`, perhaps under `name`, fits into the buffer."""
        if name:
            payload_bytes += _NAME_OVERHEAD_BYTES + len(name.encode())
        totals = self._cumulative_bytes
        pending_bytes = totals[self._last_sequence] - totals[self._accepted_sequence]
        return pending_bytes + payload_bytes + _SEND_OVERHEAD_BYTES <= self._buffer_bytes

    def send_message(self, payload: bytes, *, flush: bool = True) -> MessageId:
        """Multicast `payload`. Its result is a later Accepted or Refused event.

        Without `flush`, the message may stay buffered until the next request that flushes, or
        until receive_event has consumed its input. If the call is interrupted, get_pending_ids
        tells whether the message was queued. It is then sent, and must not be repeated.

        After Refused, a send of the first refused payload is its repetition, and has its id. Any
        other raises UnhandledRefusalError, until all are repeated or discard_refused is called.
        """
        content = b"" + payload  # Raises a TypeError before the update.
        sequence = self._queue_send(_FrameType.SEND, content, len(content), 0, flush)
        return MessageId(self.peer.id, sequence)

    def open_name(self, name: str) -> None:
        """Become the owner of `name`. The result is a NameOpened, NameClosed or Refused event.

        Until then, another call for `name` has no effect, and shares that result.
        """
        encoded_name = _encode_name(name)
        if name in self._opening_sequences:
            return
        self._opening_sequences[name] = self._queue_name_request(_FrameType.OPEN_NAME, encoded_name)
        if name in self._open_names:  # No call may follow: a signal handler could raise there.
            del self._open_names[name]

    def send_named(self, name: str, number: int, payload: bytes, *, flush: bool = True) -> None:
        """Like send_message, under an open name. Its numbers increase, and may have gaps.

        The result is a NameAccepted, NameClosed or Refused event. A number that is not above all
        earlier ones is a repetition: it is confirmed, and not delivered.

        If this call, open_name or retire_name raises, it has had no effect, or has ended the
        connection. The next NameOpened then tells whether `number` was delivered.
        """
        encoded_name = self._get_open_name(name)
        if not 0 < number <= MAX_NUMBER:
            raise ValueError(f"number is {number}, expected 1 to {MAX_NUMBER}")
        content = _U64.pack(number) + encoded_name + payload
        payload_bytes = len(content) - _U64.size - len(encoded_name)  # len(payload) counts items.
        name_bytes = _NAME_OVERHEAD_BYTES + len(encoded_name) - _U32.size
        self._queue_send(_FrameType.SEND_NAMED, content, payload_bytes, name_bytes, flush)

    def retire_name(self, name: str) -> None:
        """Make the group forget an open name. The result is a NameClosed or Refused event."""
        self._queue_name_request(_FrameType.RETIRE_NAME, self._get_open_name(name))

    def discard_refused(self, refusal: Refused) -> None:
        """Give up the sends of `refusal` that were not repeated. Later sends take their ids."""
        if refusal is self._last_refusal:  # Otherwise a later refusal has yet to be handled.
            self._refused_end = 0
            if self._has_opened_name:
                self._connection.write_frame(_FrameType.DISCARD_REFUSED, b"")

    def get_pending_ids(self) -> list[MessageId]:
        """Return the unnamed sends without a result. After the connection, they are unknown."""
        pending = range(self._accepted_sequence + 1, self._last_sequence + 1)
        sequences = sorted({*pending, *range(*self._unreported_bounds)})
        named = {it for it, (kind, _) in list(self._sends.items()) if kind != _FrameType.SEND}
        return [MessageId(self.peer.id, it) for it in sequences if it not in named]

    def request_resolution(self, message_id: MessageId) -> None:
        """Request a Resolved event for an unknown send of an earlier connection."""
        self._send_request(_FrameType.RESOLVE, struct.pack(">QQ", *message_id))

    def request_status(self) -> None:
        """Request a Status event."""
        self._send_request(_FrameType.GET_STATUS, b"")

    def request_read_barrier(self) -> int:
        """Request a BarrierPassed event, and return its request id.

        A read of the state after that event is linearizable. The answer is CallFailed instead if
        the member has not joined, or has no majority.
        """
        return self._start_call(_FrameType.READ_BARRIER)

    def send_snapshot(self, request_id: int, snapshot: bytes) -> None:
        """Answer a SnapshotRequest with the captured state.

        An exception ends the connection, because a second call would repeat chunks.
        """
        prefix = _U64.pack(request_id)
        content = memoryview(snapshot).cast("B")  # Raises a TypeError before any chunk is queued.
        try:
            for offset in range(0, len(content), _CHUNK_BYTES):
                chunk = content[offset : offset + _CHUNK_BYTES]
                self._connection.write_frame(_FrameType.SNAPSHOT_CHUNK, prefix + chunk)
            self._connection.write_frame(_FrameType.SNAPSHOT_END, prefix)
        except BaseException:
            self._connection.abort()
            raise

    def fail_snapshot(self, request_id: int, detail: str) -> None:
        """Answer a SnapshotRequest with an error. The group asks another member."""
        body = _U64.pack(request_id) + _encode_string(detail)
        self._connection.write_frame(_FrameType.SNAPSHOT_FAILED, body)

    def leave_group(self) -> None:
        """Send nothing more. Events continue, with the results of all sends, until Terminated."""
        self._connection.shut_down_output()

    def fileno(self) -> int:
        """For an event loop. Before each wait, call receive_event(0) until it returns None."""
        return self._socket.fileno()

    def close(self) -> None:
        """Disconnect. The member leaves the group."""
        self._socket.close()

    def _get_open_name(self, name: str) -> bytes:
        encoded_name = self._open_names.get(name)
        if encoded_name is None:
            raise NameNotOpenError(f"{name!r} has had no NameOpened event, or has been closed")
        return encoded_name

    def _queue_name_request(self, frame_type: _FrameType, encoded_name: bytes) -> int:
        name_bytes = _NAME_OVERHEAD_BYTES + len(encoded_name) - _U32.size
        return self._queue_send(frame_type, encoded_name, 0, name_bytes, True)

    def _queue_send(
        self,
        frame_type: _FrameType,
        content: bytes,
        payload_bytes: int,
        name_bytes: int,
        flush: bool,
    ) -> int:
        """Queue a frame that takes a sequence number, and return that."""
        if payload_bytes > MAX_MESSAGE_BYTES:
            raise ValueError(f"payload has {payload_bytes} bytes; the limit is {MAX_MESSAGE_BYTES}")
        size = payload_bytes + name_bytes + _SEND_OVERHEAD_BYTES
        send = frame_type, content
        self._connection.begin_update()
        sequence = 0
        while sequence != self._last_sequence + 1:  # Repeats if a signal handler has sent.
            sequence = self._last_sequence + 1
            frame = _encode_frame(frame_type, _U64.pack(sequence) + content)
        if sequence < self._refused_end and self._sends[sequence] != send:
            self._connection.end_update()
            raise UnhandledRefusalError(
                f"send {sequence} was refused: repeat its payload, or call discard_refused, first"
            )
        self._sends[sequence] = send
        self._cumulative_bytes[sequence] = self._cumulative_bytes[sequence - 1] + size
        self._last_sequence = sequence
        self._connection.output += frame
        try:
            self._connection.end_update()
            if flush or self._connection.is_output_full():
                self._connection.flush()
        except BaseException:
            # Only an unnamed send has an id, by which the caller can learn that it was queued.
            if frame_type != _FrameType.SEND:
                self._connection.abort()
            raise
        return sequence

    def _send_acknowledgement(self, frame_type: _FrameType, body: bytes) -> None:
        self._connection.begin_update()
        self._connection.queue_frame(frame_type, body)
        self._acknowledgement = None
        self._connection.end_update()
        self._connection.flush()

    def _start_call(self, frame_type: _FrameType, body: bytes = b"") -> int:
        """Send a request that waits for the group, and return its request id."""
        request_id = next(self._request_ids)
        self._send_request(frame_type, _U64.pack(request_id) + body)
        return request_id

    def _send_request(self, frame_type: _FrameType, body: bytes) -> None:
        self._connection.begin_update()
        self._deferred_requests.append((frame_type, body))
        self._queue_next_request()
        self._connection.end_update()
        self._connection.flush()

    def _queue_next_request(self) -> None:
        """The daemon ends a connection that has too many unanswered requests."""
        if self._deferred_requests and self._unanswered_count < _MAX_UNANSWERED_REQUESTS:
            self._unanswered_count += 1
            self._connection.queue_frame(*self._deferred_requests.popleft())

    def _decode_event(self, frame_type: int, fields: _FieldReader) -> Event:
        if frame_type in _ANSWER_TYPES:
            self._unanswered_count -= 1
            self._queue_next_request()
        if (event := _decode_sequence_event(frame_type, fields)) is not None:
            self.has_joined |= isinstance(event, View) and self.peer in event.members
            return event
        match frame_type:
            case _FrameType.ACCEPTED:
                return self._accept_sends(fields.read_u64())
            case _FrameType.RESOLVED:
                message_id = MessageId(fields.read_u64(), fields.read_u64())
                return Resolved(message_id, fields.read_string())
            case _FrameType.STATUS:
                return Status(fields.read_bool(), fields.read_u64(), fields.read_u64())
            case _FrameType.BARRIER_PASSED:
                return BarrierPassed(fields.read_u64(), fields.read_u64())
            case _FrameType.CALL_FAILED:
                return CallFailed(fields.read_u64(), fields.read_string(), fields.read_string())
            case _FrameType.NAME_OPENED:
                opened = NameOpened(fields.read_string(), fields.read_u64())
                self._open_names[opened.name] = _encode_string(opened.name)
                self._has_opened_name = True
                self._owned_names.add(opened.name)
                self._opening_sequences.pop(opened.name, None)
                return opened
            case _FrameType.NAME_ACCEPTED:
                return NameAccepted(fields.read_string(), fields.read_u64())
            case _FrameType.NAME_CLOSED:
                name, number, is_known = fields.read_string(), fields.read_u64(), fields.read_bool()
                self._open_names.pop(name, None)
                if name in self._owned_names:
                    self._owned_names.remove(name)
                else:
                    self._opening_sequences.pop(name, None)
                reason, detail = fields.read_string(), fields.read_string()
                return NameClosed(name, number, is_known, reason, detail)
            case _FrameType.RESTORE_END:
                chunks, self._restore_chunks = self._restore_chunks, []
                self._acknowledgement = _FrameType.RESTORED, b""
                return Restore(fields.read_u64(), b"".join(chunks))
            case _FrameType.LOAD_CHECKPOINT:
                self._acknowledgement = _FrameType.RESTORED, b""
                return LoadCheckpoint(fields.read_u64())
            case _FrameType.TERMINATED:
                return Terminated(fields.read_string(), fields.read_string())
        self._connection.end_update()
        raise _decode_error(frame_type, fields)

    def _accept_sends(self, last_sequence: int) -> Accepted:
        previous_sequence = self._accepted_sequence
        self._unreported_bounds = previous_sequence + 1, last_sequence + 1
        self._accepted_sequence = last_sequence
        for sequence in range(previous_sequence, last_sequence):
            del self._cumulative_bytes[sequence], self._sends[sequence + 1]
        return Accepted(last_sequence)


class Subscriber:
    """One connection to `baton subscriber`, which receives the durable messages without voting.

    `start` is "oldest", "live", an index, or a result of get_position after which to resume. The
    constructor returns once an archive has accepted it, and waits while the group is down. It and
    receive_event raise SubscriptionError if the subscription cannot continue.
    """

    def __init__(
        self, path: str | os.PathLike[str], group: str, *, name: str, start: int | str
    ) -> None:
        self._socket = socket.socket(socket.AF_UNIX)
        self._position_prefix = ""
        try:
            self._socket.settimeout(None)  # Overrides socket.setdefaulttimeout.
            self._socket.connect(os.fspath(path))
            self._connection = _Connection(self._socket)
            fields = _encode_string(name) + _encode_string(str(start))
            self._connection.exchange_handshake(_FrameType.SUBSCRIBE, group, fields)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[SequenceEvent]:
        while (event := self.receive_event()) is not None:
            yield event

    def receive_event(self, timeout: float | None = None) -> SequenceEvent | None:
        """Return the next event, or None after `timeout` seconds without a frame."""
        while frame := self._connection.read_frame(timeout):
            frame_type, body = frame
            event: SequenceEvent | None = None
            if frame_type == _FrameType.MESSAGE:
                event = _decode_message(body)
            elif frame_type == _FrameType.HISTORY:
                self._position_prefix = _FieldReader(body).read_string()
            elif (event := _decode_sequence_event(frame_type, _FieldReader(body))) is None:
                self._connection.end_update()
                raise _decode_error(frame_type, _FieldReader(body))
            # CPython runs no signal handler between an assignment and a return.
            self._connection.update_depth = 0
            if event is not None:
                return event
        return None

    def get_position(self, message: Message) -> str:
        """Return the position of the last Message, to store with its effect."""
        return f"{self._position_prefix}{message.delivery_index}"

    def fileno(self) -> int:
        """For an event loop. Before each wait, call receive_event(0) until it returns None."""
        return self._socket.fileno()

    def close(self) -> None:
        self._socket.close()


def _decode_error(frame_type: int, fields: _FieldReader) -> BatonError:
    if frame_type == _FrameType.SUBSCRIPTION_FAILED:
        return SubscriptionError(fields.read_string(), fields.read_string(), fields.read_u64())
    if frame_type == _FrameType.ERROR:
        return BatonError(fields.read_string(), fields.read_string())
    return BatonError("PROTOCOL_VIOLATION", f"the daemon sent unexpected frame type {frame_type}")
