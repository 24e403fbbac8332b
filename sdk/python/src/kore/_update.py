"""The steps of a read-modify-write. Each client calls the application between them, in its own way.

An abort is reported only if it holds at one instant with the rows that the batch was made of. An absent key may
have come and gone, so if one is absent, the next read also has the blamed key, and the abort is judged again.
"""

from __future__ import annotations

import asyncio
import re
from collections.abc import Sequence
from time import monotonic

from ._batch import Batch
from ._codec import abort_of
from ._errors import AbortedError, Reason, UnknownOutcomeError, unavailable
from ._requests import Requests
from ._values import Key, Receipt, Row
from ._waiting import backoff
from .v1.batch_pb2 import Add, KeyCondition, Unit
from .v1.outcome_pb2 import AbortReason

_FOUND_BYTES_MAX = 64 << 10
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
        blamed = self._abort.key if self._abort and None in self._rows else None
        rows = await self._read([*self._keys, blamed] if blamed else self._keys)
        blamed_row = rows.pop() if blamed else None
        if self._abort and _versions(rows) == _versions(self._rows):
            if not blamed:
                raise self._abort
            batch, index = self._batch._message, self._abort.index or 0
            if self._abort.reason is Reason.CONDITION_FAILED:
                reason = _judge_condition(index, batch.conditions[index].key, blamed_row)
            else:
                reason = _judge_add(index, batch.writes[index].add, blamed_row)
            if reason:
                raise abort_of(reason, batch)
        self._rows = rows
        return list(rows)

    def _time_left(self) -> float:
        if (left := self._deadline - monotonic()) <= 0:
            raise unavailable("the update's timeout has passed")
        return left

    async def _read(self, keys: list[Key]) -> list[Row | None]:
        batch = Batch()
        for key in keys:
            batch.read(key)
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
        is_shown = expect == "absent" and len(row.value) <= _FOUND_BYTES_MAX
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
