package dev.kore.client;

import dev.kore.proto.v1.PartitionCommit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Commits each event's offset together with either its effects or its dead letter. */
final class Processor {
  private static final int EVENT_BYTES_MAX = 1 << 20;
  private static final int EVENT_HEADERS_MAX = 4096;
  private static final int ERROR_CHARACTERS_MAX = 1000;

  /** The refusals that one event can cause. Every event would meet any other. */
  private static final Set<Reason> OF_AN_EVENT =
      Set.of(Reason.TOO_LARGE, Reason.MALFORMED, Reason.UNKNOWN_PARTITION, Reason.ID_REUSED);

  /**
   * @param retryAt when its paused partition resumes, or 0 once it has
   */
  private record Failed(long offset, int attempts, long retryAt) {}

  private final Router router;
  private final GroupConsumer consumer;
  private final GroupConfig config;
  private final RetryPolicy policy;
  private final Handler handler;
  private final Announcer announcer;

  /** The last event that failed in each partition. */
  private final Map<Integer, Failed> failed = new HashMap<>();

  Processor(
      Router router,
      GroupConsumer consumer,
      GroupConfig config,
      RetryPolicy policy,
      Handler handler) {
    this.router = router;
    this.consumer = consumer;
    this.config = config;
    this.policy = policy;
    this.handler = handler;
    announcer = new Announcer(consumer, policy);
  }

  void run() throws InterruptedException {
    for (int interruptions = 0; ; ) {
      try {
        List<StreamRecord> records = poll();
        // The last call may have ended in an outage.
        announcer.end();
        process(records);
        // Compaction has removed the events of any offsets that remain.
        consumer.commit(new Batch());
        interruptions = 0;
      } catch (KoreException | Handler.TemporaryException e) {
        Threads.checkInterrupt();
        if (!isTransient(e)) {
          throw e;
        }
        warn("Events of " + config.group + " will be processed again: " + e.getMessage());
        consumer.rewind();
        TimeUnit.NANOSECONDS.sleep(
            Math.min(
                10 * Time.MS << Math.min(interruptions++, 9), Time.nanos(policy.backoffMax())));
      }
    }
  }

  /** Resumes the partitions that are due for a retry. It returns no events when the next is due. */
  private List<StreamRecord> poll() throws InterruptedException {
    long now = Time.now();
    long wait = 1000 * Time.MS;
    var due = new ArrayList<Integer>();
    for (var entry : failed.entrySet()) {
      Failed it = entry.getValue();
      if (it.retryAt > now) {
        wait = Math.min(wait, it.retryAt - now);
      } else if (it.retryAt != 0) {
        due.add(entry.getKey());
        entry.setValue(new Failed(it.offset, it.attempts, 0));
      }
    }
    consumer.resume(due);
    return consumer.poll(Duration.ofNanos(wait));
  }

  /**
   * Commits the events of one poll, in as many batches as it takes. After an exception, some may be
   * left uncommitted.
   */
  private void process(List<StreamRecord> records) throws InterruptedException {
    // An event that has failed before is the first of its partition, and is tried first, by itself.
    var runs = new ArrayDeque<List<StreamRecord>>();
    var rest = new ArrayList<StreamRecord>();
    var seen = new HashSet<Integer>();
    for (StreamRecord it : records) {
      if (seen.add(it.partition()) && attemptsAt(it) > 0) {
        runs.add(List.of(it));
      } else {
        rest.add(it);
      }
    }
    runs.add(rest);
    var held = new HashSet<Integer>();
    while (!runs.isEmpty()) {
      List<StreamRecord> run =
          runs.pop().stream().filter(it -> !held.contains(it.partition())).toList();
      boolean hasId = false;
      var watch = new CallWatch();
      try {
        if (!run.isEmpty()) {
          Announcer.Handled handled =
              announcer.handle(run, it -> watch.during(router.watches, () -> handler.handle(it)));
          // A fenced attempt would use the ID up, and fail every later one.
          hasId = handled.batch().message().hasId();
          if (hasId) {
            throw NotAttemptedException.invalid(
                Reason.MALFORMED, "a handler's batch must have no request ID");
          }
          commit(run, handled.batch());
          for (StreamRecord it : run) {
            consumer.owned.partitions.get(it.partition()).isPastCrashes = !handled.isSuspect();
          }
        }
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        Threads.checkInterrupt();
        boolean isOutermost = true;
        for (Throwable it : causes(e)) {
          if (it instanceof RuntimeException cause
              && (hasId || isTransient(cause) || isOutermost && isFatal(cause))) {
            throw cause;
          }
          isOutermost &= it instanceof CompletionException || it instanceof ExecutionException;
        }
        if (!(e instanceof Handler.DeadLetterException) && watch.hasSeenOutage()) {
          throw new Handler.TemporaryException("Kore left a call unanswered: " + e, e);
        }
        if (run.size() > 1) {
          runs.push(run.subList(run.size() / 2, run.size()));
          runs.push(run.subList(0, run.size() / 2));
        } else if (countAttempt(run.get(0), e)) {
          held.add(run.get(0).partition());
        }
      }
    }
  }

  private void commit(List<StreamRecord> records, Batch batch) {
    Collection<PartitionCommit> commits = consumer.owned.commitsFor(records);
    consumer.commit(batch, commits);
    consumer.owned.markPartlyCommitted(commits);
  }

  private int attemptsAt(StreamRecord record) {
    Failed last = failed.get(record.partition());
    return last != null && last.offset == record.offset() ? last.attempts : 0;
  }

  /** Either commits the event's dead letter, or holds its partition and returns true. */
  private boolean countAttempt(StreamRecord record, Exception cause) {
    int attempts = attemptsAt(record) + 1;
    boolean isDead = attempts >= policy.attempts() || cause instanceof Handler.DeadLetterException;
    if (cause instanceof Announcer.CrashedException crashed) {
      attempts = crashed.count;
      isDead = true;
    }
    failed.put(
        record.partition(),
        new Failed(
            record.offset(), attempts, isDead ? 0 : Time.now() + policy.pauseAfter(attempts)));
    warn(
        "Attempt %d at %s %d@%d failed%s: %s"
            .formatted(
                attempts,
                config.stream,
                record.partition(),
                record.offset(),
                isDead ? ", so it is a dead letter" : "",
                cause));
    if (isDead) {
      commit(
          List.of(record),
          new Batch().append(policy.deadLetters(), deadLetter(record, attempts, cause)));
    } else {
      consumer.owned.rewind(record.partition());
      consumer.pause(List.of(record.partition()));
    }
    return !isDead;
  }

  /** It has the format that {@code kore stream replay} reads. */
  private Event deadLetter(StreamRecord record, int attempts, Exception cause) {
    String error =
        cause instanceof Handler.DeadLetterException && cause.getMessage() != null
            ? cause.getMessage()
            : cause.toString();
    var own =
        List.of(
            Event.Header.of("kore.dead.stream", config.stream),
            Event.Header.of("kore.dead.partition", Integer.toString(record.partition())),
            Event.Header.of("kore.dead.offset", Long.toString(record.offset())),
            Event.Header.of("kore.dead.group", config.group),
            Event.Header.of("kore.dead.attempts", Integer.toString(attempts)),
            Event.Header.of(
                "kore.dead.error",
                error.substring(0, Math.min(error.length(), ERROR_CHARACTERS_MAX))));
    Event event = record.event();
    var headers = new ArrayList<>(event.headers());
    headers.addAll(own);
    int bytes = size(event.key()) + size(event.value());
    for (Event.Header header : headers) {
      bytes += size(Bytes.of(header.name())) + size(header.value());
    }
    if (bytes > EVENT_BYTES_MAX || headers.size() > EVENT_HEADERS_MAX) {
      return new Event(null, null, own, null)
          .withHeader("kore.dead.omitted", "")
          .withHeader("kore.dead.time", Long.toString(record.time().toEpochMilli()));
    }
    return new Event(event.key(), event.value(), headers, event.created());
  }

  private static int size(byte[] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** The failure and all that it wraps, except what the handler has declared a dead letter. */
  private static Set<Throwable> causes(Throwable failure) {
    var found = new LinkedHashSet<Throwable>();
    while (failure != null && found.add(failure)) {
      failure = failure instanceof Handler.DeadLetterException ? null : failure.getCause();
    }
    return found;
  }

  private static boolean isTransient(Exception failure) {
    if (failure instanceof KoreException e) {
      return e.isRetryable()
          || e.reason() == Reason.TOO_OLD
          || e.reason() == Reason.SNAPSHOT_EXPIRED
          || e.reason() == Reason.FENCED
          || e.reason() == Reason.UNKNOWN_MEMBER
          || e.reason() == Reason.OFFSET_MOVED;
    }
    return failure instanceof Handler.TemporaryException;
  }

  private static boolean isFatal(Exception failure) {
    return failure instanceof KoreException e
        && (e instanceof AbortedException
            ? e.reason() == Reason.DROPPED
            : !OF_AN_EVENT.contains(e.reason()));
  }

  private static void warn(String message) {
    GroupConfig.LOG.log(System.Logger.Level.WARNING, message);
  }
}
