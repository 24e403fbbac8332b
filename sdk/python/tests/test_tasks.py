"""Consumers and processors among an application's other tasks and errors."""

import asyncio
from contextlib import suppress

import pytest
from conftest import TIMEOUT

import kore
from kore import AsyncClient, Batch, Client, GroupConfig, Key


async def connect() -> AsyncClient:
    return await AsyncClient.connect(kore.Config.from_env(timeout=TIMEOUT))


def test_a_commit_of_offsets_passes_no_event_that_was_polled_meanwhile(client: Client, name: str) -> None:
    client.commit(Batch().append(name, "a", partition=0).append(name, "b", partition=0))

    async def run() -> None:
        async with await connect() as other, await other.join(GroupConfig(name, name, max_poll_records=1)) as member:
            await member.poll()
            await asyncio.gather(member.commit_offsets(), member.poll())
            await member.commit_offsets()

    asyncio.run(run())
    assert client.committed_offsets(name, name)[0] == 2


def test_a_poll_during_a_commit_doubles_no_event(client: Client, name: str) -> None:
    client.commit(Batch().append(name, "a", partition=0).append(name, "b", partition=0))
    count = Key(name, "count")

    async def run() -> None:
        async with await connect() as other, await other.join(GroupConfig(name, name, max_poll_records=1)) as member:
            first = member.commit(Batch().add(count, len(await member.poll())))
            events = await member.poll() + await member.poll()
            await first
            with suppress(kore.AbortedError):
                await member.commit(Batch().add(count, len(events)))

    asyncio.run(run())
    row = client.get(count)
    assert row and int(row.value) == client.committed_offsets(name, name)[0]


def test_a_waiting_poll_skips_no_event_of_a_commit_that_fails(client: Client, name: str) -> None:
    client.commit(Batch().append(name, "a", partition=0))

    async def run() -> list[kore.Record]:
        async with await connect() as other, await other.join(GroupConfig(name, name)) as member:
            await member.poll()
            waiting = asyncio.create_task(member.poll())
            await asyncio.sleep(0)
            with pytest.raises(kore.AbortedError):
                await member.commit(Batch().add(Key(name, "count"), 1, ceiling=0))
            await other.commit(Batch().append(name, "b", partition=0))
            return await waiting

    assert asyncio.run(run())[0].value == b"a"


def test_a_waiting_poll_gets_the_events_of_a_failed_commit_on_a_quiet_stream(client: Client, name: str) -> None:
    client.commit(Batch().append(name, "a", partition=0))

    async def run() -> list[kore.Record]:
        async with await connect() as other, await other.join(GroupConfig(name, name)) as member:
            await member.poll()
            waiting = asyncio.create_task(member.poll())
            await asyncio.sleep(0.5)
            with pytest.raises(kore.AbortedError):
                await member.commit(Batch().add(Key(name, "count"), 1, ceiling=0))
            return await asyncio.wait_for(waiting, TIMEOUT)

    assert asyncio.run(run())[0].value == b"a"
