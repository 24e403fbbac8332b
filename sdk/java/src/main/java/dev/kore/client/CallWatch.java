package dev.kore.client;

import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells a processor whether Kore left a call unanswered while its handler ran.
 *
 * <p>A handler that puts its own timeout on a call fails with an error that says nothing of Kore.
 * An unfinished call alone shows no outage, because a handler may always fail in the middle of one.
 * So such a call is judged by its answer, which must be to its first copy, and prompt.
 */
final class CallWatch {
  static final CallWatch[] NONE = {};

  private static final long PROMPT = 500 * Time.MS;
  private static final long CHECK_PERIOD_MS = 5;

  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile boolean isClosed;

  /** Covers all the calls that the client starts meanwhile, from any thread. */
  <T> T during(Collection<CallWatch> openWatches, Callable<T> work) throws Exception {
    openWatches.add(this);
    try {
      return work.call();
    } finally {
      isClosed = true;
      openWatches.remove(this);
    }
  }

  void noteCall() {
    unanswered.incrementAndGet();
  }

  void noteAnswer(long began, int copies, boolean isAbandoned) {
    if (!isClosed && !isAbandoned || copies <= 1 && Time.now() - began < PROMPT) {
      unanswered.decrementAndGet();
    }
  }

  /** Waits for the answers that may still be prompt. */
  boolean hasSeenOutage() throws InterruptedException {
    long deadline = Time.now() + PROMPT;
    while (unanswered.get() > 0 && Time.now() < deadline) {
      Thread.sleep(CHECK_PERIOD_MS);
    }
    return unanswered.get() > 0;
  }
}
