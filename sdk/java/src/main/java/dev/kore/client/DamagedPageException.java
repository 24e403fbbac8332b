package dev.kore.client;

/** A node sent events that do not match their checksum or their offsets. None has been skipped. */
public final class DamagedPageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedPageException(int partition, long offset, String what) {
    super("partition " + partition + ", the page at offset " + offset + ": " + what);
  }
}
