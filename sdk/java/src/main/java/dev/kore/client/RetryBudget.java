package dev.kore.client;

import java.util.concurrent.atomic.AtomicInteger;

/** Limits retries to a tenth of all calls, after a burst of 50. */
final class RetryBudget {
  private static final int CALLS_PER_RETRY = 10;
  private static final int DEBT_MAX = 500;

  private final AtomicInteger debt = new AtomicInteger();

  void earn() {
    if (debt.get() > 0) {
      debt.updateAndGet(it -> Math.max(it - 1, 0));
    }
  }

  boolean spend() {
    int before =
        debt.getAndUpdate(it -> it + CALLS_PER_RETRY > DEBT_MAX ? it : it + CALLS_PER_RETRY);
    return before + CALLS_PER_RETRY <= DEBT_MAX;
  }
}
