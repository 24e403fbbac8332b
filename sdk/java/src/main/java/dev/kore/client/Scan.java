package dev.kore.client;

import com.google.protobuf.ByteString;
import dev.kore.proto.v1.Scan.Detail;
import dev.kore.proto.v1.ScanPage;
import dev.kore.proto.v1.ScannedRow;
import dev.kore.proto.v1.Unit;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
   * @param expiryInDoubt whether the row's expiry may be far from the true time. Do not copy
   *     such a row.
   */
  public record Entry(Key key, Row row, int valueBytes, boolean expiryInDoubt) {}

  /**
   * Some rows, in key order.
   *
   * @param cursor where the next page begins, or empty after the last. It is safe in a URL.
   */
  public record Page(List<Entry> entries, String cursor) {}

  /** How many rows a scan selects, and what they take on one replica. */
  public record Size(long rows, long storedBytes) {}

  /**
   * How many rows match a scan, and what their fields add up to.
   *
   * @param leftOut the rows that could not be judged: the value is not JSON, or a field of a {@link
   *     Where} is missing or cannot be compared
   * @param sums in the order of the paths that were given
   */
  public record Totals(long rows, long leftOut, List<Sum> sums) {}

  /**
   * The exact sum of one field.
   *
   * @param leftOut the matching rows that have no number there
   */
  public record Sum(BigDecimal total, long leftOut) {}

  private final dev.kore.proto.v1.Scan message;

  private Scan(dev.kore.proto.v1.Scan.Builder message) {
    if (message.hasQuery()) {
      boolean hasValues =
          message.getDetail() == Detail.DETAIL_ROWS
              || message.getDetail() == Detail.DETAIL_QUERY_ROWS;
      message.setDetail(hasValues ? Detail.DETAIL_QUERY_ROWS : Detail.DETAIL_QUERY_KEYS);
    }
    this.message = message.build();
  }

  /** Selects the whole table. */
  public static Scan of(String table) {
    return new Scan(
        dev.kore.proto.v1.Scan.newBuilder()
            .setTable(table)
            .setSpan(dev.kore.proto.v1.Scan.Span.SPAN_AUTOMATIC)
            .setNewSnapshot(Unit.getDefaultInstance()));
  }

  /** Selects the keys that begin with the prefix. */
  public Scan withPrefix(byte[] prefix) {
    return new Scan(message.toBuilder().setPrefix(ByteString.copyFrom(prefix)));
  }

  public Scan withPrefix(String prefix) {
    return withPrefix(Bytes.encode(prefix));
  }

  /** Selects the keys from this one on, whichever way the scan goes. */
  public Scan from(byte[] key) {
    return new Scan(message.toBuilder().setFromKey(ByteString.copyFrom(key)));
  }

  public Scan from(String key) {
    return from(Bytes.encode(key));
  }

  /** Selects the keys below this one. */
  public Scan to(byte[] key) {
    return new Scan(message.toBuilder().setToKey(ByteString.copyFrom(key)));
  }

  public Scan to(String key) {
    return to(Bytes.encode(key));
  }

  /** Begins with the highest key. */
  public Scan reversed() {
    return new Scan(message.toBuilder().setReverse(true));
  }

  /** Selects the keys that have this routing key. They are on one partition, and so in order. */
  public Scan routedBy(byte[] routingKey) {
    return new Scan(message.toBuilder().setRoutingKey(ByteString.copyFrom(routingKey)));
  }

  public Scan routedBy(String routingKey) {
    return routedBy(Bytes.encode(routingKey));
  }

  /** Selects the rows whose JSON values meet this condition too. The nodes test it. */
  public Scan where(Where condition) {
    return new Scan(
        message.toBuilder().setQuery(message.getQuery().toBuilder().addFilter(condition.message)));
  }

  /** Replaces each value by a JSON object with only the fields at these JSON Pointers. */
  public Scan select(String... paths) {
    return new Scan(
        message.toBuilder().setQuery(message.getQuery().toBuilder().addAllSelect(List.of(paths))));
  }

  /**
   * Has this secondary index find the rows of {@link #where}. They are then in its order, only each
   * page is of one instant, and a page may be short though it is not the last.
   */
  public Scan usingIndex(String name) {
    return new Scan(message.toBuilder().setQuery(message.getQuery().toBuilder().setIndex(name)));
  }

  /** Leaves the values out. */
  public Scan keysOnly() {
    return new Scan(message.toBuilder().setDetail(Detail.DETAIL_KEYS));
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
        .flatMap(page -> page.getRowsList().stream().map(it -> entry(page, it)));
  }

  Page page(Router router, int limit, String cursor, long timeout) {
    if (limit < 1) {
      throw new IllegalArgumentException("a page's limit must be at least 1");
    }
    var next = message.toBuilder().setSpan(dev.kore.proto.v1.Scan.Span.SPAN_TABLE);
    var entries = new ArrayList<Entry>();
    do {
      next.setLimit(limit - entries.size()).setContinuation(cursor);
      ScanPage page = pages(router, next, timeout).findFirst().orElseThrow();
      page.getRowsList().forEach(it -> entries.add(entry(page, it)));
      cursor = page.getContinuation();
    } while (entries.size() < limit && !cursor.isEmpty() && !isLookUp(next));
    return new Page(List.copyOf(entries), cursor);
  }

  Entry entry(ScanPage page, ScannedRow it) {
    var key = dev.kore.proto.v1.Key.newBuilder().setTable(message.getTable()).setBytes(it.getKey());
    if (it.hasRoutingKey()) {
      key.setRoutingKey(it.getRoutingKey());
    }
    boolean isInDoubt = page.getExpiriesInDoubt() && it.getRow().hasExpiresMs();
    return new Entry(new Key(key.build()), new Row(it.getRow()), it.getValueBytes(), isInDoubt);
  }

  Size size(Router router, long timeout) {
    return pages(router, message.toBuilder().setDetail(Detail.DETAIL_COUNT), timeout)
        .map(page -> new Size(page.getCount(), page.getStoredBytes()))
        .reduce(new Size(0, 0), (a, b) -> new Size(a.rows + b.rows, a.storedBytes + b.storedBytes));
  }

  Totals totals(Router router, List<String> paths, long timeout) {
    var next = message.toBuilder().setDetail(Detail.DETAIL_TOTALS);
    next.getQueryBuilder().addAllSums(paths);
    var last =
        pages(router, next, timeout)
            .reduce((earlier, later) -> later)
            .filter(ScanPage::hasTotals)
            .orElseThrow(() -> NotAttemptedException.invalid(Reason.MALFORMED, "no totals came"))
            .getTotals();
    var sums =
        last.getSumsList().stream()
            .map(it -> new Sum(new BigDecimal(it.getTotal()), it.getLeftOut()));
    return new Totals(last.getRows(), last.getLeftOut(), sums.toList());
  }

  private static boolean isLookUp(dev.kore.proto.v1.Scan.Builder scan) {
    return !scan.getQuery().getIndex().isEmpty();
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
            boolean isLast = page.getDone() && (page.getMerged() || next.getPartition() + 1 == end);
            next.clearContinuation();
            if (page.hasSnapshot()) {
              next.setSnapshot(page.getSnapshot());
            } else if (next.hasNewSnapshot() && !isLast && !isLookUp(next)) {
              throw NotAttemptedException.invalid(
                  Reason.MALFORMED, "this cluster's release takes no snapshots");
            }
            if (page.getDone()) {
              next.setPartition(isLast ? end : next.getPartition() + 1).clearCursor();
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
