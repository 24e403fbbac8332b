package dev.kore.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import dev.kore.client.Batch;
import dev.kore.client.Event;
import dev.kore.client.GroupConfig;
import dev.kore.client.GroupConsumer;
import dev.kore.client.Key;
import dev.kore.client.KoreClient;
import dev.kore.client.Row;
import dev.kore.client.StreamRecord;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The main job in a closed loop, as sdk/README.md defines it. Each worker is a chain of futures.
 */
final class Orders {
  private static final int ORDERS_PER_WORKER = 16;
  private static final int STATES = 4;
  private static final Duration TTL = Duration.ofSeconds(30);
  private static final long DRAIN_SECONDS = 30;

  private final KoreClient client;
  private final JsonObject request;
  private final String table;
  private final String stream;
  private final long origin = System.nanoTime();

  /** How many events were committed, once that is known. */
  private volatile long total = Long.MAX_VALUE;

  Orders(KoreClient client, JsonObject request) {
    this.client = client;
    this.request = request;
    table = Values.text(request, "table");
    stream = Values.text(request, "stream");
  }

  Object run() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      var members = new ArrayList<Future<Tally>>();
      for (int group = 0; group < Values.number(request, "groups"); group++) {
        GroupConsumer consumer =
            client.join(
                new GroupConfig(stream + "-" + group, stream).autoCommit(Duration.ofSeconds(1)));
        members.add(threads.submit(() -> consume(consumer)));
      }
      Thread.sleep(1000);

      long beganUs = nowUs();
      long endUs = beganUs + 1000 * Values.number(request, "duration_ms");
      var workers =
          Stream.generate(() -> new Worker(endUs))
              .limit(Values.number(request, "workers"))
              .toList();
      workers.forEach(Worker::next);
      for (Worker worker : workers) {
        worker.done.get();
      }
      long elapsedUs = nowUs() - beganUs;
      var sent = new Tally();
      workers.forEach(worker -> sent.merge(worker.tally));
      total = sent.events;

      var delivered = new Tally();
      for (Future<Tally> member : members) {
        Tally got = member.get(DRAIN_SECONDS, TimeUnit.SECONDS);
        check(
            got.events == sent.events && got.digest == sent.digest,
            "a group got other events than were sent");
        delivered.merge(got);
      }
      return Values.object(
          "updates",
          sent.events,
          "elapsed_us",
          elapsedUs,
          "p50_us",
          sent.quantile(0.5),
          "p99_us",
          sent.quantile(0.99),
          "delivery_p99_us",
          delivered.quantile(0.99));
    } finally {
      threads.shutdownNow();
    }
  }

  private Tally consume(GroupConsumer consumer) throws InterruptedException {
    try (consumer) {
      var tally = new Tally();
      var next = new long[client.partitions(stream)];
      while (tally.events < total) {
        List<StreamRecord> records = consumer.poll(Duration.ofMillis(100));
        long nowUs = nowUs();
        for (StreamRecord it : records) {
          check(it.offset() == next[it.partition()]++, "a member's offsets skipped or went back");
          tally.add(it.event().value(), it.partition(), it.offset());
          if (tally.events % 16 == 0) {
            tally.note(nowUs - ByteBuffer.wrap(it.event().value()).getLong());
          }
        }
      }
      consumer.leave();
      return tally;
    }
  }

  private final class Order {
    final Key key = Key.of(table, randomBytes(40));
    final byte[] merchant;
    int state;
    long version;
    byte[] status;

    Order() {
      var random = ThreadLocalRandom.current();
      merchant =
          ("merchant-"
                  + (random.nextDouble() < 0.3 ? 0 : (int) Math.pow(100_000, random.nextDouble())))
              .getBytes(UTF_8);
    }
  }

  private final class Worker {
    final CompletableFuture<Void> done = new CompletableFuture<>();
    final Tally tally = new Tally();
    final Order[] orders = new Order[ORDERS_PER_WORKER];
    final long endUs;

    Worker(long endUs) {
      this.endUs = endUs;
    }

    void next() {
      long beganUs = nowUs();
      if (beganUs >= endUs) {
        done.complete(null);
        return;
      }
      int slot = (int) (tally.events % ORDERS_PER_WORKER);
      if (orders[slot] == null || orders[slot].state == STATES) {
        orders[slot] = new Order();
      }
      Order order = orders[slot];
      client
          .getAsync(order.key)
          .thenCompose(found -> update(order, found, beganUs))
          .whenComplete(
              (ignored, failure) -> {
                if (failure == null) {
                  next();
                } else {
                  done.completeExceptionally(failure);
                }
              });
    }

    CompletableFuture<Void> update(Order order, Optional<Row> found, long beganUs) {
      check(
          found
              .map(it -> it.version() == order.version && Arrays.equals(it.value(), order.status))
              .orElse(order.status == null),
          "a get did not find the order's last commit");
      Key claim = Key.of(table, randomBytes(40));
      byte[] event = ByteBuffer.wrap(randomBytes(300)).putLong(beganUs).array();
      order.status = randomBytes(200);
      var batch =
          new Batch()
              .expectAbsent(claim)
              .expectUnchanged(order.key, found)
              .put(claim, randomBytes(60), TTL);
      if (++order.state == STATES) {
        batch.put(order.key, order.status, TTL);
      } else {
        batch.put(order.key, order.status);
      }
      batch.append(stream, Event.of(order.merchant, event));
      boolean isRepeated = ThreadLocalRandom.current().nextInt(100) == 0;
      if (isRepeated) {
        batch.withId(client.generateId(batch));
      }
      return client
          .commitAsync(batch)
          .thenCompose(
              first -> {
                tally.add(event, first.events().get(0).partition(), first.events().get(0).offset());
                tally.note(nowUs() - beganUs);
                order.version = first.writes().get(1).version().orElseThrow();
                if (!isRepeated) {
                  return CompletableFuture.completedFuture(null);
                }
                return client
                    .commitAsync(batch)
                    .thenAccept(
                        second ->
                            check(
                                first.writes().equals(second.writes())
                                    && first.events().equals(second.events()),
                                "a batch that was sent again got another receipt"));
              });
    }
  }

  /** Counts the events that a worker committed, or that a member got. */
  private static final class Tally {
    final List<Long> latenciesUs = new ArrayList<>();
    long events;
    long digest;

    void add(byte[] value, int partition, long offset) {
      var checksum = new CRC32C();
      checksum.update(value);
      events++;
      digest += (checksum.getValue() + partition) * (offset + 1);
    }

    void note(long latencyUs) {
      latenciesUs.add(latencyUs);
    }

    void merge(Tally other) {
      events += other.events;
      digest += other.digest;
      latenciesUs.addAll(other.latenciesUs);
    }

    long quantile(double q) {
      Collections.sort(latenciesUs);
      return latenciesUs.isEmpty() ? 0 : latenciesUs.get((int) (q * latenciesUs.size()));
    }
  }

  private long nowUs() {
    return (System.nanoTime() - origin) / 1000;
  }

  private static byte[] randomBytes(int count) {
    var bytes = new byte[count];
    ThreadLocalRandom.current().nextBytes(bytes);
    return bytes;
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException(otherwise);
    }
  }
}
