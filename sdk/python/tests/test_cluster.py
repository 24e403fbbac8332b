"""What the conformance suite's contract does not reach, on a real cluster."""

import asyncio
import inspect
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import TIMEOUT, eventually

import kore
from kore import Batch, Client, GroupConfig, Key, Reason, Start

ROOT = Path(__file__).parents[1]


def read(reader: kore.Tail | kore.Consumer, count: int) -> list[kore.Record]:
    records: list[kore.Record] = []
    while len(records) < count:
        more = reader.poll(TIMEOUT)
        assert more, "no event came"
        records += more
    return records


def values(reader: kore.Tail | kore.Consumer, count: int) -> list[bytes | None]:
    return [it.value for it in read(reader, count)]


def value_of(client: Client, table: str, name: str) -> bytes | None:
    row = client.get(Key(table, name))
    return None if row is None else row.value


def run(*arguments: str | Path) -> str:
    return subprocess.check_output([sys.executable, "-W", "error", *arguments], text=True, timeout=TIMEOUT)


@pytest.mark.parametrize("pair", ["Client", "Tail", "Consumer"])
def test_the_blocking_classes_have_the_same_methods(pair: str) -> None:
    def methods(name: str) -> dict[str, list[tuple[str, object]]]:
        return {
            method: [(it.name, it.default) for it in inspect.signature(body).parameters.values() if it.name != "stop"]
            for method, body in inspect.getmembers(getattr(kore, name), inspect.isroutine)
            if not method.startswith("_")
        }

    assert methods(pair) == methods(f"Async{pair}")


def test_the_readme(client: Client) -> None:
    output = run("-c", "\n".join(re.findall(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)))
    assert re.fullmatch(r"published at .*\n\d+ 0 b'order/7 is paid'\nb'order/7' b'paid'\n", output)
    assert value_of(client, "shop", "balance") == b"70" and value_of(client, "shop", "mailed")


def test_the_order_update_example(client: Client) -> None:
    expected = r"paid: .*\na repeat of a request that was b'paid'\na consumer got b'order/\w+ is paid'\n"
    assert re.fullmatch(expected, run(ROOT / "examples/order_update.py"))


def test_the_ledger_example_counts_each_payment_once_through_a_kill(client: Client, name: str) -> None:
    flags = [f"--{flag}={name}" for flag in ("stream", "table", "group")]
    command = [sys.executable, str(ROOT / "examples/ledger.py"), *flags, "--session-timeout=1"]
    with subprocess.Popen(command) as first, subprocess.Popen(command) as second:
        try:
            client.append(name, "nonsense", key="a")
            for n in range(60):
                client.append(name, "5", key="a", partition=n % 2)
                if n == 30:
                    eventually(lambda: value_of(client, name, "a"))
                    first.kill()
            eventually(lambda: sum(client.committed_offsets(name, name).values()) == 61)
            assert value_of(client, name, "a") == b"300" and client.end_offset(f"{name}.dead", 0) == 1
        finally:
            first.kill()
            second.kill()


def test_an_escrow_add_keeps_its_floor_and_has_no_sum(client: Client, name: str) -> None:
    key = Key(name, "balance")
    client.put(key, "10")
    assert client.commit(Batch().add(key, -7, floor=0, escrow=True)).writes == [(None, None)]
    with pytest.raises(kore.AbortedError) as caught:
        client.commit(Batch().add(key, -7, floor=0, escrow=True))
    assert (caught.value.reason, caught.value.key, caught.value.current) == (Reason.OUT_OF_BOUNDS, key, 3)


def test_scans_and_counts(client: Client, name: str) -> None:
    routed = [Key(name, f"a/{n}", "m") for n in range(3)]
    for key in [*routed, Key(name, "a/0"), Key(name, "b")]:
        client.put(key, "xy")
    entries = client.scan(name, routing_key="m", keys_only=True)
    assert [(it.key, it.row.value, it.value_bytes) for it in entries] == [(key, b"", 2) for key in routed]
    assert (client.count(name).rows, client.count(name, "a/").rows) == (5, 4)


@pytest.mark.parametrize(("live", "last"), [(False, b"old"), (True, b"new")])
def test_only_a_live_scan_shows_later_writes(client: Client, name: str, live: bool, last: bytes) -> None:
    def put_all(value: str) -> None:
        batch = Batch()
        for n in range(1001):
            batch.put(Key(name, str(n)), value)
        client.commit(batch)

    put_all("old")
    entries = client.scan(name, live=live, lease=600)
    assert next(entries).row.value == b"old"
    put_all("new")
    assert [it.row.value for it in entries][999:] == [last]


def test_a_scans_lease_has_a_limit(client: Client, name: str) -> None:
    with pytest.raises(kore.NotAttemptedError) as refusal:
        next(client.scan(name, lease=601))
    assert refusal.value.reason == Reason.TOO_LARGE


def test_a_change_stream_has_expiries(client: Client) -> None:
    client.create_table_with_changes("holds", "holds.changes")
    client.put(Key("holds", "h", "m"), "held", ttl=0.01)
    with client.tail("holds.changes") as tail:
        changes = [kore.Change.parse(it)[:4] for it in read(tail, 2)]
    assert changes == [("put", b"h", b"m", b"held"), ("expire", b"h", b"m", b"held")]


def test_a_slow_tail_reads_a_backlog_in_order(client: Client, name: str) -> None:
    with client.tail(name, {1: Start.END}) as tail:
        for _ in range(40):
            client.append(name, bytes(200_000), partition=1)
        first = read(tail, 1)
        assert len(first) < 40, "the tail read ahead without a bound"
        assert [it.offset for it in first + read(tail, 40 - len(first))] == list(range(40))


def test_pause_and_seek(client: Client, name: str) -> None:
    with client.join(GroupConfig(name, name)) as consumer:
        consumer.pause(0)
        for partition, value in [(0, "a"), (0, "b"), (1, "c")]:
            client.append(name, value, partition=partition)
        assert values(consumer, 1) == [b"c"] and consumer.poll(0.1) == []
        consumer.resume(0)
        assert values(consumer, 2) == [b"a", b"b"]
        consumer.commit()
        assert consumer.seek(0, Start.OLDEST) == 0 and values(consumer, 2) == [b"a", b"b"]
        client.append(name, "skipped", partition=1)
        assert consumer.seek(1, Start.END) == 2
        consumer.commit()
    assert client.committed_offsets(name, name) == {0: 2, 1: 2}


def test_a_group_that_starts_at_the_end_commits_its_start(client: Client, name: str) -> None:
    client.append(name, "old", partition=0)
    with client.join(GroupConfig(name, name, start=Start.END)):
        eventually(lambda: client.committed_offsets(name, name).get(0) == 1)


def test_a_static_member_is_replaced_at_once(client: Client, name: str) -> None:
    config = GroupConfig(name, name, instance="one", session_timeout=600)
    client.append(name, "a", partition=0)
    with client.join(config) as old:
        read(old, 1)
        with client.join(config) as new:
            assert new.partitions == [0, 1] and values(new, 1) == [b"a"]
            with pytest.raises(kore.AbortedError, match="fenced"):
                old.commit()
            with pytest.raises(kore.NotAttemptedError, match="instance_replaced"):
                read(old, 10)


def test_auto_commit_skips_a_poll_that_an_exception_cut_short(client: Client, name: str) -> None:
    config = GroupConfig(name, name, auto_commit=600, max_poll_records=1)
    for value in "ab":
        client.append(name, value, partition=0)
    with pytest.raises(ZeroDivisionError), client.join(config) as consumer:
        read(consumer, 2)
        raise ZeroDivisionError
    assert client.committed_offsets(name, name) == {0: 1}
    with client.join(config) as consumer:
        assert values(consumer, 1) == [b"b"]
    assert client.committed_offsets(name, name) == {0: 1}
    with client.join(config) as consumer:
        assert values(consumer, 1) == [b"b"]
        consumer.leave()
    assert client.committed_offsets(name, name) == {0: 2}


def test_only_an_event_that_the_handler_gives_up_on_is_a_dead_letter(client: Client, name: str) -> None:
    dead, stop = f"{name}.dead", threading.Event()
    client.create_stream(dead, partitions=1)
    batch = Batch()
    for value in ["ok", "bad", "ok", "flaky", "down", "ok"]:
        batch.append(name, value, key="k", headers={"trace": "t"}, partition=0)
    client.commit(batch)
    failures: Counter[bytes | None] = Counter()

    def handle(records: list[kore.Record]) -> Batch:
        if records[0].value == b"bad" and records[0].attempt == 3:
            raise kore.DeadLetter(repr(records[0].last_error))
        for value in (it.value for it in records):
            if value == b"bad" or value == b"flaky" and failures[value] < 2:
                failures[value] += len(records) == 1
                raise ValueError("no")
            if value == b"down" and failures[value] < 12:
                failures[value] += 1
                raise ConnectionError
        return Batch().add(Key(name, "done"), len(records))

    with ThreadPoolExecutor() as pool:
        policy = kore.RetryPolicy(dead, backoff=0.01, backoff_max=0.02)
        running = pool.submit(client.process, GroupConfig(name, name), policy, handle, stop=stop)
        try:
            eventually(lambda: running.done() or client.committed_offsets(name, name) == {0: 6})
        finally:
            stop.set()
        running.result()
    assert value_of(client, name, "done") == b"5" and client.end_offset(dead, 0) == 1
    with client.tail(dead) as tail:
        [letter] = read(tail, 1)
    facts = {"stream": name, "partition": 0, "offset": 1, "group": name, "attempts": 3}
    facts["error"] = "DeadLetter: ValueError('no')"
    headers = [("trace", b"t")] + [(f"kore.dead.{fact}", str(it).encode()) for fact, it in facts.items()]
    assert (letter.key, letter.value, letter.headers) == (b"k", b"bad", headers)


def test_an_interrupted_poll_closes_a_blocking_consumer(client: Client, name: str) -> None:
    with client.join(GroupConfig(name, name)) as consumer:
        previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.5)
            consumer.poll()
        signal.signal(signal.SIGALRM, previous)
        with pytest.raises(kore.NotAttemptedError, match="closed"):
            consumer.commit()


def test_closing_a_client_ends_its_polls_and_leaves_no_task(client: Client, name: str) -> None:
    async def run() -> None:
        async with await kore.AsyncClient.connect(kore.Config.from_env(timeout=TIMEOUT)) as other:
            tail, consumer = await other.tail(name), await other.join(GroupConfig(name, name))
            polls = asyncio.gather(tail.poll(), consumer.poll(), return_exceptions=True)
        for error in await asyncio.wait_for(polls, TIMEOUT):
            assert isinstance(error, kore.NotAttemptedError) and error.reason is Reason.CLOSED
        assert len(asyncio.all_tasks()) == 1

    asyncio.run(run())


def test_a_page_without_events_does_not_hide_the_end_of_a_tail(client: Client, name: str) -> None:
    async def run() -> None:
        async with await kore.AsyncClient.connect(kore.Config.from_env(timeout=TIMEOUT)) as other:
            tail = await other.tail(name)
            # The node's first page has no events.
            await asyncio.sleep(0.5)
        with pytest.raises(kore.NotAttemptedError):
            await asyncio.wait_for(tail.poll(), 5)

    asyncio.run(run())


def test_a_commit_that_is_cancelled_before_it_starts_rewinds(client: Client, name: str) -> None:
    async def run() -> None:
        async with await kore.AsyncClient.connect(kore.Config.from_env(timeout=TIMEOUT)) as other:
            async with await other.join(GroupConfig(name, name)) as consumer:
                records = await consumer.poll(TIMEOUT)
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(consumer.commit(), 0)
                assert await consumer.poll(TIMEOUT) == records != []

    client.append(name, "a")
    asyncio.run(run())


@pytest.mark.parametrize("skew", [-86_400, 86_400])
def test_a_wrong_wall_clock_does_no_harm(client: Client, name: str, skew: int, monkeypatch: pytest.MonkeyPatch) -> None:
    wall = time.time
    monkeypatch.setattr(time, "time", lambda: wall() + skew)
    with Client.connect(kore.Config.from_env(timeout=TIMEOUT)) as skewed:
        for _ in range(2):
            skewed.commit(Batch().add(Key(name, "n"), 1))
    assert value_of(client, name, "n") == b"2"


def test_concurrent_updates_lose_nothing(client: Client, name: str) -> None:
    key = Key(name, "marks")

    def mark(rows: list[kore.Row | None]) -> Batch:
        return Batch().put(key, (rows[0].value if rows[0] else b"") + b"x")

    async def mark_later(rows: list[kore.Row | None]) -> Batch:
        return mark(rows)

    async def from_tasks() -> None:
        async with await kore.AsyncClient.connect(kore.Config.from_env(timeout=TIMEOUT)) as other:
            await asyncio.gather(*(other.update([key], it) for it in (mark, mark_later) * 3))

    with ThreadPoolExecutor(6) as pool:
        updates = [pool.submit(client.update, [key], mark) for _ in range(6)]
        asyncio.run(from_tasks())
    assert all(it.result().writes for it in updates) and value_of(client, name, "marks") == b"x" * 12


def test_an_update_does_not_retry_a_condition_of_its_own(client: Client, name: str) -> None:
    key = Key(name, "absent")
    batches = [Batch().expect_present(key).put(key, "v")]
    with pytest.raises(kore.AbortedError):
        client.update([key], lambda _: batches.pop())


def test_a_second_loop_over_a_tail_goes_on_from_the_next_event(client: Client) -> None:
    client.create_stream("looped", partitions=1)
    client.commit(Batch().append("looped", "a").append("looped", "b").append("looped", "c"))
    with client.tail("looped") as tail:
        assert next(iter(tail)).value == b"a"
        client.append("looped", "d")
        assert next(iter(tail)).value == b"b"
        assert values(tail, 2) == [b"c", b"d"]

    async def twice() -> list[bytes | None]:
        config = kore.Config.from_env(timeout=TIMEOUT)
        async with await kore.AsyncClient.connect(config) as other, await other.tail("looped") as tail:
            first = await anext(aiter(tail))
            await other.append("looped", "e")
            return [first.value, (await anext(aiter(tail))).value]

    assert asyncio.run(twice()) == [b"a", b"b"]
