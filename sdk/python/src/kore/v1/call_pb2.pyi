from kore.v1 import batch_pb2 as _batch_pb2
from kore.v1 import cluster_pb2 as _cluster_pb2
from kore.v1 import group_pb2 as _group_pb2
from kore.v1 import options_pb2 as _options_pb2
from kore.v1 import outcome_pb2 as _outcome_pb2
from kore.v1 import scan_pb2 as _scan_pb2
from kore.v1 import stream_pb2 as _stream_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BatchRequest(_message.Message):
    __slots__ = ("batch", "options")
    BATCH_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    batch: _batch_pb2.Batch
    options: _options_pb2.CallOptions
    def __init__(self, batch: _Optional[_Union[_batch_pb2.Batch, _Mapping]] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ("key", "options")
    KEY_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    key: _batch_pb2.Key
    options: _options_pb2.CallOptions
    def __init__(self, key: _Optional[_Union[_batch_pb2.Key, _Mapping]] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class EndOffsetRequest(_message.Message):
    __slots__ = ("partition", "options")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    partition: _stream_pb2.StreamPartitionRef
    options: _options_pb2.CallOptions
    def __init__(self, partition: _Optional[_Union[_stream_pb2.StreamPartitionRef, _Mapping]] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class InspectRequest(_message.Message):
    __slots__ = ("id", "options")
    ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    id: _batch_pb2.RequestId
    options: _options_pb2.CallOptions
    def __init__(self, id: _Optional[_Union[_batch_pb2.RequestId, _Mapping]] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class CancelRequest(_message.Message):
    __slots__ = ("id", "options")
    ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    id: _batch_pb2.RequestId
    options: _options_pb2.CallOptions
    def __init__(self, id: _Optional[_Union[_batch_pb2.RequestId, _Mapping]] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("scan", "options")
    SCAN_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    scan: _scan_pb2.Scan
    options: _options_pb2.CallOptions
    def __init__(self, scan: _Optional[_Union[_scan_pb2.Scan, _Mapping]] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("correlation_id", "options", "batch", "get", "end_offset", "describe", "term_of_partition", "group", "alter_cluster", "inspect", "cancel", "scan", "snapshot_step", "transaction_step")
    CORRELATION_ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    DESCRIBE_FIELD_NUMBER: _ClassVar[int]
    TERM_OF_PARTITION_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    ALTER_CLUSTER_FIELD_NUMBER: _ClassVar[int]
    INSPECT_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_STEP_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_STEP_FIELD_NUMBER: _ClassVar[int]
    correlation_id: int
    options: _options_pb2.CallOptions
    batch: _batch_pb2.Batch
    get: _batch_pb2.Key
    end_offset: _stream_pb2.StreamPartitionRef
    describe: _cluster_pb2.DescribeRequest
    term_of_partition: int
    group: _group_pb2.GroupRequest
    alter_cluster: _cluster_pb2.AlterClusterRequest
    inspect: _batch_pb2.RequestId
    cancel: _batch_pb2.RequestId
    scan: _scan_pb2.Scan
    snapshot_step: bytes
    transaction_step: bytes
    def __init__(self, correlation_id: _Optional[int] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ..., batch: _Optional[_Union[_batch_pb2.Batch, _Mapping]] = ..., get: _Optional[_Union[_batch_pb2.Key, _Mapping]] = ..., end_offset: _Optional[_Union[_stream_pb2.StreamPartitionRef, _Mapping]] = ..., describe: _Optional[_Union[_cluster_pb2.DescribeRequest, _Mapping]] = ..., term_of_partition: _Optional[int] = ..., group: _Optional[_Union[_group_pb2.GroupRequest, _Mapping]] = ..., alter_cluster: _Optional[_Union[_cluster_pb2.AlterClusterRequest, _Mapping]] = ..., inspect: _Optional[_Union[_batch_pb2.RequestId, _Mapping]] = ..., cancel: _Optional[_Union[_batch_pb2.RequestId, _Mapping]] = ..., scan: _Optional[_Union[_scan_pb2.Scan, _Mapping]] = ..., snapshot_step: _Optional[bytes] = ..., transaction_step: _Optional[bytes] = ...) -> None: ...

class CallResponse(_message.Message):
    __slots__ = ("correlation_id", "generated_id", "committed", "aborted", "read", "end_offset", "map_version", "not_attempted", "unknown", "description", "unconfirmed", "term", "no_outcome", "scan", "snapshot_step", "leader_updates", "group", "has_spare_capacity", "replayed")
    CORRELATION_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATED_ID_FIELD_NUMBER: _ClassVar[int]
    COMMITTED_FIELD_NUMBER: _ClassVar[int]
    ABORTED_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    END_OFFSET_FIELD_NUMBER: _ClassVar[int]
    MAP_VERSION_FIELD_NUMBER: _ClassVar[int]
    NOT_ATTEMPTED_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    NO_OUTCOME_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_STEP_FIELD_NUMBER: _ClassVar[int]
    LEADER_UPDATES_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    HAS_SPARE_CAPACITY_FIELD_NUMBER: _ClassVar[int]
    REPLAYED_FIELD_NUMBER: _ClassVar[int]
    correlation_id: int
    generated_id: _batch_pb2.RequestId
    committed: _outcome_pb2.Receipt
    aborted: _outcome_pb2.AbortReason
    read: _outcome_pb2.ReadResult
    end_offset: int
    map_version: int
    not_attempted: _outcome_pb2.NotAttempted
    unknown: _outcome_pb2.UnknownOutcome
    description: _cluster_pb2.ClusterDescription
    unconfirmed: UnconfirmedRead
    term: TermReport
    no_outcome: _batch_pb2.Unit
    scan: _scan_pb2.ScanPage
    snapshot_step: bytes
    leader_updates: _cluster_pb2.LeaderUpdates
    group: _group_pb2.GroupResponse
    has_spare_capacity: bool
    replayed: bool
    def __init__(self, correlation_id: _Optional[int] = ..., generated_id: _Optional[_Union[_batch_pb2.RequestId, _Mapping]] = ..., committed: _Optional[_Union[_outcome_pb2.Receipt, _Mapping]] = ..., aborted: _Optional[_Union[_outcome_pb2.AbortReason, _Mapping]] = ..., read: _Optional[_Union[_outcome_pb2.ReadResult, _Mapping]] = ..., end_offset: _Optional[int] = ..., map_version: _Optional[int] = ..., not_attempted: _Optional[_Union[_outcome_pb2.NotAttempted, _Mapping]] = ..., unknown: _Optional[_Union[_outcome_pb2.UnknownOutcome, str]] = ..., description: _Optional[_Union[_cluster_pb2.ClusterDescription, _Mapping]] = ..., unconfirmed: _Optional[_Union[UnconfirmedRead, _Mapping]] = ..., term: _Optional[_Union[TermReport, _Mapping]] = ..., no_outcome: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., scan: _Optional[_Union[_scan_pb2.ScanPage, _Mapping]] = ..., snapshot_step: _Optional[bytes] = ..., leader_updates: _Optional[_Union[_cluster_pb2.LeaderUpdates, _Mapping]] = ..., group: _Optional[_Union[_group_pb2.GroupResponse, _Mapping]] = ..., has_spare_capacity: bool = ..., replayed: bool = ...) -> None: ...

class UnconfirmedRead(_message.Message):
    __slots__ = ("read", "leader", "voters", "outgoing")
    READ_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    OUTGOING_FIELD_NUMBER: _ClassVar[int]
    read: _outcome_pb2.ReadResult
    leader: TermReport
    voters: _containers.RepeatedScalarFieldContainer[int]
    outgoing: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, read: _Optional[_Union[_outcome_pb2.ReadResult, _Mapping]] = ..., leader: _Optional[_Union[TermReport, _Mapping]] = ..., voters: _Optional[_Iterable[int]] = ..., outgoing: _Optional[_Iterable[int]] = ...) -> None: ...

class TermReport(_message.Message):
    __slots__ = ("node", "term", "incarnations")
    NODE_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    INCARNATIONS_FIELD_NUMBER: _ClassVar[int]
    node: int
    term: int
    incarnations: _containers.RepeatedCompositeFieldContainer[NodeIncarnation]
    def __init__(self, node: _Optional[int] = ..., term: _Optional[int] = ..., incarnations: _Optional[_Iterable[_Union[NodeIncarnation, _Mapping]]] = ...) -> None: ...

class NodeIncarnation(_message.Message):
    __slots__ = ("node", "incarnation")
    NODE_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    node: int
    incarnation: int
    def __init__(self, node: _Optional[int] = ..., incarnation: _Optional[int] = ...) -> None: ...
