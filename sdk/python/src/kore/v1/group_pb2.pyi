from kore.v1 import batch_pb2 as _batch_pb2
from kore.v1 import options_pb2 as _options_pb2
from kore.v1 import outcome_pb2 as _outcome_pb2
from kore.v1 import stream_pb2 as _stream_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GroupRequest(_message.Message):
    __slots__ = ("group", "options", "heartbeat", "leave", "fetch_offsets", "reset_offsets", "describe", "delete")
    class Partitions(_message.Message):
        __slots__ = ("partitions",)
        PARTITIONS_FIELD_NUMBER: _ClassVar[int]
        partitions: _containers.RepeatedCompositeFieldContainer[_stream_pb2.StreamPartitionRef]
        def __init__(self, partitions: _Optional[_Iterable[_Union[_stream_pb2.StreamPartitionRef, _Mapping]]] = ...) -> None: ...
    GROUP_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    LEAVE_FIELD_NUMBER: _ClassVar[int]
    FETCH_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    RESET_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    DESCRIBE_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    group: str
    options: _options_pb2.CallOptions
    heartbeat: GroupHeartbeat
    leave: str
    fetch_offsets: GroupRequest.Partitions
    reset_offsets: CommittedOffsets
    describe: _batch_pb2.Unit
    delete: _batch_pb2.Unit
    def __init__(self, group: _Optional[str] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ..., heartbeat: _Optional[_Union[GroupHeartbeat, _Mapping]] = ..., leave: _Optional[str] = ..., fetch_offsets: _Optional[_Union[GroupRequest.Partitions, _Mapping]] = ..., reset_offsets: _Optional[_Union[CommittedOffsets, _Mapping]] = ..., describe: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., delete: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ...) -> None: ...

class EventRetry(_message.Message):
    __slots__ = ("offset", "attempts", "error")
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    offset: int
    attempts: int
    error: str
    def __init__(self, offset: _Optional[int] = ..., attempts: _Optional[int] = ..., error: _Optional[str] = ...) -> None: ...

class GroupHeartbeat(_message.Message):
    __slots__ = ("member", "client", "stream", "partitions", "session_timeout_ms", "release_timeout_ms", "known_generation", "acked_generation", "instance", "stream_id", "replaces", "is_rejoin", "idle_ms", "start", "retries")
    class RetriesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: EventRetry
        def __init__(self, key: _Optional[int] = ..., value: _Optional[_Union[EventRetry, _Mapping]] = ...) -> None: ...
    MEMBER_FIELD_NUMBER: _ClassVar[int]
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    SESSION_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    RELEASE_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    KNOWN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    ACKED_GENERATION_FIELD_NUMBER: _ClassVar[int]
    INSTANCE_FIELD_NUMBER: _ClassVar[int]
    STREAM_ID_FIELD_NUMBER: _ClassVar[int]
    REPLACES_FIELD_NUMBER: _ClassVar[int]
    IS_REJOIN_FIELD_NUMBER: _ClassVar[int]
    IDLE_MS_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    RETRIES_FIELD_NUMBER: _ClassVar[int]
    member: str
    client: ClientInfo
    stream: str
    partitions: _containers.RepeatedScalarFieldContainer[int]
    session_timeout_ms: int
    release_timeout_ms: int
    known_generation: int
    acked_generation: int
    instance: str
    stream_id: int
    replaces: str
    is_rejoin: bool
    idle_ms: int
    start: _stream_pb2.ReadPosition
    retries: _containers.MessageMap[int, EventRetry]
    def __init__(self, member: _Optional[str] = ..., client: _Optional[_Union[ClientInfo, _Mapping]] = ..., stream: _Optional[str] = ..., partitions: _Optional[_Iterable[int]] = ..., session_timeout_ms: _Optional[int] = ..., release_timeout_ms: _Optional[int] = ..., known_generation: _Optional[int] = ..., acked_generation: _Optional[int] = ..., instance: _Optional[str] = ..., stream_id: _Optional[int] = ..., replaces: _Optional[str] = ..., is_rejoin: bool = ..., idle_ms: _Optional[int] = ..., start: _Optional[_Union[_stream_pb2.ReadPosition, _Mapping]] = ..., retries: _Optional[_Mapping[int, EventRetry]] = ...) -> None: ...

class ClientInfo(_message.Message):
    __slots__ = ("id", "host")
    ID_FIELD_NUMBER: _ClassVar[int]
    HOST_FIELD_NUMBER: _ClassVar[int]
    id: str
    host: str
    def __init__(self, id: _Optional[str] = ..., host: _Optional[str] = ...) -> None: ...

class CommittedOffsets(_message.Message):
    __slots__ = ("offsets",)
    class Entry(_message.Message):
        __slots__ = ("partition", "offset", "metadata")
        PARTITION_FIELD_NUMBER: _ClassVar[int]
        OFFSET_FIELD_NUMBER: _ClassVar[int]
        METADATA_FIELD_NUMBER: _ClassVar[int]
        partition: _stream_pb2.StreamPartitionRef
        offset: int
        metadata: str
        def __init__(self, partition: _Optional[_Union[_stream_pb2.StreamPartitionRef, _Mapping]] = ..., offset: _Optional[int] = ..., metadata: _Optional[str] = ...) -> None: ...
    OFFSETS_FIELD_NUMBER: _ClassVar[int]
    offsets: _containers.RepeatedCompositeFieldContainer[CommittedOffsets.Entry]
    def __init__(self, offsets: _Optional[_Iterable[_Union[CommittedOffsets.Entry, _Mapping]]] = ...) -> None: ...

class GroupResponse(_message.Message):
    __slots__ = ("done", "assigned", "offsets", "description", "error")
    DONE_FIELD_NUMBER: _ClassVar[int]
    ASSIGNED_FIELD_NUMBER: _ClassVar[int]
    OFFSETS_FIELD_NUMBER: _ClassVar[int]
    DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    done: _batch_pb2.Unit
    assigned: Assignment
    offsets: CommittedOffsets
    description: GroupDescription
    error: GroupError
    def __init__(self, done: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., assigned: _Optional[_Union[Assignment, _Mapping]] = ..., offsets: _Optional[_Union[CommittedOffsets, _Mapping]] = ..., description: _Optional[_Union[GroupDescription, _Mapping]] = ..., error: _Optional[_Union[GroupError, _Mapping]] = ...) -> None: ...

class Assignment(_message.Message):
    __slots__ = ("generation", "partitions", "instance_holder")
    class PartitionsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    INSTANCE_HOLDER_FIELD_NUMBER: _ClassVar[int]
    generation: int
    partitions: _containers.ScalarMap[int, int]
    instance_holder: str
    def __init__(self, generation: _Optional[int] = ..., partitions: _Optional[_Mapping[int, int]] = ..., instance_holder: _Optional[str] = ...) -> None: ...

class GroupError(_message.Message):
    __slots__ = ("not_attempted", "unknown_outcome", "invalid_name", "unknown_group", "unknown_member", "incompatible", "invalid_timeout", "not_empty", "instance_replaced", "stream_replaced")
    NOT_ATTEMPTED_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_OUTCOME_FIELD_NUMBER: _ClassVar[int]
    INVALID_NAME_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_GROUP_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_MEMBER_FIELD_NUMBER: _ClassVar[int]
    INCOMPATIBLE_FIELD_NUMBER: _ClassVar[int]
    INVALID_TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    NOT_EMPTY_FIELD_NUMBER: _ClassVar[int]
    INSTANCE_REPLACED_FIELD_NUMBER: _ClassVar[int]
    STREAM_REPLACED_FIELD_NUMBER: _ClassVar[int]
    not_attempted: _outcome_pb2.NotAttempted
    unknown_outcome: _batch_pb2.Unit
    invalid_name: _batch_pb2.Unit
    unknown_group: _batch_pb2.Unit
    unknown_member: _batch_pb2.Unit
    incompatible: _batch_pb2.Unit
    invalid_timeout: _batch_pb2.Unit
    not_empty: _batch_pb2.Unit
    instance_replaced: _batch_pb2.Unit
    stream_replaced: _batch_pb2.Unit
    def __init__(self, not_attempted: _Optional[_Union[_outcome_pb2.NotAttempted, _Mapping]] = ..., unknown_outcome: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., invalid_name: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., unknown_group: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., unknown_member: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., incompatible: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., invalid_timeout: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., not_empty: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., instance_replaced: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., stream_replaced: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ...) -> None: ...

class GroupSummary(_message.Message):
    __slots__ = ("group", "state", "protocol_type", "members")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_EMPTY: _ClassVar[GroupSummary.State]
        STATE_JOINING: _ClassVar[GroupSummary.State]
        STATE_ASSIGNING: _ClassVar[GroupSummary.State]
        STATE_STABLE: _ClassVar[GroupSummary.State]
    STATE_EMPTY: GroupSummary.State
    STATE_JOINING: GroupSummary.State
    STATE_ASSIGNING: GroupSummary.State
    STATE_STABLE: GroupSummary.State
    GROUP_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_TYPE_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    group: str
    state: GroupSummary.State
    protocol_type: str
    members: int
    def __init__(self, group: _Optional[str] = ..., state: _Optional[_Union[GroupSummary.State, str]] = ..., protocol_type: _Optional[str] = ..., members: _Optional[int] = ...) -> None: ...

class GroupDescription(_message.Message):
    __slots__ = ("summary", "generation", "protocol", "members", "streams")
    class Member(_message.Message):
        __slots__ = ("member", "instance", "client", "partitions", "retries")
        class RetriesEntry(_message.Message):
            __slots__ = ("key", "value")
            KEY_FIELD_NUMBER: _ClassVar[int]
            VALUE_FIELD_NUMBER: _ClassVar[int]
            key: int
            value: EventRetry
            def __init__(self, key: _Optional[int] = ..., value: _Optional[_Union[EventRetry, _Mapping]] = ...) -> None: ...
        MEMBER_FIELD_NUMBER: _ClassVar[int]
        INSTANCE_FIELD_NUMBER: _ClassVar[int]
        CLIENT_FIELD_NUMBER: _ClassVar[int]
        PARTITIONS_FIELD_NUMBER: _ClassVar[int]
        RETRIES_FIELD_NUMBER: _ClassVar[int]
        member: str
        instance: str
        client: ClientInfo
        partitions: _containers.RepeatedCompositeFieldContainer[_stream_pb2.StreamPartitionRef]
        retries: _containers.MessageMap[int, EventRetry]
        def __init__(self, member: _Optional[str] = ..., instance: _Optional[str] = ..., client: _Optional[_Union[ClientInfo, _Mapping]] = ..., partitions: _Optional[_Iterable[_Union[_stream_pb2.StreamPartitionRef, _Mapping]]] = ..., retries: _Optional[_Mapping[int, EventRetry]] = ...) -> None: ...
    class StreamsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    summary: GroupSummary
    generation: int
    protocol: str
    members: _containers.RepeatedCompositeFieldContainer[GroupDescription.Member]
    streams: _containers.ScalarMap[str, int]
    def __init__(self, summary: _Optional[_Union[GroupSummary, _Mapping]] = ..., generation: _Optional[int] = ..., protocol: _Optional[str] = ..., members: _Optional[_Iterable[_Union[GroupDescription.Member, _Mapping]]] = ..., streams: _Optional[_Mapping[str, int]] = ...) -> None: ...

class ListGroupsRequest(_message.Message):
    __slots__ = ("options",)
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    options: _options_pb2.CallOptions
    def __init__(self, options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class GroupList(_message.Message):
    __slots__ = ("groups", "partitions")
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    groups: _containers.RepeatedCompositeFieldContainer[GroupSummary]
    partitions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, groups: _Optional[_Iterable[_Union[GroupSummary, _Mapping]]] = ..., partitions: _Optional[_Iterable[int]] = ...) -> None: ...
