package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import dev.kore.driver.Values;
import dev.kore.proto.v1.CallOptions;
import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.Page;
import dev.kore.proto.v1.TailRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Checks the library against sdk/vectors.json, which the server's own code checks too. */
class VectorsTest {
  private static JsonObject vectors;

  @BeforeAll
  static void read() throws IOException {
    vectors =
        JsonParser.parseString(Files.readString(Path.of("../vectors.json"))).getAsJsonObject();
  }

  private static List<JsonObject> section(String name) {
    assertFalse(Values.list(vectors, name).isEmpty());
    return Values.list(vectors, name);
  }

  private static byte[] hex(JsonObject object, String field) {
    return HexFormat.of().parseHex(object.get(field).getAsString());
  }

  private static CallResponse response(JsonObject vector) throws IOException {
    byte[] frame = hex(vector, "frame");
    return CallResponse.parseFrom(Arrays.copyOfRange(frame, 4, frame.length));
  }

  /**
   * Compares as text, because Gson would compare 64-bit numbers as doubles. A null field is a
   * missing one.
   */
  private static void assertJson(JsonElement expected, Object actual, String... ignored) {
    JsonElement found = Values.GSON.toJsonTree(actual);
    Arrays.stream(ignored).forEach(field -> found.getAsJsonObject().remove(field));
    assertEquals(canonical(expected), canonical(found));
  }

  private static String canonical(JsonElement json) {
    if (json.isJsonArray()) {
      return json.getAsJsonArray().asList().stream()
          .map(VectorsTest::canonical)
          .toList()
          .toString();
    }
    if (!json.isJsonObject()) {
      return json.toString();
    }
    var fields = new TreeMap<String, String>();
    json.getAsJsonObject().asMap().forEach((name, value) -> fields.put(name, canonical(value)));
    fields.values().removeIf("null"::equals);
    return fields.toString();
  }

  @Test
  void hashes() {
    for (JsonObject it : section("hashes")) {
      var bytes = ByteString.copyFrom(hex(it, "bytes"));
      assertEquals(
          it.get("murmur2").getAsLong(), Integer.toUnsignedLong(ClusterMap.murmur2(bytes)));
      it.getAsJsonObject("partition")
          .asMap()
          .forEach(
              (count, partition) ->
                  assertEquals(
                      partition.getAsInt(), ClusterMap.partition(bytes, Integer.parseInt(count))));
    }
  }

  @Test
  void generatedIds() {
    for (JsonObject it : section("generated_ids")) {
      var id =
          RequestId.generated(
              it.get("time_ms").getAsLong(),
              it.get("partition").getAsInt(),
              ByteBuffer.wrap(hex(it, "random")).getLong());
      assertEquals(it.get("text").getAsString(), id.toString());
      assertEquals(id, RequestId.parse(id.toString()));
    }
  }

  @Test
  void openings() {
    JsonObject openings = vectors.getAsJsonObject("openings");
    JsonObject destination = openings.getAsJsonObject("destination");
    assertArrayEquals(
        hex(destination, "bytes"),
        Connection.destination(
            ByteBuffer.wrap(hex(destination, "cluster")).getLong(),
            destination.get("node").getAsInt()));
    JsonObject login = openings.getAsJsonObject("login");
    assertArrayEquals(hex(login, "bytes"), Connection.login(login.get("token").getAsString()));
    assertArrayEquals(hex(openings.getAsJsonObject("pipeline"), "bytes"), Connection.PIPELINE);
    var tail =
        TailRequest.newBuilder()
            .setStream("payments")
            .setStreamId(2)
            .setDirect(true)
            .addFrom(Start.OLDEST.position(0))
            .addFrom(Start.atOffset(300).position(1))
            .addFrom(Start.END.position(2));
    assertArrayEquals(
        hex(openings.getAsJsonObject("tail"), "bytes"),
        ByteString.copyFrom(Connection.TAIL)
            .concat(ByteString.copyFrom(Connection.frame(tail.build())))
            .toByteArray());
  }

  @Test
  void batches() throws IOException {
    var description = response(vectors.getAsJsonObject("description")).getDescription();
    var router = new Router(null, () -> new Seeds.Reply(description, Time.now()));
    for (JsonObject it : section("batches")) {
      var call = new BatchCall(router, Values.batch(it.getAsJsonObject("batch")).message());
      assertEquals(it.get("home").getAsInt(), call.route(router.map));
      var request =
          call.request(CallOptions.newBuilder().setTimeoutMs(4500).setDirect(true).build());
      assertArrayEquals(hex(it, "frame"), Connection.frame(request.setCorrelationId(1).build()));
    }
  }

  private static Receipt outcome(CallResponse response) {
    if (response.hasNotAttempted()) {
      throw NotAttemptedException.from(response.getNotAttempted());
    }
    if (response.hasUnknown()) {
      throw new UnknownOutcomeException(Call.reasonOf(response.getUnknown()), null, "");
    }
    return BatchCall.outcome(response, dev.kore.proto.v1.Batch.getDefaultInstance(), null);
  }

  @Test
  void verdicts() {
    for (JsonObject it : section("verdicts")) {
      var e = assertThrows(KoreException.class, () -> outcome(response(it)));
      String otherwise = Processor.OVERTAKEN.contains(e.reason()) ? "rewind" : "retry";
      assertEquals(
          it.get("verdict").getAsString(), Processor.isFatal(e) ? "stop" : otherwise, e.toString());
    }
  }

  @Test
  void responses() throws IOException {
    for (JsonObject it : section("responses")) {
      try {
        assertJson(it.get("ok"), Values.of(outcome(response(it))));
      } catch (KoreException e) {
        // The contract gives this reason no index, though the library has one.
        assertJson(
            it.get("error"),
            Values.of(e),
            "message",
            e.reason() == Reason.NOT_A_COUNTER ? "index" : "");
      }
    }
  }

  /** It stretches the first vector's first record batch, of offsets 10 to 12, to cover 10 to 15. */
  @Test
  void onlyACompactedRecordBatchMayHaveGaps() {
    byte[] whole = hex(section("pages").get(0), "batches");
    var batch = ByteBuffer.wrap(Arrays.copyOf(whole, 12 + ByteBuffer.wrap(whole).getInt(8)));
    batch.putInt(23, 5);
    // The last record has 7 bytes, and its offset is the fourth.
    batch.put(batch.limit() - 4, (byte) 8);
    Supplier<List<Long>> offsets =
        () -> {
          var checksum = new CRC32C();
          checksum.update(batch.array(), 21, batch.limit() - 21);
          var records = new ArrayList<StreamRecord>();
          var bytes = ByteString.copyFrom(batch.putInt(17, (int) checksum.getValue()).array());
          Pages.decode(
              Page.newBuilder().setBatches(bytes).setFirstOffset(11).setNextOffset(16).build(),
              records);
          return records.stream().map(StreamRecord::offset).toList();
        };
    assertThrows(DamagedPageException.class, offsets::get);
    batch.putLong(43, -2);
    assertEquals(List.of(11L, 14L), offsets.get());
  }

  @Test
  void pages() {
    for (JsonObject it : section("pages")) {
      Page page =
          Page.newBuilder()
              .setBatches(ByteString.copyFrom(hex(it, "batches")))
              .setFirstOffset(it.get("first_offset").getAsLong())
              .setNextOffset(it.get("next_offset").getAsLong())
              .build();
      var records = new ArrayList<StreamRecord>();
      if (it.has("damaged")) {
        assertThrows(DamagedPageException.class, () -> Pages.decode(page, records));
        assertEquals(List.of(), records);
      } else {
        Pages.decode(page, records);
        assertJson(it.get("records"), records.stream().map(Values::of).toList());
      }
    }
  }
}
