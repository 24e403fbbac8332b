from kore.v1 import batch_pb2 as _batch_pb2
from kore.v1 import options_pb2 as _options_pb2
from kore.v1 import recovery_pb2 as _recovery_pb2
from kore.v1 import scan_pb2 as _scan_pb2
from kore.v1 import user_pb2 as _user_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class NodeState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    NODE_STATE_ACTIVE: _ClassVar[NodeState]
    NODE_STATE_DRAINING: _ClassVar[NodeState]
    NODE_STATE_REMOVING: _ClassVar[NodeState]
    NODE_STATE_RETIRED: _ClassVar[NodeState]
NODE_STATE_ACTIVE: NodeState
NODE_STATE_DRAINING: NodeState
NODE_STATE_REMOVING: NodeState
NODE_STATE_RETIRED: NodeState

class AlterClusterRequest(_message.Message):
    __slots__ = ("change_id", "options", "map_version", "create_table", "drop_table", "create_stream", "drop_stream", "set_node_state", "choose_voters", "barrier", "create_table_with_changes", "create_ordered_table", "create_index", "drop_index", "alter_stream", "drop_topic", "alter_user", "trust_disks", "declare_lost", "clear_torn_batches", "raise_cluster_version")
    class SetNodeState(_message.Message):
        __slots__ = ("node", "state")
        NODE_FIELD_NUMBER: _ClassVar[int]
        STATE_FIELD_NUMBER: _ClassVar[int]
        node: int
        state: NodeState
        def __init__(self, node: _Optional[int] = ..., state: _Optional[_Union[NodeState, str]] = ...) -> None: ...
    class ChooseVoters(_message.Message):
        __slots__ = ("nodes",)
        NODES_FIELD_NUMBER: _ClassVar[int]
        nodes: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, nodes: _Optional[_Iterable[int]] = ...) -> None: ...
    class DeclareLost(_message.Message):
        __slots__ = ("nodes",)
        NODES_FIELD_NUMBER: _ClassVar[int]
        nodes: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, nodes: _Optional[_Iterable[int]] = ...) -> None: ...
    class CreateStream(_message.Message):
        __slots__ = ("name", "partitions", "retention", "configs")
        NAME_FIELD_NUMBER: _ClassVar[int]
        PARTITIONS_FIELD_NUMBER: _ClassVar[int]
        RETENTION_FIELD_NUMBER: _ClassVar[int]
        CONFIGS_FIELD_NUMBER: _ClassVar[int]
        name: str
        partitions: int
        retention: Retention
        configs: TopicConfigs
        def __init__(self, name: _Optional[str] = ..., partitions: _Optional[int] = ..., retention: _Optional[_Union[Retention, _Mapping]] = ..., configs: _Optional[_Union[TopicConfigs, _Mapping]] = ...) -> None: ...
    class AlterStream(_message.Message):
        __slots__ = ("name", "partitions", "retention", "configs", "if_revision")
        NAME_FIELD_NUMBER: _ClassVar[int]
        PARTITIONS_FIELD_NUMBER: _ClassVar[int]
        RETENTION_FIELD_NUMBER: _ClassVar[int]
        CONFIGS_FIELD_NUMBER: _ClassVar[int]
        IF_REVISION_FIELD_NUMBER: _ClassVar[int]
        name: str
        partitions: int
        retention: Retention
        configs: TopicConfigs
        if_revision: int
        def __init__(self, name: _Optional[str] = ..., partitions: _Optional[int] = ..., retention: _Optional[_Union[Retention, _Mapping]] = ..., configs: _Optional[_Union[TopicConfigs, _Mapping]] = ..., if_revision: _Optional[int] = ...) -> None: ...
    class DropTopic(_message.Message):
        __slots__ = ("name", "id")
        NAME_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        name: str
        id: int
        def __init__(self, name: _Optional[str] = ..., id: _Optional[int] = ...) -> None: ...
    class CreateTableWithChanges(_message.Message):
        __slots__ = ("table", "stream", "retention")
        TABLE_FIELD_NUMBER: _ClassVar[int]
        STREAM_FIELD_NUMBER: _ClassVar[int]
        RETENTION_FIELD_NUMBER: _ClassVar[int]
        table: str
        stream: str
        retention: Retention
        def __init__(self, table: _Optional[str] = ..., stream: _Optional[str] = ..., retention: _Optional[_Union[Retention, _Mapping]] = ...) -> None: ...
    class CreateOrderedTable(_message.Message):
        __slots__ = ("table", "stream", "retention")
        TABLE_FIELD_NUMBER: _ClassVar[int]
        STREAM_FIELD_NUMBER: _ClassVar[int]
        RETENTION_FIELD_NUMBER: _ClassVar[int]
        table: str
        stream: str
        retention: Retention
        def __init__(self, table: _Optional[str] = ..., stream: _Optional[str] = ..., retention: _Optional[_Union[Retention, _Mapping]] = ...) -> None: ...
    class CreateIndex(_message.Message):
        __slots__ = ("table", "index")
        TABLE_FIELD_NUMBER: _ClassVar[int]
        INDEX_FIELD_NUMBER: _ClassVar[int]
        table: str
        index: Index
        def __init__(self, table: _Optional[str] = ..., index: _Optional[_Union[Index, _Mapping]] = ...) -> None: ...
    class DropIndex(_message.Message):
        __slots__ = ("table", "name")
        TABLE_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        table: str
        name: str
        def __init__(self, table: _Optional[str] = ..., name: _Optional[str] = ...) -> None: ...
    CHANGE_ID_FIELD_NUMBER: _ClassVar[int]
    OPTIONS_FIELD_NUMBER: _ClassVar[int]
    MAP_VERSION_FIELD_NUMBER: _ClassVar[int]
    CREATE_TABLE_FIELD_NUMBER: _ClassVar[int]
    DROP_TABLE_FIELD_NUMBER: _ClassVar[int]
    CREATE_STREAM_FIELD_NUMBER: _ClassVar[int]
    DROP_STREAM_FIELD_NUMBER: _ClassVar[int]
    SET_NODE_STATE_FIELD_NUMBER: _ClassVar[int]
    CHOOSE_VOTERS_FIELD_NUMBER: _ClassVar[int]
    BARRIER_FIELD_NUMBER: _ClassVar[int]
    CREATE_TABLE_WITH_CHANGES_FIELD_NUMBER: _ClassVar[int]
    CREATE_ORDERED_TABLE_FIELD_NUMBER: _ClassVar[int]
    CREATE_INDEX_FIELD_NUMBER: _ClassVar[int]
    DROP_INDEX_FIELD_NUMBER: _ClassVar[int]
    ALTER_STREAM_FIELD_NUMBER: _ClassVar[int]
    DROP_TOPIC_FIELD_NUMBER: _ClassVar[int]
    ALTER_USER_FIELD_NUMBER: _ClassVar[int]
    TRUST_DISKS_FIELD_NUMBER: _ClassVar[int]
    DECLARE_LOST_FIELD_NUMBER: _ClassVar[int]
    CLEAR_TORN_BATCHES_FIELD_NUMBER: _ClassVar[int]
    RAISE_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    change_id: int
    options: _options_pb2.CallOptions
    map_version: int
    create_table: str
    drop_table: str
    create_stream: AlterClusterRequest.CreateStream
    drop_stream: str
    set_node_state: AlterClusterRequest.SetNodeState
    choose_voters: AlterClusterRequest.ChooseVoters
    barrier: _batch_pb2.Unit
    create_table_with_changes: AlterClusterRequest.CreateTableWithChanges
    create_ordered_table: AlterClusterRequest.CreateOrderedTable
    create_index: AlterClusterRequest.CreateIndex
    drop_index: AlterClusterRequest.DropIndex
    alter_stream: AlterClusterRequest.AlterStream
    drop_topic: AlterClusterRequest.DropTopic
    alter_user: _user_pb2.AlterUser
    trust_disks: bool
    declare_lost: AlterClusterRequest.DeclareLost
    clear_torn_batches: _batch_pb2.Unit
    raise_cluster_version: int
    def __init__(self, change_id: _Optional[int] = ..., options: _Optional[_Union[_options_pb2.CallOptions, _Mapping]] = ..., map_version: _Optional[int] = ..., create_table: _Optional[str] = ..., drop_table: _Optional[str] = ..., create_stream: _Optional[_Union[AlterClusterRequest.CreateStream, _Mapping]] = ..., drop_stream: _Optional[str] = ..., set_node_state: _Optional[_Union[AlterClusterRequest.SetNodeState, _Mapping]] = ..., choose_voters: _Optional[_Union[AlterClusterRequest.ChooseVoters, _Mapping]] = ..., barrier: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., create_table_with_changes: _Optional[_Union[AlterClusterRequest.CreateTableWithChanges, _Mapping]] = ..., create_ordered_table: _Optional[_Union[AlterClusterRequest.CreateOrderedTable, _Mapping]] = ..., create_index: _Optional[_Union[AlterClusterRequest.CreateIndex, _Mapping]] = ..., drop_index: _Optional[_Union[AlterClusterRequest.DropIndex, _Mapping]] = ..., alter_stream: _Optional[_Union[AlterClusterRequest.AlterStream, _Mapping]] = ..., drop_topic: _Optional[_Union[AlterClusterRequest.DropTopic, _Mapping]] = ..., alter_user: _Optional[_Union[_user_pb2.AlterUser, _Mapping]] = ..., trust_disks: bool = ..., declare_lost: _Optional[_Union[AlterClusterRequest.DeclareLost, _Mapping]] = ..., clear_torn_batches: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., raise_cluster_version: _Optional[int] = ...) -> None: ...

class Retention(_message.Message):
    __slots__ = ("age_ms", "bytes", "compaction")
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    COMPACTION_FIELD_NUMBER: _ClassVar[int]
    age_ms: int
    bytes: int
    compaction: Compaction
    def __init__(self, age_ms: _Optional[int] = ..., bytes: _Optional[int] = ..., compaction: _Optional[_Union[Compaction, _Mapping]] = ...) -> None: ...

class Compaction(_message.Message):
    __slots__ = ("tombstone_age_ms", "min_lag_ms", "max_lag_ms")
    TOMBSTONE_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_LAG_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_LAG_MS_FIELD_NUMBER: _ClassVar[int]
    tombstone_age_ms: int
    min_lag_ms: int
    max_lag_ms: int
    def __init__(self, tombstone_age_ms: _Optional[int] = ..., min_lag_ms: _Optional[int] = ..., max_lag_ms: _Optional[int] = ...) -> None: ...

class TopicConfigs(_message.Message):
    __slots__ = ("entries",)
    class Entry(_message.Message):
        __slots__ = ("name", "value")
        NAME_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        name: str
        value: str
        def __init__(self, name: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    entries: _containers.RepeatedCompositeFieldContainer[TopicConfigs.Entry]
    def __init__(self, entries: _Optional[_Iterable[_Union[TopicConfigs.Entry, _Mapping]]] = ...) -> None: ...

class DescribeRequest(_message.Message):
    __slots__ = ("known_version",)
    KNOWN_VERSION_FIELD_NUMBER: _ClassVar[int]
    known_version: int
    def __init__(self, known_version: _Optional[int] = ...) -> None: ...

class ClusterDescription(_message.Message):
    __slots__ = ("cluster", "node", "map", "leaders", "time_ms")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    MAP_FIELD_NUMBER: _ClassVar[int]
    LEADERS_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    cluster: int
    node: int
    map: ClusterMap
    leaders: _containers.RepeatedCompositeFieldContainer[Leadership]
    time_ms: int
    def __init__(self, cluster: _Optional[int] = ..., node: _Optional[int] = ..., map: _Optional[_Union[ClusterMap, _Mapping]] = ..., leaders: _Optional[_Iterable[_Union[Leadership, _Mapping]]] = ..., time_ms: _Optional[int] = ...) -> None: ...

class LeaderUpdates(_message.Message):
    __slots__ = ("leaders", "hot_partitions", "overloaded_groups", "shares")
    LEADERS_FIELD_NUMBER: _ClassVar[int]
    HOT_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    OVERLOADED_GROUPS_FIELD_NUMBER: _ClassVar[int]
    SHARES_FIELD_NUMBER: _ClassVar[int]
    leaders: _containers.RepeatedCompositeFieldContainer[Leadership]
    hot_partitions: _containers.RepeatedScalarFieldContainer[int]
    overloaded_groups: _containers.RepeatedScalarFieldContainer[int]
    shares: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, leaders: _Optional[_Iterable[_Union[Leadership, _Mapping]]] = ..., hot_partitions: _Optional[_Iterable[int]] = ..., overloaded_groups: _Optional[_Iterable[int]] = ..., shares: _Optional[_Iterable[int]] = ...) -> None: ...

class Leadership(_message.Message):
    __slots__ = ("partition", "leader", "term", "is_repeat")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    IS_REPEAT_FIELD_NUMBER: _ClassVar[int]
    partition: int
    leader: int
    term: int
    is_repeat: bool
    def __init__(self, partition: _Optional[int] = ..., leader: _Optional[int] = ..., term: _Optional[int] = ..., is_repeat: bool = ...) -> None: ...

class ClusterMap(_message.Message):
    __slots__ = ("cluster", "version", "settings", "members", "control", "partitions", "tables", "streams", "last_name_id", "recent_change_ids", "last_initial_node", "dropping", "ring", "voters_are_chosen", "trusts_disks", "lost", "cluster_version", "target_cluster_version", "first_cluster_version", "tier")
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    CONTROL_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    STREAMS_FIELD_NUMBER: _ClassVar[int]
    LAST_NAME_ID_FIELD_NUMBER: _ClassVar[int]
    RECENT_CHANGE_IDS_FIELD_NUMBER: _ClassVar[int]
    LAST_INITIAL_NODE_FIELD_NUMBER: _ClassVar[int]
    DROPPING_FIELD_NUMBER: _ClassVar[int]
    RING_FIELD_NUMBER: _ClassVar[int]
    VOTERS_ARE_CHOSEN_FIELD_NUMBER: _ClassVar[int]
    TRUSTS_DISKS_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    TARGET_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    FIRST_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    cluster: int
    version: int
    settings: ClusterSettings
    members: _containers.RepeatedCompositeFieldContainer[Member]
    control: Placement
    partitions: _containers.RepeatedCompositeFieldContainer[Placement]
    tables: _containers.RepeatedCompositeFieldContainer[TableInfo]
    streams: _containers.RepeatedCompositeFieldContainer[StreamInfo]
    last_name_id: int
    recent_change_ids: _containers.RepeatedScalarFieldContainer[int]
    last_initial_node: int
    dropping: _containers.RepeatedCompositeFieldContainer[PendingDrop]
    ring: _containers.RepeatedScalarFieldContainer[int]
    voters_are_chosen: bool
    trusts_disks: bool
    lost: _containers.RepeatedScalarFieldContainer[int]
    cluster_version: int
    target_cluster_version: int
    first_cluster_version: int
    tier: int
    def __init__(self, cluster: _Optional[int] = ..., version: _Optional[int] = ..., settings: _Optional[_Union[ClusterSettings, _Mapping]] = ..., members: _Optional[_Iterable[_Union[Member, _Mapping]]] = ..., control: _Optional[_Union[Placement, _Mapping]] = ..., partitions: _Optional[_Iterable[_Union[Placement, _Mapping]]] = ..., tables: _Optional[_Iterable[_Union[TableInfo, _Mapping]]] = ..., streams: _Optional[_Iterable[_Union[StreamInfo, _Mapping]]] = ..., last_name_id: _Optional[int] = ..., recent_change_ids: _Optional[_Iterable[int]] = ..., last_initial_node: _Optional[int] = ..., dropping: _Optional[_Iterable[_Union[PendingDrop, _Mapping]]] = ..., ring: _Optional[_Iterable[int]] = ..., voters_are_chosen: bool = ..., trusts_disks: bool = ..., lost: _Optional[_Iterable[int]] = ..., cluster_version: _Optional[int] = ..., target_cluster_version: _Optional[int] = ..., first_cluster_version: _Optional[int] = ..., tier: _Optional[int] = ...) -> None: ...

class ClusterSettings(_message.Message):
    __slots__ = ("partitions", "replicas", "nodes", "id_window_ms", "replace_after_ms", "raft_groups")
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    ID_WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    REPLACE_AFTER_MS_FIELD_NUMBER: _ClassVar[int]
    RAFT_GROUPS_FIELD_NUMBER: _ClassVar[int]
    partitions: int
    replicas: int
    nodes: int
    id_window_ms: int
    replace_after_ms: int
    raft_groups: int
    def __init__(self, partitions: _Optional[int] = ..., replicas: _Optional[int] = ..., nodes: _Optional[int] = ..., id_window_ms: _Optional[int] = ..., replace_after_ms: _Optional[int] = ..., raft_groups: _Optional[int] = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("node", "disk", "address", "state", "rack", "silent_since_ms", "kafka", "min_cluster_version", "max_cluster_version")
    NODE_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    RACK_FIELD_NUMBER: _ClassVar[int]
    SILENT_SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    KAFKA_FIELD_NUMBER: _ClassVar[int]
    MIN_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    MAX_CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    node: int
    disk: int
    address: str
    state: NodeState
    rack: str
    silent_since_ms: int
    kafka: str
    min_cluster_version: int
    max_cluster_version: int
    def __init__(self, node: _Optional[int] = ..., disk: _Optional[int] = ..., address: _Optional[str] = ..., state: _Optional[_Union[NodeState, str]] = ..., rack: _Optional[str] = ..., silent_since_ms: _Optional[int] = ..., kafka: _Optional[str] = ..., min_cluster_version: _Optional[int] = ..., max_cluster_version: _Optional[int] = ...) -> None: ...

class Placement(_message.Message):
    __slots__ = ("replicas", "initial_voters", "leaving", "moves")
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    INITIAL_VOTERS_FIELD_NUMBER: _ClassVar[int]
    LEAVING_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    replicas: _containers.RepeatedScalarFieldContainer[int]
    initial_voters: _containers.RepeatedScalarFieldContainer[int]
    leaving: _containers.RepeatedScalarFieldContainer[int]
    moves: int
    def __init__(self, replicas: _Optional[_Iterable[int]] = ..., initial_voters: _Optional[_Iterable[int]] = ..., leaving: _Optional[_Iterable[int]] = ..., moves: _Optional[int] = ...) -> None: ...

class TableInfo(_message.Message):
    __slots__ = ("name", "id", "ordered", "indexes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    ORDERED_FIELD_NUMBER: _ClassVar[int]
    INDEXES_FIELD_NUMBER: _ClassVar[int]
    name: str
    id: int
    ordered: bool
    indexes: _containers.RepeatedCompositeFieldContainer[Index]
    def __init__(self, name: _Optional[str] = ..., id: _Optional[int] = ..., ordered: bool = ..., indexes: _Optional[_Iterable[_Union[Index, _Mapping]]] = ...) -> None: ...

class Index(_message.Message):
    __slots__ = ("name", "fields", "filter")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FIELDS_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    name: str
    fields: _containers.RepeatedScalarFieldContainer[str]
    filter: _containers.RepeatedCompositeFieldContainer[_scan_pb2.Predicate]
    def __init__(self, name: _Optional[str] = ..., fields: _Optional[_Iterable[str]] = ..., filter: _Optional[_Iterable[_Union[_scan_pb2.Predicate, _Mapping]]] = ...) -> None: ...

class PendingDrop(_message.Message):
    __slots__ = ("name", "table", "stream")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    name: str
    table: int
    stream: int
    def __init__(self, name: _Optional[str] = ..., table: _Optional[int] = ..., stream: _Optional[int] = ...) -> None: ...

class StreamInfo(_message.Message):
    __slots__ = ("name", "id", "first", "partitions", "retention", "revision", "configs")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    RETENTION_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    CONFIGS_FIELD_NUMBER: _ClassVar[int]
    name: str
    id: int
    first: int
    partitions: int
    retention: Retention
    revision: int
    configs: TopicConfigs
    def __init__(self, name: _Optional[str] = ..., id: _Optional[int] = ..., first: _Optional[int] = ..., partitions: _Optional[int] = ..., retention: _Optional[_Union[Retention, _Mapping]] = ..., revision: _Optional[int] = ..., configs: _Optional[_Union[TopicConfigs, _Mapping]] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("node", "replicas", "cpu_us", "peak_rss_bytes", "memory", "disk", "transferred_bytes", "transfers_finished", "transfers_restarted", "disk_is_hung", "disk_is_full", "is_stopping", "silent_peers", "slowness", "synced_map_version", "clocks", "certificate_expires_ms", "tier", "largest", "full_streams", "uncounted_streams")
    NODE_FIELD_NUMBER: _ClassVar[int]
    REPLICAS_FIELD_NUMBER: _ClassVar[int]
    CPU_US_FIELD_NUMBER: _ClassVar[int]
    PEAK_RSS_BYTES_FIELD_NUMBER: _ClassVar[int]
    MEMORY_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    TRANSFERRED_BYTES_FIELD_NUMBER: _ClassVar[int]
    TRANSFERS_FINISHED_FIELD_NUMBER: _ClassVar[int]
    TRANSFERS_RESTARTED_FIELD_NUMBER: _ClassVar[int]
    DISK_IS_HUNG_FIELD_NUMBER: _ClassVar[int]
    DISK_IS_FULL_FIELD_NUMBER: _ClassVar[int]
    IS_STOPPING_FIELD_NUMBER: _ClassVar[int]
    SILENT_PEERS_FIELD_NUMBER: _ClassVar[int]
    SLOWNESS_FIELD_NUMBER: _ClassVar[int]
    SYNCED_MAP_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLOCKS_FIELD_NUMBER: _ClassVar[int]
    CERTIFICATE_EXPIRES_MS_FIELD_NUMBER: _ClassVar[int]
    TIER_FIELD_NUMBER: _ClassVar[int]
    LARGEST_FIELD_NUMBER: _ClassVar[int]
    FULL_STREAMS_FIELD_NUMBER: _ClassVar[int]
    UNCOUNTED_STREAMS_FIELD_NUMBER: _ClassVar[int]
    node: int
    replicas: _containers.RepeatedCompositeFieldContainer[ReplicaStatus]
    cpu_us: int
    peak_rss_bytes: int
    memory: ResourceUsage
    disk: ResourceUsage
    transferred_bytes: int
    transfers_finished: int
    transfers_restarted: int
    disk_is_hung: bool
    disk_is_full: bool
    is_stopping: bool
    silent_peers: _containers.RepeatedScalarFieldContainer[int]
    slowness: Slowness
    synced_map_version: int
    clocks: ClockStatus
    certificate_expires_ms: int
    tier: TierStatus
    largest: _containers.RepeatedCompositeFieldContainer[CollectionSize]
    full_streams: _containers.RepeatedScalarFieldContainer[int]
    uncounted_streams: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, node: _Optional[int] = ..., replicas: _Optional[_Iterable[_Union[ReplicaStatus, _Mapping]]] = ..., cpu_us: _Optional[int] = ..., peak_rss_bytes: _Optional[int] = ..., memory: _Optional[_Union[ResourceUsage, _Mapping]] = ..., disk: _Optional[_Union[ResourceUsage, _Mapping]] = ..., transferred_bytes: _Optional[int] = ..., transfers_finished: _Optional[int] = ..., transfers_restarted: _Optional[int] = ..., disk_is_hung: bool = ..., disk_is_full: bool = ..., is_stopping: bool = ..., silent_peers: _Optional[_Iterable[int]] = ..., slowness: _Optional[_Union[Slowness, _Mapping]] = ..., synced_map_version: _Optional[int] = ..., clocks: _Optional[_Union[ClockStatus, _Mapping]] = ..., certificate_expires_ms: _Optional[int] = ..., tier: _Optional[_Union[TierStatus, _Mapping]] = ..., largest: _Optional[_Iterable[_Union[CollectionSize, _Mapping]]] = ..., full_streams: _Optional[_Iterable[int]] = ..., uncounted_streams: _Optional[_Iterable[int]] = ...) -> None: ...

class NodeSizes(_message.Message):
    __slots__ = ("held", "led", "led_raft_groups", "led_indexes")
    HELD_FIELD_NUMBER: _ClassVar[int]
    LED_FIELD_NUMBER: _ClassVar[int]
    LED_RAFT_GROUPS_FIELD_NUMBER: _ClassVar[int]
    LED_INDEXES_FIELD_NUMBER: _ClassVar[int]
    held: _containers.RepeatedCompositeFieldContainer[CollectionSize]
    led: _containers.RepeatedCompositeFieldContainer[CollectionSize]
    led_raft_groups: _containers.RepeatedScalarFieldContainer[int]
    led_indexes: _containers.RepeatedCompositeFieldContainer[IndexSize]
    def __init__(self, held: _Optional[_Iterable[_Union[CollectionSize, _Mapping]]] = ..., led: _Optional[_Iterable[_Union[CollectionSize, _Mapping]]] = ..., led_raft_groups: _Optional[_Iterable[int]] = ..., led_indexes: _Optional[_Iterable[_Union[IndexSize, _Mapping]]] = ...) -> None: ...

class IndexSize(_message.Message):
    __slots__ = ("table", "name", "rows", "filtered_out", "left_out", "unvisited", "bytes")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    FILTERED_OUT_FIELD_NUMBER: _ClassVar[int]
    LEFT_OUT_FIELD_NUMBER: _ClassVar[int]
    UNVISITED_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    table: int
    name: str
    rows: int
    filtered_out: int
    left_out: int
    unvisited: int
    bytes: int
    def __init__(self, table: _Optional[int] = ..., name: _Optional[str] = ..., rows: _Optional[int] = ..., filtered_out: _Optional[int] = ..., left_out: _Optional[int] = ..., unvisited: _Optional[int] = ..., bytes: _Optional[int] = ...) -> None: ...

class CollectionSize(_message.Message):
    __slots__ = ("id", "is_table", "bytes")
    ID_FIELD_NUMBER: _ClassVar[int]
    IS_TABLE_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    id: int
    is_table: bool
    bytes: int
    def __init__(self, id: _Optional[int] = ..., is_table: bool = ..., bytes: _Optional[int] = ...) -> None: ...

class TierStatus(_message.Message):
    __slots__ = ("objects", "stored_bytes", "pending_bytes", "overdue_ms", "uploaded_bytes", "read_bytes", "failure", "is_usable", "unverified_events", "is_confirmed")
    OBJECTS_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    PENDING_BYTES_FIELD_NUMBER: _ClassVar[int]
    OVERDUE_MS_FIELD_NUMBER: _ClassVar[int]
    UPLOADED_BYTES_FIELD_NUMBER: _ClassVar[int]
    READ_BYTES_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    IS_USABLE_FIELD_NUMBER: _ClassVar[int]
    UNVERIFIED_EVENTS_FIELD_NUMBER: _ClassVar[int]
    IS_CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    objects: int
    stored_bytes: int
    pending_bytes: int
    overdue_ms: int
    uploaded_bytes: int
    read_bytes: int
    failure: str
    is_usable: bool
    unverified_events: int
    is_confirmed: bool
    def __init__(self, objects: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., pending_bytes: _Optional[int] = ..., overdue_ms: _Optional[int] = ..., uploaded_bytes: _Optional[int] = ..., read_bytes: _Optional[int] = ..., failure: _Optional[str] = ..., is_usable: bool = ..., unverified_events: _Optional[int] = ..., is_confirmed: bool = ...) -> None: ...

class Slowness(_message.Message):
    __slots__ = ("bottleneck", "measured", "usual")
    class Bottleneck(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        DISK: _ClassVar[Slowness.Bottleneck]
        CPU: _ClassVar[Slowness.Bottleneck]
        LINK: _ClassVar[Slowness.Bottleneck]
        LOSS: _ClassVar[Slowness.Bottleneck]
    DISK: Slowness.Bottleneck
    CPU: Slowness.Bottleneck
    LINK: Slowness.Bottleneck
    LOSS: Slowness.Bottleneck
    BOTTLENECK_FIELD_NUMBER: _ClassVar[int]
    MEASURED_FIELD_NUMBER: _ClassVar[int]
    USUAL_FIELD_NUMBER: _ClassVar[int]
    bottleneck: Slowness.Bottleneck
    measured: int
    usual: int
    def __init__(self, bottleneck: _Optional[_Union[Slowness.Bottleneck, str]] = ..., measured: _Optional[int] = ..., usual: _Optional[int] = ...) -> None: ...

class ClockStatus(_message.Message):
    __slots__ = ("state", "own_ahead_ms", "median_ahead_ms")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNKNOWN: _ClassVar[ClockStatus.State]
        FOLLOWING: _ClassVar[ClockStatus.State]
        HOLDING: _ClassVar[ClockStatus.State]
        UNCONFIRMED: _ClassVar[ClockStatus.State]
        BEHIND: _ClassVar[ClockStatus.State]
    UNKNOWN: ClockStatus.State
    FOLLOWING: ClockStatus.State
    HOLDING: ClockStatus.State
    UNCONFIRMED: ClockStatus.State
    BEHIND: ClockStatus.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    OWN_AHEAD_MS_FIELD_NUMBER: _ClassVar[int]
    MEDIAN_AHEAD_MS_FIELD_NUMBER: _ClassVar[int]
    state: ClockStatus.State
    own_ahead_ms: int
    median_ahead_ms: int
    def __init__(self, state: _Optional[_Union[ClockStatus.State, str]] = ..., own_ahead_ms: _Optional[int] = ..., median_ahead_ms: _Optional[int] = ...) -> None: ...

class ResourceUsage(_message.Message):
    __slots__ = ("used", "limit", "is_near")
    USED_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    IS_NEAR_FIELD_NUMBER: _ClassVar[int]
    used: int
    limit: int
    is_near: bool
    def __init__(self, used: _Optional[int] = ..., limit: _Optional[int] = ..., is_near: bool = ...) -> None: ...

class ReplicaStatus(_message.Message):
    __slots__ = ("partition", "leader", "term", "last_index", "applied_index", "voters", "learners", "waiting_for", "keys", "request_ids", "intents", "oldest_intent_ms", "txn_records", "restoring", "bytes", "missing_events", "moves", "requests", "on_probation", "serving", "silent_voters", "lagging_voters", "recovery", "torn_batches", "lacks_memory", "has_keys_in_doubt", "refused_numbers", "promotable_learners", "is_repeat", "is_fenced")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    LAST_INDEX_FIELD_NUMBER: _ClassVar[int]
    APPLIED_INDEX_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    LEARNERS_FIELD_NUMBER: _ClassVar[int]
    WAITING_FOR_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_IDS_FIELD_NUMBER: _ClassVar[int]
    INTENTS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_INTENT_MS_FIELD_NUMBER: _ClassVar[int]
    TXN_RECORDS_FIELD_NUMBER: _ClassVar[int]
    RESTORING_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    MISSING_EVENTS_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    ON_PROBATION_FIELD_NUMBER: _ClassVar[int]
    SERVING_FIELD_NUMBER: _ClassVar[int]
    SILENT_VOTERS_FIELD_NUMBER: _ClassVar[int]
    LAGGING_VOTERS_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_FIELD_NUMBER: _ClassVar[int]
    TORN_BATCHES_FIELD_NUMBER: _ClassVar[int]
    LACKS_MEMORY_FIELD_NUMBER: _ClassVar[int]
    HAS_KEYS_IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    REFUSED_NUMBERS_FIELD_NUMBER: _ClassVar[int]
    PROMOTABLE_LEARNERS_FIELD_NUMBER: _ClassVar[int]
    IS_REPEAT_FIELD_NUMBER: _ClassVar[int]
    IS_FENCED_FIELD_NUMBER: _ClassVar[int]
    partition: int
    leader: int
    term: int
    last_index: int
    applied_index: int
    voters: _containers.RepeatedScalarFieldContainer[int]
    learners: _containers.RepeatedScalarFieldContainer[int]
    waiting_for: _containers.RepeatedScalarFieldContainer[int]
    keys: int
    request_ids: int
    intents: int
    oldest_intent_ms: int
    txn_records: int
    restoring: bool
    bytes: int
    missing_events: int
    moves: int
    requests: int
    on_probation: bool
    serving: bool
    silent_voters: _containers.RepeatedScalarFieldContainer[int]
    lagging_voters: _containers.RepeatedScalarFieldContainer[int]
    recovery: _recovery_pb2.RecoveryStatus
    torn_batches: int
    lacks_memory: bool
    has_keys_in_doubt: bool
    refused_numbers: _containers.RepeatedScalarFieldContainer[int]
    promotable_learners: _containers.RepeatedScalarFieldContainer[int]
    is_repeat: bool
    is_fenced: bool
    def __init__(self, partition: _Optional[int] = ..., leader: _Optional[int] = ..., term: _Optional[int] = ..., last_index: _Optional[int] = ..., applied_index: _Optional[int] = ..., voters: _Optional[_Iterable[int]] = ..., learners: _Optional[_Iterable[int]] = ..., waiting_for: _Optional[_Iterable[int]] = ..., keys: _Optional[int] = ..., request_ids: _Optional[int] = ..., intents: _Optional[int] = ..., oldest_intent_ms: _Optional[int] = ..., txn_records: _Optional[int] = ..., restoring: bool = ..., bytes: _Optional[int] = ..., missing_events: _Optional[int] = ..., moves: _Optional[int] = ..., requests: _Optional[int] = ..., on_probation: bool = ..., serving: bool = ..., silent_voters: _Optional[_Iterable[int]] = ..., lagging_voters: _Optional[_Iterable[int]] = ..., recovery: _Optional[_Union[_recovery_pb2.RecoveryStatus, _Mapping]] = ..., torn_batches: _Optional[int] = ..., lacks_memory: bool = ..., has_keys_in_doubt: bool = ..., refused_numbers: _Optional[_Iterable[int]] = ..., promotable_learners: _Optional[_Iterable[int]] = ..., is_repeat: bool = ..., is_fenced: bool = ...) -> None: ...
