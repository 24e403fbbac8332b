package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.Append;
import dev.kore.proto.v1.ChosenId;
import dev.kore.proto.v1.NodeState;
import dev.kore.proto.v1.StreamInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What routing needs of one version of the cluster's metadata. It never changes. A Raft group is a
 * partition's number, or {@link #CONTROL}.
 */
final class ClusterMap {
  static final int CONTROL = -1;
  static final int NO_GROUP = -2;

  final dev.kore.proto.v1.ClusterMap message;
  final int partitions;
  final int raftGroups;

  /** The members that are not retired. */
  final Map<Integer, String> addresses = new HashMap<>();

  final Set<String> tables = new HashSet<>();
  final Map<String, StreamInfo> streams = new HashMap<>();

  ClusterMap(dev.kore.proto.v1.ClusterMap message) {
    this.message = message;
    partitions = Math.max(message.getSettings().getPartitions(), 1);
    int groups = message.getSettings().getRaftGroups();
    raftGroups = groups > 0 ? groups : partitions;
    for (var member : message.getMembersList()) {
      if (member.getState() != NodeState.NODE_STATE_RETIRED) {
        addresses.put(member.getNode(), member.getAddress());
      }
    }
    message.getTablesList().forEach(table -> tables.add(table.getName()));
    message.getStreamsList().forEach(stream -> streams.put(stream.getName(), stream));
  }

  long version() {
    return message.getVersion();
  }

  /** It is empty for a partition that has not been placed yet. */
  List<Integer> replicas(int group) {
    if (group == CONTROL) {
      return message.getControl().getReplicasList();
    }
    return group < message.getPartitionsCount()
        ? message.getPartitions(group).getReplicasList()
        : List.of();
  }

  StreamInfo stream(String name) {
    StreamInfo stream = streams.get(name);
    if (stream == null) {
      throw NotAttemptedException.invalid(Reason.UNKNOWN_STREAM, name);
    }
    return stream;
  }

  int groupOf(ByteString bytes) {
    return partition(bytes, partitions);
  }

  int groupOf(dev.kore.proto.v1.Key key) {
    return groupOf(key.hasRoutingKey() ? key.getRoutingKey() : key.getBytes());
  }

  int groupOf(RequestId id) {
    if (id.message.hasChosen()) {
      ChosenId chosen = id.message.getChosen();
      return groupOf(chosen.hasRoutingKey() ? chosen.getRoutingKey() : chosen.getName());
    }
    int partition = (int) id.message.getGenerated().getHigh() & 0xffff;
    if (partition >= partitions) {
      throw NotAttemptedException.invalid(
          Reason.UNKNOWN_PARTITION, "the ID " + id + " is of another cluster");
    }
    return partition;
  }

  int groupOf(StreamInfo stream, int partition) {
    if (partition < 0 || partition >= stream.getPartitions()) {
      throw NotAttemptedException.invalid(
          Reason.UNKNOWN_PARTITION,
          "%s has %d partitions, and no partition %d"
              .formatted(stream.getName(), stream.getPartitions(), partition));
    }
    return (stream.getFirst() + partition) % partitions;
  }

  int groupOf(Append append) {
    StreamInfo stream = stream(append.getStream());
    ByteString hashed =
        append.getEvent().hasKey() ? append.getEvent().getKey() : append.getEvent().getValue();
    return groupOf(
        stream,
        append.hasPartition() ? append.getPartition() : partition(hashed, stream.getPartitions()));
  }

  /** Returns the partition that decides the batch. */
  int home(dev.kore.proto.v1.Batch batch) {
    if (batch.getEventsCount() > 0) {
      return groupOf(batch.getEvents(0));
    }
    if (batch.getWritesCount() > 0) {
      return groupOf(batch.getWrites(0).getKey());
    }
    if (batch.getReadsCount() > 0) {
      return groupOf(batch.getReads(0));
    }
    if (batch.getOffsetCommitsCount() > 0) {
      return groupOf(batch.getOffsetCommits(0).getGroupBytes());
    }
    if (batch.getConditionsCount() == 0) {
      throw NotAttemptedException.invalid(Reason.MALFORMED, "the batch is empty");
    }
    var first = batch.getConditions(0);
    return first.hasKey()
        ? groupOf(first.getKey().getKey())
        : groupOf(stream(first.getNextOffset().getStream()), first.getNextOffset().getPartition());
  }

  /** The default partitioner of Kafka's Java client. */
  static int partition(ByteString bytes, int count) {
    return (murmur2(bytes) & 0x7fffffff) % count;
  }

  static int murmur2(ByteString bytes) {
    final int m = 0x5bd1e995;
    int h = 0x9747b28c ^ bytes.size();
    int k = 0;
    for (int i = 0; i < bytes.size(); i++) {
      k |= (bytes.byteAt(i) & 0xff) << 8 * (i & 3);
      if ((i & 3) == 3) {
        k *= m;
        h = h * m ^ (k ^ k >>> 24) * m;
        k = 0;
      }
    }
    if (bytes.size() % 4 != 0) {
      h = (h ^ k) * m;
    }
    h = (h ^ h >>> 13) * m;
    return h ^ h >>> 15;
  }
}
