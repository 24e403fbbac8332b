package dev.kore.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.kore.proto.v1.CallResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reaches a leader through another node, which copies the bytes, while the direct link is broken.
 * No dial waits for the search for such a detour, so a node's death shows as soon as ever.
 *
 * <p>The router's lock guards all of its state.
 */
final class Detours {
  private static final byte[] DETOUR = "\4detour1".getBytes(US_ASCII);
  private static final byte CLAIM = 5;
  private static final int NONCE_BYTES = 16;
  private static final long REQUEST_TIMEOUT = 10_000 * Time.MS;

  /** How long a leader is suspected and silent before a search. An election takes less. */
  private static final long SEARCH_AFTER = 1000 * Time.MS;

  private static final long SEARCH_PAUSE = 1000 * Time.MS;

  /** A search that is overdue by this much belongs to an earlier outage. */
  private static final long SEARCH_LAPSE = 3000 * Time.MS;

  /**
   * Searches that find no detour may come this often, after a burst of three. In an overloaded
   * cluster every client suspects many leaders.
   */
  private static final long VAIN_PERIOD = 10_000 * Time.MS;

  private static final long VAIN_CREDIT = 20_000 * Time.MS;
  private static final int VIAS_PER_SEARCH = 3;
  private static final long PROBE_TIMEOUT = 3000 * Time.MS;

  /** The least time in which the direct link may show that it works after all. */
  private static final long DIRECT_TIMEOUT_MIN = 500 * Time.MS;

  private static final long RETURN_PERIOD = 5000 * Time.MS;

  private static final class Way {
    /** It is 0 for the direct link. */
    final int via;

    final Set<Connection> connections = Collections.newSetFromMap(new WeakHashMap<>());

    Way(int via) {
      this.via = via;
    }
  }

  private final Router router;
  private final Map<Integer, Way> ways = new HashMap<>();
  private boolean isSearching;
  private long paidAt;

  Detours(Router router) {
    this.router = router;
  }

  /** The connection is closed when the way to the node changes, even while it opens. */
  void open(Connection connection, int node) throws IOException {
    Way way;
    synchronized (router) {
      way = wayTo(node);
      way.connections.add(connection);
    }
    openBy(connection, way.via, node);
  }

  /** Begins a search if one is due and none runs. Each round calls it for the suspected leaders. */
  void seek(Node leader, long now) {
    long due = leader.searchDue;
    if (now - due > SEARCH_LAPSE) {
      leader.searchDue = now + SEARCH_AFTER;
    } else if (now >= due && (isSearching || paidAt > now + VAIN_CREDIT)) {
      // So no leader always takes the next turn.
      leader.searchDue = now + ThreadLocalRandom.current().nextLong(SEARCH_AFTER);
    } else if (now >= due) {
      isSearching = true;
      Threads.start("detour", () -> search(leader));
    }
  }

  private Way wayTo(int node) {
    return ways.computeIfAbsent(node, it -> new Way(0));
  }

  private void openBy(Connection connection, int via, int node) throws IOException {
    ClusterMap map = router.map;
    String address = map.addresses.get(node);
    byte[] destination = Connection.destination(map.message.getCluster(), node);
    if (via == 0) {
      connection.open(router.credentials, address, destination);
      return;
    }
    var nonce = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    byte[] member = ByteBuffer.allocate(4).putInt(node).array();
    exchange(connection.newHelper(), 0, via, REQUEST_TIMEOUT, DETOUR, member, nonce);
    byte[] claim = ByteBuffer.allocate(1 + NONCE_BYTES).put(CLAIM).put(nonce).array();
    connection.openThrough(map.addresses.get(via), claim, router.credentials, address, destination);
  }

  /** Sends a request on a new connection, and throws unless the member accepts it in time. */
  private void exchange(Connection connection, int via, int node, long limit, byte[]... request)
      throws IOException {
    router.after(limit, connection::close);
    try {
      openBy(connection, via, node);
      connection.send(request);
      var response = CallResponse.parseFrom(connection.read());
      if (response.hasNotAttempted()) {
        throw NotAttemptedException.from(response.getNotAttempted());
      }
    } finally {
      connection.close();
    }
  }

  private int probe(int via, int node, long limit) throws IOException {
    byte[] describe = Connection.describe(router.map.version());
    exchange(new Connection(), via, node, limit, Connection.PIPELINE, describe);
    return via;
  }

  /** Takes a detour only if the node answers by it, and then does not answer directly. */
  private void search(Node node) {
    List<Integer> vias = new ArrayList<>();
    router.nodes.values().stream().filter(it -> !it.isSuspect).forEach(it -> vias.add(it.id));
    Collections.shuffle(vias);
    long began = Time.now();
    int via = 0;
    try {
      if (!vias.isEmpty()) {
        List<Integer> chosen = vias.subList(0, Math.min(vias.size(), VIAS_PER_SEARCH));
        via = Dialling.firstSuccess(chosen, it -> probe(it, node.id, PROBE_TIMEOUT));
      }
      if (via != 0 && node.isSuspect) {
        via = probe(0, node.id, Math.max(DIRECT_TIMEOUT_MIN, 2 * (Time.now() - began)));
      }
    } catch (IOException | RuntimeException unanswered) {
      // The way is the last by which the node has answered, if any.
    }
    synchronized (router) {
      isSearching = false;
      node.searchDue = Time.now() + SEARCH_PAUSE;
      if (via == 0 || wayTo(node.id).via != 0 || !node.isSuspect) {
        paidAt = Math.max(paidAt, Time.now()) + VAIN_PERIOD;
      }
      if (node.isSuspect) {
        changeWay(node.id, via);
      }
    }
  }

  /** Closes the node's connections, so that its calls and tails all take the new way. */
  private void changeWay(int node, int via) {
    Way old = wayTo(node);
    if (old.via != via) {
      var way = new Way(via);
      ways.put(node, way);
      old.connections.forEach(Connection::close);
      awaitDirectLink(node, way);
    }
  }

  private void awaitDirectLink(int node, Way way) {
    if (way.via != 0 && wayTo(node) == way && router.nodes.containsKey(node) && !router.isClosed) {
      router.after(RETURN_PERIOD, () -> Threads.start("detour", () -> tryDirectLink(node, way)));
    }
  }

  private void tryDirectLink(int node, Way detour) {
    try {
      if (!router.isClosed) {
        probe(0, node, PROBE_TIMEOUT);
        synchronized (router) {
          changeWay(node, 0);
        }
      }
    } catch (IOException | RuntimeException unanswered) {
      synchronized (router) {
        awaitDirectLink(node, detour);
      }
    }
  }
}
