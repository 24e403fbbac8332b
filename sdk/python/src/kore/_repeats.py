"""Paces the calls that an application repeats because they have just failed.

Otherwise callers with short timeouts turn an outage's backlog into an overload that never ends.

- A repeat costs a turn, which comes back if it is served. Prompt responses earn more turns.
- A repeat that gets no turn waits, unsent, until its deadline. No other call ever waits here.
"""

from __future__ import annotations

import asyncio
from time import monotonic

from .v1.call_pb2 import Call

# How many prompt responses earn one turn.
_TURN = 4
# The most that is saved up before anything fails.
_CREDIT_MAX = 4 * _TURN
# After this many seconds without a turn, the next one needs no credit.
_PROBE_GAP = 0.1
# A response is prompt if it takes no more than this part of its call's timeout.
_PROMPT = 1 / 4
_MEMORY = 1.0
_FAILURES_MAX = 1 << 16


def _digest(request: Call) -> int | None:
    """Stands for a get's key, or for a batch's keys and its first event if it writes no key."""
    if request.HasField("get"):
        return hash(request.get.SerializeToString())
    if not request.HasField("batch"):
        return None
    batch = request.batch
    parts = [key.SerializeToString() for key in (*batch.reads, *(write.key for write in batch.writes))]
    events = [] if batch.writes else [(it.stream, it.event.key, it.event.value) for it in batch.events[:1]]
    return hash((*parts, *events))


class RepeatPacer:
    def __init__(self) -> None:
        # How many failures of each request have yet to be repeated, and when the last one was.
        self._failures: dict[int, tuple[int, float]] = {}
        self._forget_at = 0.0
        self._credit = _CREDIT_MAX
        self._next_probe = 0.0
        # An ordered set. The newest has the most time left, and so gets the next turn.
        self._waiting: dict[asyncio.Future[None], None] = {}

    def note_failure(self, request: Call) -> None:
        if len(self._failures) < _FAILURES_MAX and (digest := _digest(request)) is not None:
            self._failures[digest] = (self._failures.get(digest, (0, 0))[0] + 1, monotonic())

    def recognize(self, now: float, request: Call) -> bool:
        """Whether a new call is a repeat. Each failure has at most one."""
        if not self._failures or (digest := _digest(request)) is None:
            return False
        if now >= self._forget_at:
            self._forget_at = now + _MEMORY
            self._failures = {key: it for key, it in self._failures.items() if now < it[1] + _MEMORY}
        count, last = self._failures.pop(digest, (0, 0))
        if count > 1:
            self._failures[digest] = (count - 1, last)
        return count > 0

    def note_served(self, is_repeat: bool, took: float, timeout: float) -> None:
        earned = _TURN * is_repeat + (took <= timeout * _PROMPT)
        # Callers that have just been told of a failure will be back for their turns.
        self._credit = min(self._credit + earned, _CREDIT_MAX + len(self._failures) * _TURN)
        while self._waiting and self._spend():
            self._waiting.popitem()[0].set_result(None)

    async def take_turn(self, limit: float) -> bool:
        """Whether a copy of a repeat may be sent. It waits for that, but not past the next probe."""
        if self._spend():
            return True
        granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting[granted] = None
        try:
            await asyncio.wait([granted], timeout=min(limit, _PROBE_GAP))
        finally:
            self._waiting.pop(granted, None)
        return granted.done()

    def _spend(self) -> bool:
        now = monotonic()
        if self._credit < _TURN and now < self._next_probe:
            return False
        self._credit, self._next_probe = max(self._credit - _TURN, 0), now + _PROBE_GAP
        return True
