"""Backoff, the retry budget, and the ways in which this library's tasks wait."""

from __future__ import annotations

import asyncio
import random
from collections.abc import Coroutine, Iterable
from typing import Any, TypeVar

T = TypeVar("T")

# A node is suspected if a response is due and it sends nothing for this long.
SILENCE_TIMEOUT = 0.4
# A timer that is this late shows that the process stalled, and may have unread responses.
STALL_THRESHOLD = 0.1


def backoff(round: int) -> float:
    """Half of it is jitter, so that clients do not retry together."""
    return min(0.01 * (1 << min(max(round, 0), 8)), 0.2) * random.uniform(0.5, 1)


class RetryBudget:
    """Limits retries to a tenth of all calls, after a burst of 50."""

    def __init__(self) -> None:
        self._tokens = 500

    def earn(self) -> None:
        if self._tokens < 500:
            self._tokens += 1

    def spend(self) -> bool:
        if self._tokens < 10:
            return False
        self._tokens -= 10
        return True


class Signal:
    """Wakes the tasks that are waiting now. Each must look again at what it waits for."""

    def __init__(self) -> None:
        self._waiters: set[asyncio.Future[None]] = set()

    def notify(self) -> None:
        for waiter in self._waiters:
            wake(waiter)

    async def wait(self, limit: float | None = None) -> None:
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        timer = None if limit is None else loop.call_later(limit, wake, waiter)
        self._waiters.add(waiter)
        try:
            await waiter
        finally:
            self._waiters.discard(waiter)
            if timer:
                timer.cancel()


def wake(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


async def gather(calls: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Like `asyncio.gather`, but the first failure cancels the rest."""
    tasks = [asyncio.create_task(call) for call in calls]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
