"""The calls in flight on one connection. Each copy that it accepts gets exactly one result.

A node counts a call's timeout from its arrival. So the time that a call waits here is taken off its timeout,
and a call with none left is not sent.
"""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic

from ._codec import call_frame, frame
from ._connection import PIPELINE_OPENING, Connection
from ._errors import Reason
from .v1.call_pb2 import Call, CallResponse
from .v1.cluster_pb2 import DescribeRequest

# The bound on the calls that wait for a stalled socket. Further calls are busy.
_UNSENT_BYTES_MAX = 64 << 20
# A flush writes as soon as it has encoded this many bytes.
_WRITE_BYTES = 64 << 10


def describe_frame(known_version: int) -> bytes:
    return frame(Call(describe=DescribeRequest(known_version=known_version)).SerializeToString())


@dataclass(slots=True)
class Attempt:
    """One copy of a request. Its result is a response, or else the reason why none came."""

    group: int | None
    """None for a question that is not for a leader."""
    due: float
    """From when a response is expected. Only a long poll's is later than its sending."""
    deadline: float
    result: asyncio.Future[CallResponse | Reason]


class Pipeline:
    def __init__(self, connection: Connection, learn: Callable[[CallResponse], None]) -> None:
        """`learn` gets each response that answers no copy."""
        self.connection = connection
        self.in_flight: dict[int, Attempt] = {}
        # Whether the node invites gets in one round trip, and how it has served as their follower.
        self.has_spare_capacity = False
        self.failed_confirmations, self.excluded_until = 0, 0.0
        self._learn = learn
        self._loop = asyncio.get_running_loop()
        self._last_id = 0
        # Each is a call's body, its correlation ID, the end of its timeout, its ticket and whether it is unconfirmed,
        # or a whole frame and zeros.
        self._unsent: deque[tuple[bytes, int, float, int, bool]] = deque()
        self._unsent_bytes = 0
        # When the first call since the node last sent anything was made. It outlives that call, so that
        # calls with short timeouts still show a silence.
        self._due_since = 0.0
        connection.on_frame, connection.on_writable = self._receive, self._flush
        self.write(PIPELINE_OPENING)

    def is_full(self) -> bool:
        return self._unsent_bytes > _UNSENT_BYTES_MAX

    def send(
        self, attempt: Attempt, now: float, timeout_ms: int, body: bytes, ticket: int, unconfirmed: bool = False
    ) -> int:
        if attempt.due == now and self._due_since <= self.connection.last_heard:
            self._due_since = now
        self._last_id += 1
        self.write(body, self._last_id, now + timeout_ms / 1000, ticket, unconfirmed)
        self.in_flight[self._last_id] = attempt
        return self._last_id

    def write(
        self, data: bytes, correlation_id: int = 0, ends: float = 0, ticket: int = 0, unconfirmed: bool = False
    ) -> None:
        """All the calls of one turn of the event loop share a system call."""
        if not self._unsent:
            self._loop.call_soon(self._flush)
        self._unsent.append((data, correlation_id, ends, ticket, unconfirmed))
        self._unsent_bytes += len(data)

    def _flush(self) -> None:
        while self._unsent and self.connection.is_writable and self.connection.failure is None:
            frames, size, now = [], 0, monotonic()
            while self._unsent and size < _WRITE_BYTES:
                data, correlation_id, ends, ticket, unconfirmed = self._unsent.popleft()
                size += len(data)
                if not correlation_id:
                    frames.append(data)
                elif ends > now:
                    timeout_ms = max(int((ends - now) * 1000), 1)
                    frames.append(call_frame(correlation_id, timeout_ms, data, ticket, unconfirmed))
            self._unsent_bytes -= size
            self.connection.transport.write(b"".join(frames))

    def finish(self, correlation_id: int, result: CallResponse | Reason) -> bool:
        attempt = self.in_flight.pop(correlation_id, None)
        if attempt and not attempt.result.done():
            attempt.result.set_result(result)
        return attempt is not None

    def _receive(self, message: bytes) -> None:
        response = CallResponse.FromString(message)
        if response.HasField("has_spare_capacity"):
            self.has_spare_capacity = response.has_spare_capacity
        if not self.finish(response.correlation_id, response):
            self._learn(response)

    def silent_since(self) -> float | None:
        """Since when the node has owed a response and sent nothing."""
        heard = self.connection.last_heard
        dues = [it.due for it in self.in_flight.values()]
        if self._due_since > heard:
            dues.append(self._due_since)
        return max(min(dues), heard) if dues else None
