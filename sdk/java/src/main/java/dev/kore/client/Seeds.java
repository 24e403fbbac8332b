package dev.kore.client;

import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.ClusterDescription;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Gets a description of the cluster, from whichever seed responds first. */
final class Seeds {
  /** How long to wait for one seed before trying the next as well. */
  private static final long NEXT_SEED_DELAY_MS = 250;

  /** It has either a description or a failure. */
  record Reply(String address, ClusterDescription description, long askedAt, Exception failure) {}

  private Seeds() {}

  static Reply describeAny(
      Connection.Credentials credentials, List<String> servers, Duration timeout) {
    var untried = new ArrayList<>(servers);
    Collections.shuffle(untried);
    var replies = new LinkedBlockingQueue<Reply>();
    var connections = new ArrayList<Connection>();
    var failures = new ArrayList<Reply>();
    try {
      while (failures.size() < servers.size()) {
        if (!untried.isEmpty()) {
          String address = untried.remove(untried.size() - 1);
          var connection = new Connection();
          connections.add(connection);
          Threads.start(
              "seed", () -> replies.add(describe(connection, credentials, address, timeout)));
        }
        Reply reply = replies.poll(NEXT_SEED_DELAY_MS, TimeUnit.MILLISECONDS);
        if (reply != null && reply.failure == null) {
          return reply;
        }
        if (reply != null) {
          failures.add(reply);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw NotAttemptedException.passing(Reason.UNAVAILABLE, "the thread was interrupted");
    } finally {
      connections.forEach(Connection::close);
    }
    if (failures.stream()
        .anyMatch(
            it -> it.failure instanceof KoreException e && e.reason() == Reason.UNAUTHENTICATED)) {
      throw NotAttemptedException.unauthenticated();
    }
    String each =
        failures.stream()
            .map(it -> it.address + ": " + it.failure)
            .collect(Collectors.joining("; "));
    String hint = credentials.tls() == null ? " (a secured cluster needs TLS)" : "";
    throw NotAttemptedException.passing(
        Reason.UNAVAILABLE, "no server responded" + hint + ": " + each);
  }

  private static Reply describe(
      Connection connection, Connection.Credentials credentials, String address, Duration timeout) {
    try {
      connection.open(credentials, address, new byte[0]);
      connection.setReadTimeout(
          (int) Math.min(Time.nanos(timeout) / Time.MS + 1, Integer.MAX_VALUE));
      long askedAt = Time.now();
      connection.send(Connection.PIPELINE, Connection.describe(0));
      while (true) {
        var response = CallResponse.parseFrom(connection.read());
        if (response.hasNotAttempted()) {
          throw NotAttemptedException.from(response.getNotAttempted());
        }
        if (response.getDescription().hasMap()) {
          return new Reply(address, response.getDescription(), askedAt, null);
        }
        if (response.hasDescription()) {
          throw new IOException("the node has not joined a cluster yet");
        }
      }
    } catch (IOException | RuntimeException e) {
      return new Reply(address, null, 0, e);
    }
  }
}
