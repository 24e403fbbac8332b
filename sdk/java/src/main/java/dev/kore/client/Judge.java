package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.AbortReason;
import dev.kore.proto.v1.Add;
import dev.kore.proto.v1.KeyCondition;
import dev.kore.proto.v1.Unit;
import java.nio.charset.StandardCharsets;

/** Judges a condition or an add by its key's row, as a node would. An absent row is null. */
final class Judge {
  private static final int FOUND_BYTES_MAX = 64 << 10;

  private Judge() {}

  /** Returns how the blamed part of the batch fails on this row, or null if it does not. */
  static AbortedException again(AbortedException blame, dev.kore.proto.v1.Batch batch, Row row) {
    int index = blame.index();
    AbortReason.Builder reason =
        blame.reason() == Reason.CONDITION_FAILED
            ? condition(index, batch.getConditions(index).getKey(), row)
            : add(index, batch.getWrites(index).getAdd(), row);
    return reason == null ? null : AbortedException.from(reason.build(), batch, false);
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
      if (expect.hasAbsent() && value.size() <= FOUND_BYTES_MAX) {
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
