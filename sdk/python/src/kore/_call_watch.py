"""Tells a processor whether Kore left a call unanswered while its handler ran.

A handler that puts its own timeout on a call fails with an error that says nothing of Kore. An unfinished call
alone shows no outage, because a handler may always fail in the middle of one. So such a call is judged by its
answer, which must be to its first copy, and prompt.
"""

from __future__ import annotations

import asyncio
import threading
from contextvars import ContextVar
from time import monotonic

_PROMPT = 0.5
_CHECK_PERIOD = 0.005

own_watch: ContextVar[CallWatch | None] = ContextVar("kore.own_watch", default=None)
"""The watch of the handler in whose context the code runs."""


def watches_of_call(open_watches: set[CallWatch]) -> tuple[CallWatch, ...]:
    """The watches of a call that starts now, on a client with these open watches."""
    own = own_watch.get()
    return tuple(open_watches | {own} if own and own.is_open() else open_watches)


class CallWatch:
    """Covers the calls in its context on any client, and all that the processor's client starts while it is entered.

    The second kind count because a handler may wait for a task or thread that does not have its context.
    """

    def __init__(self, open_watches: set[CallWatch]) -> None:
        self._open_watches = open_watches
        self._unanswered = 0
        # Another client may run on another thread.
        self._lock = threading.Lock()

    def __enter__(self) -> None:
        self._open_watches.add(self)
        self._outer = own_watch.get()
        own_watch.set(self)

    def __exit__(self, *_: object) -> None:
        self._open_watches.remove(self)
        own_watch.set(self._outer)

    def is_open(self) -> bool:
        return self in self._open_watches

    def note_call(self) -> None:
        with self._lock:
            self._unanswered += 1

    def note_answer(self, began: float, copies: int, is_abandoned: bool) -> None:
        if (self.is_open() and not is_abandoned) or (copies <= 1 and monotonic() - began < _PROMPT):
            with self._lock:
                self._unanswered -= 1

    async def has_seen_outage(self) -> bool:
        """Waits for the answers that may still be prompt."""
        deadline = monotonic() + _PROMPT
        while self._unanswered:
            if monotonic() >= deadline:
                return True
            await asyncio.sleep(_CHECK_PERIOD)
        return False
