package dev.kore.client;

import java.util.Arrays;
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

  /** The watch of the handler that runs on this thread, or that started it. */
  private static final ThreadLocal<CallWatch> OWN = new InheritableThreadLocal<>();

  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile boolean isClosed;

  /** Returns the watches of a call that this thread starts, on a client with these open watches. */
  static CallWatch[] ofCall(Collection<CallWatch> openWatches) {
    CallWatch[] watches = openWatches.toArray(NONE);
    CallWatch own = OWN.get();
    if (own != null && !own.isClosed && !Arrays.asList(watches).contains(own)) {
      watches = Arrays.copyOf(watches, watches.length + 1);
      watches[watches.length - 1] = own;
    }
    return watches;
  }

  /**
   * Covers the work's own calls on any client, and all the calls that the processor's client starts
   * meanwhile, because the work may wait for another thread's.
   */
  <T> T during(Collection<CallWatch> openWatches, Callable<T> work) throws Exception {
    CallWatch outer = OWN.get();
    OWN.set(this);
    openWatches.add(this);
    try {
      return work.call();
    } finally {
      isClosed = true;
      openWatches.remove(this);
      OWN.set(outer);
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
