package dev.kore.client;

import dev.kore.proto.v1.Predicate;
import java.util.stream.Collectors;

/**
 * Compares a field of a row's JSON value with a literal, as in {@code Where.of("/amount", ">=",
 * 100)}. The path is a JSON Pointer. The comparison is one of {@code = != < <= > >=}.
 */
public final class Where {
  final Predicate message;

  private Where(String path, String comparison, String literal) {
    message =
        Predicate.newBuilder().setPath(path).setComparison(comparison).setValue(literal).build();
  }

  /** Compares with a string, or with JSON's null if the value is null. */
  public static Where of(String path, String comparison, String value) {
    return new Where(path, comparison, value == null ? "null" : quoted(value));
  }

  public static Where of(String path, String comparison, Number value) {
    return new Where(path, comparison, value.toString());
  }

  public static Where of(String path, String comparison, boolean value) {
    return new Where(path, comparison, Boolean.toString(value));
  }

  private static String quoted(String text) {
    return text.codePoints()
        .mapToObj(it -> it < ' ' || it == '"' || it == '\\' ? escaped(it) : Character.toString(it))
        .collect(Collectors.joining("", "\"", "\""));
  }

  private static String escaped(int character) {
    return "\\u%04x".formatted(character);
  }
}
