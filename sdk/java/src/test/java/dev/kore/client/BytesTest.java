package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BytesTest {
  private static final String PAIR = "\uD83D\uDCB3";

  @Test
  void halfASurrogatePairIsRefusedWhereverTextBecomesBytes() {
    List<Consumer<String>> uses =
        List.of(
            text -> Key.of("cards", text),
            text -> Key.of("cards", "key").routedBy(text),
            text -> new Batch().put(Key.of("cards", "key"), text),
            text -> Event.of(text, "value"),
            text -> Scan.of("cards").withPrefix(text),
            text -> RequestId.undated(text, Duration.ofHours(1)));
    for (Consumer<String> use : uses) {
      use.accept("card/" + PAIR);
      for (char half : PAIR.toCharArray()) {
        assertThrows(IllegalArgumentException.class, () -> use.accept("card/" + half));
      }
    }
    assertEquals(PAIR, Bytes.text(Bytes.of(PAIR)));
  }
}
