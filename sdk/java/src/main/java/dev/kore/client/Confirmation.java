package dev.kore.client;

import dev.kore.proto.v1.CallResponse;
import dev.kore.proto.v1.TermReport;
import dev.kore.proto.v1.UnconfirmedRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The questions that go with one copy of a get, so that it takes one round trip.
 *
 * <p>The client asks followers for their terms as it asks the leader for the row, and counts the
 * quorum itself, by the rule of {@code UnconfirmedRead} in {@code call.proto}. Only {@link
 * #isConfirmed} and the questions' timing concern safety: they are sent after the get began, for it
 * alone.
 */
final class Confirmation implements Pipeline.Receiver {
  /** After the leader responds, the followers get twice as long as it took, within these bounds. */
  private static final long GRACE_MIN = 2 * Time.MS;

  private static final long GRACE_MAX = 100 * Time.MS;

  /** What a client knows of one connection's use for gets in one round trip. */
  static final class Confirmer {
    /**
     * A follower that has failed to confirm a get is not asked for this long. It doubles with each
     * consecutive failure, up to half a minute.
     */
    private static final long EXCLUSION_MIN = 125 * Time.MS;

    private static final int DOUBLINGS_MAX = 8;

    volatile boolean hasSpareCapacity;
    private volatile long excludedUntil;
    private int failures;

    boolean mayAsk(long now) {
      return hasSpareCapacity && now >= excludedUntil;
    }

    synchronized void note(boolean hasConfirmed, long now) {
      if (hasConfirmed) {
        failures = 0;
      } else if (now >= excludedUntil) {
        // One stall fails many gets, and must count only once.
        excludedUntil = now + (EXCLUSION_MIN << Math.min(failures++, DOUBLINGS_MAX));
      }
    }
  }

  private final Router router;
  private final List<Pipeline> asked;
  private final long sent;

  private final List<TermReport> reports = new ArrayList<>();
  private int unanswered;
  private UnconfirmedRead read;

  /** It is set from the leader's response until the verdict. */
  private Consumer<Boolean> then;

  private Confirmation(Router router, List<Pipeline> asked, long sent) {
    this.router = router;
    this.asked = asked;
    this.sent = sent;
    this.unanswered = asked.size();
  }

  /**
   * Asks as many followers as a quorum needs, or returns null. If it lacks some, it connects for
   * the next get.
   */
  static Confirmation begin(Router router, Node leader, int group, long now, long deadline) {
    List<Integer> replicas = router.map.replicas(group);
    int needed = replicas.size() / 2;
    int first = ThreadLocalRandom.current().nextInt(replicas.size() + 1);
    var asked = new ArrayList<Pipeline>(needed);
    Node unconnected = null;
    for (int i = 0; i < replicas.size() && asked.size() < needed; i++) {
      Node node = router.nodes.get(replicas.get((first + i) % replicas.size()));
      if (node == null || node == leader || node.isSuspect) {
        continue;
      }
      Pipeline pipeline = node.pipeline;
      if (pipeline == null) {
        unconnected = node;
      } else if (pipeline.confirmer.mayAsk(now)) {
        asked.add(pipeline);
      }
    }
    if (asked.size() < needed && unconnected != null) {
      router.refresh(unconnected);
    }
    if (asked.size() < needed || needed == 0) {
      return null;
    }
    var confirmation = new Confirmation(router, asked, now);
    var copy = new Pipeline.Copy(confirmation, ClusterMap.NO_GROUP, now, deadline);
    for (Pipeline pipeline : asked) {
      var question = dev.kore.proto.v1.Call.newBuilder().setTermOfPartition(group);
      if (pipeline.send(copy, now, question) != null) {
        return null;
      }
    }
    return confirmation;
  }

  /** Waits for the followers, and then tells {@code then} whether the leader's row may be used. */
  void confirm(UnconfirmedRead read, Consumer<Boolean> then) {
    boolean mustWait;
    synchronized (this) {
      this.read = read;
      this.then = then;
      mustWait = unanswered > 0;
    }
    if (mustWait) {
      router.after(Math.min(Math.max(2 * (Time.now() - sent), GRACE_MIN), GRACE_MAX), this::decide);
    } else {
      decide();
    }
  }

  @Override
  public void onResponse(CallResponse response) {
    boolean isLast;
    synchronized (this) {
      if (response.hasTerm()) {
        reports.add(response.getTerm());
      }
      isLast = --unanswered == 0;
    }
    if (isLast) {
      decide();
    }
  }

  @Override
  public void onLost(Reason reason) {
    onResponse(CallResponse.getDefaultInstance());
  }

  private void decide() {
    Consumer<Boolean> waiting;
    boolean hasConfirmed;
    synchronized (this) {
      if (then == null) {
        return;
      }
      waiting = then;
      then = null;
      hasConfirmed = isConfirmed();
    }
    long now = Time.now();
    asked.forEach(it -> it.confirmer.note(hasConfirmed, now));
    waiting.accept(hasConfirmed);
  }

  /** Returns whether the leader and the reports make a quorum. */
  private boolean isConfirmed() {
    return read.hasRead()
        && hasMajority(read.getVotersList())
        && (read.getOutgoingCount() == 0 || hasMajority(read.getOutgoingList()));
  }

  private boolean hasMajority(List<Integer> voters) {
    return voters.stream().filter(this::agrees).count() > voters.size() / 2;
  }

  private boolean agrees(int voter) {
    TermReport leader = read.getLeader();
    for (TermReport it : reports) {
      if (it.getNode() == voter
          && Long.compareUnsigned(it.getTerm(), leader.getTerm()) <= 0
          && isSameIncarnation(it, leader, voter)
          && isSameIncarnation(it, leader, leader.getNode())) {
        return true;
      }
    }
    return voter == leader.getNode();
  }

  private static boolean isSameIncarnation(TermReport a, TermReport b, int node) {
    for (var ours : a.getIncarnationsList()) {
      for (var theirs : b.getIncarnationsList()) {
        if (ours.getNode() == node && theirs.getNode() == node) {
          return ours.getIncarnation() == theirs.getIncarnation();
        }
      }
    }
    return false;
  }
}
