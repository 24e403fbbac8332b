"""Consumers and processors among an application's other tasks and errors."""

import asyncio
import itertools
import threading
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


def test_an_outage_that_its_caller_handles_excuses_no_event_of_a_blocking_processor(client: Client, name: str) -> None:
    client.create_stream("blocked.dead", partitions=1)
    client.append(name, "junk")
    stop, calls = threading.Event(), itertools.count()

    def handler(_: list[kore.Record]) -> None:
        if next(calls) == 0:
            client.append(name, "sound")
            raise ValueError("it is junk")
        stop.set()

    try:
        raise kore.UnknownOutcomeError(kore.Reason.TIMED_OUT)
    except kore.KoreError:
        client.process(GroupConfig(name, name), kore.RetryPolicy("blocked.dead", attempts=1), handler, stop=stop)
    assert client.end_offset("blocked.dead", 0) == 1


def test_only_an_outage_that_the_handler_has_met_excuses_an_event(client: Client, name: str) -> None:
    client.create_stream("excused.dead", partitions=1)
    client.append(name, "junk")
    outages = [kore.UnknownOutcomeError(kore.Reason.TIMED_OUT) for _ in range(2)]

    def handler(_: list[kore.Record]) -> None:
        try:
            raise outages.pop() if outages else ValueError("it is junk")
        except kore.KoreError:
            raise LookupError("the outage is hidden") from None

    async def process_after_an_outage(other: AsyncClient) -> None:
        try:
            raise outages.pop()
        except kore.KoreError:
            await other.process(GroupConfig(name, name), kore.RetryPolicy("excused.dead", attempts=1), handler)

    async def run() -> list[kore.Record]:
        async with await connect() as other, await other.tail("excused.dead") as letters:
            processor = asyncio.create_task(process_after_an_outage(other))
            try:
                return await letters.poll(TIMEOUT)
            finally:
                processor.cancel()
                await asyncio.wait([processor])

    assert [dict(it.headers)["kore.dead.error"] for it in asyncio.run(run())] == [b"ValueError: it is junk"]
