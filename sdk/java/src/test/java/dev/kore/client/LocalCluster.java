package dev.kore.client;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Three real nodes, which all the tests share. Their partitions are hot at a low rate, to reach
 * remote coordinators.
 */
final class LocalCluster {
  /** It is for a small, busy machine. No test asserts a speed. */
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  static final List<String> SERVERS = start();

  private LocalCluster() {}

  private static List<String> start() {
    try {
      var listeners = List.of(new ServerSocket(0), new ServerSocket(0), new ServerSocket(0));
      var servers = listeners.stream().map(it -> "127.0.0.1:" + it.getLocalPort()).toList();
      Path directory = Files.createTempDirectory("kore-java-");
      var nodes = new ArrayList<Process>();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(nodes, directory)));
      for (int i = 0; i < servers.size(); i++) {
        listeners.get(i).close();
        nodes.add(
            command(
                    System.getenv("KORE_BIN"),
                    "serve",
                    "--listen",
                    servers.get(i),
                    "--seeds",
                    String.join(",", servers),
                    "--data-dir",
                    directory.resolve("node" + i).toString(),
                    "--partitions=8",
                    "--shards=1",
                    "--hot-partition-rate=10",
                    "--kafka-listen=off",
                    "--http-listen=off")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start());
      }
      String seed = "--servers=" + servers.get(0);
      var init = command(System.getenv("KORE_BIN"), "cluster", "init", seed, "--timeout=60s");
      if (init.start().onExit().join().exitValue() != 0) {
        throw new IllegalStateException("`kore cluster init` failed");
      }
      return servers;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void stop(List<Process> nodes, Path directory) {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
    try (var files = Files.walk(directory)) {
      files.sorted(Collections.reverseOrder()).forEach(file -> file.toFile().delete());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The command gets none of the developer's own settings for Kore. */
  static ProcessBuilder command(String... words) {
    var command = new ProcessBuilder(words).redirectErrorStream(true);
    command.environment().keySet().removeIf(name -> name.startsWith("KORE_"));
    return command;
  }

  static KoreClient connect() {
    var connected = new AtomicReference<KoreClient>();
    eventually(
        "the cluster responds",
        () -> {
          try {
            connected.set(
                KoreClient.connect(
                    new ClientConfig().servers(SERVERS.toArray(String[]::new)).timeout(TIMEOUT)));
          } catch (NotAttemptedException starting) {
            return false;
          }
          return true;
        });
    return connected.get();
  }

  static void eventually(String what, BooleanSupplier holds) {
    for (long deadline = Time.now() + TIMEOUT.toNanos();
        !holds.getAsBoolean();
        LockSupport.parkNanos(20 * Time.MS)) {
      assertTrue(Time.now() < deadline, "gave up waiting until " + what);
    }
  }
}
