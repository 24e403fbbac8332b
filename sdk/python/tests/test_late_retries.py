"""A retry whose chosen ID has been forgotten."""

import asyncio
import time
from contextlib import suppress

import pytest
from conftest import TIMEOUT, eventually

from kore import AsyncClient, Batch, ChosenId, Client, Config, Key, UnknownOutcomeError

KEEP = 5


@pytest.mark.xfail(reason="known issue 2452", raises=AssertionError, strict=True)
def test_a_late_retry_runs_once_although_the_clock_was_set_back(
    client: Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    paid, id = Key(name, "paid"), ChosenId(name, KEEP)
    payment = Batch().add(paid, 1)

    async def abandon() -> float:
        async with await AsyncClient.connect(Config.from_env(timeout=TIMEOUT)) as other:
            began = time.time()
            with suppress(TimeoutError):
                async with asyncio.timeout(0):
                    await other.commit(payment, id=id)
        return began

    def is_forgotten() -> bool:
        with suppress(UnknownOutcomeError):
            client.inspect(id)
            return False
        return True

    began = asyncio.run(abandon())
    # This stands for the abandoned copy, which may not have left.
    client.commit(payment, id=ChosenId(name, KEEP))
    eventually(is_forgotten)
    for module in ("_requests", "_caller"):
        monkeypatch.setattr(f"kore.{module}.time", lambda: began)
    with suppress(UnknownOutcomeError):
        client.commit(payment, id=id)
    row = client.get(paid)
    assert row and int(row.value) == 1
