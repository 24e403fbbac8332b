"""What other calls meet neither makes a dead letter nor holds one back."""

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
from kore import AsyncClient, Client, GroupConfig, Key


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
    """Whether an event is tried eight times, and does not become a dead letter."""
    await client.create_stream(f"{name}.dead", partitions=1)
    await client.append(name, "event")
    calls = 0

    async def handler(_: list[kore.Record]) -> None:
        nonlocal calls
        calls += 1
        await fail()

    policy = kore.RetryPolicy(f"{name}.dead", backoff=0.001)
    async with await connect() as observer, asyncio.timeout(TIMEOUT), asyncio.TaskGroup() as tasks:
        processor = tasks.create_task(client.process(GroupConfig(name, name), policy, handler))
        async with await observer.tail(f"{name}.dead") as letters:
            while calls < 8 and not await letters.poll(0.1):
                pass
        processor.cancel()
    return calls >= 8


def test_another_tasks_refused_calls_excuse_no_event(client: Client, name: str, full_stream: str) -> None:
    async def run() -> bool:
        turns = asyncio.Queue[None]()

        async def fail() -> None:
            turns.put_nowait(None)
            await turns.join()
            raise kore.DeadLetter("it is junk")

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


def test_a_timeout_in_a_worker_that_a_handler_waits_for_hides_no_outage(
    name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def run() -> bool:
        turns = asyncio.Queue[None]()

        async def fail() -> None:
            turns.put_nowait(None)
            await turns.join()
            raise ValueError("there is no fee")

        async def look_up(shared: AsyncClient) -> None:
            while True:
                await turns.get()
                with suppress(TimeoutError):
                    async with asyncio.timeout(0.1):
                        await shared.get(Key(name, "fee"))
                turns.task_done()

        async with await connect() as shared:
            worker, find_leader = asyncio.create_task(look_up(shared)), shared._router.find_leader
            monkeypatch.setattr(
                shared._router, "find_leader", lambda it: None if asyncio.current_task() is worker else find_leader(it)
            )
            try:
                return await is_excused(shared, name, fail)
            finally:
                worker.cancel()

    assert asyncio.run(run())


def test_a_timeout_on_a_second_client_hides_no_outage(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> bool:
        async with await connect() as first, await connect() as second:
            monkeypatch.setattr(second._router, "find_leader", lambda _: None)

            async def fail() -> None:
                await asyncio.wait_for(second.get(Key(name, "fee")), 0.6)

            return await is_excused(first, name, fail)

    assert asyncio.run(run())
