"""Decodes pages of Kafka record batches."""

from __future__ import annotations

import struct

import google_crc32c

from ._errors import DamagedPageError, Reason
from ._values import Record
from .v1.stream_pb2 import Page

_HEADER = struct.Struct(">QI4xBIHIq8xq6xI")


def decode_page(page: Page) -> list[Record]:
    """Raises unless the page has exactly its offsets, less any that compaction has removed."""
    try:
        return _decode(page.partition, page.batches, page.first_offset, page.next_offset)
    except (ValueError, IndexError, struct.error) as error:
        detail = f"partition {page.partition}, from offset {page.first_offset}: {error}"
        raise DamagedPageError(Reason.DAMAGED, detail) from None


def _decode(partition: int, data: bytes, next: int, stop: int) -> list[Record]:
    records, at = [], 0
    while next < stop:
        first, length, magic, crc, attributes, span, time_ms, marker, count = _HEADER.unpack_from(data, at)
        end = at + 12 + length
        if not at + _HEADER.size <= end <= len(data) or magic != 2 or attributes != 0:
            raise ValueError("a record batch is cut short, or has an unknown format")
        if google_crc32c.value(data[at + 21 : end]) != crc:
            raise ValueError("a record batch does not match its checksum")
        is_compacted, covered = marker < -1 and first <= next, first + span + 1
        at += _HEADER.size
        for _ in range(count):
            size, at = _varint(data, at)
            record_end = at + size
            created, at = _varint(data, at + 1)
            offset, at = _varint(data, at)
            offset += first
            key, at = _field(data, at)
            value, at = _field(data, at)
            header_count, at = _varint(data, at)
            headers = []
            for _ in range(header_count):
                name, at = _field(data, at)
                header, at = _field(data, at)
                headers.append(((name or b"").decode(errors="replace"), header))
            if is_compacted and next < offset < covered:
                next = offset
            if at != record_end or at > end or next < min(offset, stop):
                raise ValueError("a record is malformed or missing")
            if offset == next < stop:
                records.append(Record(partition, offset, time_ms, time_ms + created, key, value, headers))
                next += 1
        if is_compacted:
            next = max(next, covered)
        at = end
    return records


def _varint(data: bytes, at: int) -> tuple[int, int]:
    byte = data[at]
    value, shift = byte & 0x7F, 7
    while byte & 0x80:
        if shift > 63:
            raise ValueError("a number is too long")
        at += 1
        byte = data[at]
        value |= (byte & 0x7F) << shift
        shift += 7
    return value >> 1 ^ -(value & 1), at + 1


def _field(data: bytes, at: int) -> tuple[bytes | None, int]:
    size, at = _varint(data, at)
    if size < -1:
        raise ValueError("a length is negative")
    return (None, at) if size < 0 else (data[at : at + size], at + size)
