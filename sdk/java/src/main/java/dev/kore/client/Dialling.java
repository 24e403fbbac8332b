package dev.kore.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Finds a name's addresses, and tries several. Neither a silent name server nor a dead address may
 * stop a client.
 */
final class Dialling {
  /** How long a look-up may take before the name's last addresses are used. */
  private static final long LOOKUP_TIMEOUT = 100 * Time.MS;

  /** The limit for a name with no addresses yet. A resolver waits 5 s for each silent server. */
  private static final long FIRST_LOOKUP_TIMEOUT = 30_000 * Time.MS;

  /** How long to wait for one seed or address before trying the next as well. */
  private static final long NEXT_ATTEMPT_DELAY_MS = 250;

  /** The latest look-up of each host that this process has dialled. */
  private static final Map<String, Lookup> LOOKUPS = new ConcurrentHashMap<>();

  /** It outlives its callers, so that the next one has its answer. */
  private static final class Lookup {
    final long began = Time.now();
    final CountDownLatch ended = new CountDownLatch(1);

    /** The name's previous answer, if any, until there is a newer one. */
    volatile List<InetAddress> found;

    /** It is null once this look-up has succeeded. */
    volatile String failure = "no name server answered";

    Lookup(String host, Lookup previous) {
      found = previous == null ? List.of() : previous.found;
      Threads.start("lookup", () -> run(host));
    }

    private void run(String host) {
      try {
        found = List.of(InetAddress.getAllByName(host));
        failure = null;
      } catch (UnknownHostException e) {
        failure = String.valueOf(e.getMessage());
      } finally {
        ended.countDown();
      }
    }
  }

  interface Attempt<C, T> {
    T run(C candidate) throws IOException;
  }

  private record Outcome<T>(T success, Exception failure) {}

  private Dialling() {}

  /** Takes a {@code host:port} apart, and looks nothing up. */
  static InetSocketAddress split(String address) throws IOException {
    int colon = address == null ? -1 : address.lastIndexOf(':');
    if (colon < 0) {
      throw new IOException("the address is not host:port: " + address);
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, colon).replaceAll("^\\[|]$", ""),
        Integer.parseInt(address.substring(colon + 1)));
  }

  /**
   * Returns the IP addresses of a {@code host:port}. If the look-up is slow or fails, they are the
   * last that it had. An old one is safe, because a connection names the node that it is meant for.
   */
  static List<InetAddress> resolve(String address) throws IOException {
    return find(address, true);
  }

  /** Waits for a look-up. The name's last addresses may belong to another cluster by now. */
  static List<InetAddress> resolveSeed(String address) throws IOException {
    return find(address, false);
  }

  private static List<InetAddress> find(String address, boolean mayRemember) throws IOException {
    String host = split(address).getHostString();
    if (host.contains(":") || host.matches("[0-9.]+")) {
      return List.of(InetAddress.getByName(host));
    }
    Lookup lookup =
        LOOKUPS.compute(
            host, (key, it) -> it != null && it.ended.getCount() > 0 ? it : new Lookup(host, it));
    boolean hasFallback = mayRemember && !lookup.found.isEmpty();
    long limit = hasFallback ? LOOKUP_TIMEOUT : FIRST_LOOKUP_TIMEOUT;
    try {
      lookup.ended.await(lookup.began + limit - Time.now(), NANOSECONDS);
    } catch (InterruptedException e) {
      throw interrupted();
    }
    String failure = lookup.failure;
    if (failure != null && !hasFallback) {
      throw new UnknownHostException(failure);
    }
    return lookup.found;
  }

  /** Looks the names up ahead, because a name's first look-up can take longer than a call may. */
  static void resolveAll(Collection<String> addresses) {
    var ended = new CountDownLatch(addresses.size());
    for (String address : addresses) {
      Threads.start(
          "lookup",
          () -> {
            outcomeOf(Dialling::resolve, address);
            ended.countDown();
          });
    }
    try {
      ended.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Like {@link #race}, but a single candidate needs no other thread. */
  static <C, T> T firstSuccess(List<C> candidates, Attempt<C, T> attempt) throws IOException {
    return candidates.size() == 1 ? attempt.run(candidates.get(0)) : race(candidates, attempt);
  }

  /**
   * Tries the candidates in a random order. The next begins when one fails or is slow. It returns
   * the first success, and the caller must end the others. If all fail, it throws the last failure.
   */
  static <C, T> T race(List<C> candidates, Attempt<C, T> attempt) throws IOException {
    var untried = new ArrayList<>(candidates);
    Collections.shuffle(untried);
    var outcomes = new LinkedBlockingQueue<Outcome<T>>();
    try {
      for (int failures = 0; ; ) {
        if (!untried.isEmpty()) {
          C candidate = untried.remove(untried.size() - 1);
          Threads.start("dial", () -> outcomes.add(outcomeOf(attempt, candidate)));
        }
        Outcome<T> outcome = outcomes.poll(NEXT_ATTEMPT_DELAY_MS, MILLISECONDS);
        if (outcome != null && outcome.failure == null) {
          return outcome.success;
        }
        if (outcome != null && ++failures == candidates.size()) {
          throw new IOException(outcome.failure);
        }
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  private static <C, T> Outcome<T> outcomeOf(Attempt<C, T> attempt, C candidate) {
    try {
      return new Outcome<>(attempt.run(candidate), null);
    } catch (IOException | RuntimeException e) {
      return new Outcome<>(null, e);
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the thread was interrupted");
  }
}
