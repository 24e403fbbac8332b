package dev.kore.client;

import dev.kore.proto.v1.ReadResult;
import java.time.Instant;
import java.util.Optional;

/** A key's value and metadata. It is immutable. */
public final class Row {
  private final dev.kore.proto.v1.Row message;

  Row(dev.kore.proto.v1.Row message) {
    this.message = message;
  }

  static Optional<Row> from(ReadResult read) {
    return read.hasRow() ? Optional.of(new Row(read.getRow())) : Optional.empty();
  }

  public byte[] value() {
    return message.getValue().toByteArray();
  }

  /** Returns the value as UTF-8 text. A counter is a decimal integer. */
  public String text() {
    return message.getValue().toStringUtf8();
  }

  /** Identifies the write that made the row. A key's versions only rise. */
  public long version() {
    return message.getVersion();
  }

  /** Returns the time before which the row is not removed, if it has a TTL. */
  public Optional<Instant> expires() {
    return message.hasExpiresMs()
        ? Optional.of(Instant.ofEpochMilli(message.getExpiresMs()))
        : Optional.empty();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Row row && message.equals(row.message);
  }

  @Override
  public int hashCode() {
    return message.hashCode();
  }

  @Override
  public String toString() {
    return "Row[version=" + version() + ", " + message.getValue().size() + " bytes]";
  }
}
