package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.AbortReason;
import dev.kore.proto.v1.Add;
import dev.kore.proto.v1.KeyCondition;
import dev.kore.proto.v1.Unit;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** Judges a condition, an add or the size of reads by the rows of their keys, as a node would. */
final class Judge {
  private static final int OUTCOME_BYTES_MAX = 64 << 10;
  private static final int READ_BYTES_MAX = 4 << 20;

  private Judge() {}

  static List<dev.kore.proto.v1.Key> blamedKeys(
      AbortedException blame, dev.kore.proto.v1.Batch batch) {
    return blame.reason() == Reason.READS_TOO_LARGE
        ? batch.getReadsList()
        : blame.key().stream().map(it -> it.message).toList();
  }

  /** Returns how the blamed part fails on these rows of its keys, or null if it does not. */
  static AbortedException again(
      AbortedException blame, dev.kore.proto.v1.Batch batch, List<Optional<Row>> rows) {
    if (blame.reason() == Reason.READS_TOO_LARGE) {
      long bytes = rows.stream().flatMap(Optional::stream).mapToLong(it -> it.value().length).sum();
      boolean hasId = batch.getWritesCount() + batch.getEventsCount() > 0;
      long limit = hasId ? size(batch) + OUTCOME_BYTES_MAX : READ_BYTES_MAX;
      return bytes > Math.min(limit, READ_BYTES_MAX) ? blame : null;
    }
    Row row = rows.get(0).orElse(null);
    int index = blame.index();
    AbortReason.Builder reason =
        blame.reason() == Reason.CONDITION_FAILED
            ? condition(index, batch.getConditions(index).getKey(), row)
            : add(index, batch.getWrites(index).getAdd(), row);
    return reason == null ? null : AbortedException.from(reason.build(), batch, false);
  }

  /** Returns the batch's size as a node counts it. */
  private static long size(dev.kore.proto.v1.Batch batch) {
    long size = batch.getReadsList().stream().mapToLong(Judge::size).sum();
    for (var it : batch.getConditionsList()) {
      size += size(it.getKey().getKey()) + it.getKey().getValue().size();
    }
    for (var it : batch.getWritesList()) {
      size += size(it.getKey()) + it.getPut().getValue().size();
    }
    for (var it : batch.getEventsList()) {
      size += it.getEvent().getKey().size() + it.getEvent().getValue().size();
      for (var header : it.getEvent().getHeadersList()) {
        size += header.getNameBytes().size() + header.getValue().size();
      }
    }
    return size;
  }

  private static long size(dev.kore.proto.v1.Key key) {
    return key.getBytes().size() + key.getRoutingKey().size();
  }

  private static AbortReason.Builder condition(int index, KeyCondition expect, Row row) {
    var failed = AbortReason.ConditionFailed.newBuilder().setCondition(index);
    boolean holds;
    if (row == null) {
      holds = expect.hasAbsent();
      failed.setAbsent(Unit.getDefaultInstance());
    } else {
      var value = ByteString.copyFrom(row.value());
      holds =
          expect.hasPresent()
              || expect.hasVersion() && expect.getVersion() == row.version()
              || expect.hasValue() && expect.getValue().equals(value);
      failed.getPresentBuilder().setVersion(row.version());
      if (expect.hasAbsent() && value.size() <= OUTCOME_BYTES_MAX) {
        failed.getPresentBuilder().setValue(value);
      }
    }
    return holds ? null : AbortReason.newBuilder().setConditionFailed(failed);
  }

  private static AbortReason.Builder add(int index, Add add, Row row) {
    var counter = AbortReason.Counter.newBuilder().setWrite(index);
    try {
      if (row != null) {
        counter.setCurrent(Long.parseLong(new String(row.value(), StandardCharsets.US_ASCII)));
      }
      long sum = Math.addExact(counter.getCurrent(), add.getDelta());
      boolean isOutside =
          add.hasFloor() && sum < add.getFloor() || add.hasCeiling() && sum > add.getCeiling();
      return isOutside ? AbortReason.newBuilder().setOutOfBounds(counter) : null;
    } catch (NumberFormatException e) {
      return AbortReason.newBuilder().setNotACounter(index);
    } catch (ArithmeticException e) {
      return AbortReason.newBuilder().setOverflow(counter);
    }
  }
}
