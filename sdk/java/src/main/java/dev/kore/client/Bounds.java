package dev.kore.client;

import java.util.OptionalLong;

/** The limits of a counter. An add that would pass one aborts its batch. */
public record Bounds(OptionalLong floor, OptionalLong ceiling) {
  public static final Bounds NONE = new Bounds(OptionalLong.empty(), OptionalLong.empty());

  public static Bounds atLeast(long floor) {
    return new Bounds(OptionalLong.of(floor), OptionalLong.empty());
  }

  public static Bounds atMost(long ceiling) {
    return new Bounds(OptionalLong.empty(), OptionalLong.of(ceiling));
  }

  public static Bounds between(long floor, long ceiling) {
    return new Bounds(OptionalLong.of(floor), OptionalLong.of(ceiling));
  }
}
