package dev.kore.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Gives an event that has crashed a handler the process to itself, so that the crash of another
 * processor is not blamed on it.
 */
final class Turns {
  /** How long a process may take to end after a handler's {@link Error}. */
  private static final long DYING = 10_000 * Time.MS;

  /** Ends the wait for a handler that hangs, or that is waiting for this one. */
  private static final long WAIT_MAX = 60_000 * Time.MS;

  private static final ReadWriteLock HANDLERS = new ReentrantReadWriteLock(true);
  private static volatile long dyingUntil = Time.now();

  private Turns() {}

  /**
   * Waits for a turn, and returns the lock that it then holds, or null if none comes in time. An
   * exclusive one waits until no other handler is running, and none has just crashed.
   */
  static Lock take(boolean isExclusive) throws InterruptedException {
    Lock lock = isExclusive ? HANDLERS.writeLock() : HANDLERS.readLock();
    long deadline = Time.now() + WAIT_MAX;
    for (long left = WAIT_MAX;
        left > 0 && lock.tryLock(left, TimeUnit.NANOSECONDS);
        left = deadline - Time.now()) {
      long wait = dyingUntil - Time.now();
      if (!isExclusive || wait <= 0) {
        return lock;
      }
      lock.unlock();
      TimeUnit.NANOSECONDS.sleep(wait);
    }
    return null;
  }

  static void noteCrash() {
    dyingUntil = Time.now() + DYING;
  }
}
