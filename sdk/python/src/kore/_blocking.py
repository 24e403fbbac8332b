"""The blocking client. It runs the asyncio client on a thread of its own, so the two cannot differ."""

from __future__ import annotations

import asyncio
import queue
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import suppress
from typing import Self, TypeAlias, Unpack

from ._batch import Batch, Headers
from ._client import DEFAULT_RETENTION, AsyncClient
from ._config import Config, GroupConfig, RetryPolicy
from ._consumer import AsyncConsumer
from ._errors import KoreError, NotAttemptedError
from ._loop_thread import LoopThread
from ._scan import FilterOptions, KeyOptions, Predicate, RowOptions, Totals, scan_message
from ._tail import AsyncTail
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
    Record,
    RequestId,
    Row,
    Start,
    TableSize,
)

Handler: TypeAlias = Callable[[list[Record]], Batch | None]

_STOP_CHECK_PERIOD = 0.1


class Client:
    """A connection to a cluster, for any number of threads. Connect after any fork.

    Each method is described by the one of the same name in `AsyncClient`.
    """

    def __init__(self, loop: LoopThread, client: AsyncClient) -> None:
        """Use `connect`."""
        self._loop, self._client = loop, client

    @classmethod
    def connect(cls, config: Config | None = None) -> Self:
        loop = LoopThread()
        try:
            return cls(loop, loop.run(AsyncClient.connect(config)))
        except BaseException:
            loop.stop()
            raise

    def close(self) -> None:
        with suppress(NotAttemptedError):
            self._loop.run(self._client.close())
        self._loop.stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def commit(self, batch: Batch, *, id: RequestId | None = None) -> Receipt:
        """Returns only if the batch committed."""
        return self._loop.run(self._client.commit(batch, id=id))

    def update(self, keys: Sequence[Key], decide: Callable[[list[Row | None]], Batch]) -> Receipt:
        """`decide` runs on the calling thread."""
        update = Update(self._client._requests, keys)
        while True:
            if receipt := self._loop.run(update.commit(decide(self._loop.run(update.read())))):
                return receipt

    def generate_id(self, batch: Batch) -> GeneratedId:
        return self._loop.call(lambda: self._client.generate_id(batch))

    def inspect(self, id: RequestId) -> Receipt:
        return self._loop.run(self._client.inspect(id))

    def cancel(self, id: RequestId) -> Receipt:
        return self._loop.run(self._client.cancel(id))

    def get(self, key: Key) -> Row | None:
        return self._loop.run(self._client.get(key))

    def put(self, key: Key, value: Data, *, ttl: Duration | None = None) -> int:
        return self._loop.run(self._client.put(key, value, ttl=ttl))

    def delete(self, key: Key) -> None:
        self._loop.run(self._client.delete(key))

    def append(
        self,
        stream: str,
        value: Data | None,
        *,
        key: Data | None = None,
        headers: Headers = (),
        partition: int | None = None,
    ) -> EventOffset:
        return self._loop.run(self._client.append(stream, value, key=key, headers=headers, partition=partition))

    def end_offset(self, stream: str, partition: int) -> int:
        return self._loop.run(self._client.end_offset(stream, partition))

    def scan(self, table: str, prefix: Data = b"", **options: Unpack[RowOptions]) -> Iterator[Entry]:
        pages = self._client._scan_entries(scan_message(table, prefix, **options))

        async def next_page() -> list[Entry] | None:
            return await anext(pages, None)

        while (entries := self._loop.run(next_page())) is not None:
            yield from entries

    def scan_page(
        self, table: str, prefix: Data = b"", *, limit: int, cursor: str | None = None, **options: Unpack[RowOptions]
    ) -> Page:
        return self._loop.run(self._client.scan_page(table, prefix, limit=limit, cursor=cursor, **options))

    def count(self, table: str, prefix: Data = b"", **options: Unpack[KeyOptions]) -> TableSize:
        return self._loop.run(self._client.count(table, prefix, **options))

    def totals(
        self, table: str, prefix: Data = b"", *, sums: Sequence[str] = (), **options: Unpack[FilterOptions]
    ) -> Totals:
        return self._loop.run(self._client.totals(table, prefix, sums=sums, **options))

    def tail(self, stream: str, start: Start | Mapping[int, Start] = Start.OLDEST) -> Tail:
        return Tail(self._loop, self._loop.run(self._client.tail(stream, start)))

    def join(self, config: GroupConfig) -> Consumer:
        return Consumer(self._loop, self._loop.run(self._client.join(config)))

    def process(
        self, config: GroupConfig, policy: RetryPolicy, handler: Handler, *, stop: threading.Event | None = None
    ) -> None:
        """Runs until `stop` is set or the thread is interrupted. The handler runs on the calling thread."""
        # An exception crosses as a value, because asyncio would take some for a cancellation.
        jobs: queue.SimpleQueue[tuple[list[Record], Future[Batch | Exception | None]]] = queue.SimpleQueue()
        stopping: Future[None] = Future()

        async def hand_over(records: list[Record]) -> Batch | None:
            result: Future[Batch | Exception | None] = Future()
            jobs.put((records, result))
            if isinstance(outcome := await asyncio.wrap_future(result), Exception):
                raise outcome
            return outcome

        async def run() -> None:
            task = asyncio.create_task(self._client.process(config, policy, hand_over))
            asyncio.wrap_future(stopping).add_done_callback(lambda _: task.cancel())
            with suppress(asyncio.CancelledError):
                await task

        running = self._loop.submit(run())
        try:
            while not running.done() and not (stop and stop.is_set()):
                try:
                    records, result = jobs.get(timeout=_STOP_CHECK_PERIOD)
                except queue.Empty:
                    continue
                try:
                    result.set_result(handler(records))
                except Exception as error:
                    result.set_result(error)
        finally:
            stopping.set_result(None)
            running.result()

    def committed_offsets(self, group: str, stream: str) -> dict[int, int]:
        return self._loop.run(self._client.committed_offsets(group, stream))

    def create_table(self, name: str, *, exist_ok: bool = False, ordered: bool = False) -> None:
        self._loop.run(self._client.create_table(name, exist_ok=exist_ok, ordered=ordered))

    def create_table_with_changes(self, name: str, stream: str, *, retention: Duration = DEFAULT_RETENTION) -> None:
        self._loop.run(self._client.create_table_with_changes(name, stream, retention=retention))

    def create_stream(
        self,
        name: str,
        *,
        partitions: int | None = None,
        retention: Duration = DEFAULT_RETENTION,
        retention_bytes: int | None = None,
        exist_ok: bool = False,
    ) -> None:
        self._loop.run(
            self._client.create_stream(
                name, partitions=partitions, retention=retention, retention_bytes=retention_bytes, exist_ok=exist_ok
            )
        )

    def create_index(
        self, table: str, name: str, *, on: Sequence[str], where: Sequence[Predicate] = (), exist_ok: bool = False
    ) -> None:
        self._loop.run(self._client.create_index(table, name, on=on, where=where, exist_ok=exist_ok))

    def drop_index(self, table: str, name: str) -> None:
        self._loop.run(self._client.drop_index(table, name))

    def drop_table(self, name: str) -> None:
        self._loop.run(self._client.drop_table(name))

    def drop_stream(self, name: str) -> None:
        self._loop.run(self._client.drop_stream(name))

    def partitions(self, stream: str) -> int:
        return self._loop.run(self._client.partitions(stream))


def _poll(loop: LoopThread, reader: AsyncTail | AsyncConsumer, timeout: Duration | None) -> list[Record]:
    try:
        return loop.run(reader.poll(timeout))
    except KoreError:
        raise
    except BaseException:
        # The poll may have taken events that the application will never see.
        _close(loop, reader)
        raise


def _close(loop: LoopThread, reader: AsyncTail | AsyncConsumer) -> None:
    # Closing the client has closed its readers.
    with suppress(NotAttemptedError):
        loop.call(reader.close)


class Tail:
    """A blocking `AsyncTail`. A poll that is interrupted, as by Ctrl-C, closes it."""

    def __init__(self, loop: LoopThread, tail: AsyncTail) -> None:
        self._loop, self._tail = loop, tail

    def poll(self, timeout: Duration | None = None) -> list[Record]:
        return _poll(self._loop, self._tail, timeout)

    def close(self) -> None:
        _close(self._loop, self._tail)

    def __iter__(self) -> Iterator[Record]:
        """After a `break`, the next loop or poll goes on from the next event."""
        rest = self._tail._rest
        while True:
            rest.extend(self.poll())
            while rest:
                yield rest.popleft()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Consumer:
    """A blocking `AsyncConsumer`. A poll that is interrupted, as by Ctrl-C, closes it."""

    def __init__(self, loop: LoopThread, consumer: AsyncConsumer) -> None:
        self._loop, self._consumer = loop, consumer

    @property
    def member(self) -> str:
        return self._consumer.member

    @property
    def partitions(self) -> list[int]:
        return self._loop.call(lambda: self._consumer.partitions)

    def poll(self, timeout: Duration | None = None) -> list[Record]:
        return _poll(self._loop, self._consumer, timeout)

    def commit(self, batch: Batch | None = None, *, id: RequestId | None = None) -> Receipt:
        return self._loop.run(self._consumer.commit(batch, id=id))

    def commit_offsets(self) -> None:
        self._loop.run(self._consumer.commit_offsets())

    def rewind(self) -> None:
        self._loop.call(self._consumer.rewind)

    def pause(self, *partitions: int) -> None:
        self._loop.call(lambda: self._consumer.pause(*partitions))

    def resume(self, *partitions: int) -> None:
        self._loop.call(lambda: self._consumer.resume(*partitions))

    def seek(self, partition: int, start: Start) -> int:
        return self._loop.run(self._consumer.seek(partition, start))

    def leave(self) -> None:
        self._loop.run(self._consumer.leave())

    def close(self) -> None:
        _close(self._loop, self._consumer)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        if not self._loop.is_stopped:
            self._loop.run(self._consumer.__aexit__(failure))
