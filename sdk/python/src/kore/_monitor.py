"""Times out calls, detects silent nodes, and refreshes the leaders.

A call in flight has no timer of its own. Refreshes go in rounds, whose rate does not depend on how many
calls wait. The monitor sleeps while the client has nothing in flight.
"""

from __future__ import annotations

import asyncio
import random
from time import monotonic

from ._errors import Reason
from ._pipeline import Pipeline
from ._router import Node, Router
from ._waiting import SILENCE_TIMEOUT, STALL_THRESHOLD, backoff

_REVIEW_PERIOD = 0.02
# When to check that a node that is slow, but not silent, still leads.
_OVERDUE_AFTER = 1.0
# A connection that has a refresh in flight, and gives no byte for this long, is closed as dead.
_REFRESH_TIMEOUT = 2.0
# Keeps an idle client from outliving every node that it knows.
_IDLE_REFRESH_PERIOD = 30.0
_FIRST_ROUND = 2
_BACKOFF_RESET_AFTER = 0.5


class Monitor:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._round = _FIRST_ROUND
        self._next_round = monotonic() - _BACKOFF_RESET_AFTER
        # When the last stall ended. Silence before it does not count against a node.
        self._awake_since = 0.0

    async def run(self) -> None:
        while True:
            if not self._review(monotonic()):
                await self._router.has_work.wait(self._next_round + _IDLE_REFRESH_PERIOD - monotonic())
            due = monotonic() + _REVIEW_PERIOD
            await asyncio.sleep(_REVIEW_PERIOD)
            if monotonic() - due > STALL_THRESHOLD:
                self._awake_since = monotonic()

    def _review(self, now: float) -> bool:
        """Returns whether there is more to watch."""
        router, is_busy = self._router, False

        def has_lasted(since: float | None, limit: float) -> bool:
            return since is not None and now - max(since, self._awake_since) >= limit

        for node in router.nodes.values():
            silent_since = node.dialing_since
            if pipeline := node.pipeline:
                if node.suspected_at is not None and pipeline.connection.last_heard > node.suspected_at:
                    node.heard()
                    router.changed.notify()
                silent_since = pipeline.silent_since()
                self._review_calls(node, pipeline, now)
                is_busy = is_busy or bool(pipeline.in_flight) or pipeline.is_full()
                is_silent = has_lasted(pipeline.connection.last_heard, _REFRESH_TIMEOUT)
                if is_silent and has_lasted(node.refreshing_since, _REFRESH_TIMEOUT):
                    pipeline.connection.close(TimeoutError("the node did not respond"))
            if has_lasted(silent_since, SILENCE_TIMEOUT):
                router.suspect(node.id)
            is_busy = is_busy or node.dialing_since is not None or node.refreshing_since is not None
        if now - self._next_round >= _IDLE_REFRESH_PERIOD:
            router.requested.update(router.nodes)
        is_busy = is_busy or bool(router.requested)
        if router.requested and now >= self._next_round:
            self._refresh_round(now)
        return is_busy

    def _review_calls(self, node: Node, pipeline: Pipeline, now: float) -> None:
        """Gives up the copies that have timed out or have another leader. Slowness alone is no reason."""
        for correlation_id, attempt in list(pipeline.in_flight.items()):
            if now >= attempt.deadline:
                pipeline.finish(correlation_id, Reason.TIMED_OUT)
            elif attempt.group is None:
                continue
            elif (leader := self._router.leader(attempt.group)) is not None and leader is not node:
                pipeline.finish(correlation_id, Reason.INTERRUPTED)
            elif leader is None or now - attempt.due >= _OVERDUE_AFTER:
                self._router.request_refresh(attempt.group)

    def _refresh_round(self, now: float) -> None:
        """Asks one healthy node for the leaders, and every requested suspect to see if it is back."""
        router = self._router
        self._round = _FIRST_ROUND if now > self._next_round + _BACKOFF_RESET_AFTER else self._round + 1
        self._next_round = now + backoff(self._round)
        idle = [
            node
            for id in router.requested
            if (node := router.nodes.get(id)) and node.dialing_since is None and node.refreshing_since is None
        ]
        router.requested.clear()
        # Ties are broken at random, so that not every client asks the same node first.
        healthy = [node for node in idle if node.suspected_at is None]
        stalest = min(healthy, key=lambda node: (node.last_asked, random.random()), default=None)
        for node in idle:
            if node is stalest or node.suspected_at is not None:
                router.refresh(node)
        router.ask_seeds_if_lost()
        router.seek_detours(now)
        router.changed.notify()
