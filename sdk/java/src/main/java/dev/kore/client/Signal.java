package dev.kore.client;

import java.util.concurrent.TimeUnit;

/**
 * Wakes the one thread that waits for any of several things. A signal is kept until that thread
 * next waits.
 */
final class Signal {
  private boolean isRaised;

  synchronized void raise() {
    if (!isRaised) {
      isRaised = true;
      notifyAll();
    }
  }

  /** Returns false if the deadline passed first. */
  synchronized boolean await(long deadline) throws InterruptedException {
    while (!isRaised) {
      long left = deadline - Time.now();
      if (left <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    isRaised = false;
    return true;
  }
}
