"""Commits each event's offset together with either its effects or its dead letter."""

from __future__ import annotations

import asyncio
import inspect
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from time import monotonic
from typing import NoReturn, TypeAlias

from ._batch import Batch
from ._call_watch import CallWatch
from ._config import GroupConfig, RetryPolicy
from ._consumer import AsyncConsumer
from ._crashes import Announcer, Crashed
from ._errors import KoreError, NotAttemptedError, Reason, is_outage
from ._session import log
from ._values import Record, to_seconds

AsyncHandler: TypeAlias = Callable[[list[Record]], Awaitable[Batch | None] | Batch | None]

_EVENT_BYTES_MAX = 1 << 20
_EVENT_HEADERS_MAX = 4096
# A poll that has only passed removed events ends after this, so that their offsets are committed.
_POLL_SECONDS_MAX = 1.0
_FAULTS_OF_AN_EVENT = (Reason.TOO_LARGE, Reason.MALFORMED, Reason.UNKNOWN_PARTITION, Reason.ID_REUSED)
_PASSING_REASONS = (Reason.FENCED, Reason.OFFSET_MOVED, Reason.UNKNOWN_MEMBER, Reason.SNAPSHOT_EXPIRED)


class DeadLetter(Exception):
    """A handler raises this if no attempt will succeed. The event is then a dead letter at once."""


class TemporaryFailure(Exception):
    """A handler raises this if the fault is not the events'. They are tried again for as long as it takes."""


@dataclass
class _Failure:
    offset: int
    attempts: int = 0
    retry_at: float | None = None
    """Set while the partition is paused."""


class Processor:
    def __init__(
        self, consumer: AsyncConsumer, policy: RetryPolicy, handler: AsyncHandler, outer: BaseException | None
    ) -> None:
        self._consumer, self._policy, self._handler = consumer, policy, handler
        self._config = consumer._config
        self._announcer = Announcer(consumer, policy)
        # The last event that failed in each partition.
        self._failures: dict[int, _Failure] = {}
        # What the caller was handling when it started the processor. Python chains every later error to it.
        self._outer = outer

    async def run(self) -> NoReturn:
        interruptions = 0
        while True:
            try:
                records = await self._poll()
                # The last call may have ended in an outage.
                await self._announcer.end()
                await self._process(records)
                if self._consumer._owned.uncommitted:
                    # Compaction has removed the events of the offsets that remain.
                    await self._consumer.commit()
                interruptions = 0
            except Exception as error:
                if not _is_transient(error, self._outer):
                    raise
                log.warning("group %s will process events again: %s", self._config.group, error)
                self._consumer.rewind()
                await asyncio.sleep(min(0.01 * (1 << min(interruptions, 9)), to_seconds(self._policy.backoff_max)))
                interruptions += 1

    async def _poll(self) -> list[Record]:
        """Resumes the partitions that are due for a retry. It returns no events when the next is due."""
        now = monotonic()
        waits = {p: it.retry_at - now for p, it in self._failures.items() if it.retry_at is not None}
        if due := [partition for partition, wait in waits.items() if wait <= 0]:
            for partition in due:
                self._failures[partition].retry_at = None
            self._consumer.resume(*due)
        return await self._consumer.poll(min([_POLL_SECONDS_MAX, *(it for it in waits.values() if it > 0)]))

    async def _process(self, records: list[Record]) -> None:
        """Commits the events of one poll, in as many batches as it takes."""
        runs: deque[list[Record]] = deque()
        rest, seen, held = [], set(), set()
        for record in records:
            # An event that has failed before is the first of its partition, and is tried by itself.
            failure = self._failures.get(record.partition)
            if failure and failure.offset == record.offset and record.partition not in seen:
                runs.append([record])
            else:
                rest.append(record)
            seen.add(record.partition)
        runs.append(rest)
        while runs:
            run = [it for it in runs.popleft() if it.partition not in held]
            if not run:
                continue
            try:
                await self._attempt(run)
            except Exception as error:
                if _is_transient(error, self._outer) or _is_fatal(error):
                    raise
                if len(run) > 1:
                    runs.extendleft([run[len(run) // 2 :], run[: len(run) // 2]])
                elif await self._fail(run[0], error):
                    held.add(run[0].partition)

    async def _attempt(self, records: list[Record]) -> None:
        watch = CallWatch(self._consumer._requests.watches)
        try:
            async with self._announcer.call(records) as is_suspect:
                with watch:
                    # The handler gets a copy, so that it cannot reorder the events whose offsets are committed.
                    result = self._handler(list(records))
                    batch = await result if inspect.isawaitable(result) else result
        except Exception as error:
            is_plain = isinstance(error, DeadLetter) or _is_transient(error, self._outer) or _is_fatal(error)
            if not is_plain and await watch.has_seen_outage():
                raise TemporaryFailure(f"Kore left a call unanswered: {error!r}") from error
            raise
        await self._commit(records, batch)
        for partition in {it.partition for it in records}:
            self._consumer._owned.partitions[partition].is_past_crashes = not is_suspect

    async def _commit(self, records: list[Record], batch: Batch | None) -> None:
        commits = self._consumer._owned.commits_for(records)
        await self._consumer._commit(batch or Batch(), commits)

    async def _fail(self, record: Record, cause: Exception) -> bool:
        """Counts an attempt. It commits the event's dead letter, or else holds its partition and says so."""
        failure, policy = self._failures.get(record.partition), self._policy
        if failure is None or failure.offset != record.offset:
            failure = self._failures[record.partition] = _Failure(record.offset)
        failure.attempts = cause.count if isinstance(cause, Crashed) else failure.attempts + 1
        is_dead = failure.attempts >= policy.attempts or isinstance(cause, DeadLetter | Crashed)
        log.warning(
            "group %s failed at offset %d of partition %d, in attempt %d%s",
            *(self._config.group, record.offset, record.partition, failure.attempts),
            ", and gives up on it" if is_dead else "",
            exc_info=cause,
        )
        if is_dead:
            await self._commit([record], _dead_letter(self._config, policy, record, failure.attempts, cause))
            return False
        pause = to_seconds(policy.backoff) * (1 << min(failure.attempts - 1, 32))
        failure.retry_at = monotonic() + min(pause, to_seconds(policy.backoff_max))
        self._consumer._owned.rewind([record.partition])
        self._consumer.pause(record.partition)
        return True


def _causes(error: BaseException, outer: BaseException | None) -> Iterator[BaseException]:
    """The error and all that it wraps, even by `from None`, except what the handler has declared a dead letter."""
    found = [error]
    for it in found:
        yield it
        if not isinstance(it, DeadLetter):
            inner = [it.__cause__ or it.__context__, *(it.exceptions if isinstance(it, BaseExceptionGroup) else ())]
            found += [cause for cause in inner if cause is not None and cause is not outer and cause not in found]


def _is_transient(error: Exception, outer: BaseException | None) -> bool:
    return any(
        is_outage(it)
        or isinstance(it, TemporaryFailure)
        or (isinstance(it, KoreError) and it.reason in _PASSING_REASONS)
        for it in _causes(error, outer)
    )


def _is_fatal(error: Exception) -> bool:
    """Whether every event would meet the error."""
    if isinstance(error, ExceptionGroup):
        return any(map(_is_fatal, error.exceptions))
    if isinstance(error, NotAttemptedError):
        return error.reason not in _FAULTS_OF_AN_EVENT
    return isinstance(error, KoreError) and error.reason is Reason.DROPPED


def _dead_letter(config: GroupConfig, policy: RetryPolicy, record: Record, attempts: int, cause: Exception) -> Batch:
    """It has the format that `kore stream replay` reads."""
    facts = {
        "stream": config.stream,
        "partition": record.partition,
        "offset": record.offset,
        "group": config.group,
        "attempts": attempts,
        "error": f"{type(cause).__name__}: {cause}"[:1000],
    }
    added = [(f"kore.dead.{name}", str(value).encode(errors="replace")) for name, value in facts.items()]
    headers = [*record.headers, *added]
    size = len(record.key or b"") + len(record.value or b"")
    size += sum(len(name.encode()) + len(value or b"") for name, value in headers)
    if size > _EVENT_BYTES_MAX or len(headers) > _EVENT_HEADERS_MAX:
        added += [("kore.dead.omitted", b""), ("kore.dead.time", b"%d" % record.time_ms)]
        return Batch().append(policy.dead_letters, None, headers=added)
    return Batch().append(
        policy.dead_letters, record.value, key=record.key, headers=headers, created_ms=record.created_ms % 2**64
    )
