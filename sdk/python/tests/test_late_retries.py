"""A retry whose chosen ID has been forgotten."""

import asyncio
import pickle
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from conftest import TIMEOUT, eventually

from kore import AsyncClient, Batch, ChosenId, Client, Config, Key, UnknownOutcomeError

# A retry is late in an ID's last 10 seconds, whatever the clock shows.
KEEP = 15


def test_a_late_retry_runs_once_although_the_clock_was_set_back(
    client: Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    retry_after_step(client, name, monkeypatch, is_stored=False)


@pytest.mark.xfail(reason="known issue 2452", raises=AssertionError, strict=True)
def test_a_late_retry_with_a_stored_time_runs_once_although_the_clock_was_set_back(
    client: Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    retry_after_step(client, name, monkeypatch, is_stored=True)


def test_an_id_that_was_pickled_without_a_first_send_commits(client: Client, name: str) -> None:
    id = pickle.loads(b"\x80\x02ckore._values\nChosenId\n)\x81](X\x07\x00\x00\x00pickledK<Neb.")
    assert id == ChosenId("pickled", 60)
    client.commit(Batch().add(Key(name, "paid"), 1), id=id)


def test_a_first_send_with_no_zone_is_not_taken_for_a_later_one(client: Client, name: str) -> None:
    in_utc = datetime.now(UTC).replace(tzinfo=None) - timedelta(hours=5)
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TZ", "EST5")
            time.tzset()
            with pytest.raises(UnknownOutcomeError):
                client.commit(Batch().add(Key(name, "paid"), 1), id=ChosenId(name, 3600, first_sent=in_utc))
            with pytest.raises(UnknownOutcomeError):
                client.cancel(ChosenId(name, 3600), first_sent=in_utc)
    finally:
        time.tzset()
    assert client.get(Key(name, "paid")) is None


def retry_after_step(client: Client, name: str, monkeypatch: pytest.MonkeyPatch, *, is_stored: bool) -> None:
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
    monkeypatch.setattr("kore._first_send.time", lambda: began)
    if is_stored:
        id = ChosenId(name, KEEP, first_sent=datetime.fromtimestamp(began, UTC))
    with suppress(UnknownOutcomeError):
        client.commit(payment, id=id)
    row = client.get(paid)
    assert row and int(row.value) == 1
