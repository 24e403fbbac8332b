package dev.kore.client;

import com.google.protobuf.ByteString;
import java.util.Optional;

/** Names a row of a table. It is immutable. */
public final class Key {
  final dev.kore.proto.v1.Key message;

  Key(dev.kore.proto.v1.Key message) {
    this.message = message;
  }

  /** Returns the key whose bytes are the name in UTF-8. */
  public static Key of(String table, String name) {
    return of(table, ByteString.copyFrom(Bytes.encode(name)));
  }

  public static Key of(String table, byte[] bytes) {
    return of(table, ByteString.copyFrom(bytes));
  }

  private static Key of(String table, ByteString bytes) {
    return new Key(dev.kore.proto.v1.Key.newBuilder().setTable(table).setBytes(bytes).build());
  }

  /**
   * Returns this key on the partition of a routing key. That is part of its identity: the same name
   * with another routing key, or with none, is another row.
   */
  public Key routedBy(byte[] routingKey) {
    return new Key(message.toBuilder().setRoutingKey(ByteString.copyFrom(routingKey)).build());
  }

  public Key routedBy(String routingKey) {
    return routedBy(Bytes.encode(routingKey));
  }

  public String table() {
    return message.getTable();
  }

  public byte[] bytes() {
    return message.getBytes().toByteArray();
  }

  /** Returns the bytes as UTF-8 text. */
  public String name() {
    return message.getBytes().toStringUtf8();
  }

  public Optional<byte[]> routingKey() {
    return message.hasRoutingKey()
        ? Optional.of(message.getRoutingKey().toByteArray())
        : Optional.empty();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Key key && message.equals(key.message);
  }

  @Override
  public int hashCode() {
    return message.hashCode();
  }

  @Override
  public String toString() {
    return table() + ":" + name();
  }
}
