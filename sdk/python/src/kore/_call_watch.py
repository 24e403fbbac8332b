"""Tells a processor whether Kore left a call unanswered while its handler ran.

A handler that puts its own timeout on a call fails with an error that says nothing of Kore. An unfinished call
alone shows no outage, because a handler may always fail in the middle of one. So such a call is judged by its
answer, which must be to its first copy, and prompt.
"""

from __future__ import annotations

import asyncio
from time import monotonic

_PROMPT = 0.5
_CHECK_PERIOD = 0.005


class CallWatch:
    """Covers all the calls that a client starts while it is entered, from any task or thread."""

    def __init__(self, open_watches: set[CallWatch]) -> None:
        self._open_watches = open_watches
        self._unanswered = 0

    def __enter__(self) -> None:
        self._open_watches.add(self)

    def __exit__(self, *_: object) -> None:
        self._open_watches.remove(self)

    def note_call(self) -> None:
        self._unanswered += 1

    def note_answer(self, began: float, copies: int, is_abandoned: bool) -> None:
        if (self in self._open_watches and not is_abandoned) or (copies <= 1 and monotonic() - began < _PROMPT):
            self._unanswered -= 1

    async def has_seen_outage(self) -> bool:
        """Waits for the answers that may still be prompt."""
        deadline = monotonic() + _PROMPT
        while self._unanswered:
            if monotonic() >= deadline:
                return True
            await asyncio.sleep(_CHECK_PERIOD)
        return False
