from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RecoveryStatus(_message.Message):
    __slots__ = ("last_term", "last_index", "incoming_voters", "is_incomplete", "has_lost_majority", "is_rebuilding")
    LAST_TERM_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    INCOMING_VOTERS_FIELD_NUMBER: _ClassVar[int]
    IS_INCOMPLETE_FIELD_NUMBER: _ClassVar[int]
    HAS_LOST_MAJORITY_FIELD_NUMBER: _ClassVar[int]
    IS_REBUILDING_FIELD_NUMBER: _ClassVar[int]
    last_term: int
    last_index: int
    incoming_voters: _containers.RepeatedScalarFieldContainer[int]
    is_incomplete: bool
    has_lost_majority: bool
    is_rebuilding: bool
    def __init__(self, last_term: _Optional[int] = ..., last_index: _Optional[int] = ..., incoming_voters: _Optional[_Iterable[int]] = ..., is_incomplete: bool = ..., has_lost_majority: bool = ..., is_rebuilding: bool = ...) -> None: ...

class RebuildRequest(_message.Message):
    __slots__ = ("orders",)
    ORDERS_FIELD_NUMBER: _ClassVar[int]
    orders: _containers.RepeatedCompositeFieldContainer[RebuildOrder]
    def __init__(self, orders: _Optional[_Iterable[_Union[RebuildOrder, _Mapping]]] = ...) -> None: ...

class TrustDiskRequest(_message.Message):
    __slots__ = ("original_is_gone",)
    ORIGINAL_IS_GONE_FIELD_NUMBER: _ClassVar[int]
    original_is_gone: bool
    def __init__(self, original_is_gone: bool = ...) -> None: ...

class AcceptClocksRequest(_message.Message):
    __slots__ = ("after_pause",)
    AFTER_PAUSE_FIELD_NUMBER: _ClassVar[int]
    after_pause: bool
    def __init__(self, after_pause: bool = ...) -> None: ...

class AcceptClocksResponse(_message.Message):
    __slots__ = ("refused",)
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    refused: bool
    def __init__(self, refused: bool = ...) -> None: ...

class RebuildOrder(_message.Message):
    __slots__ = ("partition", "term", "moves", "map_version", "lost")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    MAP_VERSION_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    partition: int
    term: int
    moves: int
    map_version: int
    lost: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, partition: _Optional[int] = ..., term: _Optional[int] = ..., moves: _Optional[int] = ..., map_version: _Optional[int] = ..., lost: _Optional[_Iterable[int]] = ...) -> None: ...

class ListUnsettledRequest(_message.Message):
    __slots__ = ("rebuilt",)
    REBUILT_FIELD_NUMBER: _ClassVar[int]
    rebuilt: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, rebuilt: _Optional[_Iterable[int]] = ...) -> None: ...

class UnsettledList(_message.Message):
    __slots__ = ("parts",)
    PARTS_FIELD_NUMBER: _ClassVar[int]
    parts: _containers.RepeatedCompositeFieldContainer[UnsettledPart]
    def __init__(self, parts: _Optional[_Iterable[_Union[UnsettledPart, _Mapping]]] = ...) -> None: ...

class UnsettledPart(_message.Message):
    __slots__ = ("batch", "partition", "is_record", "writes", "events", "participants")
    class Write(_message.Message):
        __slots__ = ("table", "key")
        TABLE_FIELD_NUMBER: _ClassVar[int]
        KEY_FIELD_NUMBER: _ClassVar[int]
        table: int
        key: bytes
        def __init__(self, table: _Optional[int] = ..., key: _Optional[bytes] = ...) -> None: ...
    class Event(_message.Message):
        __slots__ = ("stream", "partition")
        STREAM_FIELD_NUMBER: _ClassVar[int]
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        stream: int
        partition: int
        def __init__(self, stream: _Optional[int] = ..., partition: _Optional[int] = ...) -> None: ...
    BATCH_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    IS_RECORD_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    PARTICIPANTS_FIELD_NUMBER: _ClassVar[int]
    batch: str
    partition: int
    is_record: bool
    writes: _containers.RepeatedCompositeFieldContainer[UnsettledPart.Write]
    events: _containers.RepeatedCompositeFieldContainer[UnsettledPart.Event]
    participants: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, batch: _Optional[str] = ..., partition: _Optional[int] = ..., is_record: bool = ..., writes: _Optional[_Iterable[_Union[UnsettledPart.Write, _Mapping]]] = ..., events: _Optional[_Iterable[_Union[UnsettledPart.Event, _Mapping]]] = ..., participants: _Optional[_Iterable[int]] = ...) -> None: ...
