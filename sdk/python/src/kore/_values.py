"""The values that an application gives and gets."""

from __future__ import annotations

import math
import operator
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import ClassVar, Literal, NamedTuple, TypeAlias

Data: TypeAlias = bytes | str
"""Text is sent as UTF-8. What comes back is always bytes."""

Duration: TypeAlias = float | timedelta
"""A number is in seconds."""


def to_bytes(data: Data) -> bytes:
    return data.encode() if isinstance(data, str) else data


def to_optional_bytes(data: Data | None) -> bytes | None:
    return data.encode() if isinstance(data, str) else data


def to_seconds(duration: Duration) -> float:
    return duration.total_seconds() if isinstance(duration, timedelta) else duration


def to_millis(duration: Duration) -> int:
    """Rounds up, because a TTL is a lower bound."""
    return math.ceil(round(to_seconds(duration) * 1000, 3))


@dataclass(frozen=True, slots=True, init=False)
class Key:
    """A key in a table. A routing key chooses its partition, and is part of its identity."""

    table: str
    name: bytes
    routing_key: bytes | None

    def __init__(self, table: str, name: Data, routing_key: Data | None = None) -> None:
        object.__setattr__(self, "table", table)
        object.__setattr__(self, "name", to_bytes(name))
        object.__setattr__(self, "routing_key", to_optional_bytes(routing_key))


class Row(NamedTuple):
    """A key's value. Its versions only rise, but they are not consecutive."""

    value: bytes
    version: int
    expires_ms: int | None = None


@dataclass(frozen=True, slots=True)
class GeneratedId:
    """An ID from `generate_id`. The cluster remembers it for 60 seconds by default."""

    high: int
    low: int

    @classmethod
    def of(cls, time_ms: int, partition: int, random: int) -> GeneratedId:
        return cls(time_ms << 16 | partition, random)

    @classmethod
    def parse(cls, text: str) -> GeneratedId:
        """Reads what `str` gives."""
        if not re.fullmatch("[0-9a-fA-F]{32}", text):
            raise ValueError(f"{text!r} is not a generated ID, which has 32 hex digits")
        return cls(int(text[:16], 16), int(text[16:], 16))

    def __str__(self) -> str:
        return f"{self.high:016x}{self.low:016x}"


@dataclass(frozen=True)
class ChosenId:
    """An ID like an idempotency key. It needs either `first_sent` or `undated`.

    `first_sent` is when its batch was first sent. Note it once, before that send, and store it with the name if the
    program may restart. A retry that gives the same time is never applied again: `keep` after that, it is too old.

    An `undated` ID is new again `keep` after its batch ran, and a retry is then applied a second time. It cannot be
    cancelled, and `keep` must be at least 10 minutes.
    """

    name: Data
    keep: Duration
    routing_key: Data | None = None
    first_sent: datetime | None = field(default=None, kw_only=True)
    undated: bool = field(default=False, kw_only=True)

    def __post_init__(self) -> None:
        if (self.first_sent is None) != bool(self.undated):
            raise ValueError(
                "a chosen ID needs first_sent, the time of its batch's first send, which every retry repeats. "
                "Or give undated=True in its place: a retry after `keep` is then applied again"
            )
        if self.first_sent is not None and self.first_sent.utcoffset() is None:
            raise ValueError("first_sent needs a time zone, as from datetime.now(UTC)")

    def __str__(self) -> str:
        return to_bytes(self.name).decode(errors="backslashreplace")


RequestId: TypeAlias = GeneratedId | ChosenId


class WriteResult(NamedTuple):
    """Only an add with a bound has a sum. An add with none, or in escrow, has no version either."""

    version: int | None
    sum: int | None


class EventOffset(NamedTuple):
    partition: int
    offset: int


@dataclass(slots=True)
class Receipt:
    """The results of a batch that committed, in the batch's order."""

    reads: list[Row | None]
    """Empty in a replay, if an operator has freed the values."""
    writes: list[WriteResult]
    events: list[EventOffset]
    id: RequestId | None = None
    replayed: bool = False
    """Another copy of the request committed it, and this one changed nothing."""


@dataclass(slots=True)
class Record:
    """An event as a reader gets it. An absent key or value differs from an empty one."""

    partition: int
    offset: int
    time_ms: int
    """When it committed."""
    created_ms: int
    key: bytes | None
    value: bytes | None
    headers: Sequence[tuple[str, bytes | None]]
    attempt: int = 1
    """Which attempt of a processor this is. An outage raises it too, and a restart or a rebalance resets it."""
    last_error: Exception | None = None
    """What the handler raised in the last attempt, or the `KoreError` of its batch."""


@dataclass(frozen=True, slots=True)
class Start:
    """Where to start reading a partition."""

    kind: Literal["time_ms", "offset", "end"]
    value: int = 0

    OLDEST: ClassVar[Start]
    """The oldest event that is still retained."""
    END: ClassVar[Start]
    """After every event that has committed when the reader is opened."""

    @classmethod
    def at_offset(cls, offset: int) -> Start:
        return cls("offset", operator.index(offset))

    @classmethod
    def at_time(cls, time: datetime) -> Start:
        """The first event that committed at or after the time."""
        return cls("time_ms", max(int(time.timestamp() * 1000), 0))


Start.OLDEST = Start("time_ms")
Start.END = Start("end")


class Entry(NamedTuple):
    """A row that a scan found. `value_bytes` is its value's size, even if that is left out."""

    key: Key
    row: Row
    value_bytes: int

    @property
    def expiry_in_doubt(self) -> bool:
        """Whether `row.expires_ms` may be far from the true time. Do not copy such a row."""
        return isinstance(self, DoubtfulEntry)


class DoubtfulEntry(Entry):
    """An entry whose expiry is in doubt. A fourth field would break the programs that unpack entries."""

    __slots__ = ()


class Page(NamedTuple):
    """Some rows in key order. `cursor` is where the next page begins, or None after the last. It is safe in a URL."""

    entries: list[Entry]
    cursor: str | None


class TableSize(NamedTuple):
    rows: int
    stored_bytes: int


class Change(NamedTuple):
    """An event of a table's change stream.

    `op` is "put", "delete" or "expire", and an add is a put of the sum. After an expiry, `value` is the
    value that expired, if it had at most 4 KiB.
    """

    op: str
    name: bytes
    routing_key: bytes | None
    value: bytes | None
    version: int
    expires_ms: int | None

    @classmethod
    def parse(cls, record: Record) -> Change:
        headers = dict(record.headers)
        op, expires = headers.get("kore.op"), headers.get("kore.expires")
        if not op or record.key is None:
            raise ValueError("the event is not from a change stream")
        value = headers.get("kore.expired_value", record.value)
        version = int(headers.get("kore.version") or 0)
        routing_key = headers.get("kore.routing_key")
        return cls(op.decode(), record.key, routing_key, value, version, int(expires) if expires else None)
