package dev.kore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Converts between UTF-8 and text, where null stands for absent. */
final class Bytes {
  private Bytes() {}

  static byte[] of(String text) {
    return text == null ? null : encode(text);
  }

  /** Refuses half a surrogate pair. Java would encode it as "?", so two keys could become one. */
  static byte[] encode(String text) {
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException("a text has half a surrogate pair at index " + i);
      }
      i += Character.charCount(codePoint);
    }
    return text.getBytes(UTF_8);
  }

  static String text(byte[] bytes) {
    return bytes == null ? null : new String(bytes, UTF_8);
  }
}
