"""Gives an event that has crashed a handler the process to itself.

Otherwise the crash of another processor would be blamed on it. This is a readers-writer lock that event loops share.
"""

from __future__ import annotations

import asyncio
import threading
from time import monotonic

# How long a process may take to end after a handler's `SystemExit`.
_DYING_SECONDS = 10
_CHECK_PERIOD = 0.01
# Ends the wait for a handler that hangs, or that is waiting for this one.
_WAIT_MAX_SECONDS = 60


class _Turns:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: set[object] = set()
        # Who has the exclusive turn, or is waiting for the running handlers to return.
        self._exclusive: object | None = None
        self._dying_until = monotonic()

    async def take(self, who: object, is_exclusive: bool) -> bool:
        """Returns whether the turn came in time.

        An exclusive one waits until no other handler is running, and none has just crashed.
        """
        deadline = monotonic() + _WAIT_MAX_SECONDS
        while not self._try_take(who, is_exclusive):
            if monotonic() > deadline:
                self.release(who)
                return False
            await asyncio.sleep(_CHECK_PERIOD)
        return True

    def release(self, who: object) -> None:
        """Ends a turn, or the wait for one."""
        with self._lock:
            self._running.discard(who)
            if self._exclusive is who:
                self._exclusive = None

    def note_crash(self) -> None:
        self._dying_until = monotonic() + _DYING_SECONDS

    def _try_take(self, who: object, is_exclusive: bool) -> bool:
        with self._lock:
            if self._exclusive not in (None, who):
                return False
            if is_exclusive:
                self._exclusive = who if monotonic() >= self._dying_until else None
                return self._exclusive is who and not self._running
            self._running.add(who)
            return True


TURNS = _Turns()
