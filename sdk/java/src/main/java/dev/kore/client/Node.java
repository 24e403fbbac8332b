package dev.kore.client;

/**
 * The client's view of one member. The router's lock guards every write, and the reads of what is
 * not volatile.
 */
final class Node {
  final int id;

  /** Set from when the node goes silent or its connection fails, until it responds. */
  volatile boolean isSuspect;

  /** When a search for a detour may next begin. It is 0 once the node has answered. */
  long searchDue;

  volatile Pipeline pipeline;

  /** Set from the start of a dial, so that closing the client can end it. */
  Connection connection;

  /** It is 0 unless a dial is under way. */
  long dialingSince;

  /** It is 0 unless a refresh is under way. */
  long refreshingSince;

  long lastAsked;

  Node(int id) {
    this.id = id;
  }

  void disconnect() {
    if (connection != null) {
      connection.close();
    }
  }
}
