package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class RequestIdTest {
  @Test
  void storedIdKeepsItsFirstSend() throws Exception {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      var id = RequestId.chosen("pay", Instant.ofEpochMilli(7), Duration.ofHours(1));
      out.writeObject(id.routedBy("merchant"));
    }
    assertEquals(7, read(bytes.toByteArray()).message.getChosen().getFirstSentMs());
  }

  private static RequestId read(byte[] bytes) throws Exception {
    try (var in = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      return (RequestId) in.readObject();
    }
  }
}
