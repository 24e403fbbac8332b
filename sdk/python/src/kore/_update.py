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

    async def read(self) -> list[Row | None]:
        batch = Batch()
        for key in self._keys:
            batch.read(key)
        try:
            self._rows = (await self._requests.commit(batch)).reads
        except UnknownOutcomeError as error:
            # Only the read is in doubt, and nothing has been written.
            raise unavailable(f"the read ended as {error.reason}") from None
        return list(self._rows)

    async def commit(self, decided: Batch) -> Receipt | None:
        """Returns None if a key has changed since the read, and there is time to start again."""
        batch = Batch()
        batch._message.CopyFrom(decided._message)
        batch._headers = decided._headers
        for key, row in zip(self._keys, self._rows, strict=True):
            batch.expect_unchanged(key, row)
        try:
            return await self._requests.commit(batch)
        except AbortedError as error:
            is_ours = error.reason is Reason.CONDITION_FAILED and (error.index or 0) >= len(decided._message.conditions)
            pause = backoff(self._conflicts)
            if not is_ours or monotonic() + pause >= self._deadline:
                raise
        self._conflicts += 1
        await asyncio.sleep(pause)
        return None
