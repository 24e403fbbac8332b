"""Known issues that every library has."""

import asyncio
import os
import random
import subprocess
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress

import pytest
from conftest import TIMEOUT, eventually
from test_tasks import connect

import kore
from kore import AsyncClient, Batch, Client, GroupConfig, Key
from kore._update import Update


@pytest.fixture
def full_stream(client: Client) -> Iterator[str]:
    command = "stream create full --partitions=1 --quota=1MiB --timeout=60s".split()
    subprocess.run([os.environ["KORE_BIN"], *command], check=True)
    with Client.connect(kore.Config.from_env(timeout=TIMEOUT)) as filler:
        filler._client._requests.timeout = 1

        def is_full() -> bool:
            try:
                filler.append("full", random.randbytes(500_000))
            except kore.KoreError as error:
                return error.reason is kore.Reason.NEAR_LIMIT
            return False

        eventually(is_full)
    yield "full"
    client.drop_stream("full")


async def is_excused(client: AsyncClient, name: str, fail: Callable[[], Awaitable[None]]) -> bool:
    """Whether an event with one attempt is tried three times, and does not become a dead letter."""
    await client.create_stream(f"{name}.dead", partitions=1)
    await client.append(name, "event")
    calls = 0

    async def handler(_: list[kore.Record]) -> None:
        nonlocal calls
        calls += 1
        await fail()

    policy = kore.RetryPolicy(f"{name}.dead", attempts=1)
    async with await connect() as observer, asyncio.timeout(TIMEOUT), asyncio.TaskGroup() as tasks:
        processor = tasks.create_task(client.process(GroupConfig(name, name), policy, handler))
        async with await observer.tail(f"{name}.dead") as letters:
            while calls < 3 and not await letters.poll(0.1):
                pass
        processor.cancel()
    return calls >= 3


@pytest.mark.xfail(reason="known issue 3550", raises=AssertionError, strict=True)
def test_another_tasks_refused_calls_excuse_no_event(client: Client, name: str, full_stream: str) -> None:
    async def run() -> bool:
        turns = asyncio.Queue[None]()

        async def fail() -> None:
            turns.put_nowait(None)
            await turns.join()
            raise ValueError("it is junk")

        async def append(shared: AsyncClient) -> None:
            while True:
                await turns.get()
                with suppress(TimeoutError, kore.KoreError):
                    await asyncio.wait_for(shared.append(full_stream, "x"), 0.1)
                turns.task_done()

        async with await connect() as shared:
            other = asyncio.create_task(append(shared))
            try:
                return await is_excused(shared, name, fail)
            finally:
                other.cancel()

    assert not asyncio.run(run())


@pytest.mark.xfail(reason="known issue 3552", raises=AssertionError, strict=True)
def test_a_timeout_on_a_second_client_hides_no_outage(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> bool:
        async with await connect() as first, await connect() as second:
            monkeypatch.setattr(second._router, "find_leader", lambda _: None)

            async def fail() -> None:
                await asyncio.wait_for(second.get(Key(name, "fee")), 0.6)

            return await is_excused(first, name, fail)

    assert asyncio.run(run())


@pytest.mark.xfail(reason="known issue 3553", raises=AssertionError, strict=True)
def test_an_update_reports_no_past_size_of_its_reads(
    client: Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    hold, blobs, commit = Key(name, "hold"), [Key(name, f"blob/{n}") for n in range(8)], Update.commit
    take, release, decided = Batch(), Batch(), Batch().append(name, "taken", key="hold")
    for key in [hold, *blobs]:
        take.put(key, "x" * 70_000)
        release.delete(key)
    for key in blobs:
        decided.read(key)

    async def commit_while_held(update: Update, batch: Batch) -> kore.Receipt | None:
        await update._requests.commit(take)
        receipt = await commit(update, batch)
        await update._requests.commit(release)
        monkeypatch.undo()
        return receipt

    monkeypatch.setattr(Update, "commit", commit_while_held)
    try:
        # The event puts the batch's home with the hold. The home votes last, so a blob is blamed.
        client.update([hold], lambda _: decided)
    except kore.AbortedError as error:
        assert error.reason is not kore.Reason.READS_TOO_LARGE
        raise
