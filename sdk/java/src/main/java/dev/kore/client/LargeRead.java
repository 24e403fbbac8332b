package dev.kore.client;

import dev.kore.proto.v1.Batch;
import dev.kore.proto.v1.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads keys at one instant, even if their values are too large for one read. The large values are
 * then read beforehand, and the read of the others expects their versions.
 */
final class LargeRead {
  /** This many values fit in one read, however large they are. */
  private static final int LARGE_VALUES_PER_READ = 4;

  /** Values of up to this size fit in one read, however many they are. */
  private static final int SMALL_VALUE_BYTES = 1 << 10;

  private LargeRead() {}

  static List<Optional<Row>> run(List<Key> keys, Function<Batch, List<Optional<Row>>> read) {
    List<Optional<Row>> large = new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
    while (true) {
      var batch = Batch.newBuilder();
      for (int i = 0; i < keys.size(); i++) {
        if (large.get(i).isPresent()) {
          long version = large.get(i).get().version();
          batch.addConditionsBuilder().getKeyBuilder().setKey(keys.get(i)).setVersion(version);
        } else {
          batch.addReads(keys.get(i));
        }
      }
      try {
        var small = read.apply(batch.build()).iterator();
        large.replaceAll(it -> it.or(small::next));
        return large;
      } catch (AbortedException e) {
        if (e.reason() != Reason.READS_TOO_LARGE && e.reason() != Reason.CONDITION_FAILED) {
          throw e;
        }
      }
      large.clear();
      for (int i = 0; i < keys.size(); i += LARGE_VALUES_PER_READ) {
        var part = keys.subList(i, Math.min(i + LARGE_VALUES_PER_READ, keys.size()));
        for (Optional<Row> row : read.apply(Batch.newBuilder().addAllReads(part).build())) {
          large.add(row.filter(it -> it.value().length > SMALL_VALUE_BYTES));
        }
      }
    }
  }
}
