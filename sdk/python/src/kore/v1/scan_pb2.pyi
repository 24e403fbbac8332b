from kore.v1 import batch_pb2 as _batch_pb2
from kore.v1 import outcome_pb2 as _outcome_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Scan(_message.Message):
    __slots__ = ("table", "partition", "prefix", "routing_key", "cursor", "limit", "detail", "new_snapshot", "new_partition_snapshot", "snapshot", "lease_ms", "from_key", "to_key", "reverse", "span", "continuation")
    class Detail(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        DETAIL_ROWS: _ClassVar[Scan.Detail]
        DETAIL_KEYS: _ClassVar[Scan.Detail]
        DETAIL_COUNT: _ClassVar[Scan.Detail]
    DETAIL_ROWS: Scan.Detail
    DETAIL_KEYS: Scan.Detail
    DETAIL_COUNT: Scan.Detail
    class Span(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        SPAN_PARTITION: _ClassVar[Scan.Span]
        SPAN_AUTOMATIC: _ClassVar[Scan.Span]
        SPAN_TABLE: _ClassVar[Scan.Span]
        SPAN_RAFT_GROUP: _ClassVar[Scan.Span]
    SPAN_PARTITION: Scan.Span
    SPAN_AUTOMATIC: Scan.Span
    SPAN_TABLE: Scan.Span
    SPAN_RAFT_GROUP: Scan.Span
    TABLE_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    ROUTING_KEY_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    NEW_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    NEW_PARTITION_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    FROM_KEY_FIELD_NUMBER: _ClassVar[int]
    TO_KEY_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    SPAN_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    table: str
    partition: int
    prefix: bytes
    routing_key: bytes
    cursor: bytes
    limit: int
    detail: Scan.Detail
    new_snapshot: _batch_pb2.Unit
    new_partition_snapshot: _batch_pb2.Unit
    snapshot: int
    lease_ms: int
    from_key: bytes
    to_key: bytes
    reverse: bool
    span: Scan.Span
    continuation: str
    def __init__(self, table: _Optional[str] = ..., partition: _Optional[int] = ..., prefix: _Optional[bytes] = ..., routing_key: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., limit: _Optional[int] = ..., detail: _Optional[_Union[Scan.Detail, str]] = ..., new_snapshot: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., new_partition_snapshot: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., snapshot: _Optional[int] = ..., lease_ms: _Optional[int] = ..., from_key: _Optional[bytes] = ..., to_key: _Optional[bytes] = ..., reverse: bool = ..., span: _Optional[_Union[Scan.Span, str]] = ..., continuation: _Optional[str] = ...) -> None: ...

class ScanPage(_message.Message):
    __slots__ = ("rows", "count", "stored_bytes", "cursor", "done", "expiries_in_doubt", "snapshot", "merged", "continuation")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    EXPIRIES_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    MERGED_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[ScannedRow]
    count: int
    stored_bytes: int
    cursor: bytes
    done: bool
    expiries_in_doubt: bool
    snapshot: int
    merged: bool
    continuation: str
    def __init__(self, rows: _Optional[_Iterable[_Union[ScannedRow, _Mapping]]] = ..., count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., cursor: _Optional[bytes] = ..., done: bool = ..., expiries_in_doubt: bool = ..., snapshot: _Optional[int] = ..., merged: bool = ..., continuation: _Optional[str] = ...) -> None: ...

class ScannedRow(_message.Message):
    __slots__ = ("key", "routing_key", "row", "value_bytes")
    KEY_FIELD_NUMBER: _ClassVar[int]
    ROUTING_KEY_FIELD_NUMBER: _ClassVar[int]
    ROW_FIELD_NUMBER: _ClassVar[int]
    VALUE_BYTES_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    routing_key: bytes
    row: _outcome_pb2.Row
    value_bytes: int
    def __init__(self, key: _Optional[bytes] = ..., routing_key: _Optional[bytes] = ..., row: _Optional[_Union[_outcome_pb2.Row, _Mapping]] = ..., value_bytes: _Optional[int] = ...) -> None: ...
