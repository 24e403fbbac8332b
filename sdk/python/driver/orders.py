"""The main job, as `sdk/README.md` specifies it."""

import random
import zlib
from time import monotonic
from typing import Any

from contract import Json
from modes import Mode, result

import kore

TTL = 30


def digest(value: bytes, partition: int, offset: int) -> int:
    return (zlib.crc32(value) + partition) * (offset + 1)


def micros() -> int:
    return int(monotonic() * 1e6)


def percentile(samples: list[int], share: float) -> int:
    return sorted(samples)[int(len(samples) * share)] if samples else 0


class Order:
    def __init__(self, table: str) -> None:
        self.key = kore.Key(table, random.randbytes(40))
        self.merchant = f"merchant-{0 if random.random() < 0.3 else int(100_000 ** random.random())}"
        self.row: tuple[bytes, int] | None = None
        self.updates = 0


class Job:
    def __init__(self, mode: Mode, client: Any, request: Json) -> None:
        self.mode, self.client, self.request = mode, client, request
        self.latencies: list[int] = []
        self.deliveries: list[int] = []
        # The members run until they have this many events, or until the deadline.
        self.total: int | None = None
        self.deadline = float("inf")

    async def run(self) -> Json:
        mode, stream = self.mode, self.request["stream"]
        configs = [kore.GroupConfig(f"{stream}-{n}", stream, auto_commit=1) for n in range(self.request["groups"])]
        members = [mode.start(self.consume(await result(self.client.join(it)))) for it in configs]
        await mode.sleep(1)
        began = monotonic()
        end = began + self.request["duration_ms"] / 1000
        try:
            workers = [mode.start(self.work(end)) for _ in range(self.request["workers"])]
            sent = sum([await mode.wait(it) for it in workers])
        finally:
            elapsed = monotonic() - began
            self.total, self.deadline = len(self.latencies), monotonic() + 30
        for member in members:
            assert await mode.wait(member) == sent, "a group's digest differs from the workers'"
        return {
            "updates": self.total,
            "elapsed_us": int(elapsed * 1e6),
            "p50_us": percentile(self.latencies, 0.5),
            "p99_us": percentile(self.latencies, 0.99),
            "delivery_p99_us": percentile(self.deliveries, 0.99),
        }

    async def work(self, end: float) -> int:
        client, table, stream = self.client, self.request["table"], self.request["stream"]
        orders, turn, sent = [Order(table) for _ in range(16)], 0, 0
        while monotonic() < end:
            turn = (turn + 1) % 16
            order, began = orders[turn], micros()
            seen = await result(client.get(order.key))
            assert (seen and seen[:2]) == order.row, "a get did not find the order's last commit"
            order.updates += 1
            claim, value = kore.Key(table, random.randbytes(40)), random.randbytes(200)
            event = began.to_bytes(8) + random.randbytes(292)
            batch = (
                kore.Batch()
                .expect_absent(claim)
                .expect_unchanged(order.key, seen)
                .put(claim, random.randbytes(60), ttl=TTL)
                .put(order.key, value, ttl=TTL if order.updates == 4 else None)
                .append(stream, event, key=order.merchant)
            )
            id = client.generate_id(batch) if random.random() < 0.01 else None
            receipt = await result(client.commit(batch, id=id))
            self.latencies.append(micros() - began)
            if id:
                again = await result(client.commit(batch, id=id))
                assert (again.writes, again.events) == (receipt.writes, receipt.events), "a replay differs"
            sent += digest(event, *receipt.events[0])
            order.row = (value, receipt.writes[1].version)
            if order.updates == 4:
                orders[turn] = Order(table)
        return sent

    async def consume(self, consumer: Any) -> int:
        next: dict[int, int] = {}
        count = received = 0
        while count != self.total and monotonic() < self.deadline:
            records = await result(consumer.poll(0.1))
            for it in records:
                assert it.offset == next.get(it.partition, 0), "a member got a gap or a repeat"
                next[it.partition] = it.offset + 1
                received += digest(it.value, it.partition, it.offset)
            if records:
                count += len(records)
                self.deliveries.append(micros() - int.from_bytes(records[0].value[:8]))
        await result(consumer.leave())
        return received
