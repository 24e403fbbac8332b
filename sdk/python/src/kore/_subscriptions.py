"""Keeps a reader's partitions subscribed to their leaders, or to the followers that the leaders name.

- A page is accepted only from its partition's current subscription, and only if it begins where the
  previous page ended. So no failover can skip or repeat an event.
- A silent leader may only be slow. It loses a partition only once another node leads it.
"""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from time import monotonic
from typing import Any, NamedTuple

from ._codec import frame, refusal_of
from ._connection import DIAL_ERRORS, TAIL_OPENING, Connection
from ._errors import KoreError, NotAttemptedError, Reason, is_outage, unavailable
from ._requests import Requests
from ._values import Start
from ._waiting import SILENCE_TIMEOUT, STALL_THRESHOLD, Signal
from .v1.cluster_pb2 import StreamInfo
from .v1.stream_pb2 import Page, PartitionStop, Push, ReadPosition, TailRequest

_ASSIGN_PERIOD = 0.01
_SILENCE_CHECK_PERIOD = 0.05
# After this, a subscription has missed a keep-alive, and its partitions move if they have other leaders.
_QUIET_AFTER = 0.15
_DEAD_AFTER = 10.0
# Partitions that move to a node get a new subscription. Beyond this many on one node, they are merged.
_PER_NODE_MAX = 4
# The bound on what is read ahead of the application, but for the last read of each socket.
_QUEUED_BYTES_MAX = 1 << 20
_PAGE_OVERHEAD_BYTES = 256


def read_position(partition: int, start: Start) -> ReadPosition:
    kind: dict[str, Any] = {start.kind: {} if start.kind == "end" else start.value}
    return ReadPosition(partition=partition, **kind)


def tail_opening(stream: StreamInfo, starts: Mapping[int, Start], is_follower: bool) -> bytes:
    request = TailRequest(stream=stream.name, stream_id=stream.id, direct=True, follower_read=is_follower)
    # The field's name is a keyword in Python.
    getattr(request, "from").extend(read_position(partition, start) for partition, start in starts.items())
    return TAIL_OPENING + frame(request.SerializeToString())


class _Server(NamedTuple):
    node: int
    is_follower: bool


@dataclass(eq=False)
class _Subscription:
    server: _Server
    partitions: set[int]
    opened_at: float = field(default_factory=monotonic)
    dialing: asyncio.Task[None] | None = None
    connection: Connection | None = None
    is_silent: bool = False


class Subscriptions:
    def __init__(
        self,
        requests: Requests,
        stream: StreamInfo,
        starts: Mapping[int, Start],
        ready: Signal,
        is_whole: bool = False,
        may_be_stale: bool = False,
    ) -> None:
        """`ready` is notified when `take` may have something new. With `is_whole`, new partitions are read too."""
        self._is_whole = is_whole
        # The stream is from a map that the control group did not confirm, and has given no page yet.
        self._may_be_stale = may_be_stale
        self._requests, self._router, self._stream, self._ready = requests, requests.router, stream, ready
        # A partition is in `_offsets` once its start has been resolved.
        self._starts = dict(starts)
        self._offsets = {partition: it.value for partition, it in starts.items() if it.kind == "offset"}
        self._open: set[_Subscription] = set()
        self._served_by: dict[int, _Subscription] = {}
        # The node to try next for a partition, in place of its leader.
        self._followers: dict[int, int] = {}
        self._pages: list[Page] = []
        self._queued_bytes = 0
        self._is_paused = False
        # Silence before this does not count, because this process was stalled or was not reading.
        self._listening_since = 0.0
        self._is_stream_in_doubt = False
        self._has_moved = Signal()
        self._error: KoreError | None = None
        self._task = self._router.spawn(self._run())

    def take(self) -> list[Page]:
        """Returns all the pages that have arrived. If there are none, it raises any error."""
        pages, self._pages, self._queued_bytes = self._pages, [], 0
        if self._is_paused:
            self._set_paused(False)
        if not pages:
            self._router.check_open()
            if self._error:
                raise self._error
        return pages

    def close(self) -> None:
        self._pages.clear()
        self._end(NotAttemptedError(Reason.CLOSED, "the reader is closed"))

    def _end(self, error: KoreError) -> None:
        self._error = self._error or error
        self._task.cancel()
        for subscription in list(self._open):
            self._drop(subscription)
        self._ready.notify()

    async def _run(self) -> None:
        try:
            while True:
                if self._is_stream_in_doubt:
                    await self._check_stream()
                is_settled = self._assign()
                due = monotonic() + _SILENCE_CHECK_PERIOD
                if is_settled:
                    await self._has_moved.wait(_SILENCE_CHECK_PERIOD - _ASSIGN_PERIOD)
                await asyncio.sleep(_ASSIGN_PERIOD)
                if monotonic() - due > STALL_THRESHOLD:
                    self._listening_since = monotonic()
        except KoreError as error:
            self._end(error)
        finally:
            self._end(NotAttemptedError(Reason.CLOSED, "the reader has stopped"))

    async def _check_stream(self) -> None:
        """Either the stream has been dropped, or a node's map does not have it yet."""
        self._is_stream_in_doubt = False
        try:
            latest = await self._requests.latest_map(self._requests.timeout)
        except KoreError as error:
            if is_outage(error):
                return
            raise
        if latest.stream(self._stream.name).id != self._stream.id:
            # The name may have been another stream's since before the tail was opened.
            if self._may_be_stale:
                raise unavailable("the tail was opened by a stale map")
            raise NotAttemptedError(Reason.UNKNOWN_STREAM, self._stream.name)

    def _assign(self) -> bool:
        """Subscribes each partition that needs it. Returns whether all have a live subscription."""
        wanting: list[int] = []
        for subscription in [] if self._is_paused else list(self._open):
            connection = subscription.connection
            heard = connection.last_heard if connection else subscription.opened_at
            silence = monotonic() - max(heard, self._listening_since)
            if silence >= SILENCE_TIMEOUT and not subscription.is_silent:
                self._router.suspect(subscription.server.node)
            subscription.is_silent = silence >= SILENCE_TIMEOUT
            if silence >= (SILENCE_TIMEOUT if subscription.server.is_follower else _DEAD_AFTER):
                self._drop(subscription)
            elif silence >= _QUIET_AFTER and not subscription.server.is_follower:
                wanting += subscription.partitions
        if len(self._served_by) < len(self._starts):
            wanting += self._starts.keys() - self._served_by.keys()
        arrivals: defaultdict[_Server, set[int]] = defaultdict(set)
        for partition in wanting:
            current = self._served_by.get(partition)
            if follower := self._followers.pop(partition, None):
                arrivals[_Server(follower, True)].add(partition)
            elif (leader := self._router.find_leader(self._group(partition))) is None:
                continue
            elif current is None or current.server.node != leader.id:
                arrivals[_Server(leader.id, False)].add(partition)
            elif current.is_silent:
                self._router.request_refresh(self._group(partition))
        for server, partitions in arrivals.items():
            self._subscribe(server, partitions)
        return not wanting

    def _subscribe(self, server: _Server, partitions: set[int]) -> None:
        siblings = [it for it in self._open if it.server == server]
        if len(siblings) >= _PER_NODE_MAX:
            partitions = partitions.union(*(it.partitions for it in siblings))
        subscription = _Subscription(server, partitions)
        for partition in partitions:
            self._release(partition)
            self._served_by[partition] = subscription
        self._open.add(subscription)
        subscription.dialing = self._router.spawn(self._connect(subscription))

    async def _connect(self, subscription: _Subscription) -> None:
        try:
            connection = await self._router.dial(subscription.server.node)
        except DIAL_ERRORS:
            self._lost(subscription)
            return
        if subscription not in self._open:
            connection.close()
            return
        subscription.connection = connection
        connection.on_frame = lambda message: self._receive(subscription, Push.FromString(message))
        connection.on_close = lambda: self._lost(subscription)
        starts = {
            it: Start.at_offset(self._offsets[it]) if it in self._offsets else self._starts[it]
            for it in subscription.partitions
        }
        connection.transport.write(tail_opening(self._stream, starts, subscription.server.is_follower))
        if self._is_paused:
            connection.transport.pause_reading()

    def _receive(self, subscription: _Subscription, push: Push) -> None:
        if self._is_whole:
            for partition in range(len(self._starts), push.partitions):
                self._starts[partition], self._offsets[partition] = Start.at_offset(0), 0
                self._has_moved.notify()
        for page in push.pages:
            partition, first, next = page.partition, page.first_offset, page.next_offset
            if partition not in subscription.partitions:
                continue
            if self._offsets.get(partition, first) != first or next < first:
                self._drop(subscription)
                continue
            self._offsets[partition] = next
            self._may_be_stale = False
            self._pages.append(page)
            self._queued_bytes += len(page.batches) + _PAGE_OVERHEAD_BYTES
        if self._pages:
            self._ready.notify()
        if self._queued_bytes >= _QUEUED_BYTES_MAX and not self._is_paused:
            self._set_paused(True)
        for stop in push.stops:
            if stop.partition in subscription.partitions:
                self._stop(subscription.server, stop)

    def _stop(self, server: _Server, stop: PartitionStop) -> None:
        refusal, group = refusal_of(stop.reason), self._group(stop.partition)
        self._release(stop.partition)
        if refusal.reason is Reason.BUSY and not server.is_follower:
            if follower := self._router.choose_follower(group, server.node, stop.preferred_follower):
                self._followers[stop.partition] = follower
        elif refusal.reason is Reason.NOT_LEADER:
            self._router.redirect(server.node, group, stop.reason.not_leader.leader)
        elif refusal.reason is Reason.UNKNOWN_STREAM:
            self._is_stream_in_doubt = True
        # A node's map may not have a new partition yet.
        elif not refusal.retryable and refusal.reason is not Reason.UNKNOWN_PARTITION:
            self._end(refusal)

    def _set_paused(self, is_paused: bool) -> None:
        self._is_paused, self._listening_since = is_paused, monotonic()
        for connection in [it.connection for it in self._open if it.connection]:
            if is_paused:
                connection.transport.pause_reading()
            else:
                connection.transport.resume_reading()

    def _lost(self, subscription: _Subscription) -> None:
        if subscription in self._open:
            self._router.suspect(subscription.server.node)
            self._drop(subscription)

    def _drop(self, subscription: _Subscription) -> None:
        for partition in list(subscription.partitions):
            self._release(partition)

    def _release(self, partition: int) -> None:
        """Takes a partition from its subscription, and ends a subscription that has no other."""
        if subscription := self._served_by.pop(partition, None):
            self._has_moved.notify()
            subscription.partitions.remove(partition)
            if not subscription.partitions:
                self._open.remove(subscription)
                if subscription.connection:
                    subscription.connection.close()
                elif subscription.dialing:
                    subscription.dialing.cancel()

    def _group(self, partition: int) -> int:
        return (self._stream.first + partition) % self._router.map.partitions
