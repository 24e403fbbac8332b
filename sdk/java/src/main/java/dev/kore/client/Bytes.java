package dev.kore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Converts between UTF-8 and text, where null stands for absent. */
final class Bytes {
  private Bytes() {}

  static byte[] of(String text) {
    return text == null ? null : text.getBytes(UTF_8);
  }

  static String text(byte[] bytes) {
    return bytes == null ? null : new String(bytes, UTF_8);
  }
}
