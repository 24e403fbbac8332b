package dev.kore.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The result of a batch that committed. It has one entry for each read, write and event, in the
 * batch's order. A replay has no reads at all if an operator has freed them.
 *
 * @param id the batch's request ID; a batch that only reads needs none
 * @param replayed whether an earlier copy with this ID had committed already, so that this one
 *     changed nothing; that copy may have been sent by this same call
 */
public record Receipt(
    Optional<RequestId> id,
    boolean replayed,
    List<Optional<Row>> reads,
    List<WriteResult> writes,
    List<EventOffset> events) {
  /**
   * The result of one write. A concurrent add has neither field.
   *
   * @param version the key's new version
   * @param sum the counter's new value
   */
  public record WriteResult(OptionalLong version, OptionalLong sum) {}

  /** Where an event was put in its stream. */
  public record EventOffset(int partition, long offset) {}

  static Receipt from(dev.kore.proto.v1.Receipt receipt, RequestId id, boolean replayed) {
    return new Receipt(
        Optional.ofNullable(id),
        replayed,
        each(receipt.getReadsList(), Row::from),
        each(receipt.getWritesList(), Receipt::writeResult),
        each(receipt.getEventsList(), it -> new EventOffset(it.getPartition(), it.getOffset())));
  }

  private static WriteResult writeResult(dev.kore.proto.v1.WriteResult write) {
    return switch (write.getKindCase()) {
      case VERSION -> new WriteResult(OptionalLong.of(write.getVersion()), OptionalLong.empty());
      case COUNTER ->
          new WriteResult(
              OptionalLong.of(write.getCounter().getVersion()),
              OptionalLong.of(write.getCounter().getValue()));
      default -> new WriteResult(OptionalLong.empty(), OptionalLong.empty());
    };
  }

  private static <A, B> List<B> each(List<A> items, Function<A, B> convert) {
    var converted = new ArrayList<B>(items.size());
    for (A item : items) {
      converted.add(convert.apply(item));
    }
    return Collections.unmodifiableList(converted);
  }
}
