package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class RequestIdTest {
  private static final RequestId ID = RequestId.chosen("pay", Duration.ofHours(1));

  /** {@link #ID}, from a class whose only field was the message. */
  private static final String STORED =
      """
      rO0ABXNyABlkZXYua29yZS5jbGllbnQuUmVxdWVzdElkAAAAAAAAAAECAAFMAAdtZXNzYWdldAAdTGRldi9rb3JlL3By
      b3RvL3YxL1JlcXVlc3RJZDt4cHNyADdjb20uZ29vZ2xlLnByb3RvYnVmLkdlbmVyYXRlZE1lc3NhZ2VMaXRlJFNlcmlh
      bGl6ZWRGb3JtAAAAAAAAAAACAANbAAdhc0J5dGVzdAACW0JMAAxtZXNzYWdlQ2xhc3N0ABFMamF2YS9sYW5nL0NsYXNz
      O0wAEG1lc3NhZ2VDbGFzc05hbWV0ABJMamF2YS9sYW5nL1N0cmluZzt4cHVyAAJbQqzzF/gGCFTgAgAAeHAAAAAMEgoK
      A3BheRCA3dsBdnIAG2Rldi5rb3JlLnByb3RvLnYxLlJlcXVlc3RJZAAAAAAAAAAAAgADSQAJa2luZENhc2VfQgAVbWVt
      b2l6ZWRJc0luaXRpYWxpemVkTAAFa2luZF90ABJMamF2YS9sYW5nL09iamVjdDt4cgAkY29tLmdvb2dsZS5wcm90b2J1
      Zi5HZW5lcmF0ZWRNZXNzYWdlAAAAAAAAAAECAAFMAA11bmtub3duRmllbGRzdAAlTGNvbS9nb29nbGUvcHJvdG9idWYv
      VW5rbm93bkZpZWxkU2V0O3hwdAAbZGV2LmtvcmUucHJvdG8udjEuUmVxdWVzdElk
      """;

  @Test
  void idThatWasStoredWithoutFirstSendCanBeUsed() throws Exception {
    var id = read(Base64.getMimeDecoder().decode(STORED));
    assertEquals(ID, id);
    assertNull(id.firstSent());
  }

  @Test
  void storedIdKeepsItsAge() throws Exception {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(ID.withFirstSent(Instant.now().minus(Duration.ofMinutes(20))));
    }
    assertEquals(25, read(bytes.toByteArray()).firstSent().ageMs() / 60_000.0, 5);
  }

  private static RequestId read(byte[] bytes) throws Exception {
    try (var in = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      return (RequestId) in.readObject();
    }
  }
}
