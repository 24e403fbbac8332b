"""The steps of a read-modify-write. Each client calls the application between them, in its own way.

An abort is reported only if it holds at one instant with the rows that the batch was made of. An absent key may
have come and gone, so if one is absent, the next read also has the blamed keys, and the abort is judged again.
"""

from __future__ import annotations

import asyncio
import re
from collections.abc import Sequence
from time import monotonic

from ._batch import Batch, set_key
from ._codec import abort_of
from ._errors import AbortedError, Reason, UnknownOutcomeError, unavailable
from ._requests import Requests
from ._values import Key, Receipt, Row
from ._waiting import backoff
from .v1 import batch_pb2
from .v1.batch_pb2 import Add, KeyCondition, Unit
from .v1.outcome_pb2 import AbortReason

_OUTCOME_BYTES_MAX = 64 << 10
_READ_BYTES_MAX = 4 << 20
# This many values fit in one read, however large they are.
_LARGE_VALUES_PER_READ = 4
# Values of up to this size fit in one read, however many they are.
_SMALL_VALUE_BYTES = 1 << 10
_COUNTER = re.compile(rb"([+-]?)0*(\d{1,19})")
_COUNTER_RANGE = range(-(2**63), 2**63)


class Update:
    def __init__(self, requests: Requests, keys: Sequence[Key]) -> None:
        self._requests, self._keys = requests, list(keys)
        self._deadline = monotonic() + requests.timeout
        self._rows: list[Row | None] = []
        self._batch = Batch()
        self._conflicts = 0
        # A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
        self._abort: AbortedError | None = None

    async def read(self) -> list[Row | None]:
        """Raises the last batch's abort if the rows from which it was made are still current."""
        batch, keys = self._batch._message, [_message_of(key) for key in self._keys]
        blamed = _blamed_keys(self._abort, batch) if self._abort and None in self._rows else []
        rows = await (self._read_any_size(keys + blamed) if blamed else self._read(keys))
        rows, blamed_rows = rows[: len(keys)], rows[len(keys) :]
        if self._abort and _versions(rows) == _versions(self._rows):
            if not blamed:
                raise self._abort
            index = self._abort.index or 0
            if self._abort.reason is Reason.READS_TOO_LARGE:
                reason = _judge_reads(batch, blamed_rows)
            elif self._abort.reason is Reason.CONDITION_FAILED:
                reason = _judge_condition(index, batch.conditions[index].key, blamed_rows[0])
            else:
                reason = _judge_add(index, batch.writes[index].add, blamed_rows[0])
            if reason:
                raise abort_of(reason, batch)
        self._rows = rows
        return list(rows)

    def _time_left(self) -> float:
        if (left := self._deadline - monotonic()) <= 0:
            raise unavailable("the update's timeout has passed")
        return left

    async def _read_any_size(self, keys: list[batch_pb2.Key]) -> list[Row | None]:
        """Reads the keys at one instant, even if their values are too large for one read.

        The large values are then read beforehand, and the read of the others expects their versions.
        """
        large: list[Row | None] = [None] * len(keys)
        while True:
            pairs = list(zip(keys, large, strict=True))
            unchanged = [KeyCondition(key=key, version=row.version) for key, row in pairs if row]
            try:
                small = iter(await self._read([key for key, row in pairs if not row], unchanged))
                return [row or next(small) for row in large]
            except AbortedError as error:
                if error.reason not in (Reason.READS_TOO_LARGE, Reason.CONDITION_FAILED):
                    raise
            large = []
            for at in range(0, len(keys), _LARGE_VALUES_PER_READ):
                rows = await self._read(keys[at : at + _LARGE_VALUES_PER_READ])
                large += [it if it and len(it.value) > _SMALL_VALUE_BYTES else None for it in rows]

    async def _read(self, keys: list[batch_pb2.Key], conditions: Sequence[KeyCondition] = ()) -> list[Row | None]:
        batch = Batch()
        batch._message.reads.extend(keys)
        for condition in conditions:
            batch._message.conditions.add(key=condition)
        try:
            return (await self._requests.commit(batch, timeout=self._time_left())).reads
        except UnknownOutcomeError as error:
            # Only the read is in doubt, and nothing has been written.
            raise unavailable(f"the read ended as {error.reason}") from None

    async def commit(self, decided: Batch) -> Receipt | None:
        """Returns None if a key has changed since the read, and there is time to start again."""
        batch = self._batch = Batch()
        batch._message.CopyFrom(decided._message)
        batch._headers = decided._headers
        for key, row in zip(self._keys, self._rows, strict=True):
            batch.expect_unchanged(key, row)
        try:
            return await self._requests.commit(batch, timeout=self._time_left())
        except AbortedError as error:
            is_ours = error.reason is Reason.CONDITION_FAILED and (error.index or 0) >= len(decided._message.conditions)
            self._abort = None if is_ours else error
            pause = backoff(self._conflicts) if is_ours else 0
            # An attempt in the last eighth of the timeout could turn a sure abort into an unknown outcome.
            if is_ours and monotonic() + pause >= self._deadline - self._requests.timeout / 8:
                raise
        self._conflicts += 1
        await asyncio.sleep(pause)
        return None


def _versions(rows: list[Row | None]) -> list[int | None]:
    return [None if it is None else it.version for it in rows]


def _message_of(key: Key) -> batch_pb2.Key:
    message = batch_pb2.Key()
    set_key(message, key)
    return message


def _blamed_keys(abort: AbortedError, batch: batch_pb2.Batch) -> list[batch_pb2.Key]:
    if abort.reason is Reason.READS_TOO_LARGE:
        return list(batch.reads)
    return [_message_of(abort.key)] if abort.key else []


def _judge_reads(batch: batch_pb2.Batch, rows: list[Row | None]) -> AbortReason | None:
    limit = _size(batch) + _OUTCOME_BYTES_MAX if batch.writes or batch.events else _READ_BYTES_MAX
    is_too_large = sum(len(it.value) for it in rows if it) > min(limit, _READ_BYTES_MAX)
    return AbortReason(reads_too_large=Unit()) if is_too_large else None


def _size(batch: batch_pb2.Batch) -> int:
    """The batch's size as a node counts it."""
    parts = []
    for key in [*(it.key.key for it in batch.conditions), *batch.reads, *(it.key for it in batch.writes)]:
        parts += [key.bytes, key.routing_key]
    parts += [it.key.value for it in batch.conditions] + [it.put.value for it in batch.writes]
    for event in (it.event for it in batch.events):
        parts += [event.key, event.value]
        for header in event.headers:
            parts += [header.name.encode(), header.value]
    return sum(map(len, parts))


def _judge_condition(index: int, condition: KeyCondition, row: Row | None) -> AbortReason | None:
    expect = condition.WhichOneof("expect")
    if row is None:
        holds, failed = expect == "absent", AbortReason.ConditionFailed(condition=index, absent=Unit())
    else:
        holds = (
            expect == "present"
            or (expect == "version" and condition.version == row.version)
            or (expect == "value" and condition.value == row.value)
        )
        is_shown = expect == "absent" and len(row.value) <= _OUTCOME_BYTES_MAX
        present = AbortReason.Present(version=row.version, value=row.value if is_shown else None)
        failed = AbortReason.ConditionFailed(condition=index, present=present)
    return None if holds else AbortReason(condition_failed=failed)


def _judge_add(index: int, add: Add, row: Row | None) -> AbortReason | None:
    number = _COUNTER.fullmatch(b"0" if row is None else row.value)
    if not number or (current := int(number[1] + number[2])) not in _COUNTER_RANGE:
        return AbortReason(not_a_counter=index)
    total, counter = current + add.delta, AbortReason.Counter(write=index, current=current)
    if total not in _COUNTER_RANGE:
        return AbortReason(overflow=counter)
    if (add.HasField("floor") and total < add.floor) or (add.HasField("ceiling") and total > add.ceiling):
        return AbortReason(out_of_bounds=counter)
    return None
