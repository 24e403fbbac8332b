"""What a scan asks for, and what its pages hold."""

from __future__ import annotations

import json
from collections.abc import Sequence
from decimal import Decimal
from typing import Literal, NamedTuple, TypeAlias, TypedDict

from ._codec import row_of
from ._values import Data, DoubtfulEntry, Duration, Entry, Key, to_bytes, to_millis, to_optional_bytes
from .v1 import scan_pb2
from .v1.scan_pb2 import Scan, ScanPage

Predicate: TypeAlias = tuple[str, Literal["=", "!=", "<", "<=", ">", ">="], str | int | float | Decimal | None]
"""Compares the field at a JSON Pointer with a literal, as in `("/amount", ">=", 100)`."""


class Sum(NamedTuple):
    """The exact sum of one field. `left_out` counts the matching rows that have no number there."""

    total: Decimal
    left_out: int


class Totals(NamedTuple):
    """How many rows match, and their sums in the order of the paths that were given.

    `left_out` counts the rows that could not be judged: the value is not JSON, or a field of `where` is missing or
    cannot be compared.
    """

    rows: int
    left_out: int
    sums: list[Sum]


class KeyOptions(TypedDict, total=False):
    routing_key: Data | None
    from_key: Data
    to_key: Data | None
    live: bool


class FilterOptions(KeyOptions, total=False):
    where: Sequence[Predicate]


class RowOptions(FilterOptions, total=False):
    select: Sequence[str]
    index: str
    reverse: bool
    keys_only: bool
    lease: Duration | None


def scan_message(
    table: str,
    prefix: Data,
    *,
    routing_key: Data | None = None,
    from_key: Data = b"",
    to_key: Data | None = None,
    live: bool = False,
    where: Sequence[Predicate] = (),
    select: Sequence[str] = (),
    index: str = "",
    reverse: bool = False,
    keys_only: bool = False,
    lease: Duration | None = None,
) -> Scan:
    scan = Scan(
        table=table,
        prefix=to_bytes(prefix),
        routing_key=to_optional_bytes(routing_key),
        from_key=to_bytes(from_key),
        to_key=to_optional_bytes(to_key),
        reverse=reverse,
        span=Scan.SPAN_AUTOMATIC,
        detail=Scan.DETAIL_KEYS if keys_only else Scan.DETAIL_ROWS,
    )
    if not live:
        scan.new_snapshot.SetInParent()
        scan.lease_ms = 0 if lease is None else min(to_millis(lease), 2**31)
    if where or select or index:
        scan.detail = Scan.DETAIL_QUERY_KEYS if keys_only else Scan.DETAIL_QUERY_ROWS
        scan.query.filter.extend(predicate_messages(where))
        scan.query.index = index
        scan.query.select.extend(select)
    return scan


def predicate_messages(where: Sequence[Predicate]) -> list[scan_pb2.Predicate]:
    return [
        scan_pb2.Predicate(
            path=path, comparison=comparison, value=str(value) if isinstance(value, Decimal) else json.dumps(value)
        )
        for path, comparison, value in where
    ]


def entries_of(table: str, page: ScanPage) -> list[Entry]:
    return [
        (DoubtfulEntry if page.expiries_in_doubt and it.row.expires_ms else Entry)(
            Key(table, it.key, it.routing_key or None), row_of(it.row), it.value_bytes
        )
        for it in page.rows
    ]


def totals_of(totals: scan_pb2.Totals) -> Totals:
    return Totals(totals.rows, totals.left_out, [Sum(Decimal(it.total), it.left_out) for it in totals.sums])
