package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.Add;
import dev.kore.proto.v1.Append;
import dev.kore.proto.v1.KeyCondition;
import dev.kore.proto.v1.NextOffsetCondition;
import dev.kore.proto.v1.Put;
import dev.kore.proto.v1.Unit;
import dev.kore.proto.v1.Write;
import java.time.Duration;
import java.util.Optional;

/**
 * Kore's transaction: conditions, reads, writes and events that commit atomically, across any
 * tables, streams and partitions. Its conditions and reads see the state before its own writes.
 *
 * <p>Each method adds to the batch and returns it. A batch may write each key once. It copies the
 * arrays that it is given, and is not safe for concurrent use.
 */
public final class Batch {
  private static final Unit UNIT = Unit.getDefaultInstance();

  private final dev.kore.proto.v1.Batch.Builder message = dev.kore.proto.v1.Batch.newBuilder();

  /** Starts an empty batch. */
  public Batch() {}

  /** Sets the request ID. A batch without one gets a new ID each time that it is committed. */
  public Batch withId(RequestId id) {
    message.setId(id.message);
    return this;
  }

  /**
   * Gives each event this W3C {@code traceparent} as a header, unless it has its own. A retry may
   * have another one, and is still the same batch. Null is none.
   */
  public Batch withTraceparent(String traceparent) {
    message.setTraceparent(traceparent == null ? "" : traceparent);
    return this;
  }

  /** Aborts the batch if the key exists. */
  public Batch expectAbsent(Key key) {
    return expect(key, KeyCondition.newBuilder().setAbsent(UNIT));
  }

  /** Aborts the batch unless the key exists. */
  public Batch expectPresent(Key key) {
    return expect(key, KeyCondition.newBuilder().setPresent(UNIT));
  }

  /** Aborts the batch unless the key has this version. */
  public Batch expectVersion(Key key, long version) {
    return expect(key, KeyCondition.newBuilder().setVersion(version));
  }

  /** Aborts the batch unless the key has this value. */
  public Batch expectValue(Key key, byte[] value) {
    return expect(key, KeyCondition.newBuilder().setValue(ByteString.copyFrom(value)));
  }

  public Batch expectValue(Key key, String value) {
    return expectValue(key, Bytes.encode(value));
  }

  /** Aborts the batch unless the key is still as {@link KoreClient#get} found it. */
  public Batch expectUnchanged(Key key, Optional<Row> seen) {
    return seen.isPresent() ? expectVersion(key, seen.get().version()) : expectAbsent(key);
  }

  /** Aborts the batch unless the partition's next event would get this offset. */
  public Batch expectNextOffset(String stream, int partition, long offset) {
    var condition =
        NextOffsetCondition.newBuilder()
            .setStream(stream)
            .setPartition(partition)
            .setOffset(offset);
    message.addConditions(dev.kore.proto.v1.Condition.newBuilder().setNextOffset(condition));
    return this;
  }

  /** Returns the key's row in {@link Receipt#reads}. */
  public Batch read(Key key) {
    message.addReads(key.message);
    return this;
  }

  /** Sets the key's value, and removes any TTL that it had. */
  public Batch put(Key key, byte[] value) {
    return write(
        key, Write.newBuilder().setPut(Put.newBuilder().setValue(ByteString.copyFrom(value))));
  }

  public Batch put(Key key, String value) {
    return put(key, Bytes.encode(value));
  }

  /** Sets the key's value. The key lives at least this long, and is removed soon after. */
  public Batch put(Key key, byte[] value, Duration ttl) {
    var put = Put.newBuilder().setValue(ByteString.copyFrom(value)).setTtlMs(Time.millis(ttl));
    return write(key, Write.newBuilder().setPut(put));
  }

  public Batch put(Key key, String value, Duration ttl) {
    return put(key, Bytes.encode(value), ttl);
  }

  /** Removes the key, if it exists. */
  public Batch delete(Key key) {
    return write(key, Write.newBuilder().setDelete(UNIT));
  }

  /**
   * Adds to a counter, which is a decimal integer, or 0 if the key is absent. It runs concurrently
   * with other such adds, and so returns no sum.
   */
  public Batch add(Key key, long delta) {
    return add(key, delta, Bounds.NONE);
  }

  /** Adds to a counter and returns the sum. It aborts the batch if the sum is out of bounds. */
  public Batch add(Key key, long delta, Bounds bounds) {
    return write(key, Write.newBuilder().setAdd(bounded(delta, bounds)));
  }

  /**
   * Adds to a counter within bounds, but runs concurrently with other adds and returns no sum. It
   * suits a balance that many batches change at once.
   */
  public Batch addEscrow(Key key, long delta, Bounds bounds) {
    return write(key, Write.newBuilder().setAdd(bounded(delta, bounds).setEscrow(true)));
  }

  /** Publishes an event on the stream partition of its key. */
  public Batch append(String stream, Event event) {
    message.addEvents(Append.newBuilder().setStream(stream).setEvent(event.message()));
    return this;
  }

  /** Publishes an event on the given partition. */
  public Batch append(String stream, int partition, Event event) {
    message.addEvents(
        Append.newBuilder().setStream(stream).setPartition(partition).setEvent(event.message()));
    return this;
  }

  dev.kore.proto.v1.Batch message() {
    return message.build();
  }

  private static Add.Builder bounded(long delta, Bounds bounds) {
    var add = Add.newBuilder().setDelta(delta);
    bounds.floor().ifPresent(add::setFloor);
    bounds.ceiling().ifPresent(add::setCeiling);
    return add;
  }

  private Batch expect(Key key, KeyCondition.Builder condition) {
    message.addConditions(
        dev.kore.proto.v1.Condition.newBuilder().setKey(condition.setKey(key.message)));
    return this;
  }

  private Batch write(Key key, Write.Builder write) {
    message.addWrites(write.setKey(key.message));
    return this;
  }
}
