package dev.kore.client;

import dev.kore.proto.v1.ReadPosition;
import dev.kore.proto.v1.Unit;
import java.time.Instant;

/** Where to start reading a partition. */
public final class Start {
  /** The oldest event that is still retained. */
  public static final Start OLDEST = new Start(ReadPosition.StartCase.TIME_MS, 0);

  /** After every event that has committed when the reader is opened. */
  public static final Start END = new Start(ReadPosition.StartCase.END, 0);

  private final ReadPosition.StartCase kind;
  final long value;

  private Start(ReadPosition.StartCase kind, long value) {
    this.kind = kind;
    this.value = value;
  }

  /**
   * Starts at an offset. If retention has removed it, reading fails with {@link
   * Reason#OFFSET_DROPPED}.
   */
  public static Start atOffset(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("an offset is negative: " + offset);
    }
    return new Start(ReadPosition.StartCase.OFFSET, offset);
  }

  /** Starts at the first event that committed at or after the time. */
  public static Start atTime(Instant time) {
    return new Start(ReadPosition.StartCase.TIME_MS, Math.max(time.toEpochMilli(), 0));
  }

  boolean isOffset() {
    return kind == ReadPosition.StartCase.OFFSET;
  }

  ReadPosition position(int partition) {
    var position = ReadPosition.newBuilder().setPartition(partition);
    switch (kind) {
      case OFFSET -> position.setOffset(value);
      case TIME_MS -> position.setTimeMs(value);
      default -> position.setEnd(Unit.getDefaultInstance());
    }
    return position.build();
  }
}
