"""Builds batches."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from operator import index
from typing import Self, TypeAlias

from ._values import Data, Duration, Key, Row, to_bytes, to_millis, to_optional_bytes
from .v1 import batch_pb2 as pb

Headers: TypeAlias = Mapping[str, Data | None] | Iterable[tuple[str, Data | None]]


def set_key(message: pb.Key, key: Key) -> None:
    message.table = key.table
    message.bytes = key.name
    if key.routing_key is not None:
        message.routing_key = key.routing_key


class Batch:
    """Conditions, reads, writes and events that commit atomically, across any tables and streams.

    Conditions and reads see the state just before the batch's own writes. Each method returns the batch.
    """

    __slots__ = ("_headers", "_message")

    def __init__(self) -> None:
        self._message = pb.Batch()
        self._headers = 0

    def __repr__(self) -> str:
        m = self._message
        return (
            f"<Batch of {len(m.conditions)} conditions, {len(m.reads)} reads, "
            f"{len(m.writes)} writes and {len(m.events)} events>"
        )

    def expect_absent(self, key: Key) -> Self:
        return self._expect(key, pb.KeyCondition(absent=pb.Unit()))

    def expect_present(self, key: Key) -> Self:
        return self._expect(key, pb.KeyCondition(present=pb.Unit()))

    def expect_version(self, key: Key, version: int) -> Self:
        return self._expect(key, pb.KeyCondition(version=index(version)))

    def expect_value(self, key: Key, value: Data) -> Self:
        return self._expect(key, pb.KeyCondition(value=to_bytes(value)))

    def expect_unchanged(self, key: Key, seen: Row | None) -> Self:
        """Expects the key to be as a read saw it."""
        return self.expect_absent(key) if seen is None else self.expect_version(key, seen.version)

    def expect_next_offset(self, stream: str, partition: int, offset: int) -> Self:
        condition = pb.NextOffsetCondition(stream=stream, partition=index(partition), offset=index(offset))
        self._message.conditions.add(next_offset=condition)
        return self

    def read(self, key: Key) -> Self:
        message = pb.Key()
        set_key(message, key)
        self._message.reads.append(message)
        return self

    def put(self, key: Key, value: Data, *, ttl: Duration | None = None) -> Self:
        """Sets the key, and replaces any expiry time that it had."""
        write = pb.Write()
        write.put.value = to_bytes(value)
        if ttl is not None:
            write.put.ttl_ms = to_millis(ttl)
        return self._write(key, write)

    def delete(self, key: Key) -> Self:
        return self._write(key, pb.Write(delete=pb.Unit()))

    def add(
        self, key: Key, delta: int, *, floor: int | None = None, ceiling: int | None = None, escrow: bool = False
    ) -> Self:
        """Adds to a counter, and aborts the batch if the sum would pass a bound.

        An add with a bound returns the sum, and so waits for other adds. With `escrow` it keeps the
        bounds, runs concurrently with them, and returns no sum.
        """
        return self._write(key, pb.Write(add=pb.Add(delta=index(delta), floor=floor, ceiling=ceiling, escrow=escrow)))

    def append(
        self,
        stream: str,
        value: Data | None,
        *,
        key: Data | None = None,
        headers: Headers = (),
        partition: int | None = None,
        created_ms: int | None = None,
    ) -> Self:
        """Appends an event. By default its key, or else its value, chooses its partition."""
        event = pb.Event(key=to_optional_bytes(key), value=to_optional_bytes(value), created_ms=created_ms)
        if headers:
            for name, header in headers.items() if isinstance(headers, Mapping) else headers:
                event.headers.add(name=name, value=to_optional_bytes(header))
            self._headers += len(event.headers)
        self._message.events.add(stream=stream, partition=partition, event=event)
        return self

    def with_traceparent(self, traceparent: str | None) -> Self:
        """Gives each event this W3C `traceparent` as a header, unless it has its own.

        A retry may have another one, and is still the same batch.
        """
        self._message.traceparent = traceparent if traceparent and traceparent.isascii() else ""
        return self

    # A part is added only once it is whole, so that a bad argument leaves the batch as it was. A required number
    # goes through `index`, because Protobuf takes None for 0.

    def _expect(self, key: Key, condition: pb.KeyCondition) -> Self:
        set_key(condition.key, key)
        self._message.conditions.add(key=condition)
        return self

    def _write(self, key: Key, write: pb.Write) -> Self:
        set_key(write.key, key)
        self._message.writes.append(write)
        return self
