package dev.kore.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import dev.kore.client.Batch;
import dev.kore.client.ClientConfig;
import dev.kore.client.GroupConfig;
import dev.kore.client.GroupConsumer;
import dev.kore.client.Handler;
import dev.kore.client.Key;
import dev.kore.client.KoreClient;
import dev.kore.client.RequestId;
import dev.kore.client.RetryPolicy;
import dev.kore.client.Scan;
import dev.kore.client.Start;
import dev.kore.client.Tail;
import dev.kore.client.UnknownOutcomeException;
import dev.kore.client.Where;
import java.io.BufferedReader;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.TimeUnit;

/** Lets the conformance suite make calls through this library. sdk/README.md has its contract. */
public final class Driver {
  private static final PrintStream OUT =
      new PrintStream(new FileOutputStream(FileDescriptor.out), false, UTF_8);

  private final KoreClient client;
  private final Map<String, AutoCloseable> readers = new ConcurrentHashMap<>();

  private Driver(KoreClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    Driver driver;
    try {
      String timeout = System.getenv().getOrDefault("KORE_DRIVER_TIMEOUT", "5");
      long seconds = (long) Double.parseDouble(timeout);
      var config = ClientConfig.fromEnvironment().timeout(Duration.ofSeconds(seconds));
      driver = new Driver(KoreClient.connect(config));
    } catch (RuntimeException e) {
      respond(0, "error", Values.of(e));
      return;
    }
    respond(0, "ok", Map.of());
    ExecutorService threads = Executors.newCachedThreadPool();
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonObject request = JsonParser.parseString(line).getAsJsonObject();
      long tag = Values.number(request, "tag");
      threads.execute(
          () -> {
            try {
              respond(tag, "ok", driver.serve(request));
            } catch (Exception e) {
              respond(tag, "error", Values.of(e instanceof CompletionException ? e.getCause() : e));
            }
          });
    }
    System.exit(0);
  }

  private static void respond(long tag, String field, Object value) {
    OUT.writeBytes(
        (Values.GSON.toJson(Values.object("tag", tag, field, value)) + "\n").getBytes(UTF_8));
  }

  private Object serve(JsonObject request) throws Exception {
    String name = Values.text(request, "reader");
    String stream = Values.text(request, "stream");
    AutoCloseable reader = name == null ? null : readers.get(name);
    Batch batch =
        Values.has(request, "batch") ? Values.batch(request.getAsJsonObject("batch")) : null;
    // Half of the calls are asynchronous, so that the suite checks both forms.
    boolean isAsync = Values.number(request, "tag") % 2 == 0;
    return switch (Values.text(request, "op")) {
      case "get" -> {
        Key key = Values.key(request.getAsJsonObject("key"));
        yield Values.object(
            "row", Values.of(isAsync ? client.getAsync(key).join() : client.get(key)));
      }
      case "end_offset" ->
          Values.object(
              "offset", client.endOffset(stream, (int) Values.number(request, "partition")));
      case "generate_id" -> Values.object("id", client.generateId(batch).toString());
      case "commit" ->
          Values.of(
              reader instanceof GroupConsumer it
                  ? it.commit(batch)
                  : isAsync ? client.commitAsync(batch).join() : client.commit(batch));
      case "inspect" -> Values.of(client.inspect(Values.id(request.getAsJsonObject("id"))));
      case "cancel" -> Values.of(client.cancel(Values.id(request.getAsJsonObject("id"))));
      case "scan" -> {
        var scan = Values.scan(request).withPrefix(Values.text(request, "prefix"));
        String[] paths = Values.texts(request, "select");
        var entries = client.scan(paths.length == 0 ? scan : scan.select(paths));
        yield Values.object(
            "rows",
            entries
                .map(it -> Values.object("key", it.key().name(), "value", it.row().text()))
                .toList());
      }
      case "totals" -> {
        var totals = client.totals(Values.scan(request), Values.texts(request, "sums"));
        var sums = totals.sums().stream().map(it -> List.of(it.total().toString(), it.leftOut()));
        yield Values.object(
            "rows", totals.rows(), "left_out", totals.leftOut(), "sums", sums.toList());
      }
      case "create_index" -> {
        client.createIndex(
            Values.text(request, "table"),
            Values.text(request, "index"),
            List.of(Values.texts(request, "select")),
            Values.where(request).toArray(Where[]::new));
        yield Values.object();
      }
      case "drop_index" -> {
        client.dropIndex(Values.text(request, "table"), Values.text(request, "index"));
        yield Values.object();
      }
      case "create_ordered_table" -> {
        client.createOrderedTable(Values.text(request, "table"));
        yield Values.object();
      }
      case "page_back" -> {
        var scan = Values.scan(request).reversed().from(Values.text(request, "from"));
        scan = Values.text(request, "to").isEmpty() ? scan : scan.to(Values.text(request, "to"));
        int limit = request.get("limit").getAsInt();
        var page = client.scanPage(scan, limit, Values.text(request, "cursor"));
        var rows =
            page.entries().stream()
                .map(it -> Values.object("key", it.key().name(), "value", it.row().text()));
        yield Values.object("rows", rows.toList(), "cursor", page.cursor());
      }
      case "tail" -> open(name, client.tail(stream, Start.OLDEST));
      case "join" -> open(name, client.join(member(request)));
      case "seek" -> {
        int partition = (int) Values.number(request, "partition");
        Start start = Start.atOffset(Values.number(request, "offset"));
        yield Values.object("offset", ((GroupConsumer) reader).seek(partition, start));
      }
      case "pause" -> {
        var partitions = List.of((int) Values.number(request, "partition"));
        if (request.get("paused").getAsBoolean()) {
          ((GroupConsumer) reader).pause(partitions);
        } else {
          ((GroupConsumer) reader).resume(partitions);
        }
        yield Map.of();
      }
      case "rewind" -> {
        ((GroupConsumer) reader).rewind();
        yield Map.of();
      }
      case "update" ->
          Values.of(
              client.update(
                  List.of(Values.key(request.getAsJsonObject("key"))),
                  rows ->
                      new CompletableFuture<Batch>()
                          .completeOnTimeout(
                              rows.get(0).isEmpty() ? batch : new Batch(),
                              Values.number(request, "wait_ms"),
                              TimeUnit.MILLISECONDS)
                          .join()));
      case "poll" -> {
        Duration wait = Values.millis(request, "wait_ms");
        var records =
            reader instanceof Tail tail ? tail.poll(wait) : ((GroupConsumer) reader).poll(wait);
        yield Values.object("records", records.stream().map(Values::of).toList());
      }
      case "abandon_commit" -> {
        Thread.currentThread().interrupt();
        try {
          ((GroupConsumer) reader).commit(batch);
        } catch (UnknownOutcomeException expected) {
          // The suite finds out whether it has committed.
        }
        Thread.interrupted();
        yield Map.of();
      }
      case "process" -> {
        process(request);
        yield Map.of();
      }
      case "commit_offsets" -> {
        ((GroupConsumer) reader).commitOffsets();
        yield Map.of();
      }
      case "close", "exit_block" -> {
        readers.remove(name).close();
        yield Map.of();
      }
      case "orders" -> new Orders(client, request).run();
      default -> throw new UnsupportedOperationException();
    };
  }

  private static GroupConfig member(JsonObject request) {
    var config =
        new GroupConfig(Values.text(request, "group"), Values.text(request, "stream"))
            .sessionTimeout(Values.millis(request, "session_timeout_ms"));
    if (Values.has(request, "from_end") && request.get("from_end").getAsBoolean()) {
      config = config.start(Start.END);
    }
    if (Values.has(request, "instance")) {
      config = config.instance(Values.text(request, "instance"));
    }
    if (Values.has(request, "release_timeout_ms")) {
      config = config.releaseTimeout(Values.millis(request, "release_timeout_ms"));
    }
    if (Values.has(request, "auto_commit_ms")) {
      config = config.autoCommit(Values.millis(request, "auto_commit_ms"));
    }
    return config;
  }

  private void process(JsonObject request) {
    String table = Values.text(request, "table");
    var lookups = new AtomicInteger();
    Handler handler =
        records -> {
          var batch = new Batch();
          var first = records.get(0);
          if (first.lastError() != null
              && first.attempt() == Values.number(request, "gives_up_at")) {
            throw new Handler.DeadLetterException("after " + first.lastError());
          }
          if (request.get("stops").getAsBoolean()) {
            Thread.currentThread().interrupt();
            Thread.sleep(Long.MAX_VALUE);
          }
          if (request.get("has_outage").getAsBoolean()) {
            client.commit(batch.add(Key.of(table, "outage"), 1));
            throw new IllegalStateException("an outage");
          }
          for (var it : records) {
            if (it.event().text().equals("crash")) {
              throw new StackOverflowError();
            }
            if (it.event().text().equals("cancelled") && it.attempt() == 1) {
              throw new CancellationException();
            }
            if (it.event().text().equals("hopeless")) {
              try {
                client.get(Key.of(table + ".missing", "key"));
              } catch (RuntimeException e) {
                var declared = new Handler.DeadLetterException("its table is missing");
                declared.initCause(e);
                throw declared;
              }
            }
            if (it.event().text().equals("named")) {
              batch.withId(RequestId.undated("named", Duration.ofMinutes(10)));
            }
            if (it.event().text().equals("wrapped")) {
              client.commit(new Batch().add(Key.of(table, "calls"), 1));
              client.getAsync(Key.of(table, "unreachable")).get();
            }
            if (it.event().text().equals("impatient")) {
              client.commit(new Batch().add(Key.of(table, "calls"), 1));
              var lookup = client.getAsync(Key.of(table, "unreachable"));
              // One way ends the call, and the other leaves it running.
              if (lookups.getAndIncrement() % 2 == 0) {
                lookup.orTimeout(1, TimeUnit.SECONDS).join();
              } else {
                lookup.get(1, TimeUnit.SECONDS);
              }
            }
            if (it.event().text().equals("scanning")) {
              client.commit(new Batch().add(Key.of(table, "calls"), 1));
              var cursor = client.get(Key.of(table, "cursor"));
              var scan = Scan.of("scanned").reversed().from("a").to("z");
              cursor.ifPresent(row -> client.scanPage(scan, 1, row.text()));
            }
            if (it.event().text().equals("slow")) {
              client.commitAsync(new Batch().add(Key.of(table, "calls"), 1));
              Thread.sleep(2000);
            }
            batch.add(Key.of(table, it.event().text()), 1);
          }
          return batch;
        };
    var policy = RetryPolicy.deadLettersTo(Values.text(request, "dead_letters"));
    GroupConfig config = member(request).instance("only");
    try {
      client.process(
          config,
          policy.withBackoff(Duration.ofMillis(100), Duration.ofMillis(200)),
          overwriting(handler));
    } catch (InterruptedException stopped) {
      // Only the handler interrupts this thread.
    } catch (StackOverflowError crash) {
      Runtime.getRuntime().halt(1);
    }
  }

  private static Handler overwriting(Handler handler) {
    return records -> {
      try {
        return handler.handle(records);
      } finally {
        for (var it : records) {
          var fields = new ArrayList<>(Arrays.asList(it.event().key(), it.event().value()));
          it.event().headers().forEach(header -> fields.add(header.value()));
          fields.stream().filter(Objects::nonNull).forEach(bytes -> Arrays.fill(bytes, (byte) 0));
        }
      }
    };
  }

  private Object open(String name, AutoCloseable reader) {
    readers.put(name, reader);
    return Map.of();
  }
}
