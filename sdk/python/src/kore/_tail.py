"""Reads a stream without a group."""

from __future__ import annotations

from collections import deque
from collections.abc import AsyncIterator, Mapping
from time import monotonic
from typing import Self

from ._errors import DamagedPageError, check_process, unavailable
from ._records import decode_page
from ._requests import Requests
from ._subscriptions import Subscriptions
from ._values import Duration, Record, Start, to_seconds
from ._waiting import Signal, gather
from .v1.cluster_pb2 import StreamInfo


class AsyncTail:
    """Reads events as they commit. It follows failovers, and resumes at exactly the next offset.

    Order holds within a partition, and not between them. Use it from one task at a time.
    """

    def __init__(
        self,
        requests: Requests,
        stream: StreamInfo,
        starts: Mapping[int, Start],
        ready: Signal | None = None,
        is_whole: bool = False,
        may_be_stale: bool = False,
    ) -> None:
        self._pid = requests.router.pid
        self._ready = ready or Signal()
        self._subscriptions = Subscriptions(requests, stream, starts, self._ready, is_whole, may_be_stale)
        self._damage: DamagedPageError | None = None
        # Where each partition's pages have ended. That is past its last record if compaction has removed the rest.
        self._ends: dict[int, int] = {}
        # What a loop has polled and not yet yielded. The next loop or poll begins with it.
        self._rest: deque[Record] = deque()

    async def poll(self, timeout: Duration | None = None) -> list[Record]:
        """Waits for events through any outage, and returns those that have arrived, or none at the timeout.

        Cancelling it loses no event. An error ends the tail. After a retryable one, open another.
        """
        deadline = None if timeout is None else monotonic() + to_seconds(timeout)
        records = self._take()
        while not records:
            # Even a timeout of 0 waits once, so that a loop of such polls lets the sockets be read.
            await self._ready.wait(None if deadline is None else deadline - monotonic())
            records = self._take()
            if deadline is not None and monotonic() >= deadline:
                break
        return records

    def _take(self) -> list[Record]:
        check_process(self._pid)
        records = list(self._rest)
        self._rest.clear()
        if self._damage is None:
            try:
                # Pages without events must not hide an error, because nothing would wake the poll again.
                while not records and (pages := self._subscriptions.take()):
                    for page in pages:
                        records += decode_page(page)
                        if page.next_offset > page.first_offset:
                            self._ends[page.partition] = page.next_offset
            except DamagedPageError as damage:
                self._damage = damage
                self.close()
        if self._damage and not records:
            raise self._damage
        return records

    def close(self) -> None:
        check_process(self._pid)
        self._subscriptions.close()

    async def __aiter__(self) -> AsyncIterator[Record]:
        """After a `break`, the next loop or poll goes on from the next event."""
        while True:
            self._rest.extend(await self.poll())
            while self._rest:
                yield self._rest.popleft()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


async def resolve_ends(requests: Requests, stream: str, starts: Mapping[int, Start]) -> dict[int, Start]:
    """Replaces each end with its offset, so that no later event can be missed."""
    ends = [partition for partition, start in starts.items() if start.kind == "end"]
    offsets = await gather(requests.end_offset(stream, it) for it in ends)
    return {**starts, **dict(zip(ends, map(Start.at_offset, offsets), strict=True))}


async def resolve_offsets(requests: Requests, stream: StreamInfo, starts: Mapping[int, Start]) -> dict[int, int]:
    """Turns starts into offsets, of which none is past its end. A time is resolved by its partition's first page."""
    deadline = monotonic() + requests.timeout
    timeless = {p: it for p, it in starts.items() if it.kind in ("offset", "end")}
    ends = await resolve_ends(requests, stream.name, dict.fromkeys(timeless, Start.END))
    offsets = {p: ends[p].value if it.kind == "end" else min(it.value, ends[p].value) for p, it in timeless.items()}
    ready = Signal()
    times = Subscriptions(requests, stream, {p: it for p, it in starts.items() if p not in offsets}, ready)
    try:
        while len(offsets) < len(starts):
            if monotonic() >= deadline:
                raise unavailable("no leader responded in time")
            await ready.wait(deadline - monotonic())
            for page in times.take():
                offsets.setdefault(page.partition, page.first_offset)
    finally:
        times.close()
    return offsets
