"""Commits each event's offset together with either its effects or its dead letter.

Only the handler makes a dead letter: nothing here can tell a bad event from an outage.
"""

from __future__ import annotations

import asyncio
import inspect
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from time import monotonic
from typing import NoReturn, TypeAlias

from ._batch import Batch
from ._config import GroupConfig, RetryPolicy
from ._consumer import AsyncConsumer
from ._errors import KoreError, NotAttemptedError, Reason, is_outage
from ._session import log
from ._values import Record, to_seconds
from .v1.group_pb2 import EventRetry

AsyncHandler: TypeAlias = Callable[[list[Record]], Awaitable[Batch | None] | Batch | None]

# A poll that has only passed removed events ends after this, so that their offsets are committed.
_POLL_SECONDS_MAX = 1.0
_REPORTED_ERROR_MAX = 256
# The refusals that one event or one attempt can cause. Every event would meet any other that is not retryable.
_FAULTS_OF_AN_ATTEMPT = (
    Reason.TOO_LARGE,
    Reason.MALFORMED,
    Reason.UNKNOWN_PARTITION,
    Reason.ID_REUSED,
    Reason.SNAPSHOT_EXPIRED,
)


class DeadLetter(Exception):
    """A handler raises this to give up on an event. Any other exception is retried for as long as it takes."""


@dataclass
class _Failure:
    offset: int
    attempts: int
    error: Exception
    retry_at: float | None
    """Set while the partition is paused."""


class Processor:
    def __init__(
        self,
        consumer: AsyncConsumer,
        policy: RetryPolicy,
        handler: AsyncHandler,
        keep_dead_letters: Callable[[str], Awaitable[None]],
    ) -> None:
        self._keep_dead_letters = keep_dead_letters
        self._consumer, self._policy, self._handler = consumer, policy, handler
        self._config = consumer._config
        # The last event that failed in each partition.
        self._failures: dict[int, _Failure] = {}

    async def run(self) -> NoReturn:
        interruptions = 0
        while True:
            try:
                records = await self._poll()
                self._report_retries()
                await self._process(records)
                if self._consumer._owned.uncommitted:
                    # Compaction has removed the events of the offsets that remain.
                    await self._consumer.commit()
                interruptions = 0
            except KoreError as error:
                if not is_outage(error) and not _is_overtaken(error):
                    raise
                log.warning("group %s will read events again: %s", self._config.group, error)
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
        # Without a committed offset, the next owner would not notice if retention took these events.
        if starts := self._consumer._owned.starts():
            await self._consumer._commit(Batch(), starts)
        runs: deque[list[Record]] = deque()
        rest, seen, held = [], set(), set()
        for record in records:
            # An event that has failed before is the first of its partition, and is tried by itself.
            failure = self._failures.get(record.partition)
            if failure and failure.offset == record.offset and record.partition not in seen:
                runs.append([replace(record, attempt=failure.attempts + 1, last_error=failure.error)])
            else:
                rest.append(record)
            seen.add(record.partition)
        runs.append(rest)
        while runs:
            run = [it for it in runs.popleft() if it.partition not in held]
            if not run:
                continue
            error = await self._attempt(run)
            if error is not None and len(run) > 1:
                runs.extendleft([run[len(run) // 2 :], run[: len(run) // 2]])
            elif error is not None:
                self._schedule_retry(run[0], error)
                held.add(run[0].partition)
            self._report_retries()

    async def _attempt(self, records: list[Record]) -> Exception | None:
        """Commits the events' effects, or the dead letter of a single one, or else returns why not."""
        declared = None
        try:
            batch = await self._call_handler(records)
        except Exception as error:
            if _is_fatal(error):
                raise
            if not isinstance(error, DeadLetter) or len(records) > 1:
                return error
            declared, batch = error, _dead_letter(self._config, self._policy, records[0], error)
        try:
            if declared is not None:
                # The stream may have been created again since the join.
                await self._keep_dead_letters(self._policy.dead_letters)
            await self._consumer._commit(batch or Batch(), self._consumer._owned.commits_for(records))
        except KoreError as error:
            if _is_overtaken(error) or _is_fatal(error):
                raise
            # A batch of unknown outcome may have committed, so each retry rereads the offset.
            return error
        if declared is not None:
            self._warn("gave up", records[0], declared)
        return None

    async def _call_handler(self, records: list[Record]) -> Batch | None:
        try:
            # The handler gets copies, so that its changes reach no offset, retry or dead letter.
            result = self._handler([replace(it, headers=list(it.headers)) for it in records])
            return await result if inspect.isawaitable(result) else result
        except asyncio.CancelledError as error:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            raise RuntimeError("the handler waited for a task that was cancelled") from error

    def _schedule_retry(self, record: Record, error: Exception) -> None:
        self._warn("failed", record, error)
        pause = to_seconds(self._policy.backoff) * (1 << min(record.attempt - 1, 32))
        retry_at = monotonic() + min(pause, to_seconds(self._policy.backoff_max))
        self._failures[record.partition] = _Failure(record.offset, record.attempt, error, retry_at)
        self._consumer._owned.rewind([record.partition])
        self._consumer.pause(record.partition)

    def _report_retries(self) -> None:
        """Forgets the events that have committed or moved, and has the heartbeats report the rest."""
        retries = {}
        for partition, it in list(self._failures.items()):
            if self._consumer._owned.awaits(partition, it.offset):
                error = _describe(it.error)[:_REPORTED_ERROR_MAX]
                retries[partition] = EventRetry(offset=it.offset, attempts=it.attempts, error=error)
            elif it.retry_at is None:
                del self._failures[partition]
        self._consumer._session.retries = retries

    def _warn(self, what: str, record: Record, error: Exception) -> None:
        where = (self._config.group, what, record.offset, record.partition, record.attempt)
        log.warning("group %s %s at offset %d of partition %d, in attempt %d", *where, exc_info=error)


def _is_overtaken(error: KoreError) -> bool:
    """Whether the group's offsets or owners are not as this member knew them."""
    return error.reason in (Reason.FENCED, Reason.OFFSET_MOVED, Reason.UNKNOWN_MEMBER)


def _is_fatal(error: Exception) -> bool:
    """Whether every event would meet the error, at every attempt."""
    if isinstance(error, ExceptionGroup):
        return any(map(_is_fatal, error.exceptions))
    if isinstance(error, NotAttemptedError):
        return not error.retryable and error.reason not in _FAULTS_OF_AN_ATTEMPT
    return isinstance(error, KoreError) and error.reason is Reason.DROPPED


def _describe(error: Exception) -> str:
    return f"{type(error).__name__}: {error}"[:1000].encode(errors="replace").decode()


def _dead_letter(config: GroupConfig, policy: RetryPolicy, record: Record, cause: Exception) -> Batch:
    """It has the format that `kore stream replay` reads."""
    facts = {
        "stream": config.stream,
        "partition": record.partition,
        "offset": record.offset,
        "group": config.group,
        "attempts": record.attempt,
        "error": _describe(cause),
    }
    headers = [*record.headers, *((f"kore.dead.{name}", str(value).encode()) for name, value in facts.items())]
    return Batch().append(
        policy.dead_letters, record.value, key=record.key, headers=headers, created_ms=record.created_ms % 2**64
    )
