from kore.v1 import batch_pb2 as _batch_pb2
from kore.v1 import outcome_pb2 as _outcome_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Scan(_message.Message):
    __slots__ = ("table", "partition", "prefix", "routing_key", "cursor", "limit", "detail", "new_snapshot", "new_partition_snapshot", "snapshot", "lease_ms", "from_key", "to_key", "reverse", "span", "continuation", "query")
    class Detail(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        DETAIL_ROWS: _ClassVar[Scan.Detail]
        DETAIL_KEYS: _ClassVar[Scan.Detail]
        DETAIL_COUNT: _ClassVar[Scan.Detail]
        DETAIL_QUERY_ROWS: _ClassVar[Scan.Detail]
        DETAIL_QUERY_KEYS: _ClassVar[Scan.Detail]
        DETAIL_TOTALS: _ClassVar[Scan.Detail]
    DETAIL_ROWS: Scan.Detail
    DETAIL_KEYS: Scan.Detail
    DETAIL_COUNT: Scan.Detail
    DETAIL_QUERY_ROWS: Scan.Detail
    DETAIL_QUERY_KEYS: Scan.Detail
    DETAIL_TOTALS: Scan.Detail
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
    QUERY_FIELD_NUMBER: _ClassVar[int]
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
    query: Query
    def __init__(self, table: _Optional[str] = ..., partition: _Optional[int] = ..., prefix: _Optional[bytes] = ..., routing_key: _Optional[bytes] = ..., cursor: _Optional[bytes] = ..., limit: _Optional[int] = ..., detail: _Optional[_Union[Scan.Detail, str]] = ..., new_snapshot: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., new_partition_snapshot: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., snapshot: _Optional[int] = ..., lease_ms: _Optional[int] = ..., from_key: _Optional[bytes] = ..., to_key: _Optional[bytes] = ..., reverse: bool = ..., span: _Optional[_Union[Scan.Span, str]] = ..., continuation: _Optional[str] = ..., query: _Optional[_Union[Query, _Mapping]] = ...) -> None: ...

class Query(_message.Message):
    __slots__ = ("filter", "select", "sums", "index")
    FILTER_FIELD_NUMBER: _ClassVar[int]
    SELECT_FIELD_NUMBER: _ClassVar[int]
    SUMS_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    filter: _containers.RepeatedCompositeFieldContainer[Predicate]
    select: _containers.RepeatedScalarFieldContainer[str]
    sums: _containers.RepeatedScalarFieldContainer[str]
    index: str
    def __init__(self, filter: _Optional[_Iterable[_Union[Predicate, _Mapping]]] = ..., select: _Optional[_Iterable[str]] = ..., sums: _Optional[_Iterable[str]] = ..., index: _Optional[str] = ...) -> None: ...

class Predicate(_message.Message):
    __slots__ = ("path", "comparison", "value")
    PATH_FIELD_NUMBER: _ClassVar[int]
    COMPARISON_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    path: str
    comparison: str
    value: str
    def __init__(self, path: _Optional[str] = ..., comparison: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...

class Totals(_message.Message):
    __slots__ = ("rows", "left_out", "sums")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    LEFT_OUT_FIELD_NUMBER: _ClassVar[int]
    SUMS_FIELD_NUMBER: _ClassVar[int]
    rows: int
    left_out: int
    sums: _containers.RepeatedCompositeFieldContainer[Sum]
    def __init__(self, rows: _Optional[int] = ..., left_out: _Optional[int] = ..., sums: _Optional[_Iterable[_Union[Sum, _Mapping]]] = ...) -> None: ...

class Sum(_message.Message):
    __slots__ = ("total", "left_out")
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    LEFT_OUT_FIELD_NUMBER: _ClassVar[int]
    total: str
    left_out: int
    def __init__(self, total: _Optional[str] = ..., left_out: _Optional[int] = ...) -> None: ...

class ScanPage(_message.Message):
    __slots__ = ("rows", "count", "stored_bytes", "cursor", "done", "expiries_in_doubt", "snapshot", "merged", "continuation", "totals", "restarted", "index_stamp")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    EXPIRIES_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    MERGED_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    TOTALS_FIELD_NUMBER: _ClassVar[int]
    RESTARTED_FIELD_NUMBER: _ClassVar[int]
    INDEX_STAMP_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[ScannedRow]
    count: int
    stored_bytes: int
    cursor: bytes
    done: bool
    expiries_in_doubt: bool
    snapshot: int
    merged: bool
    continuation: str
    totals: Totals
    restarted: bool
    index_stamp: bytes
    def __init__(self, rows: _Optional[_Iterable[_Union[ScannedRow, _Mapping]]] = ..., count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., cursor: _Optional[bytes] = ..., done: bool = ..., expiries_in_doubt: bool = ..., snapshot: _Optional[int] = ..., merged: bool = ..., continuation: _Optional[str] = ..., totals: _Optional[_Union[Totals, _Mapping]] = ..., restarted: bool = ..., index_stamp: _Optional[bytes] = ...) -> None: ...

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
