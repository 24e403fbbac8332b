"""Caches the map and each Raft group's leader, and owns the pipelines.

Any of its beliefs may be stale. A wrong one costs a refusal or a wait, but never a wrong result.
"""

from __future__ import annotations

import asyncio
import os
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic
from typing import Any, TypeVar

from ._clock import IdClock
from ._cluster_map import CONTROL, ClusterMap
from ._config import Config
from ._connection import DIAL_ERRORS, Connection
from ._detours import Detours
from ._errors import KoreError, NotAttemptedError, Reason, check_process, unavailable
from ._pipeline import Pipeline, describe_frame
from ._seeds import describe_any
from ._shares import Shares
from ._waiting import Signal
from .v1.call_pb2 import CallResponse
from .v1.cluster_pb2 import ClusterDescription, Leadership
from .v1.outcome_pb2 import NotAttempted

T = TypeVar("T")

_SEEDS_PERIOD = 1.0


@dataclass(slots=True, eq=False)
class Node:
    id: int
    suspected_at: float | None = None
    """Set from when the node goes silent or its connection fails, until it responds."""
    pipeline: Pipeline | None = None
    dialing_since: float | None = None
    refreshing_since: float | None = None
    last_asked: float = 0
    search_due: float = float("-inf")
    """When a search for a detour may next begin."""

    def heard(self) -> None:
        self.suspected_at, self.search_due = None, float("-inf")


def group_of(message: Leadership | NotAttempted.NotLeader) -> int:
    return message.partition if message.HasField("partition") else CONTROL


class Router:
    def __init__(self, config: Config, description: ClusterDescription, asked_at: float) -> None:
        self.config = config
        self.loop = asyncio.get_running_loop()
        self.pid = os.getpid()
        self.clock = IdClock()
        self.shares = Shares()
        self.nodes: dict[int, Node] = {}
        self.changed = Signal()
        """Tells a call that waits to look again."""
        self.requested: set[int] = set()
        """The candidates for the monitor's next round of refreshes."""
        self.has_work = Signal()
        """Wakes the monitor."""
        self.is_closed = False
        self._leaders: dict[int, int] = {}
        # The highest term in which each group is known to have had a leader.
        self._terms: dict[int, int] = {}
        # The nodes that have refused the token since any node last accepted it.
        self._refused_by: set[int] = set()
        self._last_failure: Exception | None = None
        self._asking_seeds: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[Any]] = set()
        self._detours = Detours(self)
        self._set_map(ClusterMap(description.map))
        self._apply_description(description, asked_at)

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Starts a task that ends when the client is closed."""
        task = self.loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        if self.is_closed:
            task.cancel()
        return task

    async def close(self) -> None:
        check_process(self.pid)
        self.is_closed = True
        for node in self.nodes.values():
            if node.pipeline:
                node.pipeline.connection.close()
        self.changed.notify()
        # A task that is cancelled before its first step would skip its cleanup.
        await asyncio.sleep(0)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def check_open(self) -> None:
        check_process(self.pid)
        if self.is_closed:
            raise NotAttemptedError(Reason.CLOSED, "the client is closed")

    def leader(self, group: int) -> Node | None:
        """None if the leader is unknown, retired or suspected."""
        node = self.nodes.get(self._leaders.get(group, 0))
        return node if node and node.suspected_at is None else None

    def find_leader(self, group: int) -> Node | None:
        """Requests a refresh if there is no usable leader. It raises if the token has been refused."""
        node = self.leader(group)
        if node is None:
            self.request_refresh(group)
            # One node may be cut off, and not know of a new token.
            if len(self._refused_by) >= max(min(len(self.nodes), 2), 1):
                raise NotAttemptedError(Reason.UNAUTHENTICATED, "the token is missing, wrong or revoked")
        return node

    def choose_follower(self, group: int, leader: int, preferred: int) -> int | None:
        """The leader's preference comes first. It may be a relay, which has no replica."""
        candidates = (preferred, *self.map.replicas(group))
        return next((id for id in candidates if id != leader and self._is_healthy(id)), None)

    def _is_healthy(self, id: int) -> bool:
        return id in self.nodes and self.nodes[id].suspected_at is None

    def redirect(self, sender: int, group: int, hint: int) -> None:
        """Handles `not_leader`. Leaderships tend to move together, so it refreshes from the sender too."""
        if self._leaders.get(group) == sender:
            self._leaders[group] = 0 if hint == sender else hint
            self.request(sender)
            self.changed.notify()

    def suspect(self, id: int) -> None:
        if self._is_healthy(id):
            self.nodes[id].suspected_at = monotonic()
            self.request(id)
            self.changed.notify()

    def request(self, id: int) -> None:
        self.requested.add(id)
        self.has_work.notify()

    def request_refresh(self, group: int) -> None:
        """A caller that still needs a refresh after the next round must ask again."""
        replicas = self.map.replicas(group)
        self.requested.update(replicas if any(map(self._is_healthy, replicas)) else self.nodes)
        # A leader that is leaving the group is no replica, and only its own response ends a suspicion.
        if (leader := self._leaders.get(group, 0)) in self.nodes:
            self.requested.add(leader)
        self.has_work.notify()

    async def refresh_until(self, holds: Callable[[], bool], deadline: float) -> None:
        while not holds():
            self.check_open()
            if monotonic() >= deadline:
                raise self.unavailable()
            self.request_refresh(CONTROL)
            await self.changed.wait(deadline - monotonic())

    def unavailable(self) -> NotAttemptedError:
        """Its detail helps a client that reaches its seed, but not the addresses that nodes advertise."""
        cause = f", and the last connection failed with {self._last_failure!r}" if self._last_failure else ""
        return unavailable("no leader responded in time" + cause)

    def refresh(self, node: Node) -> None:
        """Asks the node to describe the cluster, unless it has been asked and has not responded."""
        node.last_asked = monotonic()
        if node.pipeline is None:
            self.connect(node)
        elif node.refreshing_since is None:
            node.refreshing_since = node.last_asked
            node.pipeline.write(describe_frame(self.map.version))
            self.has_work.notify()

    def ask_seeds_if_lost(self) -> None:
        """If every node of the map is suspected, a seed's name may lead to wherever they have gone."""
        if (not self._asking_seeds or self._asking_seeds.done()) and not any(map(self._is_healthy, self.nodes)):
            self._asking_seeds = self.spawn(self._ask_seeds())

    async def _ask_seeds(self) -> None:
        with suppress(KoreError):
            self._apply_description(*await describe_any(self.config))
            self.changed.notify()
        await asyncio.sleep(_SEEDS_PERIOD)

    def seek_detours(self, now: float) -> None:
        for id in set(self._leaders.values()):
            if (leader := self.nodes.get(id)) and leader.suspected_at is not None:
                self._detours.seek(leader, now)

    def connect(self, node: Node) -> None:
        if node.pipeline is None and node.dialing_since is None and not self.is_closed:
            node.dialing_since = monotonic()
            self.has_work.notify()
            self.spawn(self._connect(node))

    async def dial(self, id: int) -> Connection:
        check_process(self.pid)
        return await self._detours.dial(id)

    async def _connect(self, node: Node) -> None:
        try:
            connection = await self.dial(node.id)
        except DIAL_ERRORS as error:
            self._disconnected(node, error)
            return
        node.pipeline = Pipeline(connection, lambda response: self._learn(node, response))
        node.dialing_since = None
        connection.on_close = lambda: self._disconnected(node, connection.failure)
        if self.is_closed or self.nodes.get(node.id) is not node:
            connection.close()
            return
        self._refused_by.clear()
        self.refresh(node)
        self.changed.notify()

    def _disconnected(self, node: Node, failure: Exception | None) -> None:
        pipeline, self._last_failure = node.pipeline, failure
        node.pipeline = node.dialing_since = node.refreshing_since = None
        node.suspected_at = monotonic()
        if isinstance(failure, KoreError) and failure.reason is Reason.UNAUTHENTICATED:
            self._refused_by.add(node.id)
        if pipeline:
            for correlation_id in list(pipeline.in_flight):
                pipeline.finish(correlation_id, Reason.INTERRUPTED)
        self.changed.notify()

    def _learn(self, sender: Node, response: CallResponse) -> None:
        sender.heard()
        if response.HasField("description"):
            asked_at, sender.refreshing_since, self._last_failure = sender.refreshing_since, None, None
            self._apply_description(response.description, asked_at or 0)
        self.shares.learn(response.leader_updates)
        for update in response.leader_updates.leaders:
            group = group_of(update)
            if update.leader and update.term > self._terms.get(group, 0):
                self._leaders[group], self._terms[group] = update.leader, update.term
                # A node that has just won an election is alive.
                if winner := self.nodes.get(update.leader):
                    winner.suspected_at = None
        self.changed.notify()

    def _apply_description(self, description: ClusterDescription, asked_at: float) -> None:
        if description.cluster != self.map.cluster:
            return
        if description.map.version > self.map.version:
            self._set_map(ClusterMap(description.map))
        if description.HasField("time_ms"):
            self.clock.observe(description.time_ms, asked_at)
        sender = description.node
        for it in description.leaders:
            group, leader = group_of(it), it.leader
            term = self._terms.get(group, 0)
            # A follower's report counts only for a newer term, because it may not know that its leader has
            # died. A node's report about itself counts unless a better candidate is known.
            if leader and it.term > term or leader == sender and self.leader(group) is None:
                self._leaders[group], self._terms[group] = leader, it.term
            elif it.term == term and self._leaders.get(group) == sender:
                self._leaders[group] = leader

    def _set_map(self, new: ClusterMap) -> None:
        self.map = new
        for group, replicas in new.placements.items():
            if replicas:
                self._leaders.setdefault(group, replicas[0])
        old, self.nodes = self.nodes, {id: self.nodes.get(id) or Node(id) for id in new.addresses}
        for id, node in old.items():
            if id not in self.nodes and node.pipeline:
                node.pipeline.connection.close()
