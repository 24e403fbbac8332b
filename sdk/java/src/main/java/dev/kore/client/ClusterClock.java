package dev.kore.client;

import java.util.function.LongSupplier;

/**
 * Estimates cluster time, by which the cluster ages a request ID. The wall clock counts too,
 * because the monotonic clock stops while a machine is suspended, until the cluster has said that
 * it is fast.
 */
final class ClusterClock {
  /**
   * A report that took longer may be stale, and would make the wall clock seem further ahead than
   * it is.
   */
  private static final long TIMELY = 1000 * Time.MS;

  private record Reading(long clusterMs, long at) {}

  volatile LongSupplier wall = System::currentTimeMillis;
  private volatile Reading reading;
  private volatile boolean isWallFast;
  private volatile long wallLeadMs;
  private volatile long lastTimely;

  void observe(long clusterMs, long askedAt) {
    long now = Time.now();
    reading = new Reading(clusterMs, now);
    if (now - askedAt <= TIMELY) {
      if (isWallFast) {
        wallLeadMs = Math.max(wall.getAsLong() - clusterMs, 0);
      }
      lastTimely = now;
    }
  }

  void distrustWall() {
    isWallFast = true;
  }

  boolean hasReadingSince(long time) {
    return lastTimely > time;
  }

  long idTimeMs() {
    long wallMs = wall.getAsLong();
    Reading last = reading;
    return last == null
        ? wallMs
        : Math.max(wallMs - wallLeadMs, last.clusterMs + (Time.now() - last.at) / Time.MS);
  }
}
