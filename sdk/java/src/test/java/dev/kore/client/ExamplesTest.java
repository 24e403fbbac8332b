package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Compiles and runs the examples and the README's code, each in a process of its own. */
@EnabledIfEnvironmentVariable(named = "KORE_BIN", matches = ".+")
@Timeout(240)
class ExamplesTest {
  @TempDir Path directory;
  private final KoreClient client = LocalCluster.connect();
  private final List<Process> started = new ArrayList<>();

  @BeforeEach
  void waitForTheCluster() {
    // The examples have the default timeout, which a cluster that is still forming could outlast.
    client.createTable("ready");
    client.count(Scan.of("ready"));
  }

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
    client.close();
  }

  private Process start(Path source) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var command =
        LocalCluster.command(
            java,
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            "target/classes" + File.pathSeparator + "target/dependency/*",
            source.toString());
    command.environment().put("KORE_SERVERS", String.join(",", LocalCluster.SERVERS));
    started.add(
        command
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("output").toFile()))
            .start());
    return started.get(started.size() - 1);
  }

  private String output() throws IOException {
    return Files.readString(directory.resolve("output"));
  }

  private long counter(String table, String key) {
    return client.get(Key.of(table, key)).map(it -> Long.parseLong(it.text())).orElse(0L);
  }

  @Test
  void orderUpdate() throws Exception {
    assertEquals(0, start(Path.of("examples/OrderUpdate.java")).waitFor(), output());
    assertTrue(
        output()
            .matches(
                "(?s)paid: .*\n"
                    + "a repeat of a request that was paid\n"
                    + "a consumer got: order/\\S+ is paid\n"),
        output());
  }

  @Test
  void theLedgerSurvivesAKill() throws Exception {
    client.createTable("balances");
    client.createStream("ledger");
    client.append("ledger", Event.of("merchant/3", "not an amount"));
    Process first = start(Path.of("examples/Ledger.java"));
    start(Path.of("examples/Ledger.java"));
    var sent = new AtomicLong();
    Runnable pay =
        () -> client.append("ledger", Event.of("merchant/" + sent.getAndIncrement() % 10, "5"));
    Supplier<Long> total =
        () -> IntStream.range(0, 10).mapToLong(i -> counter("balances", "merchant/" + i)).sum();
    LocalCluster.eventually(
        "payments are posted",
        () -> {
          pay.run();
          return total.get() >= 250;
        });
    first.destroyForcibly();
    IntStream.range(0, 50).forEach(i -> pay.run());
    LocalCluster.eventually(
        "all is processed",
        () ->
            client.committedOffsets("balances", "ledger").values().stream()
                    .mapToLong(it -> it)
                    .sum()
                == sent.get() + 1);
    assertEquals(5 * sent.get(), total.get(), output());
    assertEquals(1, client.endOffset("ledger.dead", 0));
  }

  /** The README's blocks are the body of one program, whose last block never ends. */
  @Test
  void readme() throws Exception {
    String blocks =
        Pattern.compile("(?s)```java\n(.*?)```")
            .matcher(Files.readString(Path.of("README.md")))
            .results()
            .map(it -> it.group(1))
            .collect(Collectors.joining());
    var lines =
        blocks
            .lines()
            .collect(
                Collectors.partitioningBy(
                    it -> it.startsWith("import "), Collectors.joining("\n")));
    String program =
        "%s\nclass Readme { public static void main(String[] arguments) throws Exception {\n%s\n} }"
            .formatted(lines.get(true), lines.get(false));
    client.createTable("shop");
    Process process = start(Files.writeString(directory.resolve("Readme.java"), program));
    LocalCluster.eventually(
        "the sale is counted", () -> !process.isAlive() || counter("shop", "sales") == 1);
    assertTrue(process.isAlive(), output());
    assertTrue(
        output()
            .matches(
                "(?s)published at .*\n"
                    + "order/7 is paid\n"
                    + "it committed.*\n"
                    + "\\d+@0: order/7 is paid\n"
                    + ".*"),
        output());
  }
}
