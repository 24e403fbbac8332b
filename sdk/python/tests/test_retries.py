"""The retry rules, against a scripted node, because a real one cannot be made to give these responses in turn."""

import asyncio
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress
from itertools import repeat

import pytest

import kore
from kore import Reason
from kore._codec import frame, refusal_of
from kore.v1.batch_pb2 import Batch
from kore.v1.call_pb2 import Call, CallResponse

COMMITTED = CallResponse(committed={})
BUSY = CallResponse(not_attempted={"busy": {}})
MALFORMED = CallResponse(not_attempted={"invalid": {"malformed": "no"}})
TIMED_OUT = CallResponse(unknown="UNKNOWN_OUTCOME_TIMED_OUT")
BATCH = kore.Batch().put(kore.Key("t", "k"), "v")


@asynccontextmanager
async def scripted(
    script: Iterable[CallResponse | None], behind_ms: int = 0
) -> AsyncIterator[tuple[kore.AsyncClient, list[Batch]]]:
    """Yields a client, and the batches that the node has got. None closes the connection."""
    responses = iter(script)
    batches: list[Batch] = []

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(EOFError, OSError):
            await reader.readuntil(b"\x00kore1")
            while True:
                call = Call.FromString(await reader.readexactly(int.from_bytes(await reader.readexactly(4))))
                now_ms = int(time.time() * 1000) - behind_ms
                response: CallResponse | None = CallResponse(description={"map": map, "time_ms": now_ms, **view})
                if call.HasField("batch"):
                    batches.append(call.batch)
                    response = next(responses)
                elif call.HasField("alter_cluster"):
                    response = next(responses)
                if response is None:
                    break
                response.correlation_id = call.correlation_id
                writer.write(frame(response.SerializeToString()))
        writer.close()

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    address, one = f"127.0.0.1:{server.sockets[0].getsockname()[1]}", {"replicas": [1]}
    view = {"node": 1, "leaders": [{"partition": 0, "leader": 1, "term": 1}]}
    map = {"version": 1, "members": [{"node": 1, "address": address}], "control": one, "partitions": [one]}
    map["streams"] = [{"name": "s", "id": 1, "partitions": 1}]
    async with server, await kore.AsyncClient.connect(kore.Config(servers=[address], timeout=60)) as client:
        yield client, batches


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ([BUSY, TIMED_OUT, None, CallResponse(), COMMITTED], kore.Receipt),
        ([TIMED_OUT, CallResponse(aborted={"dropped": {}})], kore.AbortedError),
        ([BUSY, MALFORMED], kore.NotAttemptedError),
        ([TIMED_OUT, MALFORMED], kore.UnknownOutcomeError),
        ([None, CallResponse(not_attempted={"invalid": {"id_from_future": {}}})], kore.UnknownOutcomeError),
        ([CallResponse(unknown="UNKNOWN_OUTCOME_TOO_OLD")], kore.UnknownOutcomeError),
        ([CallResponse(end_offset=7)], kore.UnknownOutcomeError),
    ],
)
def test_only_a_final_response_settles_a_batch_that_may_have_run(script: list[CallResponse], expected: type) -> None:
    async def run() -> None:
        async with scripted(script) as (client, batches):
            [outcome] = await asyncio.gather(client.commit(BATCH), return_exceptions=True)
            assert type(outcome) is expected
            assert batches == batches[:1] * len(script) and batches[0].HasField("id")
            if isinstance(outcome, kore.UnknownOutcomeError):
                assert outcome.id == kore.GeneratedId(batches[0].id.generated.high, batches[0].id.generated.low)

    asyncio.run(run())


def test_the_budget_ends_retries() -> None:
    async def run() -> None:
        async with scripted(repeat(BUSY)) as (client, batches):
            errors = await asyncio.gather(*(client.commit(BATCH) for _ in range(100)), return_exceptions=True)
            assert all(isinstance(it, kore.NotAttemptedError) and it.reason is Reason.BUSY for it in errors)
            assert len(batches) == 150

    asyncio.run(run())


def test_a_caller_that_repeats_a_refused_call_at_once_is_paced() -> None:
    async def run() -> None:
        for_long = CallResponse(not_attempted={"busy": {"retry_after_ms": 3_600_000}})
        async with scripted([for_long] * 15 + [COMMITTED]) as (client, batches):
            began = time.monotonic()
            for _ in range(15):
                with pytest.raises(kore.NotAttemptedError):
                    await client.commit(BATCH)
            await client.commit(BATCH)
            assert time.monotonic() - began >= 0.9 and len(batches) == 16

    asyncio.run(run())


def test_a_call_that_is_refused_for_lack_of_room_is_sent_again_at_once() -> None:
    async def run() -> None:
        async with scripted(repeat(CallResponse(not_attempted={"near_limit": {}}))) as (client, _):
            for _round in range(2):
                errors = await asyncio.gather(*(client.commit(BATCH) for _ in range(700)), return_exceptions=True)
                assert all(isinstance(it, kore.NotAttemptedError) and it.reason is Reason.NEAR_LIMIT for it in errors)

    asyncio.run(run())


def test_a_fast_clock_is_corrected() -> None:
    async def run() -> None:
        refusal, hour = CallResponse(not_attempted={"invalid": {"id_from_future": {}}}), 3_600_000
        async with scripted([refusal, COMMITTED], behind_ms=hour) as (client, batches):
            await client.commit(BATCH)
            first, second = (it.id.generated.high >> 16 for it in batches)
            assert first - second == pytest.approx(hour, abs=60_000)

    asyncio.run(run())


def test_a_token_needs_tls() -> None:
    with pytest.raises(ValueError):
        kore.Config(token="secret")


def test_a_tail_calls_no_partition_unknown_by_a_map_that_may_be_stale() -> None:
    async def run() -> None:
        for_long = CallResponse(not_attempted={"busy": {"retry_after_ms": 600_000}})
        async with scripted(repeat(for_long)) as (client, _):
            with pytest.raises(kore.NotAttemptedError) as refusal:
                await client.tail("s", {1: kore.Start.OLDEST})
            assert refusal.value.retryable

    asyncio.run(run())


def test_partitions_are_not_counted_by_a_map_that_may_be_stale() -> None:
    async def run() -> None:
        for_long = CallResponse(not_attempted={"busy": {"retry_after_ms": 600_000}})
        async with scripted(repeat(for_long)) as (client, _):
            with pytest.raises(kore.NotAttemptedError):
                await client.partitions("s")
            with pytest.raises(kore.NotAttemptedError):
                await client.tail("s", kore.Start.at_offset(1))

    asyncio.run(run())


def test_a_refusal_for_clocks_in_doubt_has_the_nodes_advice() -> None:
    response = CallResponse(not_attempted={"unavailable": {"clocks_in_doubt": "run accept-clocks"}})
    refusal = refusal_of(response.not_attempted)
    assert (refusal.reason, refusal.retryable) == (Reason.UNAVAILABLE, True)
    assert "run accept-clocks" in str(refusal)
