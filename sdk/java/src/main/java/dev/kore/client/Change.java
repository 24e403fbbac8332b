package dev.kore.client;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Optional;

/**
 * One event of a table's change stream.
 *
 * @param row the new row after a put; the row that expired, with its value if that had at most 4
 *     KiB; or only the version of a delete
 */
public record Change(Op op, Key key, Row row) {
  /** What happened to the row. An add is a put of the sum. */
  public enum Op {
    PUT,
    DELETE,
    EXPIRE
  }

  /** Reads an event of this table's change stream. It returns nothing for any other event. */
  public static Optional<Change> parse(String table, Event event) {
    String name = event.header("kore.op").map(Event.Header::text).orElse("");
    return Arrays.stream(Op.values())
        .filter(op -> op.name().equalsIgnoreCase(name) && event.key() != null)
        .findAny()
        .map(
            op -> {
              Key key = Key.of(table, event.key());
              var row = dev.kore.proto.v1.Row.newBuilder();
              event
                  .header("kore.expired_value")
                  .map(Event.Header::value)
                  .or(() -> Optional.ofNullable(event.value()))
                  .ifPresent(value -> row.setValue(ByteString.copyFrom(value)));
              event
                  .header("kore.version")
                  .ifPresent(it -> row.setVersion(Long.parseUnsignedLong(it.text())));
              event
                  .header("kore.expires")
                  .ifPresent(it -> row.setExpiresMs(Long.parseUnsignedLong(it.text())));
              return new Change(
                  op,
                  event.header("kore.routing_key").map(it -> key.routedBy(it.value())).orElse(key),
                  new Row(row.build()));
            });
  }
}
