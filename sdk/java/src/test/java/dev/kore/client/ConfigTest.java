package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ConfigTest {
  @Test
  void noErrorHasTheTokenThatWasGivenInPlaceOfItsFile() {
    String token = "kore_app_" + "ab".repeat(32);
    ClientConfig config = ClientConfig.fromEnvironment();
    var error = assertThrows(RuntimeException.class, () -> config.tokenFile(Path.of(token)));
    assertFalse(error.getMessage().contains(token));
  }
}
