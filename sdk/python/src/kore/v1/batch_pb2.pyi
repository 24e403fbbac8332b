from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Batch(_message.Message):
    __slots__ = ("id", "home", "conditions", "reads", "writes", "events", "offset_commits", "traceparent", "checks_offsets")
    ID_FIELD_NUMBER: _ClassVar[int]
    HOME_FIELD_NUMBER: _ClassVar[int]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    READS_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    OFFSET_COMMITS_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    CHECKS_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    id: RequestId
    home: int
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    reads: _containers.RepeatedCompositeFieldContainer[Key]
    writes: _containers.RepeatedCompositeFieldContainer[Write]
    events: _containers.RepeatedCompositeFieldContainer[Append]
    offset_commits: _containers.RepeatedCompositeFieldContainer[OffsetCommit]
    traceparent: str
    checks_offsets: bool
    def __init__(self, id: _Optional[_Union[RequestId, _Mapping]] = ..., home: _Optional[int] = ..., conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., reads: _Optional[_Iterable[_Union[Key, _Mapping]]] = ..., writes: _Optional[_Iterable[_Union[Write, _Mapping]]] = ..., events: _Optional[_Iterable[_Union[Append, _Mapping]]] = ..., offset_commits: _Optional[_Iterable[_Union[OffsetCommit, _Mapping]]] = ..., traceparent: _Optional[str] = ..., checks_offsets: bool = ...) -> None: ...

class RequestId(_message.Message):
    __slots__ = ("generated", "chosen")
    GENERATED_FIELD_NUMBER: _ClassVar[int]
    CHOSEN_FIELD_NUMBER: _ClassVar[int]
    generated: GeneratedId
    chosen: ChosenId
    def __init__(self, generated: _Optional[_Union[GeneratedId, _Mapping]] = ..., chosen: _Optional[_Union[ChosenId, _Mapping]] = ...) -> None: ...

class GeneratedId(_message.Message):
    __slots__ = ("high", "low")
    HIGH_FIELD_NUMBER: _ClassVar[int]
    LOW_FIELD_NUMBER: _ClassVar[int]
    high: int
    low: int
    def __init__(self, high: _Optional[int] = ..., low: _Optional[int] = ...) -> None: ...

class ChosenId(_message.Message):
    __slots__ = ("name", "keep_ms", "routing_key", "first_sent_ms", "undated")
    NAME_FIELD_NUMBER: _ClassVar[int]
    KEEP_MS_FIELD_NUMBER: _ClassVar[int]
    ROUTING_KEY_FIELD_NUMBER: _ClassVar[int]
    FIRST_SENT_MS_FIELD_NUMBER: _ClassVar[int]
    UNDATED_FIELD_NUMBER: _ClassVar[int]
    name: bytes
    keep_ms: int
    routing_key: bytes
    first_sent_ms: int
    undated: bool
    def __init__(self, name: _Optional[bytes] = ..., keep_ms: _Optional[int] = ..., routing_key: _Optional[bytes] = ..., first_sent_ms: _Optional[int] = ..., undated: bool = ...) -> None: ...

class Key(_message.Message):
    __slots__ = ("table", "bytes", "routing_key")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    ROUTING_KEY_FIELD_NUMBER: _ClassVar[int]
    table: str
    bytes: bytes
    routing_key: bytes
    def __init__(self, table: _Optional[str] = ..., bytes: _Optional[bytes] = ..., routing_key: _Optional[bytes] = ...) -> None: ...

class Unit(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Condition(_message.Message):
    __slots__ = ("key", "next_offset")
    KEY_FIELD_NUMBER: _ClassVar[int]
    NEXT_OFFSET_FIELD_NUMBER: _ClassVar[int]
    key: KeyCondition
    next_offset: NextOffsetCondition
    def __init__(self, key: _Optional[_Union[KeyCondition, _Mapping]] = ..., next_offset: _Optional[_Union[NextOffsetCondition, _Mapping]] = ...) -> None: ...

class KeyCondition(_message.Message):
    __slots__ = ("key", "absent", "present", "version", "value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    PRESENT_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: Key
    absent: Unit
    present: Unit
    version: int
    value: bytes
    def __init__(self, key: _Optional[_Union[Key, _Mapping]] = ..., absent: _Optional[_Union[Unit, _Mapping]] = ..., present: _Optional[_Union[Unit, _Mapping]] = ..., version: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...

class NextOffsetCondition(_message.Message):
    __slots__ = ("stream", "partition", "offset")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    stream: str
    partition: int
    offset: int
    def __init__(self, stream: _Optional[str] = ..., partition: _Optional[int] = ..., offset: _Optional[int] = ...) -> None: ...

class Write(_message.Message):
    __slots__ = ("key", "put", "delete", "add")
    KEY_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    ADD_FIELD_NUMBER: _ClassVar[int]
    key: Key
    put: Put
    delete: Unit
    add: Add
    def __init__(self, key: _Optional[_Union[Key, _Mapping]] = ..., put: _Optional[_Union[Put, _Mapping]] = ..., delete: _Optional[_Union[Unit, _Mapping]] = ..., add: _Optional[_Union[Add, _Mapping]] = ...) -> None: ...

class Put(_message.Message):
    __slots__ = ("value", "ttl_ms")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    TTL_MS_FIELD_NUMBER: _ClassVar[int]
    value: bytes
    ttl_ms: int
    def __init__(self, value: _Optional[bytes] = ..., ttl_ms: _Optional[int] = ...) -> None: ...

class Add(_message.Message):
    __slots__ = ("delta", "floor", "ceiling", "escrow")
    DELTA_FIELD_NUMBER: _ClassVar[int]
    FLOOR_FIELD_NUMBER: _ClassVar[int]
    CEILING_FIELD_NUMBER: _ClassVar[int]
    ESCROW_FIELD_NUMBER: _ClassVar[int]
    delta: int
    floor: int
    ceiling: int
    escrow: bool
    def __init__(self, delta: _Optional[int] = ..., floor: _Optional[int] = ..., ceiling: _Optional[int] = ..., escrow: bool = ...) -> None: ...

class Append(_message.Message):
    __slots__ = ("stream", "partition", "event")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    EVENT_FIELD_NUMBER: _ClassVar[int]
    stream: str
    partition: int
    event: Event
    def __init__(self, stream: _Optional[str] = ..., partition: _Optional[int] = ..., event: _Optional[_Union[Event, _Mapping]] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("key", "value", "headers", "created_ms")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    HEADERS_FIELD_NUMBER: _ClassVar[int]
    CREATED_MS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    headers: _containers.RepeatedCompositeFieldContainer[Header]
    created_ms: int
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ..., headers: _Optional[_Iterable[_Union[Header, _Mapping]]] = ..., created_ms: _Optional[int] = ...) -> None: ...

class Header(_message.Message):
    __slots__ = ("name", "value")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: bytes
    def __init__(self, name: _Optional[str] = ..., value: _Optional[bytes] = ...) -> None: ...

class OffsetCommit(_message.Message):
    __slots__ = ("group", "member", "stream", "partitions")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    group: str
    member: str
    stream: str
    partitions: _containers.RepeatedCompositeFieldContainer[PartitionCommit]
    def __init__(self, group: _Optional[str] = ..., member: _Optional[str] = ..., stream: _Optional[str] = ..., partitions: _Optional[_Iterable[_Union[PartitionCommit, _Mapping]]] = ...) -> None: ...

class PartitionCommit(_message.Message):
    __slots__ = ("partition", "generation", "expected", "offset")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    partition: int
    generation: int
    expected: int
    offset: int
    def __init__(self, partition: _Optional[int] = ..., generation: _Optional[int] = ..., expected: _Optional[int] = ..., offset: _Optional[int] = ...) -> None: ...
