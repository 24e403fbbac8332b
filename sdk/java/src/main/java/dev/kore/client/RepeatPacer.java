package dev.kore.client;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Paces the calls that an application repeats because they have just failed. Otherwise callers with
 * short timeouts turn an outage's backlog into an overload that never ends.
 *
 * <ul>
 *   <li>A repeat costs a turn, which comes back if it is served. Prompt responses earn more turns.
 *   <li>A repeat that gets no turn waits, unsent, until its deadline. No other call waits here.
 * </ul>
 */
final class RepeatPacer {
  /** The digest of a request that is never paced. */
  static final long NO_DIGEST = 0;

  /** How many prompt responses earn one turn. */
  private static final int TURN = 4;

  /** The most that is saved up before anything fails. */
  private static final int CREDIT_MAX = 4 * TURN;

  /** After this long without a turn, the next one needs no credit. */
  private static final long PROBE_GAP = 100 * Time.MS;

  /** A response is prompt if it takes no more than this part of its call's timeout. */
  private static final int PROMPT_DIVISOR = 4;

  private static final long MEMORY = 1000 * Time.MS;
  private static final int FAILURES_MAX = 1 << 16;

  /** Those of one request that have yet to be repeated. */
  private record Failures(int count, long last) {}

  private final Router router;
  private final Map<Long, Failures> failures = new HashMap<>();

  /** In order of arrival. The newest has the most time left, and so gets the next turn. */
  private final TreeMap<Long, Consumer<Boolean>> waiting = new TreeMap<>();

  /** Spares calls the lock while nothing has failed lately. */
  private volatile boolean isActive;

  private long lastFailure;
  private long forgetAt;
  private int credit = CREDIT_MAX;
  private long nextProbe;
  private long arrivals;

  RepeatPacer(Router router) {
    this.router = router;
  }

  synchronized void noteFailure(long digest) {
    if (digest != NO_DIGEST && failures.size() < FAILURES_MAX) {
      isActive = true;
      lastFailure = Time.now();
      Failures earlier = failures.get(digest);
      failures.put(digest, new Failures(earlier == null ? 1 : earlier.count + 1, lastFailure));
    }
  }

  /** Returns whether a new call is a repeat. Each failure has at most one. */
  boolean recognize(long now, Call<?> call) {
    return isActive && takeFailure(now, call.digest());
  }

  private synchronized boolean takeFailure(long now, long digest) {
    if (now >= forgetAt) {
      forgetAt = now + MEMORY;
      failures.values().removeIf(it -> now >= it.last + MEMORY);
      isActive = now < lastFailure + MEMORY || credit < CREDIT_MAX;
    }
    Failures found = failures.remove(digest);
    if (found != null && found.count > 1) {
      failures.put(digest, new Failures(found.count - 1, found.last));
    }
    return found != null;
  }

  void noteServed(boolean isRepeat, long sent, long timeout) {
    if (isRepeat || isActive) {
      earn((isRepeat ? TURN : 0) + (Time.now() - sent <= timeout / PROMPT_DIVISOR ? 1 : 0));
    }
  }

  private synchronized void earn(int earned) {
    // Callers that have just been told of a failure will be back for their turns.
    credit = Math.min(credit + earned, CREDIT_MAX + failures.size() * TURN);
    while (!waiting.isEmpty() && takeTurn()) {
      Consumer<Boolean> next = waiting.pollLastEntry().getValue();
      router.after(0, () -> next.accept(true));
    }
  }

  /** Returns whether a copy of a repeat may be sent now. */
  synchronized boolean takeTurn() {
    long now = Time.now();
    if (credit < TURN && now < nextProbe) {
      return false;
    }
    credit = Math.max(credit - TURN, 0);
    nextProbe = now + PROBE_GAP;
    return true;
  }

  /** Tells {@code next} whether it has got a turn, by the limit or the next probe. */
  synchronized void awaitTurn(long limit, Consumer<Boolean> next) {
    long place = arrivals++;
    waiting.put(place, next);
    router.after(
        Math.min(limit, PROBE_GAP),
        () -> {
          if (leave(place)) {
            next.accept(false);
          }
        });
    // Credit may have come since the caller asked.
    earn(0);
  }

  private synchronized boolean leave(long place) {
    return waiting.remove(place) != null;
  }
}
