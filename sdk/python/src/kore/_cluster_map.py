"""Maps keys, IDs and events to Raft groups. A group is a partition's number, or `CONTROL`."""

from __future__ import annotations

import struct
from collections.abc import Sequence

from ._errors import NotAttemptedError, Reason
from ._values import GeneratedId, RequestId, to_bytes
from .v1 import batch_pb2, cluster_pb2

CONTROL = -1


def murmur2(data: bytes) -> int:
    """The hash of Kafka's Java client."""
    m, words = 0x5BD1E995, len(data) >> 2
    h = 0x9747B28C ^ len(data)
    for k in struct.unpack_from(f"<{words}I", data):
        k = k * m & 0xFFFFFFFF
        h = (h * m ^ (k ^ k >> 24) * m) & 0xFFFFFFFF
    if len(data) & 3:
        h = (h ^ int.from_bytes(data[words * 4 :], "little")) * m & 0xFFFFFFFF
    h = (h ^ h >> 13) * m & 0xFFFFFFFF
    return h ^ h >> 15


def partition_of(data: bytes, count: int) -> int:
    return (murmur2(data) & 0x7FFFFFFF) % count


class ClusterMap:
    """What routing needs of one version of the metadata. A lookup raises if the map lacks a name."""

    def __init__(self, message: cluster_pb2.ClusterMap) -> None:
        self.cluster = message.cluster
        self.version = message.version
        self.partitions = max(message.settings.partitions, 1)
        self.raft_groups = message.settings.raft_groups or self.partitions
        self.addresses = {it.node: it.address for it in message.members if it.state != cluster_pb2.NODE_STATE_RETIRED}
        self.placements = {group: tuple(it.replicas) for group, it in enumerate(message.partitions)}
        self.placements[CONTROL] = tuple(message.control.replicas)
        self.tables = {it.name for it in message.tables}
        self.streams = {it.name: it for it in message.streams}

    def replicas(self, group: int) -> Sequence[int]:
        return self.placements.get(group, ())

    def stream(self, name: str) -> cluster_pb2.StreamInfo:
        info = self.streams.get(name)
        if info is None:
            raise NotAttemptedError(Reason.UNKNOWN_STREAM, name)
        return info

    def group_of_name(self, name: bytes) -> int:
        return partition_of(name, self.partitions)

    def group_of_key(self, key: batch_pb2.Key) -> int:
        return partition_of(key.routing_key or key.bytes, self.partitions)

    def group_of_id(self, id: RequestId) -> int:
        if not isinstance(id, GeneratedId):
            return self.group_of_name(to_bytes(id.routing_key or id.name))
        if id.high & 0xFFFF >= self.partitions:
            raise NotAttemptedError(Reason.MALFORMED, f"the ID {id} is of another cluster")
        return id.high & 0xFFFF

    def group_of_partition(self, stream: str, partition: int) -> int:
        info = self.stream(stream)
        if not 0 <= partition < info.partitions:
            detail = f"{stream} has {info.partitions} partitions, and no partition {partition}"
            raise NotAttemptedError(Reason.UNKNOWN_PARTITION, detail)
        return (info.first + partition) % self.partitions

    def check_partitions(self, batch: batch_pb2.Batch) -> None:
        """Raises unless each partition that the batch names exists. Routing looks only at the first."""
        named = [(it.stream, it.partition) for it in batch.events]
        offsets = [it.next_offset for it in batch.conditions if it.HasField("next_offset")]
        named += [(it.stream, it.partition) for it in offsets]
        named += [(commit.stream, it.partition) for commit in batch.offset_commits for it in commit.partitions]
        for stream, partition in named:
            self.group_of_partition(stream, partition)

    def route(self, batch: batch_pb2.Batch, id: RequestId | None) -> int:
        """The batch's home, or if its stream is unknown, its ID's partition: it may have committed before a drop."""
        try:
            return self.home(batch)
        except NotAttemptedError:
            if id is None:
                raise
            return self.group_of_id(id)

    def home(self, batch: batch_pb2.Batch) -> int:
        """The partition that decides the batch."""
        if batch.events:
            first = batch.events[0]
            if first.HasField("partition"):
                return self.group_of_partition(first.stream, first.partition)
            event, info = first.event, self.stream(first.stream)
            hashed = event.key if event.HasField("key") else event.value
            return (info.first + partition_of(hashed, info.partitions)) % self.partitions
        if batch.writes:
            return self.group_of_key(batch.writes[0].key)
        if batch.reads:
            return self.group_of_key(batch.reads[0])
        if batch.offset_commits:
            return self.group_of_name(batch.offset_commits[0].group.encode())
        if not batch.conditions:
            raise NotAttemptedError(Reason.MALFORMED, "the batch is empty")
        condition = batch.conditions[0]
        if condition.HasField("next_offset"):
            return self.group_of_partition(condition.next_offset.stream, condition.next_offset.partition)
        return self.group_of_key(condition.key.key)
