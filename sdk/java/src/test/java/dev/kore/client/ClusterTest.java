package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.kore.proto.v1.AlterClusterRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Covers, on real nodes, what the conformance suite does not. */
@EnabledIfEnvironmentVariable(named = "KORE_BIN", matches = ".+")
@Timeout(240)
class ClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private KoreClient client;

  /** Names a new table, and a new stream with two partitions. */
  private String name;

  @BeforeEach
  void connect(TestInfo test) {
    client = LocalCluster.connect();
    name = test.getTestMethod().orElseThrow().getName();
    assertTrue(client.createTable(name));
    assertTrue(client.createStream(name, StreamConfig.DEFAULT.withPartitions(2)));
  }

  @AfterEach
  void close() {
    client.close();
  }

  private void publish(int partition, String... values) {
    var batch = new Batch();
    Arrays.stream(values).forEach(value -> batch.append(name, partition, Event.of(null, value)));
    client.commit(batch);
  }

  private static List<String> take(GroupConsumer consumer, int count) throws InterruptedException {
    var values = new ArrayList<String>();
    while (values.size() < count) {
      consumer.poll(TIMEOUT).forEach(it -> values.add(it.event().text()));
    }
    return values;
  }

  @Test
  void concurrentUpdatesLoseNothing() {
    Key key = Key.of(name, "count");
    IntStream.range(0, 12)
        .parallel()
        .forEach(
            i ->
                client.update(
                    List.of(key),
                    rows ->
                        new Batch()
                            .put(
                                key,
                                Long.toString(
                                    rows.get(0).map(it -> Long.parseLong(it.text())).orElse(0L)
                                        + 1))));
    assertEquals("12", client.get(key).orElseThrow().text());
    assertFalse(client.createTable(name));
  }

  @Test
  void aCallbackMayBlock() {
    Key key = Key.of(name, "k");
    var read = client.commitAsync(new Batch().put(key, "v")).thenApply(receipt -> client.get(key));
    assertEquals("v", read.join().orElseThrow().text());
  }

  @Test
  void escrowAddsKeepTheFloor() {
    Key balance = Key.of(name, "balance");
    client.put(balance, "10");
    var debit = new Batch().addEscrow(balance, -1, Bounds.atLeast(0));
    var debits = Stream.generate(() -> client.commitAsync(debit)).limit(10).toList();
    debits.forEach(it -> assertTrue(it.join().writes().get(0).sum().isEmpty()));
    assertEquals(
        Reason.OUT_OF_BOUNDS,
        assertThrows(AbortedException.class, () -> client.commit(debit)).reason());
    assertEquals("0", client.get(balance).orElseThrow().text());
  }

  @Test
  void aFastOrSlowClockStillCommits() {
    for (long skew : new long[] {-86_400_000, 86_400_000}) {
      try (KoreClient skewed = LocalCluster.connect()) {
        skewed.router.clock.wall = () -> System.currentTimeMillis() + skew;
        LocalCluster.eventually(
            "the client knows cluster time",
            () -> {
              skewed.router.requestRefresh(ClusterMap.CONTROL);
              return skewed.router.clock.hasReadingSince(0);
            });
        skewed.commit(new Batch().add(Key.of(name, "count"), 1));
      }
    }
    assertEquals("2", client.get(Key.of(name, "count")).orElseThrow().text());
  }

  @Test
  void aHotHomeLosesAndRepeatsNothing() {
    var offsets = new HashSet<Long>();
    LocalCluster.eventually(
        "a batch has a remote coordinator",
        () -> {
          var batches =
              IntStream.range(0, 50)
                  .mapToObj(
                      i ->
                          new Batch()
                              .put(Key.of(name, "k" + i), "v")
                              .append(name, 0, Event.of(null, "e")))
                  .toList();
          ClusterMap map = client.router.map;
          boolean isRemote =
              batches.stream()
                  .map(Batch::message)
                  .anyMatch(
                      it ->
                          client.router.hotHomes.coordinator(map, map.home(it), it, Time.now())
                              >= 0);
          batches.stream()
              .map(client::commitAsync)
              .toList()
              .forEach(it -> assertTrue(offsets.add(it.join().events().get(0).offset())));
          return isRemote;
        });
    assertEquals(offsets.size(), client.endOffset(name, 0));
  }

  @Test
  void aStaleClientFollowsAStreamThatGrows() throws InterruptedException {
    try (KoreClient admin = LocalCluster.connect();
        GroupConsumer consumer = client.join(new GroupConfig(name, name))) {
      var grow = AlterClusterRequest.AlterStream.newBuilder().setName(name).setPartitions(7);
      Metadata.change(
          admin.router, AlterClusterRequest.newBuilder().setAlterStream(grow), TIMEOUT.toNanos());
      IntStream.range(0, 30).forEach(i -> client.append(name, Event.of("k" + i, "v")));
      publish(6, "last");
      assertTrue(take(consumer, 31).contains("last"));
    }
  }

  @Test
  void scansCrossPagesAndPartitions() {
    var batch = new Batch().put(Key.of(name, "other"), "v");
    IntStream.range(0, 1500)
        .forEach(i -> batch.put(Key.of(name, "a/%04d".formatted(i)).routedBy("r"), "v"));
    client.commit(batch);
    var keys = client.scan(Scan.of(name).routedBy("r").keysOnly()).map(Scan.Entry::key).toList();
    assertEquals(
        IntStream.range(0, 1500)
            .mapToObj(i -> Key.of(name, "a/%04d".formatted(i)).routedBy("r"))
            .toList(),
        keys);
    assertEquals(1501, client.count(Scan.of(name)).rows());
    assertEquals(1, client.scan(Scan.of(name).withPrefix("o")).count());
  }

  @Test
  void onlyALiveScanShowsLaterWrites() {
    assertEquals(3, sizeOfLastValue(Scan.of(name).withLease(Duration.ofMinutes(10))));
    assertEquals(5, sizeOfLastValue(Scan.of(name).live()));
  }

  @Test
  void aScansLeaseHasALimit() {
    var scan = Scan.of(name).withLease(Duration.ofMinutes(11));
    var refusal = assertThrows(NotAttemptedException.class, () -> client.count(scan));
    assertEquals(Reason.TOO_LARGE, refusal.reason());
  }

  /** Replaces every value with a longer one after the scan's first page. */
  private int sizeOfLastValue(Scan scan) {
    putManyRows("old");
    var entries = client.scan(scan).iterator();
    entries.next();
    putManyRows("newer");
    IntStream.range(1, 1000).forEach(i -> entries.next());
    return entries.next().valueBytes();
  }

  private void putManyRows(String value) {
    var batch = new Batch();
    IntStream.rangeClosed(0, 1000).forEach(i -> batch.put(Key.of(name, "k" + i), value));
    client.commit(batch);
  }

  @Test
  void aTimerFiresOnTheChangeStream() throws InterruptedException {
    client.createTableWithChanges("timers", "timers.changes", StreamConfig.DEFAULT);
    Key timer = Key.of("timers", "hold/1").routedBy("merchant/3");
    client.commit(new Batch().put(timer, "held", Duration.ofMillis(1)));
    var changes = new ArrayList<Change>();
    try (Tail tail = client.tail("timers.changes", Start.OLDEST)) {
      while (changes.size() < 2) {
        tail.poll(TIMEOUT)
            .forEach(it -> changes.add(Change.parse("timers", it.event()).orElseThrow()));
      }
    }
    assertEquals(
        List.of(Change.Op.PUT, Change.Op.EXPIRE), changes.stream().map(Change::op).toList());
    assertEquals(timer, changes.get(1).key());
    assertEquals("held", changes.get(1).row().text());
  }

  @Test
  void pauseResumeAndSeek() throws InterruptedException {
    publish(0, "a", "b");
    try (GroupConsumer consumer = client.join(new GroupConfig(name, name))) {
      assertEquals(List.of("a", "b"), take(consumer, 2));
      consumer.pause(List.of(0));
      publish(0, "c");
      publish(1, "x");
      assertEquals(List.of("x"), take(consumer, 1));
      consumer.resume(List.of(0));
      assertEquals(List.of("c"), take(consumer, 1));
      assertEquals(1, consumer.seek(0, Start.atOffset(1)));
      assertEquals(List.of("b", "c"), take(consumer, 2));
      assertEquals(0, consumer.seek(1, Start.OLDEST));
      consumer.pause(List.of(1));
      consumer.commit(new Batch());
      assertEquals(3, client.committedOffsets(name, name).get(0));
      assertEquals(0, client.committedOffsets(name, name).getOrDefault(1, 0L));
    }
  }

  /**
   * Small polls leave events read ahead, which a change to one partition must neither lose nor
   * repeat in another.
   */
  @Test
  void randomPausesAndSeeksKeepEveryPosition() throws InterruptedException {
    int count = 400;
    var values = IntStream.range(0, count).mapToObj(Integer::toString).toArray(String[]::new);
    publish(0, values);
    publish(1, values);
    var random = new Random(1);
    var next = new long[2];
    var isPaused = new boolean[2];
    try (GroupConsumer consumer = client.join(new GroupConfig(name, name).maxPollRecords(7))) {
      for (int step = 0; step < 150; step++) {
        int partition = random.nextInt(2);
        boolean hasMore = IntStream.range(0, 2).anyMatch(it -> !isPaused[it] && next[it] < count);
        switch (consumer.partitions().size() < 2 ? -1 : random.nextInt(8)) {
          case 0 -> {
            consumer.pause(List.of(partition));
            isPaused[partition] = true;
          }
          case 1, 2 -> {
            consumer.resume(List.of(partition));
            isPaused[partition] = false;
          }
          case 3 ->
              next[partition] = consumer.seek(partition, Start.atOffset(random.nextInt(count)));
          default -> {
            var records = consumer.poll(hasMore ? TIMEOUT : Duration.ZERO);
            assertEquals(hasMore, !records.isEmpty());
            for (StreamRecord it : records) {
              assertFalse(isPaused[it.partition()]);
              assertEquals(next[it.partition()]++, it.offset());
            }
          }
        }
      }
    }
  }

  @Test
  void closingDoesNotCommitTheLastPoll() throws InterruptedException {
    publish(0, "a", "b");
    var config = new GroupConfig(name, name).autoCommit(Duration.ofHours(1)).maxPollRecords(1);
    try (GroupConsumer consumer = client.join(config)) {
      take(consumer, 2);
    }
    GroupConsumer next = client.join(config);
    assertEquals(List.of("b"), take(next, 1));
    next.leave();
    assertEquals(Map.of(0, 2L), client.committedOffsets(name, name));
  }

  @Test
  void aGroupMayStartAtTheEnd() throws InterruptedException {
    publish(0, "old");
    try (GroupConsumer consumer = client.join(new GroupConfig(name, name).start(Start.END))) {
      while (!client.committedOffsets(name, name).containsKey(0)) {
        assertEquals(List.of(), consumer.poll(Duration.ofMillis(20)));
      }
      publish(0, "new");
      assertEquals(List.of("new"), take(consumer, 1));
    }
  }

  @Test
  void aStaticMemberReplacesAndFencesItsPredecessor() throws InterruptedException {
    publish(0, "a");
    var config =
        new GroupConfig(name, name).instance("host-1").sessionTimeout(Duration.ofMinutes(20));
    try (GroupConsumer old = client.join(config)) {
      take(old, 1);
      try (GroupConsumer next = client.join(config)) {
        assertEquals(List.of("a"), take(next, 1));
        assertEquals(
            Reason.FENCED,
            assertThrows(AbortedException.class, () -> old.commit(new Batch())).reason());
        assertEquals(
            Reason.INSTANCE_REPLACED,
            assertThrows(NotAttemptedException.class, () -> take(old, 99)).reason());
      }
    }
  }

  /** Wipes the value, which must reach no retry and no dead letter. */
  private static String takeText(Event event) {
    String text = event.text();
    Arrays.fill(event.value(), (byte) 0);
    return text;
  }

  @Test
  void anEventThatTheHandlerGivesUpOnBecomesADeadLetter() throws Exception {
    client.createStream(name + ".dead", StreamConfig.DEFAULT.withPartitions(1));
    publish(0, "1", "bad", "2");
    publish(1, "4", "8");
    Key sum = Key.of(name, "sum");
    var policy =
        RetryPolicy.deadLettersTo(name + ".dead")
            .withBackoff(Duration.ofMillis(5), Duration.ofMillis(20));
    Handler handler =
        records -> {
          if (records.get(0).attempt() == 8
              && records.get(0).lastError() instanceof NumberFormatException) {
            throw new Handler.DeadLetterException("it is no number");
          }
          var amounts = records.stream().mapToLong(it -> Long.parseLong(takeText(it.event())));
          return new Batch().add(sum, amounts.sum());
        };
    var ended = new CompletableFuture<Exception>();
    Thread processor =
        Threads.start(
            "test-processor",
            () -> {
              try {
                client.process(new GroupConfig(name, name), policy, handler);
              } catch (InterruptedException | RuntimeException e) {
                ended.complete(e);
              }
            });
    LocalCluster.eventually(
        "all is processed", () -> client.committedOffsets(name, name).equals(Map.of(0, 3L, 1, 2L)));
    processor.interrupt();
    assertInstanceOf(InterruptedException.class, ended.get());
    assertEquals("15", client.get(sum).orElseThrow().text());
    assertEquals(1, client.endOffset(name + ".dead", 0));
    try (Tail tail = client.tail(name + ".dead", Start.OLDEST)) {
      Event letter = tail.poll(TIMEOUT).get(0).event();
      assertEquals("bad", letter.text());
      assertEquals(
          List.of(name, "0", "1", name, "8"),
          letter.headers().stream().limit(5).map(Event.Header::text).toList());
    }
  }
}
