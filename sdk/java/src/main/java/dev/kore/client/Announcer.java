package dev.kore.client;

import dev.kore.proto.v1.Crashes;
import dev.kore.proto.v1.HandlerCall;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;

/**
 * Calls a handler, and tells the group's coordinator so that it can count a crash.
 *
 * <p>A crash makes a partition change its owner, and the next owner meets the same events first. So
 * a member announces calls only until it has committed events in each of their partitions.
 */
final class Announcer {
  /** The failure of events that the handler was not given, because of earlier crashes. */
  static final class CrashedException extends Exception {
    private static final long serialVersionUID = 1;

    final int count;

    CrashedException(int count) {
      super("the handler crashed " + count + " times", null, false, false);
      this.count = count;
    }
  }

  /**
   * @param isSuspect whether the events were in a call that crashed
   */
  record Handled(Batch batch, boolean isSuspect) {}

  /**
   * How long a process must stay alive before an event's last attempt. One that is being killed
   * again and again then dies in this wait, and not in the handler.
   */
  private static final long LAST_ATTEMPT_DELAY_MS = 10_000;

  private final GroupConsumer consumer;
  private final int crashesMax;

  /** The member ID under which a call was announced, until the coordinator has heard of its end. */
  private String caller;

  Announcer(GroupConsumer consumer, RetryPolicy policy) {
    this.consumer = consumer;
    // One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
    crashesMax = Math.min(Math.max(policy.attempts(), 3), 100);
  }

  Handled handle(List<StreamRecord> records, Handler handler) throws Exception {
    var owned = consumer.owned.partitions;
    Lock turn = null;
    try {
      Crashes crashes = Crashes.getDefaultInstance();
      if (!records.stream().allMatch(it -> owned.get(it.partition()).isPastCrashes)) {
        caller = consumer.member();
        crashes = announce(records, false);
      }
      if (crashes.getCount() >= crashesMax || crashes.getIsSuspect() && records.size() > 1) {
        caller = null;
        throw new CrashedException(crashes.getCount());
      }
      if (crashes.getCount() + 1 == crashesMax) {
        Thread.sleep(LAST_ATTEMPT_DELAY_MS);
      }
      turn = Turns.take(crashes.getCount() > 0);
      // Without this, a further crash does not count.
      if (crashes.getCount() > 0 && turn != null) {
        announce(records, true);
      }
      // The handler gets copies, so that its changes reach no retry and no dead letter.
      List<StreamRecord> copies = new ArrayList<>(records);
      copies.replaceAll(StreamRecord::copy);
      return new Handled(handler.handle(copies), crashes.getIsSuspect());
    } catch (Error crash) {
      caller = null;
      Turns.noteCrash();
      throw crash;
    } finally {
      try {
        end();
      } finally {
        if (turn != null) {
          turn.unlock();
        }
      }
    }
  }

  /** Says that the last call has not crashed, unless the coordinator has heard so. */
  void end() {
    if (caller == null) {
      return;
    }
    // An interrupt is the usual way to end a processor, and is no crash.
    boolean wasInterrupted = Thread.interrupted();
    try {
      announce(List.of(), false);
      caller = null;
    } catch (KoreException ignored) {
      // It is sent again after the next poll.
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Says that the handler is about to get these events or, with none, that it has returned. */
  private Crashes announce(List<StreamRecord> records, boolean isExclusive) {
    var ranges = new TreeMap<Integer, HandlerCall.Range.Builder>();
    for (StreamRecord it : records) {
      ranges
          .computeIfAbsent(
              it.partition(),
              partition ->
                  HandlerCall.Range.newBuilder().setPartition(partition).setFirst(it.offset()))
          .setLast(it.offset());
    }
    var call = HandlerCall.newBuilder().setMember(caller).setIsExclusive(isExclusive);
    ranges.values().forEach(call::addEvents);
    return consumer.announce(call);
  }
}
