from kore.v1 import batch_pb2 as _batch_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class UnknownOutcome(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    UNKNOWN_OUTCOME_UNSPECIFIED: _ClassVar[UnknownOutcome]
    UNKNOWN_OUTCOME_TIMED_OUT: _ClassVar[UnknownOutcome]
    UNKNOWN_OUTCOME_INTERRUPTED: _ClassVar[UnknownOutcome]
    UNKNOWN_OUTCOME_TOO_OLD: _ClassVar[UnknownOutcome]
UNKNOWN_OUTCOME_UNSPECIFIED: UnknownOutcome
UNKNOWN_OUTCOME_TIMED_OUT: UnknownOutcome
UNKNOWN_OUTCOME_INTERRUPTED: UnknownOutcome
UNKNOWN_OUTCOME_TOO_OLD: UnknownOutcome

class Receipt(_message.Message):
    __slots__ = ("reads", "writes", "events")
    READS_FIELD_NUMBER: _ClassVar[int]
    WRITES_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    reads: _containers.RepeatedCompositeFieldContainer[ReadResult]
    writes: _containers.RepeatedCompositeFieldContainer[WriteResult]
    events: _containers.RepeatedCompositeFieldContainer[EventOffset]
    def __init__(self, reads: _Optional[_Iterable[_Union[ReadResult, _Mapping]]] = ..., writes: _Optional[_Iterable[_Union[WriteResult, _Mapping]]] = ..., events: _Optional[_Iterable[_Union[EventOffset, _Mapping]]] = ...) -> None: ...

class ReadResult(_message.Message):
    __slots__ = ("row",)
    ROW_FIELD_NUMBER: _ClassVar[int]
    row: Row
    def __init__(self, row: _Optional[_Union[Row, _Mapping]] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("value", "version", "expires_ms")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    EXPIRES_MS_FIELD_NUMBER: _ClassVar[int]
    value: bytes
    version: int
    expires_ms: int
    def __init__(self, value: _Optional[bytes] = ..., version: _Optional[int] = ..., expires_ms: _Optional[int] = ...) -> None: ...

class WriteResult(_message.Message):
    __slots__ = ("version", "counter", "added")
    class Counter(_message.Message):
        __slots__ = ("version", "value")
        VERSION_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        version: int
        value: int
        def __init__(self, version: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    VERSION_FIELD_NUMBER: _ClassVar[int]
    COUNTER_FIELD_NUMBER: _ClassVar[int]
    ADDED_FIELD_NUMBER: _ClassVar[int]
    version: int
    counter: WriteResult.Counter
    added: _batch_pb2.Unit
    def __init__(self, version: _Optional[int] = ..., counter: _Optional[_Union[WriteResult.Counter, _Mapping]] = ..., added: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ...) -> None: ...

class EventOffset(_message.Message):
    __slots__ = ("partition", "offset")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    partition: int
    offset: int
    def __init__(self, partition: _Optional[int] = ..., offset: _Optional[int] = ...) -> None: ...

class AbortReason(_message.Message):
    __slots__ = ("condition_failed", "out_of_bounds", "overflow", "not_a_counter", "reads_too_large", "dropped", "fenced", "offset_moved", "cancelled")
    class ConditionFailed(_message.Message):
        __slots__ = ("condition", "absent", "present", "next_offset")
        CONDITION_FIELD_NUMBER: _ClassVar[int]
        ABSENT_FIELD_NUMBER: _ClassVar[int]
        PRESENT_FIELD_NUMBER: _ClassVar[int]
        NEXT_OFFSET_FIELD_NUMBER: _ClassVar[int]
        condition: int
        absent: _batch_pb2.Unit
        present: AbortReason.Present
        next_offset: int
        def __init__(self, condition: _Optional[int] = ..., absent: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., present: _Optional[_Union[AbortReason.Present, _Mapping]] = ..., next_offset: _Optional[int] = ...) -> None: ...
    class Present(_message.Message):
        __slots__ = ("version", "value")
        VERSION_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        version: int
        value: bytes
        def __init__(self, version: _Optional[int] = ..., value: _Optional[bytes] = ...) -> None: ...
    class Counter(_message.Message):
        __slots__ = ("write", "current")
        WRITE_FIELD_NUMBER: _ClassVar[int]
        CURRENT_FIELD_NUMBER: _ClassVar[int]
        write: int
        current: int
        def __init__(self, write: _Optional[int] = ..., current: _Optional[int] = ...) -> None: ...
    class OffsetMoved(_message.Message):
        __slots__ = ("index", "found")
        INDEX_FIELD_NUMBER: _ClassVar[int]
        FOUND_FIELD_NUMBER: _ClassVar[int]
        index: int
        found: int
        def __init__(self, index: _Optional[int] = ..., found: _Optional[int] = ...) -> None: ...
    CONDITION_FAILED_FIELD_NUMBER: _ClassVar[int]
    OUT_OF_BOUNDS_FIELD_NUMBER: _ClassVar[int]
    OVERFLOW_FIELD_NUMBER: _ClassVar[int]
    NOT_A_COUNTER_FIELD_NUMBER: _ClassVar[int]
    READS_TOO_LARGE_FIELD_NUMBER: _ClassVar[int]
    DROPPED_FIELD_NUMBER: _ClassVar[int]
    FENCED_FIELD_NUMBER: _ClassVar[int]
    OFFSET_MOVED_FIELD_NUMBER: _ClassVar[int]
    CANCELLED_FIELD_NUMBER: _ClassVar[int]
    condition_failed: AbortReason.ConditionFailed
    out_of_bounds: AbortReason.Counter
    overflow: AbortReason.Counter
    not_a_counter: int
    reads_too_large: _batch_pb2.Unit
    dropped: _batch_pb2.Unit
    fenced: int
    offset_moved: AbortReason.OffsetMoved
    cancelled: _batch_pb2.Unit
    def __init__(self, condition_failed: _Optional[_Union[AbortReason.ConditionFailed, _Mapping]] = ..., out_of_bounds: _Optional[_Union[AbortReason.Counter, _Mapping]] = ..., overflow: _Optional[_Union[AbortReason.Counter, _Mapping]] = ..., not_a_counter: _Optional[int] = ..., reads_too_large: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., dropped: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., fenced: _Optional[int] = ..., offset_moved: _Optional[_Union[AbortReason.OffsetMoved, _Mapping]] = ..., cancelled: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ...) -> None: ...

class NotAttempted(_message.Message):
    __slots__ = ("not_leader", "busy", "contended", "unavailable", "disk_full", "invalid", "near_limit")
    class NotLeader(_message.Message):
        __slots__ = ("partition", "leader")
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        LEADER_FIELD_NUMBER: _ClassVar[int]
        partition: int
        leader: int
        def __init__(self, partition: _Optional[int] = ..., leader: _Optional[int] = ...) -> None: ...
    class Busy(_message.Message):
        __slots__ = ("retry_after_ms",)
        RETRY_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
        retry_after_ms: int
        def __init__(self, retry_after_ms: _Optional[int] = ...) -> None: ...
    class Unavailable(_message.Message):
        __slots__ = ("partition", "clocks_in_doubt", "events_missing", "index_building")
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        CLOCKS_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
        EVENTS_MISSING_FIELD_NUMBER: _ClassVar[int]
        INDEX_BUILDING_FIELD_NUMBER: _ClassVar[int]
        partition: int
        clocks_in_doubt: str
        events_missing: str
        index_building: str
        def __init__(self, partition: _Optional[int] = ..., clocks_in_doubt: _Optional[str] = ..., events_missing: _Optional[str] = ..., index_building: _Optional[str] = ...) -> None: ...
    class NearLimit(_message.Message):
        __slots__ = ("node", "resource", "full_stream", "detail")
        class Resource(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
            __slots__ = ()
            RESOURCE_MEMORY: _ClassVar[NotAttempted.NearLimit.Resource]
            RESOURCE_DISK: _ClassVar[NotAttempted.NearLimit.Resource]
        RESOURCE_MEMORY: NotAttempted.NearLimit.Resource
        RESOURCE_DISK: NotAttempted.NearLimit.Resource
        NODE_FIELD_NUMBER: _ClassVar[int]
        RESOURCE_FIELD_NUMBER: _ClassVar[int]
        FULL_STREAM_FIELD_NUMBER: _ClassVar[int]
        DETAIL_FIELD_NUMBER: _ClassVar[int]
        node: int
        resource: NotAttempted.NearLimit.Resource
        full_stream: str
        detail: str
        def __init__(self, node: _Optional[int] = ..., resource: _Optional[_Union[NotAttempted.NearLimit.Resource, str]] = ..., full_stream: _Optional[str] = ..., detail: _Optional[str] = ...) -> None: ...
    NOT_LEADER_FIELD_NUMBER: _ClassVar[int]
    BUSY_FIELD_NUMBER: _ClassVar[int]
    CONTENDED_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_FIELD_NUMBER: _ClassVar[int]
    DISK_FULL_FIELD_NUMBER: _ClassVar[int]
    INVALID_FIELD_NUMBER: _ClassVar[int]
    NEAR_LIMIT_FIELD_NUMBER: _ClassVar[int]
    not_leader: NotAttempted.NotLeader
    busy: NotAttempted.Busy
    contended: _batch_pb2.Unit
    unavailable: NotAttempted.Unavailable
    disk_full: _batch_pb2.Unit
    invalid: Invalid
    near_limit: NotAttempted.NearLimit
    def __init__(self, not_leader: _Optional[_Union[NotAttempted.NotLeader, _Mapping]] = ..., busy: _Optional[_Union[NotAttempted.Busy, _Mapping]] = ..., contended: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., unavailable: _Optional[_Union[NotAttempted.Unavailable, _Mapping]] = ..., disk_full: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., invalid: _Optional[_Union[Invalid, _Mapping]] = ..., near_limit: _Optional[_Union[NotAttempted.NearLimit, _Mapping]] = ...) -> None: ...

class Invalid(_message.Message):
    __slots__ = ("too_large", "unknown_table", "unknown_stream", "unknown_partition", "already_exists", "id_reused", "id_from_future", "offset_dropped", "malformed", "unknown_node", "node_unavailable", "too_few_nodes", "costs_majority", "snapshot_expired", "unauthenticated", "permission_denied")
    class TooLarge(_message.Message):
        __slots__ = ("what", "size", "limit")
        WHAT_FIELD_NUMBER: _ClassVar[int]
        SIZE_FIELD_NUMBER: _ClassVar[int]
        LIMIT_FIELD_NUMBER: _ClassVar[int]
        what: str
        size: int
        limit: int
        def __init__(self, what: _Optional[str] = ..., size: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...
    class UnknownPartition(_message.Message):
        __slots__ = ("partition", "count")
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        COUNT_FIELD_NUMBER: _ClassVar[int]
        partition: int
        count: int
        def __init__(self, partition: _Optional[int] = ..., count: _Optional[int] = ...) -> None: ...
    class OffsetDropped(_message.Message):
        __slots__ = ("asked", "first")
        ASKED_FIELD_NUMBER: _ClassVar[int]
        FIRST_FIELD_NUMBER: _ClassVar[int]
        asked: int
        first: int
        def __init__(self, asked: _Optional[int] = ..., first: _Optional[int] = ...) -> None: ...
    class TooFewNodes(_message.Message):
        __slots__ = ("left", "needed")
        LEFT_FIELD_NUMBER: _ClassVar[int]
        NEEDED_FIELD_NUMBER: _ClassVar[int]
        left: int
        needed: int
        def __init__(self, left: _Optional[int] = ..., needed: _Optional[int] = ...) -> None: ...
    class CostsMajority(_message.Message):
        __slots__ = ("partition",)
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        partition: int
        def __init__(self, partition: _Optional[int] = ...) -> None: ...
    class PermissionDenied(_message.Message):
        __slots__ = ("user", "needs")
        USER_FIELD_NUMBER: _ClassVar[int]
        NEEDS_FIELD_NUMBER: _ClassVar[int]
        user: str
        needs: str
        def __init__(self, user: _Optional[str] = ..., needs: _Optional[str] = ...) -> None: ...
    TOO_LARGE_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_TABLE_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_STREAM_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_PARTITION_FIELD_NUMBER: _ClassVar[int]
    ALREADY_EXISTS_FIELD_NUMBER: _ClassVar[int]
    ID_REUSED_FIELD_NUMBER: _ClassVar[int]
    ID_FROM_FUTURE_FIELD_NUMBER: _ClassVar[int]
    OFFSET_DROPPED_FIELD_NUMBER: _ClassVar[int]
    MALFORMED_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_NODE_FIELD_NUMBER: _ClassVar[int]
    NODE_UNAVAILABLE_FIELD_NUMBER: _ClassVar[int]
    TOO_FEW_NODES_FIELD_NUMBER: _ClassVar[int]
    COSTS_MAJORITY_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_EXPIRED_FIELD_NUMBER: _ClassVar[int]
    UNAUTHENTICATED_FIELD_NUMBER: _ClassVar[int]
    PERMISSION_DENIED_FIELD_NUMBER: _ClassVar[int]
    too_large: Invalid.TooLarge
    unknown_table: str
    unknown_stream: str
    unknown_partition: Invalid.UnknownPartition
    already_exists: str
    id_reused: _batch_pb2.Unit
    id_from_future: _batch_pb2.Unit
    offset_dropped: Invalid.OffsetDropped
    malformed: str
    unknown_node: int
    node_unavailable: int
    too_few_nodes: Invalid.TooFewNodes
    costs_majority: Invalid.CostsMajority
    snapshot_expired: _batch_pb2.Unit
    unauthenticated: _batch_pb2.Unit
    permission_denied: Invalid.PermissionDenied
    def __init__(self, too_large: _Optional[_Union[Invalid.TooLarge, _Mapping]] = ..., unknown_table: _Optional[str] = ..., unknown_stream: _Optional[str] = ..., unknown_partition: _Optional[_Union[Invalid.UnknownPartition, _Mapping]] = ..., already_exists: _Optional[str] = ..., id_reused: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., id_from_future: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., offset_dropped: _Optional[_Union[Invalid.OffsetDropped, _Mapping]] = ..., malformed: _Optional[str] = ..., unknown_node: _Optional[int] = ..., node_unavailable: _Optional[int] = ..., too_few_nodes: _Optional[_Union[Invalid.TooFewNodes, _Mapping]] = ..., costs_majority: _Optional[_Union[Invalid.CostsMajority, _Mapping]] = ..., snapshot_expired: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., unauthenticated: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., permission_denied: _Optional[_Union[Invalid.PermissionDenied, _Mapping]] = ...) -> None: ...
