"""The asyncio client."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, suppress
from time import monotonic
from typing import NoReturn, Self, Unpack

from ._batch import Batch, Headers, set_key
from ._codec import read_of
from ._config import Config, GroupConfig, RetryPolicy
from ._consumer import AsyncConsumer
from ._dialling import resolve_all
from ._errors import KoreError, NotAttemptedError, Reason, check_process, is_outage, unexpected_response
from ._monitor import Monitor
from ._processor import AsyncHandler, Processor
from ._requests import Requests
from ._router import Router
from ._scan import (
    FilterOptions,
    KeyOptions,
    Predicate,
    RowOptions,
    Totals,
    entries_of,
    predicate_messages,
    scan_message,
    totals_of,
)
from ._seeds import describe_any
from ._session import log
from ._tail import AsyncTail, resolve_ends
from ._update import Update
from ._values import (
    Data,
    Duration,
    Entry,
    EventOffset,
    GeneratedId,
    Key,
    Page,
    Receipt,
    RequestId,
    Row,
    Start,
    TableSize,
    to_millis,
)
from ._waiting import SILENCE_TIMEOUT
from .v1.call_pb2 import Call
from .v1.cluster_pb2 import AlterClusterRequest, Index, Retention
from .v1.scan_pb2 import Scan, ScanPage

DEFAULT_RETENTION = 7 * 24 * 3600.0
_FOR_EVER = 100 * 365 * 24 * 3600.0
_JOIN_RETRY_DELAY = 0.2


class AsyncClient:
    """A connection to a cluster, for the tasks of one event loop. One is enough for a process.

    Connect after any fork. In a child, each use of the client, its tails or its consumers raises `RuntimeError`.
    """

    def __init__(self, router: Router) -> None:
        """Use `connect`."""
        self._router = router
        self._own_requests = Requests(router)

    @property
    def _requests(self) -> Requests:
        check_process(self._router.pid)
        return self._own_requests

    @classmethod
    async def connect(cls, config: Config | None = None) -> Self:
        """Gets the cluster's map from any one of the servers. The default is `Config.from_env()`."""
        config = config or Config.from_env()
        router = Router(config, *await describe_any(config))
        await resolve_all(router.map.addresses.values())
        router.spawn(Monitor(router).run())
        return cls(router)

    async def close(self) -> None:
        """Ends the client's connections, tails and calls. Leave any consumer groups first."""
        await self._router.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def commit(self, batch: Batch, *, id: RequestId | None = None) -> Receipt:
        """Applies the batch atomically and at most once. It returns only if the batch committed.

        Otherwise it raises `AbortedError`, `NotAttemptedError` or `UnknownOutcomeError`. Without an `id`, each
        call generates one. Cancelling the task stops the wait, but not a batch that has been sent.
        """
        return await self._requests.commit(batch, id)

    async def update(
        self, keys: Sequence[Key], decide: Callable[[list[Row | None]], Batch | Awaitable[Batch]]
    ) -> Receipt:
        """A read-modify-write. It reads the keys at one instant, and commits the batch that `decide` makes of them.

        If one of them has changed, it starts again, until the client's timeout, which covers the whole call. Any other
        abort is raised only if the rows are still current. What `decide` raises is raised.
        """
        update = Update(self._requests, keys)
        while True:
            decided = decide(await update.read())
            if receipt := await update.commit(decided if isinstance(decided, Batch) else await decided):
                return receipt

    def generate_id(self, batch: Batch) -> GeneratedId:
        """A new ID, for a caller that wants to record it before it commits."""
        return self._requests.generate_id(batch._message)

    async def inspect(self, id: RequestId) -> Receipt:
        """Answers "did this batch commit?", and changes nothing.

        It returns the receipt, or raises `AbortedError`, or else `UnknownOutcomeError`: with `NO_OUTCOME` if a
        copy may still arrive, with `TOO_OLD` if the ID is forgotten, or with why the lookup failed.
        """
        return await self._requests.look_up(id, cancel=False)

    async def cancel(self, id: RequestId) -> Receipt:
        """Like `inspect`, but final: an ID with no outcome is aborted as `CANCELLED`, and can never commit.

        A chosen ID needs the `first_sent` and `keep` that its batch was sent with.
        """
        return await self._requests.look_up(id, cancel=True)

    async def get(self, key: Key) -> Row | None:
        """Reads one key, linearizably. To read several at one instant, commit a batch of reads."""
        call = Call()
        message = call.get
        set_key(message, key)
        response = await self._requests.call(call, lambda map: map.group_of_key(message))
        if not response.HasField("read"):
            raise unexpected_response()
        return read_of(response.read)

    async def put(self, key: Key, value: Data, *, ttl: Duration | None = None) -> int:
        """Sets one key, and returns its new version."""
        version = (await self.commit(Batch().put(key, value, ttl=ttl))).writes[0].version
        assert version is not None, "a put has a version"
        return version

    async def delete(self, key: Key) -> None:
        await self.commit(Batch().delete(key))

    async def append(
        self,
        stream: str,
        value: Data | None,
        *,
        key: Data | None = None,
        headers: Headers = (),
        partition: int | None = None,
    ) -> EventOffset:
        """Publishes one event."""
        batch = Batch().append(stream, value, key=key, headers=headers, partition=partition)
        return (await self.commit(batch)).events[0]

    async def end_offset(self, stream: str, partition: int) -> int:
        """The offset that the partition's next event will get. It is linearizable."""
        return await self._requests.end_offset(stream, partition)

    async def scan(self, table: str, prefix: Data = b"", **options: Unpack[RowOptions]) -> AsyncIterator[Entry]:
        """Yields the rows whose keys have the prefix, as of one instant.

        `from_key` is the lowest key, and `to_key` is above the highest, even with `reverse`. The rows are in key order
        with any of those three or a routing key, or if the table is ordered.

        The snapshot lasts for `lease` while no page of up to 1,000 rows is read: from 10 seconds to 10 minutes, and
        by default one minute. If it is lost, the scan fails with `Reason.SNAPSHOT_EXPIRED`. A `live` scan reads each
        row as it then is. It may show one write of a batch and not another, but it never expires.

        The nodes keep only the rows whose JSON values meet all of `where`. With `select`, each value is replaced by
        a JSON object with only the fields at those JSON Pointers. With `index`, that secondary index finds the rows.
        They are then in its order, and only each page is of one instant.
        """
        async for entries in self._scan_entries(scan_message(table, prefix, **options)):
            for entry in entries:
                yield entry

    async def scan_page(
        self, table: str, prefix: Data = b"", *, limit: int, cursor: str | None = None, **options: Unpack[RowOptions]
    ) -> Page:
        """Returns up to `limit` rows in key order. To go on, pass the same arguments and the page's cursor.

        A page of an index is in its order, and may be short though it is not the last.
        """
        if limit < 1:
            raise ValueError("a page's limit must be at least 1")
        entries: list[Entry] = []
        scan = scan_message(table, prefix, **options)
        scan.span, scan.continuation = Scan.SPAN_TABLE, cursor or ""
        while True:
            scan.limit = limit - len(entries)
            async with aclosing(self._scan_pages(scan)) as pages:
                page = await anext(pages)
            entries += entries_of(table, page)
            scan.continuation = page.continuation
            if page.done or len(entries) >= limit or scan.query.index:
                return Page(entries, page.continuation or None)

    async def count(self, table: str, prefix: Data = b"", **options: Unpack[KeyOptions]) -> TableSize:
        """Counts the rows that `scan` would yield, and what they take on one replica."""
        rows = stored_bytes = 0
        scan = scan_message(table, prefix, **options)
        scan.detail = Scan.DETAIL_COUNT
        async for page in self._scan_pages(scan):
            rows, stored_bytes = rows + page.count, stored_bytes + page.stored_bytes
        return TableSize(rows, stored_bytes)

    async def totals(
        self, table: str, prefix: Data = b"", *, sums: Sequence[str] = (), **options: Unpack[FilterOptions]
    ) -> Totals:
        """Counts the rows that `scan` would yield, and adds up the fields at these JSON Pointers, on the nodes."""
        scan = scan_message(table, prefix, **options)
        scan.detail = Scan.DETAIL_TOTALS
        scan.query.SetInParent()
        scan.query.sums.extend(sums)
        *_, last = [page async for page in self._scan_pages(scan)]
        if not last.HasField("totals"):
            raise unexpected_response()
        return totals_of(last.totals)

    async def tail(self, stream: str, start: Start | Mapping[int, Start] = Start.OLDEST) -> AsyncTail:
        """Reads all the stream's partitions and any that it gains, or the given ones, each from its own start.

        Opening a tail of all partitions needs the control group, unless the start is `Start.OLDEST`.
        """
        if not isinstance(start, Start):
            info, may_be_stale = await self._requests.stream_with(stream, max(start, default=0))
        elif start == Start.OLDEST:
            info, may_be_stale = await self._requests.stream_with(stream, 0)
        else:
            # A partition that a stale map lacks would be taken for a new one, and read from its first event.
            info, may_be_stale = (await self._requests.latest_map(self._requests.timeout)).stream(stream), False
        starts = dict.fromkeys(range(info.partitions), start) if isinstance(start, Start) else start
        if not starts or not all(0 <= it < info.partitions for it in starts):
            raise NotAttemptedError(Reason.UNKNOWN_PARTITION, f"{stream} has {info.partitions} partitions")
        starts = await resolve_ends(self._requests, stream, starts)
        return AsyncTail(self._requests, info, starts, is_whole=isinstance(start, Start), may_be_stale=may_be_stale)

    async def join(self, config: GroupConfig) -> AsyncConsumer:
        """Joins a consumer group."""
        return await AsyncConsumer._join(self._requests, config)

    async def process(self, config: GroupConfig, policy: RetryPolicy, handler: AsyncHandler) -> NoReturn:
        """Joins a group, and processes each of its events exactly once until the task is cancelled.

        The handler turns events into the batch of their effects. It may see an event many times, and only
        what it puts in the batch happens exactly once. If it raises or its batch is aborted, each half of the
        events is tried by itself, until the event at fault is found. That event holds up only its own
        partition, and is retried until it succeeds or the handler raises `DeadLetter`. The handler can judge
        that by the record's `attempt` and `last_error`.

        An error that every event would meet, such as a missing table or right, is raised.
        """
        if policy.dead_letters == config.stream or config.auto_commit is not None:
            raise ValueError("a processor needs another stream for its dead letters, and no auto_commit")
        async with await self._join_through_outage(config, policy) as consumer:
            await Processor(consumer, policy, handler, self._keep_dead_letters).run()

    async def _join_through_outage(self, config: GroupConfig, policy: RetryPolicy) -> AsyncConsumer:
        while True:
            try:
                await self._keep_dead_letters(policy.dead_letters)
                return await self.join(config)
            except KoreError as error:
                if not is_outage(error):
                    raise
                log.warning("a processor could not yet join group %s: %s", config.group, error)
            await asyncio.sleep(_JOIN_RETRY_DELAY)

    async def _keep_dead_letters(self, name: str) -> None:
        """Makes a stream that has the default retention keep its events for ever."""
        stream, default_ms = await self._requests.stream(name), to_millis(DEFAULT_RETENTION)
        if stream.retention.age_ms != default_ms:
            return
        alter = AlterClusterRequest.AlterStream(name=name, retention=stream.retention, if_revision=stream.revision)
        alter.retention.age_ms = to_millis(_FOR_EVER)
        try:
            await self._alter(AlterClusterRequest(alter_stream=alter))
        except NotAttemptedError as error:
            if error.retryable:
                raise
            # Another member may have been first, which no cached map is sure to show.
            if (await self._requests.latest_map(self._requests.timeout)).stream(name).retention.age_ms == default_ms:
                remedy = f"run `kore stream alter {name} --retention forever`, which this client could not do"
                detail = f"dead letters would expire after 7 days: {remedy}: {error}"
                raise NotAttemptedError(Reason.MALFORMED, detail) from error

    async def committed_offsets(self, group: str, stream: str) -> dict[int, int]:
        """A group's committed offset in each partition of the stream that has one."""
        return await self._requests.committed_offsets(group, stream)

    async def create_table(self, name: str, *, exist_ok: bool = False, ordered: bool = False) -> None:
        """An `ordered` table keeps its keys in order, so that a scan of any range is quick."""
        request = AlterClusterRequest(create_table=name)
        if ordered:
            request.create_ordered_table.table = name
        await self._alter(request, exist_ok)

    async def create_table_with_changes(
        self, name: str, stream: str, *, retention: Duration = DEFAULT_RETENTION
    ) -> None:
        """Also creates a stream that gets an event for each write and expiry. See `Change.parse`."""
        create = AlterClusterRequest.CreateTableWithChanges(
            table=name, stream=stream, retention=Retention(age_ms=to_millis(retention))
        )
        await self._alter(AlterClusterRequest(create_table_with_changes=create))

    async def create_stream(
        self,
        name: str,
        *,
        partitions: int | None = None,
        retention: Duration = DEFAULT_RETENTION,
        retention_bytes: int | None = None,
        exist_ok: bool = False,
    ) -> None:
        """By default it has the cluster's number of partitions. `retention_bytes` is for each of them."""
        kept = Retention(age_ms=to_millis(retention), bytes=retention_bytes)
        create = AlterClusterRequest.CreateStream(name=name, partitions=partitions, retention=kept)
        await self._alter(AlterClusterRequest(create_stream=create), exist_ok)

    async def create_index(
        self, table: str, name: str, *, on: Sequence[str], where: Sequence[Predicate] = (), exist_ok: bool = False
    ) -> None:
        """Defines a secondary index on the fields at these JSON Pointers. Look-ups wait until it is built."""
        index = Index(name=name, fields=on, filter=predicate_messages(where))
        create = AlterClusterRequest.CreateIndex(table=table, index=index)
        await self._alter(AlterClusterRequest(create_index=create), exist_ok)

    async def drop_index(self, table: str, name: str) -> None:
        await self._alter(AlterClusterRequest(drop_index=AlterClusterRequest.DropIndex(table=table, name=name)))

    async def drop_table(self, name: str) -> None:
        await self._alter(AlterClusterRequest(drop_table=name))

    async def drop_stream(self, name: str) -> None:
        await self._alter(AlterClusterRequest(drop_stream=name))

    async def partitions(self, stream: str) -> int:
        """How many partitions the stream has. It needs the control group."""
        return (await self._requests.latest_map(self._requests.timeout)).stream(stream).partitions

    async def _alter(self, change: AlterClusterRequest, exist_ok: bool = False) -> None:
        try:
            version = await self._requests.alter_cluster(change)
        except NotAttemptedError as error:
            if exist_ok and error.reason is Reason.ALREADY_EXISTS:
                return
            raise
        # The change has been made. A later call that finds the map stale refreshes it again.
        with suppress(NotAttemptedError):
            deadline = monotonic() + SILENCE_TIMEOUT
            await self._router.refresh_until(lambda: self._router.map.version >= version, deadline)

    async def _scan_entries(self, scan: Scan) -> AsyncIterator[list[Entry]]:
        async for page in self._scan_pages(scan):
            yield entries_of(scan.table, page)

    async def _scan_pages(self, scan: Scan) -> AsyncGenerator[ScanPage, None]:
        call, map = Call(scan=scan), self._router.map
        partitions = [map.group_of_name(scan.routing_key)] if scan.HasField("routing_key") else range(map.partitions)
        for partition in partitions:
            call.scan.partition, call.scan.cursor, is_done = partition, b"", False
            while not is_done:
                response = await self._requests.call(call, lambda _: call.scan.partition)
                if not response.HasField("scan"):
                    raise unexpected_response()
                call.scan.cursor, is_done = response.scan.cursor, response.scan.done
                if response.scan.HasField("snapshot"):
                    call.scan.snapshot = response.scan.snapshot
                elif call.scan.HasField("new_snapshot") and not (
                    scan.query.index or (is_done and partition == partitions[-1])
                ):
                    raise unexpected_response()
                yield response.scan
            if response.scan.merged:
                return
