package dev.kore.client;

import dev.kore.proto.v1.AlterClusterRequest;
import dev.kore.proto.v1.StreamInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A connection to a cluster. It is safe for concurrent use, and one is enough for a process:
 * concurrent calls share its connections, which it opens when it first needs them.
 *
 * <p>A call that does not succeed throws a {@link KoreException}, or completes its future with one.
 * Interrupting a call or cancelling its future ends the wait and the retries, but not a batch that
 * has been sent. To be able to ask about a batch whose future you may cancel, give it an ID first.
 */
public final class KoreClient implements AutoCloseable {
  private static final long JOIN_RETRY_DELAY_MS = 200;
  private static final Duration FOR_EVER = Duration.ofDays(100 * 365);

  final Router router;
  private final long timeout;
  private final Executor executor;

  private KoreClient(Router router, long timeout, Executor executor) {
    this.router = router;
    this.timeout = timeout;
    this.executor = executor;
  }

  /** Connects with {@link ClientConfig#fromEnvironment}. */
  public static KoreClient connect() {
    return connect(ClientConfig.fromEnvironment());
  }

  /**
   * Gets the cluster's map from any one of the servers.
   *
   * @throws NotAttemptedException once all of them have failed
   */
  public static KoreClient connect(ClientConfig config) {
    if (!config.token.get().isEmpty() && config.tls == null) {
      throw new IllegalArgumentException(
          "a token is never sent without TLS, so call trust() or set KORE_CA");
    }
    var credentials = new Connection.Credentials(config.tls, config.token);
    List<String> servers = List.copyOf(config.servers);
    Duration timeout = config.timeout;
    Supplier<Seeds.Reply> seeds = () -> Seeds.describeAny(credentials, servers, timeout);
    var router = new Router(credentials, seeds);
    Dialling.resolveAll(router.map.addresses.values());
    router.monitor.start();
    // This pool adds a thread while a callback waits for another call, and its idle threads end by
    // themselves.
    Executor executor =
        Objects.requireNonNullElseGet(
            config.executor,
            () ->
                new ForkJoinPool(
                    Runtime.getRuntime().availableProcessors(),
                    ForkJoinPool.defaultForkJoinWorkerThreadFactory,
                    null,
                    true));
    return new KoreClient(router, Time.nanos(config.timeout), executor);
  }

  /**
   * Returns a view of this client with another timeout. It shares the connections, so closing
   * either closes both.
   */
  public KoreClient withTimeout(Duration timeout) {
    return new KoreClient(router, Time.nanos(timeout), executor);
  }

  /**
   * Ends the client's connections, tails and calls. Close its consumers first, so that they can
   * leave their groups.
   */
  @Override
  public void close() {
    router.close();
  }

  /**
   * Applies the batch atomically and at most once. It returns only if the batch committed.
   *
   * @throws AbortedException if it wrote nothing, and never will under its ID
   * @throws NotAttemptedException if this call changed nothing
   * @throws UnknownOutcomeException if it may have committed, or may still commit
   */
  public Receipt commit(Batch batch) {
    return new BatchCall(router, batch.message()).await(timeout);
  }

  /** Like {@link #commit}. Concurrent calls may commit in any order. */
  public CompletableFuture<Receipt> commitAsync(Batch batch) {
    return new BatchCall(router, batch.message()).start(timeout, executor);
  }

  /**
   * Returns a new ID for {@link Batch#withId}, for a caller that wants to record it before the
   * commit. The cluster remembers such an ID for its ID window, 60 seconds by default.
   */
  public RequestId generateId(Batch batch) {
    return BatchCall.generateId(router, batch.message());
  }

  /**
   * Reads one key, linearizably. To read several at one instant, commit a batch of {@link
   * Batch#read}s.
   */
  public Optional<Row> get(Key key) {
    return Query.get(router, key).await(timeout);
  }

  public CompletableFuture<Optional<Row>> getAsync(Key key) {
    return Query.get(router, key).start(timeout, executor);
  }

  /** Sets one key, and returns its new version. */
  public long put(Key key, byte[] value) {
    return commit(new Batch().put(key, value)).writes().get(0).version().orElseThrow();
  }

  public long put(Key key, String value) {
    return put(key, Bytes.encode(value));
  }

  /** Removes one key. It succeeds if the key is absent. */
  public void delete(Key key) {
    commit(new Batch().delete(key));
  }

  /** Publishes one event. */
  public Receipt.EventOffset append(String stream, Event event) {
    return commit(new Batch().append(stream, event)).events().get(0);
  }

  /**
   * Does a read-modify-write. It reads the keys at one instant, and commits the batch that {@code
   * decide} makes of their rows, on the condition that none has changed. If one has, it starts
   * again, until the timeout, which covers the whole call. Any other abort is thrown only if the
   * rows are still current. The batch must have no request ID, because each attempt is another
   * batch.
   */
  public Receipt update(List<Key> keys, Function<List<Optional<Row>>, Batch> decide) {
    long deadline = Time.now() + timeout;
    // A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
    AbortedException abort = null;
    List<Optional<Long>> versions = null;
    dev.kore.proto.v1.Batch sent = null;
    for (int conflicts = 0; ; conflicts++) {
      var reads = dev.kore.proto.v1.Batch.newBuilder();
      keys.forEach(it -> reads.addReads(it.message));
      // An absent key may have come and gone, so the abort must then hold for the blamed rows.
      if (abort != null && versions.contains(Optional.<Long>empty())) {
        reads.addAllReads(Judge.blamedKeys(abort, sent));
      }
      List<Optional<Row>> read =
          reads.getReadsCount() > keys.size()
              ? LargeRead.run(reads.getReadsList(), it -> readBy(deadline, it))
              : readBy(deadline, reads.build());
      List<Optional<Row>> rows = read.subList(0, keys.size());
      List<Optional<Long>> current = rows.stream().map(it -> it.map(Row::version)).toList();
      if (abort != null && current.equals(versions)) {
        if (read.size() > keys.size()) {
          abort = Judge.again(abort, sent, read.subList(keys.size(), read.size()));
        }
        if (abort != null) {
          throw abort;
        }
      }
      versions = current;
      var decided = decide.apply(rows).message();
      if (decided.hasId()) {
        throw new IllegalArgumentException("an update's batch must have no request ID");
      }
      var unchanged = new Batch();
      for (int i = 0; i < keys.size(); i++) {
        unchanged.expectUnchanged(keys.get(i), rows.get(i));
      }
      sent = decided.toBuilder().mergeFrom(unchanged.message()).build();
      try {
        return commitBy(deadline, sent);
      } catch (AbortedException e) {
        abort = e;
        if (e.reason() == Reason.CONDITION_FAILED && e.index() >= decided.getConditionsCount()) {
          long pause = Time.backoff(conflicts);
          // An attempt in the last eighth could turn a sure abort into an unknown outcome.
          if (Time.now() + pause >= deadline - timeout / 8) {
            throw e;
          }
          abort = null;
          LockSupport.parkNanos(pause);
        }
      }
    }
  }

  private List<Optional<Row>> readBy(long deadline, dev.kore.proto.v1.Batch reads) {
    try {
      return commitBy(deadline, reads).reads();
    } catch (UnknownOutcomeException e) {
      // Only the read is in doubt, and nothing has been written.
      throw router.unavailable();
    }
  }

  private Receipt commitBy(long deadline, dev.kore.proto.v1.Batch batch) {
    long left = deadline - Time.now();
    if (left <= 0) {
      throw NotAttemptedException.passing(Reason.UNAVAILABLE, "the update's timeout has passed");
    }
    return new BatchCall(router, batch).await(left);
  }

  /**
   * Answers "did this batch commit?", and changes nothing. It returns only if the batch committed.
   *
   * @throws AbortedException if the batch was aborted
   * @throws UnknownOutcomeException with {@link Reason#NO_OUTCOME} if a copy of the batch may still
   *     arrive, with {@link Reason#TOO_OLD} if the ID has been forgotten, or with why the lookup
   *     failed
   */
  public Receipt inspect(RequestId id) {
    return new OutcomeCall(router, id, false).await(timeout);
  }

  public CompletableFuture<Receipt> inspectAsync(RequestId id) {
    return new OutcomeCall(router, id, false).start(timeout, executor);
  }

  /**
   * Like {@link #inspect}, but gives a final answer: an ID with no outcome is aborted as {@link
   * Reason#CANCELLED}, so that its batch can never commit. A batch that has committed stays
   * committed. It is safe to retry.
   *
   * <p>A chosen ID needs the first send and the time to keep that its batch was sent with.
   */
  public Receipt cancel(RequestId id) {
    return new OutcomeCall(router, id, true).await(timeout);
  }

  public CompletableFuture<Receipt> cancelAsync(RequestId id) {
    return new OutcomeCall(router, id, true).start(timeout, executor);
  }

  /**
   * Returns the selected rows, and fetches their pages as the stream is consumed. They are all of
   * one instant, unless the scan is {@link Scan#live}. They are in key order if the table is
   * ordered, or if the scan has a routing key or a bound, or is reversed. If the snapshot is lost,
   * the stream fails with {@link Reason#SNAPSHOT_EXPIRED}.
   */
  public Stream<Scan.Entry> scan(Scan scan) {
    return scan.entries(router, timeout);
  }

  /**
   * Returns up to {@code limit} of the selected rows, in key order.
   *
   * @param cursor empty for the first page, and then that of the same scan's last page
   */
  public Scan.Page scanPage(Scan scan, int limit, String cursor) {
    return scan.page(router, limit, cursor, timeout);
  }

  /** Counts the selected rows as of one instant, unless the scan is live. */
  public Scan.Size count(Scan scan) {
    return scan.size(router, timeout);
  }

  /**
   * Counts the selected rows, and adds up the fields at these JSON Pointers, on the nodes. Unlike
   * {@link #count}, it takes a scan that has a {@link Where}.
   */
  public Scan.Totals totals(Scan scan, String... sums) {
    return scan.totals(router, List.of(sums), timeout);
  }

  /** Returns the offset that the partition's next event will get. It is linearizable. */
  public long endOffset(String stream, int partition) {
    return Query.endOffset(router, stream, partition).await(timeout);
  }

  public CompletableFuture<Long> endOffsetAsync(String stream, int partition) {
    return Query.endOffset(router, stream, partition).start(timeout, executor);
  }

  /** Returns how many partitions the stream has. It needs the control group. */
  public int partitions(String stream) {
    return Metadata.stream(router, stream, Metadata.EVERY_PARTITION, timeout).info().getPartitions();
  }

  /**
   * Reads every partition of the stream, and any that it gains from their first events. Opening it
   * needs the control group, unless the start is {@link Start#OLDEST}.
   */
  public Tail tail(String stream, Start start) {
    // A partition that a stale map lacks would be taken for new, and read from its first event.
    int needed = start == Start.OLDEST ? 0 : Metadata.EVERY_PARTITION;
    Metadata.Found found = Metadata.stream(router, stream, needed, timeout);
    return tail(
        found,
        IntStream.range(0, found.info().getPartitions())
            .boxed()
            .collect(Collectors.toMap(it -> it, it -> start)),
        true);
  }

  /** Reads the given partitions, each from its own start. */
  public Tail tail(String stream, Map<Integer, Start> from) {
    if (from.isEmpty()) {
      throw new IllegalArgumentException("a tail needs a partition");
    }
    int last = Collections.max(from.keySet());
    return tail(Metadata.stream(router, stream, last, timeout), from, false);
  }

  private Tail tail(Metadata.Found found, Map<Integer, Start> from, boolean isWhole) {
    StreamInfo stream = found.info();
    // This refuses a partition that the stream does not have.
    from.keySet().forEach(partition -> router.map.groupOf(stream, partition));
    Map<Integer, Start> starts = Tail.resolveEnds(router, stream, from, timeout);
    return new Tail(router, stream, starts, isWhole, found.mayBeStale());
  }

  /** Joins a consumer group. */
  public GroupConsumer join(GroupConfig config) {
    return new GroupConsumer(router, config.copy(), timeout);
  }

  /**
   * Joins a group, and processes each of its events exactly once until the thread is interrupted.
   * It leaves the group as it ends, unless the member is static.
   *
   * <p>If the handler fails or its batch is aborted, each half of the events is tried by itself,
   * until the event at fault is found. That event holds up only its own partition. It is retried
   * until it succeeds, or the handler throws {@link Handler.DeadLetterException}. The handler can
   * judge that by the record's attempt and last error. Failures are logged with {@link
   * System.Logger}.
   *
   * @throws KoreException for a failure that every event would meet, such as a missing table or
   *     right
   */
  public void process(GroupConfig config, RetryPolicy policy, Handler handler)
      throws InterruptedException {
    if (policy.deadLetters().equals(config.stream) || config.autoCommit != null) {
      throw new IllegalArgumentException(
          "a processor needs another stream for its dead letters, and no automatic commits");
    }
    try (GroupConsumer consumer = joinThroughOutage(config, policy)) {
      Runnable keep = () -> keepDeadLetters(policy.deadLetters());
      new Processor(consumer, config, policy, handler, keep).run();
    }
  }

  private GroupConsumer joinThroughOutage(GroupConfig config, RetryPolicy policy)
      throws InterruptedException {
    while (true) {
      try {
        keepDeadLetters(policy.deadLetters());
        return join(config);
      } catch (KoreException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        GroupConfig.LOG.log(
            System.Logger.Level.WARNING,
            "A processor could not yet join " + config.group + ": " + e.getMessage());
      }
      Thread.sleep(JOIN_RETRY_DELAY_MS);
    }
  }

  /** Makes a stream that has the default retention keep its events for ever. */
  private void keepDeadLetters(String name) {
    long defaultMs = StreamConfig.DEFAULT.retention().toMillis();
    var stream = Metadata.stream(router, name, timeout);
    if (stream.getRetention().getAgeMs() != defaultMs) {
      return;
    }
    var alter =
        AlterClusterRequest.AlterStream.newBuilder()
            .setName(name)
            .setRetention(stream.getRetention().toBuilder().setAgeMs(FOR_EVER.toMillis()))
            .setIfRevision(stream.getRevision());
    try {
      Metadata.change(router, AlterClusterRequest.newBuilder().setAlterStream(alter), timeout);
    } catch (NotAttemptedException e) {
      if (e.isRetryable()) {
        throw e;
      }
      // Another member may have been first, which no cached map is sure to show.
      var latest = Metadata.stream(router, name, Integer.MAX_VALUE, timeout).info();
      if (latest.getRetention().getAgeMs() == defaultMs) {
        throw NotAttemptedException.invalid(
            Reason.MALFORMED,
            "dead letters would expire after 7 days: run `kore stream alter "
                + name
                + " --retention forever`, which this client could not do: "
                + e.getMessage());
      }
    }
  }

  /** Returns a group's committed offset in each partition of the stream that has one. */
  public Map<Integer, Long> committedOffsets(String group, String stream) {
    return GroupConsumer.fetchOffsets(router, group, stream, Set.of(), timeout);
  }

  /** Returns false, and changes nothing, if there is a table of that name already. */
  public boolean createTable(String name) {
    return create(AlterClusterRequest.newBuilder().setCreateTable(name));
  }

  /** Like {@link #createTable}, for a table that keeps its keys in order. */
  public boolean createOrderedTable(String name) {
    var create = AlterClusterRequest.CreateOrderedTable.newBuilder().setTable(name);
    return create(AlterClusterRequest.newBuilder().setCreateOrderedTable(create));
  }

  /**
   * Creates a table together with a stream that gets a {@link Change} for each put, add, delete and
   * expiry, in the same commit. The stream spans all partitions. Returns false, and changes
   * nothing, if either name is taken.
   */
  public boolean createTableWithChanges(String table, String stream, StreamConfig config) {
    if (config.partitions().isPresent()) {
      throw new IllegalArgumentException("a change stream has the cluster's number of partitions");
    }
    var create =
        AlterClusterRequest.CreateTableWithChanges.newBuilder()
            .setTable(table)
            .setStream(stream)
            .setRetention(config.message());
    return create(AlterClusterRequest.newBuilder().setCreateTableWithChanges(create));
  }

  /** Returns false, and changes nothing, if there is a stream of that name already. */
  public boolean createStream(String name, StreamConfig config) {
    var create =
        AlterClusterRequest.CreateStream.newBuilder().setName(name).setRetention(config.message());
    config.partitions().ifPresent(create::setPartitions);
    return create(AlterClusterRequest.newBuilder().setCreateStream(create));
  }

  public boolean createStream(String name) {
    return createStream(name, StreamConfig.DEFAULT);
  }

  /**
   * Defines a secondary index on the fields at these JSON Pointers, for the rows that meet every
   * condition. Look-ups wait until it is built. Returns false if the table has one of that name.
   */
  public boolean createIndex(String table, String name, List<String> fields, Where... conditions) {
    var create = AlterClusterRequest.CreateIndex.newBuilder().setTable(table);
    var filter = Stream.of(conditions).map(it -> it.message).toList();
    create.getIndexBuilder().setName(name).addAllFields(fields).addAllFilter(filter);
    return create(AlterClusterRequest.newBuilder().setCreateIndex(create));
  }

  /** Removes a secondary index, and no row. */
  public void dropIndex(String table, String name) {
    var drop = AlterClusterRequest.DropIndex.newBuilder().setTable(table).setName(name);
    Metadata.change(router, AlterClusterRequest.newBuilder().setDropIndex(drop), timeout);
  }

  /** Removes a table and its rows. */
  public void dropTable(String name) {
    Metadata.change(router, AlterClusterRequest.newBuilder().setDropTable(name), timeout);
  }

  /** Removes a stream, its events and its groups' offsets. */
  public void dropStream(String name) {
    Metadata.change(router, AlterClusterRequest.newBuilder().setDropStream(name), timeout);
  }

  private boolean create(AlterClusterRequest.Builder change) {
    try {
      Metadata.change(router, change, timeout);
      return true;
    } catch (NotAttemptedException e) {
      if (e.reason() != Reason.ALREADY_EXISTS) {
        throw e;
      }
      return false;
    }
  }
}
