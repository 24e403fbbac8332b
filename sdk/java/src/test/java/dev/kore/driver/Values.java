package dev.kore.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import dev.kore.client.AbortedException;
import dev.kore.client.Batch;
import dev.kore.client.Bounds;
import dev.kore.client.Event;
import dev.kore.client.Key;
import dev.kore.client.KoreException;
import dev.kore.client.NotAttemptedException;
import dev.kore.client.Reason;
import dev.kore.client.Receipt;
import dev.kore.client.RequestId;
import dev.kore.client.Row;
import dev.kore.client.Scan;
import dev.kore.client.StreamRecord;
import dev.kore.client.Where;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Converts between the library's values and those of the driver's contract, in sdk/README.md. */
public final class Values {
  public static final Gson GSON = new GsonBuilder().disableHtmlEscaping().create();

  private Values() {}

  static boolean has(JsonObject object, String field) {
    return object.has(field) && !object.get(field).isJsonNull();
  }

  static String text(JsonObject object, String field) {
    return has(object, field) ? object.get(field).getAsString() : null;
  }

  static long number(JsonObject object, String field) {
    return object.get(field).getAsLong();
  }

  static Duration millis(JsonObject object, String field) {
    return Duration.ofMillis(number(object, field));
  }

  public static List<JsonObject> list(JsonObject object, String field) {
    return has(object, field)
        ? object.getAsJsonArray(field).asList().stream().map(JsonElement::getAsJsonObject).toList()
        : List.of();
  }

  /** Takes names and values in turn. A null value is left out. */
  static Map<String, Object> object(Object... pairs) {
    var object = new HashMap<String, Object>();
    for (int i = 0; i < pairs.length; i += 2) {
      object.put((String) pairs[i], pairs[i + 1]);
    }
    return object;
  }

  static String[] texts(JsonObject object, String field) {
    return GSON.fromJson(object.get(field), String[].class);
  }

  static Scan scan(JsonObject json) {
    Scan scan = Scan.of(text(json, "table"));
    for (Where it : where(json)) {
      scan = scan.where(it);
    }
    return text(json, "index").isEmpty() ? scan : scan.usingIndex(text(json, "index"));
  }

  static List<Where> where(JsonObject json) {
    return Stream.of(GSON.fromJson(json.get("where"), Object[][].class))
        .map(Values::where)
        .toList();
  }

  private static Where where(Object[] parts) {
    String path = (String) parts[0];
    String comparison = (String) parts[1];
    if (parts[2] instanceof Number number) {
      return Where.of(path, comparison, number);
    }
    return parts[2] instanceof Boolean flag
        ? Where.of(path, comparison, flag)
        : Where.of(path, comparison, (String) parts[2]);
  }

  static Key key(JsonObject json) {
    Key key = Key.of(text(json, "table"), text(json, "key"));
    return has(json, "routing_key") ? key.routedBy(text(json, "routing_key")) : key;
  }

  static RequestId id(JsonObject json) {
    if (has(json, "generated")) {
      return RequestId.parse(text(json, "generated"));
    }
    String name = text(json, "chosen");
    if (!has(json, "first_sent_ms")) {
      return RequestId.undated(name, millis(json, "keep_ms"));
    }
    var firstSent = Instant.ofEpochMilli(json.get("first_sent_ms").getAsLong());
    return RequestId.chosen(name, firstSent, millis(json, "keep_ms"));
  }

  public static Batch batch(JsonObject json) {
    var batch = new Batch();
    if (has(json, "traceparent")) {
      batch.withTraceparent(text(json, "traceparent"));
    }
    if (has(json, "id")) {
      batch.withId(id(json.getAsJsonObject("id")));
    }
    for (JsonObject it : list(json, "conditions")) {
      Key key = has(it, "key") ? key(it.getAsJsonObject("key")) : null;
      switch (text(it, "kind")) {
        case "absent" -> batch.expectAbsent(key);
        case "present" -> batch.expectPresent(key);
        case "version" -> batch.expectVersion(key, number(it, "version"));
        case "value" -> batch.expectValue(key, text(it, "value"));
        default ->
            batch.expectNextOffset(
                text(it, "stream"), (int) number(it, "partition"), number(it, "offset"));
      }
    }
    list(json, "reads").forEach(it -> batch.read(key(it)));
    list(json, "writes").forEach(it -> write(batch, it));
    for (JsonObject it : list(json, "events")) {
      Event event = Event.of(text(it, "key"), text(it, "value"));
      for (JsonObject header : list(it, "headers")) {
        event = event.withHeader(text(header, "name"), text(header, "value"));
      }
      if (has(it, "partition")) {
        batch.append(text(it, "stream"), (int) number(it, "partition"), event);
      } else {
        batch.append(text(it, "stream"), event);
      }
    }
    return batch;
  }

  private static Batch write(Batch batch, JsonObject it) {
    Key key = key(it.getAsJsonObject("key"));
    var bounds = new Bounds(bound(it, "floor"), bound(it, "ceiling"));
    return switch (text(it, "kind")) {
      case "put" ->
          has(it, "ttl_ms")
              ? batch.put(key, text(it, "value"), millis(it, "ttl_ms"))
              : batch.put(key, text(it, "value"));
      case "delete" -> batch.delete(key);
      default ->
          has(it, "escrow") && it.get("escrow").getAsBoolean()
              ? batch.addEscrow(key, number(it, "delta"), bounds)
              : batch.add(key, number(it, "delta"), bounds);
    };
  }

  private static OptionalLong bound(JsonObject json, String field) {
    return has(json, field) ? OptionalLong.of(number(json, field)) : OptionalLong.empty();
  }

  private static Long orNull(OptionalLong number) {
    return number.isPresent() ? number.getAsLong() : null;
  }

  static Object of(Optional<Row> row) {
    return row.map(it -> object("value", it.text(), "version", it.version())).orElse(null);
  }

  public static Object of(Receipt receipt) {
    return object(
        "replayed",
        receipt.replayed() ? true : null,
        "reads",
        receipt.reads().stream().map(Values::of).toList(),
        "writes",
        receipt.writes().stream()
            .map(it -> object("version", orNull(it.version()), "sum", orNull(it.sum())))
            .toList(),
        "events",
        receipt.events().stream()
            .map(it -> object("partition", it.partition(), "offset", it.offset()))
            .toList());
  }

  public static Object of(StreamRecord record) {
    Event event = record.event();
    return object(
        "partition",
        record.partition(),
        "offset",
        record.offset(),
        "time_ms",
        record.time().toEpochMilli(),
        "key",
        event.keyText(),
        "value",
        event.text(),
        "headers",
        event.headers().stream().map(it -> object("name", it.name(), "value", it.text())).toList());
  }

  public static Object of(Throwable failure) {
    if (!(failure instanceof KoreException known)) {
      return object(
          "kind",
          "other",
          "reason",
          "error",
          "message",
          failure.toString());
    }
    var error =
        object(
            "reason",
            known.reason().name().toLowerCase(Locale.ROOT),
            "message",
            known.getMessage());
    error.put(
        "kind",
        known instanceof AbortedException
            ? "aborted"
            : known instanceof NotAttemptedException ? "not_attempted" : "unknown");
    if (known instanceof AbortedException it) {
      error.putAll(
          object(
              "index",
              it.index() < 0 ? null : it.index(),
              "current",
              orNull(it.current()),
              "version",
              orNull(it.foundVersion()),
              "offset",
              orNull(it.foundNextOffset()),
              "value",
              it.foundValue().map(value -> new String(value, UTF_8)).orElse(null)));
      if (it.reason() == Reason.CONDITION_FAILED) {
        error.put(
            "found",
            it.foundNextOffset().isPresent()
                ? "next_offset"
                : it.foundVersion().isPresent() ? "present" : "absent");
      }
    }
    return error;
  }
}
