package dev.kore.client;

import dev.kore.proto.v1.OffsetCommit;
import dev.kore.proto.v1.PartitionCommit;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The settings of one member of a consumer group. Each method changes one and returns this object.
 * A consumer takes a copy.
 */
public final class GroupConfig implements Cloneable {
  static final System.Logger LOG = System.getLogger("dev.kore.client");

  final String group;
  final String stream;
  String name = "";
  String instance;
  List<Integer> partitions = List.of();
  Start start = Start.OLDEST;
  Duration sessionTimeout = Duration.ofSeconds(10);
  Duration releaseTimeout = Duration.ofSeconds(30);
  Duration autoCommit;
  Consumer<? super KoreException> onCommitError;
  int maxPollRecords = 1000;

  public GroupConfig(String group, String stream) {
    this.group = Objects.requireNonNull(group);
    this.stream = Objects.requireNonNull(stream);
    onCommitError =
        e ->
            LOG.log(
                System.Logger.Level.WARNING, "The offsets of " + group + " were not committed", e);
  }

  /** Describes the member to operators, like Kafka's {@code client.id}. */
  public GroupConfig name(String name) {
    this.name = name;
    return this;
  }

  /**
   * Makes the member static, like Kafka's {@code group.instance.id}. Give each process a name that
   * stays the same when it restarts. It then has its partitions back at once, unless it called
   * {@link GroupConsumer#leave}.
   */
  public GroupConfig instance(String instance) {
    this.instance = instance;
    return this;
  }

  /** Limits the group to some of the stream's partitions. All members must give the same ones. */
  public GroupConfig partitions(Collection<Integer> partitions) {
    this.partitions = List.copyOf(partitions);
    return this;
  }

  /**
   * Sets where the group begins in a partition that has no committed offset. The default is the
   * oldest event.
   */
  public GroupConfig start(Start start) {
    this.start = Objects.requireNonNull(start);
    return this;
  }

  /** Sets how long a dead member keeps its partitions. The default is 10 seconds. */
  public GroupConfig sessionTimeout(Duration timeout) {
    sessionTimeout = timeout;
    return this;
  }

  /**
   * Sets how long the member may go without polling, once another needs one of its partitions. The
   * default is 30 seconds.
   */
  public GroupConfig releaseTimeout(Duration timeout) {
    releaseTimeout = timeout;
    return this;
  }

  /**
   * Gives at-least-once processing. Each poll marks the events of the one before as processed, and
   * their offsets are committed in the background at this interval.
   */
  public GroupConfig autoCommit(Duration interval) {
    if (interval.isNegative() || interval.isZero()) {
      throw new IllegalArgumentException("the interval must be positive");
    }
    autoCommit = interval;
    return this;
  }

  /**
   * Is called, on another thread, when an automatic commit fails. The next one retries. The default
   * logs a warning.
   */
  public GroupConfig onCommitError(Consumer<? super KoreException> listener) {
    onCommitError = Objects.requireNonNull(listener);
    return this;
  }

  /** Sets the most events that one poll returns. The default is 1,000. */
  public GroupConfig maxPollRecords(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("a poll must be able to return an event");
    }
    maxPollRecords = count;
    return this;
  }

  GroupConfig copy() {
    try {
      return (GroupConfig) super.clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  OffsetCommit offsetCommit(String member, Collection<PartitionCommit> commits) {
    return OffsetCommit.newBuilder()
        .setGroup(group)
        .setMember(member)
        .setStream(stream)
        .addAllPartitions(commits)
        .build();
  }
}
