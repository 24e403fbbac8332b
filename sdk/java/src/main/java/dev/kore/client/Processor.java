package dev.kore.client;

import dev.kore.proto.v1.EventRetry;
import dev.kore.proto.v1.PartitionCommit;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Commits each event's offset together with either its effects or its dead letter. Only the handler
 * makes a dead letter: nothing here can tell a bad event from an outage.
 */
final class Processor {
  private static final int ERROR_CHARACTERS_MAX = 1000;
  private static final int REPORTED_CHARACTERS_MAX = 256;

  /** The refusals that one event or attempt can cause. Every event would meet any other. */
  private static final Set<Reason> OF_AN_ATTEMPT =
      Set.of(
          Reason.TOO_LARGE,
          Reason.MALFORMED,
          Reason.UNKNOWN_PARTITION,
          Reason.ID_REUSED,
          Reason.SNAPSHOT_EXPIRED,
          Reason.TOO_OLD);

  /** The group's offsets or owners are not as this member knew them. */
  static final Set<Reason> OVERTAKEN =
      Set.of(Reason.FENCED, Reason.UNKNOWN_MEMBER, Reason.OFFSET_MOVED);

  /**
   * @param retryAt when its paused partition resumes, or 0 once it has
   */
  private record Failed(long offset, int attempts, Exception error, long retryAt) {}

  private final GroupConsumer consumer;
  private final GroupConfig config;
  private final RetryPolicy policy;
  private final Handler handler;
  private final Runnable keepDeadLetters;

  /** The last event that failed in each partition. */
  private final Map<Integer, Failed> failed = new HashMap<>();

  Processor(
      GroupConsumer consumer,
      GroupConfig config,
      RetryPolicy policy,
      Handler handler,
      Runnable keepDeadLetters) {
    this.consumer = consumer;
    this.config = config;
    this.policy = policy;
    this.handler = handler;
    this.keepDeadLetters = keepDeadLetters;
  }

  void run() throws InterruptedException {
    for (int interruptions = 0; ; ) {
      try {
        List<StreamRecord> records = poll();
        reportRetries();
        process(records);
        // Compaction has removed the events of any offsets that remain.
        consumer.commit(new Batch());
        interruptions = 0;
      } catch (KoreException e) {
        Threads.checkInterrupt();
        if (!e.isRetryable() && e.reason() != Reason.TOO_OLD && !OVERTAKEN.contains(e.reason())) {
          throw e;
        }
        warn("Events of " + config.group + " will be read again: " + e.getMessage());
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
        entry.setValue(new Failed(it.offset, it.attempts, it.error, 0));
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
    // Without a committed offset, the next owner would not notice if retention took these events.
    List<PartitionCommit> starts = consumer.owned.starts();
    if (!starts.isEmpty()) {
      commit(new Batch(), starts);
    }
    // An event that has failed before is the first of its partition, and is tried first, by itself.
    var runs = new ArrayDeque<List<StreamRecord>>();
    var rest = new ArrayList<StreamRecord>();
    var seen = new HashSet<Integer>();
    for (StreamRecord it : records) {
      Failed last = failed.get(it.partition());
      if (seen.add(it.partition()) && last != null && last.offset == it.offset()) {
        runs.add(List.of(it.retried(last.attempts + 1, last.error)));
      } else {
        rest.add(it);
      }
    }
    runs.add(rest);
    var held = new HashSet<Integer>();
    while (!runs.isEmpty()) {
      List<StreamRecord> run =
          runs.pop().stream().filter(it -> !held.contains(it.partition())).toList();
      Exception failure = run.isEmpty() ? null : attempt(run);
      if (failure != null && run.size() > 1) {
        runs.push(run.subList(run.size() / 2, run.size()));
        runs.push(run.subList(0, run.size() / 2));
      } else if (failure != null) {
        scheduleRetry(run.get(0), failure);
        held.add(run.get(0).partition());
      }
      reportRetries();
    }
  }

  /** Commits the events' effects, or the dead letter of a single one, or else returns why not. */
  private Exception attempt(List<StreamRecord> records) throws InterruptedException {
    // The handler gets copies, so that its changes reach no retry and no dead letter.
    var copies = new ArrayList<>(records);
    copies.replaceAll(StreamRecord::copy);
    Batch batch;
    Exception declared = null;
    try {
      batch = Objects.requireNonNull(handler.handle(copies), "a handler must return a batch");
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throwIfFatal(e);
      if (records.size() > 1 || !(e instanceof Handler.DeadLetterException)) {
        return e;
      }
      declared = e;
      batch = new Batch().append(policy.deadLetters(), deadLetter(records.get(0), e));
    }
    // A fenced attempt would use the ID up, and fail every later one.
    if (batch.message().hasId()) {
      throw NotAttemptedException.invalid(
          Reason.MALFORMED, "a handler's batch must have no request ID");
    }
    try {
      if (declared != null) {
        // The stream may have been created again since the join.
        keepDeadLetters.run();
      }
      commit(batch, consumer.owned.commitsFor(records));
    } catch (KoreException e) {
      if (OVERTAKEN.contains(e.reason())) {
        throw e;
      }
      throwIfFatal(e);
      // A batch of unknown outcome may have committed, so each retry rereads the offset.
      return e;
    }
    if (declared != null) {
      warn(records.get(0), "made a dead letter", declared);
    }
    return null;
  }

  private void commit(Batch batch, Collection<PartitionCommit> commits) {
    consumer.commit(batch, commits);
    consumer.owned.markPartlyCommitted(commits);
  }

  private void scheduleRetry(StreamRecord record, Exception cause) {
    warn(record, "failed", cause);
    long retryAt = Time.now() + policy.pauseAfter(record.attempt());
    failed.put(record.partition(), new Failed(record.offset(), record.attempt(), cause, retryAt));
    consumer.owned.rewind(record.partition());
    consumer.pause(List.of(record.partition()));
  }

  /** Forgets the events that have committed or moved, and has the heartbeats report the rest. */
  private void reportRetries() {
    var retries = new HashMap<Integer, EventRetry>();
    failed.forEach(
        (partition, it) -> {
          if (consumer.owned.awaits(partition, it.offset)) {
            var retry = EventRetry.newBuilder().setOffset(it.offset).setAttempts(it.attempts);
            retry.setError(describe(it.error, REPORTED_CHARACTERS_MAX));
            retries.put(partition, retry.build());
          }
        });
    failed.entrySet().removeIf(it -> it.getValue().retryAt == 0 && !retries.containsKey(it.getKey()));
    consumer.session.retries = retries;
  }

  /** It has the format that {@code kore stream replay} reads. */
  private Event deadLetter(StreamRecord record, Exception cause) {
    Event event = record.event();
    var headers = new ArrayList<>(event.headers());
    headers.add(Event.Header.of("kore.dead.stream", config.stream));
    headers.add(Event.Header.of("kore.dead.partition", Integer.toString(record.partition())));
    headers.add(Event.Header.of("kore.dead.offset", Long.toString(record.offset())));
    headers.add(Event.Header.of("kore.dead.group", config.group));
    headers.add(Event.Header.of("kore.dead.attempts", Integer.toString(record.attempt())));
    headers.add(Event.Header.of("kore.dead.error", describe(cause, ERROR_CHARACTERS_MAX)));
    return new Event(event.key(), event.value(), headers, event.created());
  }

  /** Returns the start of the error's message, with no unpaired surrogate. */
  private static String describe(Exception error, int charactersMax) {
    boolean isDeclared = error instanceof Handler.DeadLetterException && error.getMessage() != null;
    String text = isDeclared ? error.getMessage() : error.toString();
    text = text.substring(0, Math.min(text.length(), charactersMax));
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }

  /** Throws an interrupt, or a failure that every event would meet at every attempt. */
  private static void throwIfFatal(Throwable failure) throws InterruptedException {
    Threads.checkInterrupt();
    while (failure instanceof CompletionException || failure instanceof ExecutionException) {
      failure = failure.getCause();
    }
    if (failure instanceof KoreException e && isFatal(e)) {
      throw e;
    }
  }

  static boolean isFatal(KoreException e) {
    return e instanceof AbortedException
        ? e.reason() == Reason.DROPPED
        : !e.isRetryable() && !OF_AN_ATTEMPT.contains(e.reason());
  }

  private void warn(StreamRecord record, String what, Exception cause) {
    warn(
        "Attempt %d at %s %d@%d %s: %s"
            .formatted(
                record.attempt(), config.stream, record.partition(), record.offset(), what, cause));
  }

  private static void warn(String message) {
    GroupConfig.LOG.log(System.Logger.Level.WARNING, message);
  }
}
