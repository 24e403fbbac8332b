package dev.kore.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What Kafka calls a record. As there, a null key or value is absent, which differs from empty, and
 * the arrays are not copied.
 *
 * @param key chooses the partition; an event with no key is placed by its value
 * @param created the producer's timestamp, or null for the time of the commit
 */
public record Event(byte[] key, byte[] value, List<Header> headers, Instant created) {
  /** A name and a value, which may be null. Names may repeat. */
  public record Header(String name, byte[] value) {
    public static Header of(String name, String value) {
      return new Header(name, Bytes.of(value));
    }

    /** Returns the value as UTF-8 text, or null. */
    public String text() {
      return Bytes.text(value);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Header it && name.equals(it.name) && Arrays.equals(value, it.value);
    }

    @Override
    public int hashCode() {
      return 31 * name.hashCode() + Arrays.hashCode(value);
    }
  }

  public Event {
    headers = List.copyOf(headers);
  }

  public static Event of(byte[] key, byte[] value) {
    return new Event(key, value, List.of(), null);
  }

  public static Event of(String key, String value) {
    return of(Bytes.of(key), Bytes.of(value));
  }

  /** Returns a copy with one more header. */
  public Event withHeader(String name, String text) {
    var more = new ArrayList<>(headers);
    more.add(Header.of(name, text));
    return new Event(key, value, more, created);
  }

  /** Returns the last header of this name. */
  public Optional<Header> header(String name) {
    return headers.stream().filter(it -> it.name().equals(name)).reduce((earlier, later) -> later);
  }

  /** Returns the key as UTF-8 text, or null. */
  public String keyText() {
    return Bytes.text(key);
  }

  /** Returns the value as UTF-8 text, or null. */
  public String text() {
    return Bytes.text(value);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Event it
        && Arrays.equals(key, it.key)
        && Arrays.equals(value, it.value)
        && headers.equals(it.headers)
        && Objects.equals(created, it.created);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(key), Arrays.hashCode(value), headers, created);
  }

  /** Returns an event that shares no array with this one. */
  Event copy() {
    var copies = headers.stream().map(it -> new Header(it.name(), copy(it.value()))).toList();
    return new Event(copy(key), copy(value), copies, created);
  }

  private static byte[] copy(byte[] bytes) {
    return bytes == null ? null : bytes.clone();
  }

  dev.kore.proto.v1.Event message() {
    var message = dev.kore.proto.v1.Event.newBuilder();
    if (key != null) {
      message.setKey(ByteString.copyFrom(key));
    }
    if (value != null) {
      message.setValue(ByteString.copyFrom(value));
    }
    if (created != null) {
      message.setCreatedMs(created.toEpochMilli());
    }
    for (Header header : headers) {
      var encoded = dev.kore.proto.v1.Header.newBuilder().setName(header.name());
      if (header.value() != null) {
        encoded.setValue(ByteString.copyFrom(header.value()));
      }
      message.addHeaders(encoded);
    }
    return message.build();
  }
}
