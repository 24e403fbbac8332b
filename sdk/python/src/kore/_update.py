"""The steps of a read-modify-write. Each client calls the application between them, in its own way."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence
from time import monotonic

from ._batch import Batch
from ._errors import AbortedError, Reason, UnknownOutcomeError, unavailable
from ._requests import Requests
from ._values import Key, Receipt, Row
from ._waiting import backoff


class Update:
    def __init__(self, requests: Requests, keys: Sequence[Key]) -> None:
        self._requests, self._keys = requests, list(keys)
        self._deadline = monotonic() + requests.timeout
        self._rows: list[Row | None] = []
        self._conflicts = 0
        # A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
        self._abort: AbortedError | None = None

    async def read(self) -> list[Row | None]:
        """Raises the last batch's abort if the rows from which it was made are still current."""
        rows = await self._read()
        if self._abort and _versions(rows) == _versions(self._rows):
            raise self._abort
        self._rows = rows
        return list(rows)

    def _time_left(self) -> float:
        if (left := self._deadline - monotonic()) <= 0:
            raise unavailable("the update's timeout has passed")
        return left

    async def _read(self) -> list[Row | None]:
        batch = Batch()
        for key in self._keys:
            batch.read(key)
        try:
            return (await self._requests.commit(batch, timeout=self._time_left())).reads
        except UnknownOutcomeError as error:
            # Only the read is in doubt, and nothing has been written.
            raise unavailable(f"the read ended as {error.reason}") from None

    async def commit(self, decided: Batch) -> Receipt | None:
        """Returns None if a key has changed since the read, and there is time to start again."""
        batch = Batch()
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
