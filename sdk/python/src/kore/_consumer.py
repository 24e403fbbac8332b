"""One member of a consumer group."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from time import monotonic
from typing import Any, Self

from ._batch import Batch
from ._config import GroupConfig
from ._errors import KoreError, NotAttemptedError, Reason, check_process, is_outage, unavailable
from ._owned import Commit, OwnedPartitions, offset_commit
from ._requests import Requests
from ._session import RETRY_DELAY, Committer, Session, log
from ._tail import AsyncTail, resolve_offsets
from ._values import Duration, Receipt, Record, RequestId, Start, to_seconds
from ._waiting import Signal
from .v1.cluster_pb2 import StreamInfo
from .v1.group_pb2 import GroupRequest


class AsyncConsumer:
    """One member of a consumer group. Use it from one task at a time.

    Its partitions change only inside `poll`. So between polls the application can commit what it was given,
    and no other member gets the same events. At the end of `async with` it leaves, unless it is static.
    That does not commit the last poll, which the block may not have finished.
    """

    def __init__(self, requests: Requests, config: GroupConfig, stream: StreamInfo) -> None:
        self._requests, self._config, self._stream = requests, config, stream
        self._ready = Signal()
        self._session = Session(requests, config, self._ready)
        self._committer = Committer(requests, config, self._session)
        self._applied = self._session.latest
        self._owned = OwnedPartitions()
        self._background: list[asyncio.Task[None]] = []
        self._is_closed = False
        # The tail reads the initialized partitions, and the fetch gets the others' committed offsets.
        self._tail: AsyncTail | None = None
        self._fetch: asyncio.Task[dict[int, int] | KoreError] | None = None
        self._buffered: list[Record] = []

    @classmethod
    async def _join(cls, requests: Requests, config: GroupConfig) -> Self:
        self = cls(requests, config, await requests.stream(config.stream))
        try:
            await self._session.join(self._stream.id)
        except NotAttemptedError as error:
            if error.reason is not Reason.STREAM_REPLACED:
                raise
            # The control group did not answer, and the map that served instead was stale.
            self._stream = (await requests.latest_map(requests.timeout)).stream(config.stream)
            await self._session.join(self._stream.id)
        self._apply_latest()
        self._background = [requests.router.spawn(it.run()) for it in (self._session, self._committer)]
        return self

    @property
    def member(self) -> str:
        """The member's ID, which changes if it is removed and joins again."""
        return self._applied.member

    @property
    def partitions(self) -> list[int]:
        """The partitions that the member owned at its last poll."""
        return sorted(self._owned.partitions)

    async def poll(self, timeout: Duration | None = None) -> list[Record]:
        """Waits for events through any outage, and returns each partition's in order, or none at the timeout.

        Cancelling it loses no event.
        """
        self._session.begin_poll()
        try:
            return await self._poll(timeout)
        finally:
            self._session.idle_since = monotonic()

    async def _poll(self, timeout: Duration | None) -> list[Record]:
        self._check_open()
        self._finish_polled()
        deadline = None if timeout is None else monotonic() + to_seconds(timeout)
        # A member with a backlog would otherwise never let the event loop send its heartbeats.
        await asyncio.sleep(0)
        while not self._fill_buffer():
            if deadline is not None and monotonic() >= deadline:
                return []
            await self._ready.wait(None if deadline is None else deadline - monotonic())
        records = self._buffered[: self._config.max_poll_records]
        del self._buffered[: len(records)]
        for partition, offset in {it.partition: it.offset for it in reversed(records)}.items():
            self._owned.begin_delivery(partition, offset)
        for partition, offset in {it.partition: it.offset for it in records}.items():
            self._owned.deliver(partition, offset + 1)
        self._pass_removed()
        return records

    def commit(self, batch: Batch | None = None, *, id: RequestId | None = None) -> Coroutine[Any, Any, Receipt]:
        """Commits the batch together with the offsets of all that has been polled, exactly once.

        After any error, the next poll goes back to the group's committed offsets. So exactly the events that
        did not take effect come again, here or to another member. `FENCED` and `OFFSET_MOVED` are ordinary
        after a rebalance or a failover: just poll again.
        """
        # Set before the coroutine starts, because it may be cancelled first. The next commit would then have
        # these events' offsets without their effects.
        self._owned.begin_commit()
        return self._commit(batch or Batch(), list(self._owned.uncommitted.values()), id)

    async def commit_offsets(self) -> None:
        """Commits the offsets of all that has been polled, for at-least-once processing.

        It leaves out the events of a `commit` that has failed, which come again.
        If it fails, the offsets stay uncommitted, so the application can try again or rewind.
        """
        self._check_open()
        if self._owned.is_commit_pending:
            self._go_back()
        self._committer.enqueue(self.member, [])
        commits = self._owned.still_owned()
        mark = self._owned.marker_for(list((self._owned.uncommitted | commits).values()))
        await self._committer.flush(list(commits.values()))
        mark()

    def rewind(self) -> None:
        """Goes back to the committed offsets, so that all uncommitted events come again."""
        self._owned.begin_commit()
        self._go_back()

    def _go_back(self) -> None:
        self._owned.is_commit_pending = False
        self._owned.rewind(self._owned.uncommitted)
        self._restart_reading()

    def pause(self, *partitions: int) -> None:
        """Stops these partitions' events, until they are resumed or move. Go on polling, for rebalances."""
        self._set_paused(partitions, True)

    def resume(self, *partitions: int) -> None:
        """Continues each partition from the event after the last that a poll returned."""
        self._set_paused(partitions, False)

    async def seek(self, partition: int, start: Start) -> int:
        """Makes the next poll read an owned partition from `start`, and returns that offset, or the end if lower.

        The events before it count as processed at the next commit. A member cannot move its group's offset
        back, so a seek to an earlier one lasts only until a commit fails or the partition moves.
        """
        self._check_open()
        if partition not in self._owned.partitions:
            raise ValueError(f"this member does not own partition {partition}")
        offset = (await resolve_offsets(self._requests, self._stream, {partition: start}))[partition]
        if not self._owned.partitions[partition].is_initialized:
            await self._await_start_offsets()
        self._owned.seek(partition, offset)
        self._restart_reading()
        return offset

    async def leave(self) -> None:
        """Gives the partitions to the other members at once. With `auto_commit`, it first commits every poll."""
        check_process(self._requests.router.pid)
        deadline = monotonic() + self._requests.timeout
        try:
            await self._commit_and_close()
        finally:
            request = GroupRequest(group=self._config.group, leave=self._session.latest.member)
            try:
                if (left := deadline - monotonic()) > 0:
                    await self._requests.group(request, "done", timeout=left)
            except NotAttemptedError as error:
                if error.reason not in (Reason.UNKNOWN_MEMBER, Reason.UNKNOWN_GROUP):
                    raise

    def close(self) -> None:
        """Stops without leaving or committing. The partitions wait for the session timeout or the instance."""
        self._is_closed = True
        for task in self._background:
            task.cancel()
        self._restart_reading()
        self._ready.notify()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, failure: type[BaseException] | None, *_: object) -> None:
        # An exception, a `return` or a `break` may have cut the last poll short, so it must not be committed.
        self._owned.begin_commit()
        try:
            await (self.leave() if self._config.instance is None else self._commit_and_close())
        except KoreError as error:
            if failure is None:
                raise
            log.warning("a member did not leave group %s cleanly: %s", self._config.group, error)

    async def _commit_and_close(self) -> None:
        check_process(self._requests.router.pid)
        try:
            if not self._is_closed:
                self._finish_polled()
                await self._committer.flush()
        finally:
            self.close()

    def _commit(self, batch: Batch, commits: list[Commit], id: RequestId | None = None) -> Coroutine[Any, Any, Receipt]:
        return self._send(batch, commits, id, self._owned.marker_for(commits))

    async def _send(
        self, batch: Batch, commits: list[Commit], id: RequestId | None, mark: Callable[[], None]
    ) -> Receipt:
        self._check_open()
        receipt = Receipt([], [], [])
        message = batch._message
        if commits or message.conditions or message.reads or message.writes or message.events:
            offsets = offset_commit(self._config, self.member, commits, exact=True) if commits else None
            try:
                receipt = await self._requests.commit(batch, id, offsets)
            except BaseException:
                # A poll that waits in another task must go back now, and not at the next event.
                self._ready.notify()
                raise
        mark()
        return receipt

    def _check_open(self) -> None:
        check_process(self._requests.router.pid)
        if self._is_closed:
            raise NotAttemptedError(Reason.CLOSED, "the consumer is closed")

    def _set_paused(self, partitions: Iterable[int], is_paused: bool) -> None:
        for partition in partitions:
            if owned := self._owned.partitions.get(partition):
                owned.is_paused = is_paused
        self._restart_reading()

    def _finish_polled(self) -> None:
        if self._owned.is_commit_pending:
            self._go_back()
        elif self._config.auto_commit is not None:
            self._enqueue_polled()

    def _enqueue_polled(self) -> None:
        self._committer.enqueue(self.member, self._owned.mark_committed(self._owned.uncommitted.values()))

    def _fill_buffer(self) -> bool:
        """Handles whatever has happened, and returns whether there are events to deliver."""
        self._check_open()
        if self._session.error:
            raise self._session.error
        # Another task has begun a commit while this poll waited.
        if self._owned.is_commit_pending:
            self._go_back()
        # A new assignment comes before any event, or a busy member would never release a partition.
        if self._session.latest is not self._applied:
            self._apply_latest()
        self._take_start_offsets()
        if not self._buffered and self._tail:
            try:
                self._buffered = self._tail._take()
            except KoreError:
                self._restart_reading()
                raise
            # This poll has no events so far, so the application has finished with all that it was given.
            if self._pass_removed() and self._config.auto_commit is not None:
                self._enqueue_polled()
        return bool(self._buffered)

    def _take_start_offsets(self) -> None:
        if self._fetch and self._fetch.done():
            self._requests.router.check_open()
            committed = self._fetch.result()
            if not isinstance(committed, KoreError):
                self._owned.initialize(committed)
            self._restart_reading()
            if isinstance(committed, KoreError):
                raise committed

    async def _await_start_offsets(self) -> None:
        deadline = monotonic() + self._requests.timeout
        self._take_start_offsets()
        while self._fetch:
            if monotonic() >= deadline:
                raise unavailable("the group's offsets did not come in time")
            await self._ready.wait(deadline - monotonic())
            self._take_start_offsets()
        self._check_open()

    def _pass_removed(self) -> bool:
        """Once every record has been delivered, moves on to the ends of their pages. Returns whether it did."""
        if self._buffered or not self._tail or not self._tail._ends:
            return False
        for partition, end in self._tail._ends.items():
            self._owned.begin_delivery(partition, end)
            self._owned.deliver(partition, end)
        self._tail._ends.clear()
        return True

    def _apply_latest(self) -> None:
        latest = self._session.latest
        if latest.member != self._applied.member:
            self._owned.end_membership()
        self._applied = latest
        self._owned.assign(latest.partitions)
        self._restart_reading()
        self._committer.note_applied(latest)

    def _restart_reading(self) -> None:
        """Discards all that has not been delivered, and reads on from the positions."""
        check_process(self._requests.router.pid)
        if self._tail:
            self._tail.close()
        if self._fetch:
            self._fetch.cancel()
        self._tail, self._fetch, self._buffered = None, None, []
        if self._is_closed:
            return
        if positions := self._owned.positions():
            self._tail = AsyncTail(self._requests, self._stream, positions, self._ready)
        if generations := self._owned.uninitialized():
            self._fetch = self._requests.router.spawn(self._keep_fetching(generations))
            self._fetch.add_done_callback(lambda _: self._ready.notify())

    async def _keep_fetching(self, partitions: Iterable[int]) -> dict[int, int] | KoreError:
        while True:
            try:
                return await self._requests.committed_offsets(self._config.group, self._config.stream, partitions)
            except KoreError as error:
                if not is_outage(error):
                    return error
            await asyncio.sleep(RETRY_DELAY)
