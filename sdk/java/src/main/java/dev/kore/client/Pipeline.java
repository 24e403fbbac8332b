package dev.kore.client;

import dev.kore.proto.v1.CallResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One logged-in connection for calls, with a thread that writes and one that reads. It never
 * reconnects. Each copy that it accepts ends exactly once, and never under a lock.
 *
 * <p>A node counts a call's timeout from its arrival. So the time that a call waits here is taken
 * off its timeout, and a call with none left is not sent.
 */
final class Pipeline {
  /** Bounds the calls that wait for a stalled socket. Further calls are busy. */
  private static final int UNSENT_BYTES_MAX = 64 << 20;

  /** Learns how a copy has ended. */
  interface Receiver {
    void onResponse(CallResponse response);

    /** The copy may have run. */
    void onLost(Reason reason);
  }

  /**
   * One copy of a request, in flight.
   *
   * @param group {@code NO_GROUP} for a question that is not for a leader
   * @param due from when a response is expected; only a long poll's is later than its sending
   */
  record Copy(Receiver receiver, int group, long due, long deadline) {}

  /**
   * A message that has yet to be written.
   *
   * @param call null for a request to describe
   */
  private record Queued(byte[] frame, dev.kore.proto.v1.Call call, long since) {
    /** Returns the frame to write now, which is empty if the call has no time left. */
    byte[] frameAt(long now) {
      long waitedMs = (now - since) / Time.MS;
      if (call == null || call.hasTermOfPartition() || waitedMs <= 0) {
        return frame;
      }
      var shorter = call.toBuilder();
      var options =
          call.hasGroup()
              ? shorter.getGroupBuilder().getOptionsBuilder()
              : call.hasAlterCluster()
                  ? shorter.getAlterClusterBuilder().getOptionsBuilder()
                  : shorter.getOptionsBuilder();
      if (options.getTimeoutMs() <= waitedMs) {
        return new byte[0];
      }
      options.setTimeoutMs(options.getTimeoutMs() - (int) waitedMs);
      return Connection.frame(shorter.build());
    }
  }

  final Confirmation.Confirmer confirmer = new Confirmation.Confirmer();

  private final Connection connection;
  private final Executor background;
  private final AtomicLong lastCorrelationId = new AtomicLong();
  private final Thread writer = Threads.create("writer", this::write);

  private final Map<Long, Copy> inFlight = new HashMap<>();
  private List<Queued> unsent = new ArrayList<>();
  private int unsentBytes;
  private boolean isClosed;
  private long lastHeard = Time.now();

  /**
   * When the first call since the node last sent anything was made, or 0. It outlives that call, so
   * that calls with short timeouts still show a silence.
   */
  private long dueSince;

  Pipeline(Connection connection, Executor background) {
    this.connection = connection;
    this.background = background;
  }

  /** Queues a copy and returns null, or returns why it did not. */
  Reason send(Copy copy, long now, dev.kore.proto.v1.Call.Builder request) {
    long correlationId = lastCorrelationId.incrementAndGet();
    dev.kore.proto.v1.Call message = request.setCorrelationId(correlationId).build();
    // The node would close the connection, which other calls share.
    if (message.getSerializedSize() > Connection.MESSAGE_BYTES_MAX) {
      return Reason.TOO_LARGE;
    }
    byte[] frame = Connection.frame(message);
    boolean isFirst;
    synchronized (this) {
      if (isClosed) {
        return Reason.NOT_LEADER;
      }
      if (unsentBytes > UNSENT_BYTES_MAX) {
        return Reason.BUSY;
      }
      if (dueSince == 0 && copy.due == now) {
        dueSince = now;
      }
      inFlight.put(correlationId, copy);
      isFirst = unsent.isEmpty();
      unsent.add(new Queued(frame, message, now));
      unsentBytes += frame.length;
    }
    if (isFirst) {
      LockSupport.unpark(writer);
    }
    return null;
  }

  /** Asks for the node's view of the cluster. The response goes to the router. */
  synchronized void describe(long knownVersion) {
    unsent.add(new Queued(Connection.describe(knownVersion), null, 0));
    LockSupport.unpark(writer);
  }

  /**
   * Ends each copy for which the check gives a reason. Returns since when the node has owed a
   * response and sent nothing, or 0.
   */
  synchronized long review(Function<Copy, Reason> check) {
    long silentSince = dueSince;
    for (var copies = inFlight.values().iterator(); copies.hasNext(); ) {
      Copy copy = copies.next();
      long since = Math.max(copy.due, lastHeard);
      silentSince = silentSince == 0 ? since : Math.min(silentSince, since);
      Reason lost = check.apply(copy);
      if (lost != null) {
        copies.remove();
        background.execute(() -> copy.receiver.onLost(lost));
      }
    }
    return silentSince;
  }

  synchronized long heardAt() {
    return lastHeard;
  }

  synchronized boolean hasCalls() {
    return !inFlight.isEmpty();
  }

  synchronized void close() {
    connection.close();
    isClosed = true;
    LockSupport.unpark(writer);
    review(copy -> Reason.INTERRUPTED);
  }

  /** Passes each response to the router and then to its call, until the connection fails. */
  void run(Runnable onBytes, Consumer<CallResponse> learn) throws IOException {
    connection.onBytes =
        () -> {
          synchronized (this) {
            lastHeard = Time.now();
            dueSince = 0;
          }
          onBytes.run();
        };
    writer.start();
    while (true) {
      var response = CallResponse.parseFrom(connection.read());
      if (response.hasHasSpareCapacity()) {
        confirmer.hasSpareCapacity = response.getHasSpareCapacity();
      }
      learn.accept(response);
      Copy copy;
      synchronized (this) {
        copy = inFlight.remove(response.getCorrelationId());
      }
      if (copy != null) {
        copy.receiver.onResponse(response);
      }
    }
  }

  /** Sends all the calls that are ready together, and never waits for more. */
  private void write() {
    List<Queued> sending = new ArrayList<>();
    try {
      connection.out.write(Connection.PIPELINE);
      while (true) {
        synchronized (this) {
          if (isClosed) {
            return;
          }
          List<Queued> spare = sending;
          sending = unsent;
          unsent = spare;
          unsentBytes = 0;
        }
        if (sending.isEmpty()) {
          LockSupport.park(this);
          continue;
        }
        for (Queued message : sending) {
          connection.out.write(message.frameAt(Time.now()));
        }
        connection.out.flush();
        sending.clear();
      }
    } catch (IOException e) {
      close();
    }
  }
}
