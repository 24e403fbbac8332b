package dev.kore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.ScanPage;
import dev.kore.proto.v1.Unit;
import java.time.Duration;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Selects rows of a table. It is immutable. */
public final class Scan {
  /**
   * A row with its key.
   *
   * @param valueBytes the size of the value, even if that is left out
   */
  public record Entry(Key key, Row row, int valueBytes) {}

  /** How many rows a scan selects, and what they take on one replica. */
  public record Size(long rows, long storedBytes) {}

  private final dev.kore.proto.v1.Scan message;

  private Scan(dev.kore.proto.v1.Scan.Builder message) {
    this.message = message.build();
  }

  /** Selects the whole table. */
  public static Scan of(String table) {
    return new Scan(
        dev.kore.proto.v1.Scan.newBuilder()
            .setTable(table)
            .setNewSnapshot(Unit.getDefaultInstance()));
  }

  /** Selects the keys that begin with the prefix. */
  public Scan withPrefix(byte[] prefix) {
    return new Scan(message.toBuilder().setPrefix(ByteString.copyFrom(prefix)));
  }

  public Scan withPrefix(String prefix) {
    return withPrefix(prefix.getBytes(UTF_8));
  }

  /** Selects the keys that have this routing key. They are on one partition, and so in order. */
  public Scan routedBy(byte[] routingKey) {
    return new Scan(message.toBuilder().setRoutingKey(ByteString.copyFrom(routingKey)));
  }

  public Scan routedBy(String routingKey) {
    return routedBy(routingKey.getBytes(UTF_8));
  }

  /** Leaves the values out. */
  public Scan keysOnly() {
    return new Scan(message.toBuilder().setDetail(dev.kore.proto.v1.Scan.Detail.DETAIL_KEYS));
  }

  /**
   * Reads each row as it then is, and takes no snapshot. Such a scan may show one write of a batch
   * and not another, but it never expires.
   */
  public Scan live() {
    return new Scan(message.toBuilder().clearView());
  }

  /**
   * Sets how long the snapshot lasts while no page is read, from 10 seconds to 10 minutes. The
   * default is a minute. A page has up to 1,000 rows.
   */
  public Scan withLease(Duration lease) {
    long millis = Math.min(Math.max(lease.toMillis(), 0), Integer.MAX_VALUE);
    return new Scan(message.toBuilder().setLeaseMs((int) millis));
  }

  Stream<Entry> entries(Router router, long timeout) {
    return pages(router, message.toBuilder(), timeout)
        .flatMap(page -> page.getRowsList().stream())
        .map(
            it -> {
              var key =
                  dev.kore.proto.v1.Key.newBuilder()
                      .setTable(message.getTable())
                      .setBytes(it.getKey());
              if (it.hasRoutingKey()) {
                key.setRoutingKey(it.getRoutingKey());
              }
              return new Entry(new Key(key.build()), new Row(it.getRow()), it.getValueBytes());
            });
  }

  Size size(Router router, long timeout) {
    return pages(
            router,
            message.toBuilder().setDetail(dev.kore.proto.v1.Scan.Detail.DETAIL_COUNT),
            timeout)
        .map(page -> new Size(page.getCount(), page.getStoredBytes()))
        .reduce(new Size(0, 0), (a, b) -> new Size(a.rows + b.rows, a.storedBytes + b.storedBytes));
  }

  /** Walks the partitions one at a time. A page may be empty and not the last. */
  private static Stream<ScanPage> pages(
      Router router, dev.kore.proto.v1.Scan.Builder next, long timeout) {
    if (next.hasRoutingKey()) {
      next.setPartition(router.map.groupOf(next.getRoutingKey()));
    }
    int end = next.hasRoutingKey() ? next.getPartition() + 1 : router.map.partitions;
    var pages =
        new Iterator<ScanPage>() {
          @Override
          public boolean hasNext() {
            return next.getPartition() < end;
          }

          @Override
          public ScanPage next() {
            ScanPage page = Query.scan(router, next.build()).await(timeout);
            boolean isLast = page.getDone() && next.getPartition() + 1 == end;
            if (page.hasSnapshot()) {
              next.setSnapshot(page.getSnapshot());
            } else if (next.hasNewSnapshot() && !isLast) {
              throw NotAttemptedException.invalid(
                  Reason.MALFORMED, "this cluster's release takes no snapshots");
            }
            if (page.getDone()) {
              next.setPartition(next.getPartition() + 1).clearCursor();
            } else {
              next.setCursor(page.getCursor());
            }
            return page;
          }
        };
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(pages, Spliterator.ORDERED), false);
  }
}
