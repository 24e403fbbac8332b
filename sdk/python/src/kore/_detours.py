"""Reaches a leader through another node, which copies the bytes, while the direct link is broken.

No dial waits for the search for such a detour, so a node's death shows as soon as ever.
"""

from __future__ import annotations

import asyncio
import math
import os
import random
from contextlib import suppress
from dataclasses import dataclass, field
from time import monotonic
from typing import TYPE_CHECKING
from weakref import WeakSet

from ._connection import DIAL_ERRORS, PIPELINE_OPENING, Connection, Hop, destination, dial
from ._dialling import first_success
from ._pipeline import describe_frame

if TYPE_CHECKING:
    from ._router import Node, Router

_DETOUR_OPENING = b"\x04detour1"
_CLAIM_OPENING = b"\x05"
_NONCE_BYTES = 16
_REQUEST_TIMEOUT = 10.0

# How long a leader is suspected, and sends nothing, before a search. An election takes less.
_SEARCH_AFTER = 1.0
_SEARCH_PAUSE = 1.0
# A search that is overdue by this much belongs to an earlier outage.
_SEARCH_LAPSE = 3.0
# Searches that find no detour may come this often, after a burst of three. In an overloaded cluster every
# client suspects many leaders.
_VAIN_PERIOD = 10.0
_VAIN_CREDIT = 20.0
_VIAS_PER_SEARCH = 3
_PROBE_TIMEOUT = 3.0
# The least time in which the direct link may show that it works after all.
_DIRECT_TIMEOUT_MIN = 0.5
_RETURN_PERIOD = 5.0


@dataclass(eq=False)
class _Way:
    via: int = 0
    """It is 0 for the direct link."""
    dials: set[asyncio.Timeout] = field(default_factory=set)
    connections: WeakSet[Connection] = field(default_factory=WeakSet)


class Detours:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._ways: dict[int, _Way] = {}
        self._is_searching = False
        self._paid_at = -math.inf

    async def dial(self, id: int) -> Connection:
        """The dial fails, or the connection closes, when the way to the node changes."""
        way = self._ways.setdefault(id, _Way())
        async with asyncio.timeout(None) as limit:
            way.dials.add(limit)
            try:
                connection = await self._dial_by(way.via, id)
            finally:
                way.dials.remove(limit)
        if self._ways[id] is not way:
            connection.close()
            raise ConnectionError("the way to the node has changed")
        way.connections.add(connection)
        return connection

    def seek(self, leader: Node, now: float) -> None:
        """Begins a search if one is due and none is running. Each round calls it for the suspected leaders."""
        due = leader.search_due
        if now - due > _SEARCH_LAPSE:
            leader.search_due = now + _SEARCH_AFTER
        elif now >= due and (self._is_searching or self._paid_at > now + _VAIN_CREDIT):
            # So no leader always takes the next turn.
            leader.search_due = now + random.uniform(0, _SEARCH_AFTER)
        elif now >= due:
            self._is_searching = True
            self._router.spawn(self._search(leader))

    async def _dial_by(self, via: int, id: int) -> Connection:
        map, hop = self._router.map, None
        if via:
            nonce = os.urandom(_NONCE_BYTES)
            await self._exchange(0, via, _DETOUR_OPENING + id.to_bytes(4) + nonce, _REQUEST_TIMEOUT)
            hop = Hop(map.addresses.get(via, ""), _CLAIM_OPENING + nonce)
        return await dial(self._router.config, map.addresses.get(id, ""), destination(map.cluster, id), hop=hop)

    async def _exchange(self, via: int, id: int, request: bytes, limit: float) -> None:
        """Sends a request on a connection of its own, and raises unless the member accepts it in time."""
        async with asyncio.timeout(limit):
            connection = await self._dial_by(via, id)
            try:
                await connection.exchange(request)
            finally:
                connection.close()

    async def _probe(self, via: int, id: int, limit: float = _PROBE_TIMEOUT) -> int:
        await self._exchange(via, id, PIPELINE_OPENING + describe_frame(self._router.map.version), limit)
        return via

    async def _search(self, node: Node) -> None:
        """Takes a detour only if the node answers by it, and then does not answer directly."""
        healthy = [it.id for it in self._router.nodes.values() if it.suspected_at is None and it is not node]
        via, began = 0, monotonic()
        with suppress(*DIAL_ERRORS):
            if vias := random.sample(healthy, min(len(healthy), _VIAS_PER_SEARCH)):
                via = await first_success(vias, lambda it: self._probe(it, node.id))
            if via and node.suspected_at is not None:
                via = await self._probe(0, node.id, max(_DIRECT_TIMEOUT_MIN, 2 * (monotonic() - began)))
        self._is_searching, node.search_due = False, monotonic() + _SEARCH_PAUSE
        if not via or self._ways.setdefault(node.id, _Way()).via or node.suspected_at is None:
            self._paid_at = max(self._paid_at, monotonic()) + _VAIN_PERIOD
        if node.suspected_at is not None:
            self._change_way(node.id, via)

    def _change_way(self, id: int, via: int) -> None:
        """Closes the node's connections, so that its calls and tails all take the new way."""
        old = self._ways.setdefault(id, _Way())
        if old.via == via:
            return
        self._ways[id] = _Way(via)
        for limit in old.dials:
            limit.reschedule(0)
        for connection in list(old.connections):
            connection.close()
        if via:
            self._router.spawn(self._await_direct_link(id, self._ways[id]))

    async def _await_direct_link(self, id: int, detour: _Way) -> None:
        while self._ways[id] is detour and id in self._router.nodes:
            await asyncio.sleep(_RETURN_PERIOD)
            with suppress(*DIAL_ERRORS):
                self._change_way(id, await self._probe(0, id))
