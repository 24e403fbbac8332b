package dev.kore.client;

/** The library's threads are daemons, so that an open client does not keep a process alive. */
final class Threads {
  private Threads() {}

  static Thread create(String name, Runnable task) {
    var thread = new Thread(task, "kore-" + name);
    thread.setDaemon(true);
    return thread;
  }

  static void checkInterrupt() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }

  static Thread start(String name, Runnable task) {
    Thread thread = create(name, task);
    thread.start();
    return thread;
  }
}
