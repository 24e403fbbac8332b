package dev.kore.client;

import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.ClusterDescription;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** Gets a description of the cluster, from whichever seed responds first. */
final class Seeds {
  record Reply(ClusterDescription description, long askedAt) {}

  private record Failure(String address, Exception cause) {}

  private final Connection.Credentials credentials;
  private final Duration timeout;
  private final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  private final List<Connection> connections = new ArrayList<>();
  private boolean hasEnded;

  private Seeds(Connection.Credentials credentials, Duration timeout) {
    this.credentials = credentials;
    this.timeout = timeout;
  }

  static Reply describeAny(
      Connection.Credentials credentials, List<String> servers, Duration timeout) {
    var seeds = new Seeds(credentials, timeout);
    try {
      // On other threads, so that an interrupt ends the wait even for a single seed.
      return Dialling.race(servers, seeds::describeSeed);
    } catch (IOException e) {
      throw seeds.explain();
    } finally {
      seeds.end();
    }
  }

  private Reply describeSeed(String address) throws IOException {
    List<InetAddress> ips = noting(address, Dialling::resolveSeed);
    // Each address may be another node, so each counts as a seed.
    return Dialling.firstSuccess(ips, ip -> noting(address, it -> describe(it, ip)));
  }

  private <T> T noting(String address, Dialling.Attempt<String, T> attempt) throws IOException {
    try {
      return attempt.run(address);
    } catch (IOException | RuntimeException e) {
      failures.add(new Failure(address, e));
      throw e;
    }
  }

  private synchronized Connection newConnection() throws IOException {
    if (hasEnded) {
      throw new IOException("another seed has responded");
    }
    var connection = new Connection();
    connections.add(connection);
    return connection;
  }

  private synchronized void end() {
    hasEnded = true;
    connections.forEach(Connection::close);
  }

  private NotAttemptedException explain() {
    if (Thread.currentThread().isInterrupted()) {
      return NotAttemptedException.passing(Reason.UNAVAILABLE, "the thread was interrupted");
    }
    if (failures.stream()
        .anyMatch(
            it -> it.cause instanceof KoreException e && e.reason() == Reason.UNAUTHENTICATED)) {
      return NotAttemptedException.unauthenticated();
    }
    String each =
        failures.stream().map(it -> it.address + ": " + it.cause).collect(Collectors.joining("; "));
    String hint = credentials.tls() == null ? " (a secured cluster needs TLS)" : "";
    return NotAttemptedException.passing(
        Reason.UNAVAILABLE, "no server responded" + hint + ": " + each);
  }

  private Reply describe(String address, InetAddress ip) throws IOException {
    Connection connection = newConnection();
    connection.open(credentials, address, List.of(ip), new byte[0]);
    connection.setReadTimeout((int) Math.min(Time.nanos(timeout) / Time.MS + 1, Integer.MAX_VALUE));
    long askedAt = Time.now();
    connection.send(Connection.PIPELINE, Connection.describe(0));
    while (true) {
      var response = CallResponse.parseFrom(connection.read());
      if (response.hasNotAttempted()) {
        throw NotAttemptedException.from(response.getNotAttempted());
      }
      if (response.getDescription().hasMap()) {
        return new Reply(response.getDescription(), askedAt);
      }
      if (response.hasDescription()) {
        throw new IOException("the node has not joined a cluster yet");
      }
    }
  }
}
