//! A processor retries an event that fails, until its handler declares it a dead letter.

use std::collections::{BTreeSet, VecDeque};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use kore_client::{
    Add, Attempt, AttemptError, Batch, CommitFailure, ConsumerRecord, DeadLetter, Event,
    EventError, Expect, Fetch, Invalid, Key, Offset, Processor, Retention, RetryPolicy, Start,
    StreamPartition, TryStreamExt, limits,
};
use kore_model::Compaction;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::groups::counting;
use crate::support::{Kore, STREAM, TEST_TIMEOUT, key, soon, until};

const DEAD: &str = "payments.dead";

fn policy(backoff: Duration) -> RetryPolicy {
    RetryPolicy { backoff, backoff_max: Duration::MAX, ..RetryPolicy::new(DEAD) }
}

fn text(event: &Event) -> &str {
    str::from_utf8(event.value.as_deref().unwrap_or_default()).unwrap_or("junk")
}

/// Counts the events, unless one of them says how to fail. It gives up on an event that has failed
/// twice, if that was the event's own fault.
async fn count(events: &[ConsumerRecord], attempt: &Attempt) -> Result<Batch, EventError> {
    if let Some(error) = attempt.last_error.as_ref().filter(|_| attempt.number >= 3) {
        let is_own = match error {
            AttemptError::Handler(why) => why == "it is flaky",
            AttemptError::Commit(it) => matches!(it.failure, CommitFailure::Aborted(_)),
        };
        if is_own {
            return Err(EventError::DeadLetter(error.to_string()));
        }
    }
    events.iter().try_fold(counting(events), |batch, it| match text(&it.record.event) {
        "junk" => Err(EventError::DeadLetter("it is junk".into())),
        "flaky" => Err(EventError::Retry("it is flaky".into())),
        "aborts" => Ok(batch.expect(key("account"), Expect::Present)),
        _ => Ok(batch),
    })
}

impl Kore {
    async fn with_dead_letters(nodes: usize) -> Self {
        let kore = Self::start(nodes).await;
        kore.client.create_stream(DEAD, None, Retention::default()).await.unwrap();
        kore
    }

    async fn append(&self, partition: u32, values: &[&str]) {
        let append = |batch: Batch, value| batch.append(STREAM, self.event_on(partition, value));
        self.client.commit(values.iter().fold(Batch::new(), append)).await.unwrap();
    }

    async fn all_events(&self, stream: &str) -> Vec<ConsumerRecord> {
        let mut total = 0;
        for partition in (0..Self::PARTITIONS).map(StreamPartition) {
            total += self.client.end_offset(stream, partition).await.unwrap().0 as usize;
        }
        let tail = self.client.tail(stream, Start::OLDEST).await.unwrap();
        soon(futures::StreamExt::take(tail, total).try_collect()).await.unwrap()
    }

    async fn dead_letters(&self) -> Vec<DeadLetter> {
        let events = self.all_events(DEAD).await.into_iter();
        let mut letters: Vec<_> =
            events.map(|it| DeadLetter::decode(it.record.event).unwrap()).collect();
        letters.sort_by_key(|letter| (letter.partition, letter.offset));
        letters
    }

    async fn process_up_to(&self, processor: &mut Processor, offsets: u64) {
        while self.positions().await.iter().sum::<u64>() < offsets {
            soon(processor.process(count)).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_failing_event_holds_up_only_its_own_partition_and_does_not_spin() {
    let kore = Kore::with_dead_letters(1).await;
    kore.append(0, &["ok", "aborts", "ok"]).await;
    kore.append(1, &["ok", "ok"]).await;
    let mut processor =
        kore.member().join_processor(policy(Duration::from_secs(3600))).await.unwrap();
    kore.process_up_to(&mut processor, 3).await;
    kore.append(1, &["ok"]).await;
    let mut seen = Vec::new();
    while kore.count().await < 4 {
        let progress = processor.process(count).await.unwrap();
        seen.extend(progress.failures);
    }
    assert_eq!((seen, kore.positions().await), (vec![], vec![1, 3]));
}

#[tokio::test]
async fn an_event_waits_while_the_dead_letter_stream_is_full_and_then_goes_there_once() {
    let kore = Kore::with_dead_letters(1).await;
    kore.run(&format!("stream alter {DEAD} --quota 0")).text();
    until("it is full", async || kore.run("cluster status").stdout.contains("reached its quota"))
        .await;
    kore.append(0, &["junk", "ok"]).await;
    let mut processor = kore.member().join_processor(policy(Duration::ZERO)).await.unwrap();
    until("the processor is held up", async || {
        let progress = processor.process(count).await.unwrap();
        progress.failures.iter().any(|it| !it.is_dead && it.error.contains("quota"))
    })
    .await;
    assert_eq!(kore.positions().await.iter().sum::<u64>(), 0);
    kore.run(&format!("stream alter {DEAD} --quota none")).text();
    kore.process_up_to(&mut processor, 2).await;
    assert_eq!((kore.count().await, kore.dead_letters().await.len()), (1, 1));
}

#[tokio::test]
async fn failing_events_become_dead_letters_and_are_replayed_once() {
    let kore = Kore::with_dead_letters(1).await;
    kore.append(0, &["ok", "aborts", "ok", "junk", "ok"]).await;
    kore.append(1, &["flaky", "ok"]).await;
    let mut huge = kore.event_on(2, "");
    huge.value = Some(vec![0xff; limits::EVENT_BYTES - huge.size()].into());
    kore.client.append(STREAM, huge.clone()).await.unwrap();
    let (backoff, began) = (Duration::from_millis(50), Instant::now());
    let mut processor = kore.member().join_processor(policy(backoff)).await.unwrap();
    kore.process_up_to(&mut processor, 8).await;
    assert!(began.elapsed() >= 3 * backoff);
    assert_eq!(kore.count().await, 4);
    let letters = kore.dead_letters().await;
    let summary =
        Vec::from_iter(letters.iter().map(|it| (it.partition.0, it.offset.0, it.attempts)));
    assert_eq!(summary, [(0, 1, 3), (0, 3, 1), (1, 0, 3), (2, 0, 1)]);
    assert!(letters[0].error.contains("`account` in orders"), "{letters:?}");
    huge.created = Some(kore.replay(2).await[0].time);
    let junk = Event { created: Some(kore.replay(0).await[3].time), ..kore.event_on(0, "junk") };
    assert_eq!((&letters[1].event, &letters[3].event), (&Some(junk), &Some(huge.clone())));

    kore.client.put(key("account"), "opened").await.unwrap();
    let replay = || kore.run("stream replay payments.dead --to payments");
    assert_eq!(replay().text(), "replayed 4 dead letters to payments\n");
    assert_eq!(replay().text(), "replayed 0 dead letters to payments\n");
    let copies = kore.replay(2).await;
    assert_eq!(copies[1].event, huge);
    kore.process_up_to(&mut processor, 12).await;
    assert_eq!((kore.count().await, kore.dead_letters().await.len()), (5, 7));
    kore.run("stream replay payments --to payments.dead").failed(1, &["not a dead letter"]);
}

#[tokio::test]
async fn a_replay_sends_a_large_letter_apart_from_those_before_it() {
    let kore = Kore::with_dead_letters(1).await;
    let sizes = [300_000, limits::EVENT_BYTES, 10];
    for (offset, bytes) in (0..).map(Offset).zip(sizes) {
        let letter = DeadLetter {
            stream: STREAM.into(),
            partition: StreamPartition(0),
            offset,
            group: "ledger".into(),
            attempts: 1,
            error: "it is junk".into(),
            event: Some(Event::new("", vec![0; bytes])),
        };
        let mut batch = Batch::new().append(DEAD, letter.encode());
        // A page has only one large letter, but a poll has a page of each partition.
        batch.events[0].partition = Some(StreamPartition(offset.0 as u32));
        kore.client.commit(batch).await.unwrap();
    }
    // Whether the letters share a poll depends on timing, so it takes several replays.
    for round in 1..=10 {
        let group = format!("replay-{round}").into();
        let replayed = kore.client.replay_dead_letters(group, DEAD.into(), STREAM.into()).await;
        assert_eq!((replayed, kore.end(0).await), (Ok(3), Offset(3 * round)));
    }
}

#[tokio::test]
async fn a_replay_that_is_killed_again_and_again_replays_each_letter_once() {
    const REPLAY: &str = "stream replay payments.dead --to payments";
    let mut kore = Kore::with_dead_letters(3).await;
    kore.settle().await;
    let mut letters = 0;
    for round in 0..6 {
        // A round's letters take several commits, so that a kill can come between two.
        for partition in (0..Kore::PARTITIONS).cycle().take(10) {
            let mut batch = Batch::new();
            for number in letters..letters + 30 {
                let letter = DeadLetter {
                    stream: STREAM.into(),
                    partition: StreamPartition(partition),
                    offset: Offset(number),
                    group: "ledger".into(),
                    attempts: 1,
                    error: String::new(),
                    event: Some(Event::new(number.to_string(), vec![b'v'; 20_000])),
                };
                batch = batch.append(DEAD, letter.encode());
            }
            kore.client.commit(batch).await.unwrap();
            letters += 30;
        }
        let before = kore.end(0).await;
        let mut replay = kore.command(REPLAY).stdout(Stdio::null()).spawn().unwrap();
        until("it has begun", async || kore.end(0).await > before).await;
        if round == 3 {
            kore.nodes.kill(1);
        }
        replay.kill().and_then(|()| replay.wait()).unwrap();
    }
    kore.run(REPLAY).text();
    let number = |it: ConsumerRecord| str::from_utf8(&it.record.event.key?).ok()?.parse().ok();
    let mut replayed: Vec<u64> =
        kore.all_events(STREAM).await.into_iter().filter_map(number).collect();
    replayed.sort();
    assert_eq!(replayed, Vec::from_iter(0..letters));
}

#[tokio::test]
async fn an_outage_or_a_missing_table_makes_no_dead_letter() {
    let kore = Kore::with_dead_letters(1).await;
    kore.append(0, &["ok", "ok"]).await;
    let mut processor = kore.member().join_processor(policy(Duration::ZERO)).await.unwrap();
    let down = async |_: &[_], _: &_| Err(EventError::Retry("the bank is down".into()));
    for _ in 0..10 {
        while soon(processor.process(down)).await.unwrap().failures.is_empty() {}
    }
    let mistyped =
        async |_: &[_], _: &_| Ok(Batch::new().add(Key::new("ordres", "n"), Add::unbounded(1)));
    let error = loop {
        if let Err(error) = soon(processor.process(mistyped)).await {
            break error;
        }
    };
    assert_eq!(error, Invalid::UnknownTable("ordres".into()).into());
    kore.process_up_to(&mut processor, 2).await;
    assert_eq!((kore.count().await, kore.dead_letters().await), (2, vec![]));
}

#[tokio::test]
async fn only_the_handler_makes_a_dead_letter_and_operators_see_the_retries() {
    let kore = Kore::start_with_http(1).await;
    kore.client.create_stream(DEAD, None, Retention::default()).await.unwrap();
    kore.append(0, &["ok", "flaky", "ok"]).await;
    kore.append(1, &["aborts"]).await;
    kore.append(2, &["ok"]).await;
    let mut processor = kore.member().join_processor(policy(Duration::ZERO)).await.unwrap();
    let mut told = Vec::new();
    let mut patient = async |events: &[ConsumerRecord], attempt: &Attempt| {
        if events.len() == 1 && text(&events[0].record.event) == "flaky" {
            told.push((attempt.number, attempt.last_error.clone()));
        }
        count(events, &Attempt::FIRST).await
    };
    let mut attempts = [0; 2];
    while attempts.iter().any(|&it| it < 20) {
        for failure in soon(processor.process(&mut patient)).await.unwrap().failures {
            assert!(!failure.is_dead, "{failure:?}");
            attempts[failure.partition.0 as usize] = failure.attempts;
        }
    }
    let flaky = Some(AttemptError::Handler("it is flaky".into()));
    assert_eq!(told[..3], [(1, None), (2, flaky.clone()), (3, flaky)]);
    assert_eq!((kore.count().await, kore.dead_letters().await), (2, vec![]));

    let described = || {
        let described = kore.run("group describe ledger");
        Vec::from_iter(described.text().split_whitespace()).join(" ")
    };
    let rows = format!(
        "OFFSET ATTEMPTS LAST ERROR payments 0 1 {} it is flaky payments 1 0 {} aborted by `account`",
        attempts[0], attempts[1]
    );
    until("both retries show", async || described().contains(&rows)).await;
    let retrying = async || kore.http(0).metric("kore_group_partitions_retrying").await;
    until("the metric has both", async || retrying().await == 2.0).await;

    kore.client.put(key("account"), "opened").await.unwrap();
    let mended = async |events: &[ConsumerRecord], _: &_| Ok(counting(events));
    while kore.count().await < 5 {
        soon(processor.process(mended)).await.unwrap();
    }
    until("no retry shows", async || !described().contains("retrying")).await;
    until("the metric has none", async || retrying().await == 0.0).await;
}

/// The handler fails for its own batch's effects, so no commit shows that the offset has moved.
#[tokio::test]
async fn an_event_that_committed_unseen_is_not_retried_for_ever() {
    let mut kore = Kore::with_dead_letters(1).await;
    kore.append(0, &["first"]).await;
    let impatient = kore.stranger().await.with_timeout(Duration::from_secs(2));
    let member = impatient.consumer("ledger", STREAM).session_timeout(TEST_TIMEOUT);
    let mut processor = member.join_processor(policy(Duration::ZERO)).await.unwrap();
    let mut freeze = async |events: &[ConsumerRecord], _: &_| {
        kore.nodes.freeze(0);
        Ok(counting(events))
    };
    while soon(processor.process(&mut freeze)).await.unwrap().failures.is_empty() {}
    kore.nodes.thaw(0);
    until("the batch has committed", async || kore.count().await == 1).await;
    kore.append(0, &["second"]).await;
    let pay = async |events: &[ConsumerRecord], _: &_| match text(&events[0].record.event) {
        "first" => Err(EventError::Retry("the account no longer has the funds".into())),
        _ => Ok(counting(events)),
    };
    until("the next event is paid", async || {
        processor.process(pay).await.unwrap();
        kore.count().await == 2
    })
    .await;
}

#[tokio::test]
async fn dead_letters_expire_only_by_a_retention_that_was_chosen() {
    let kore = Kore::with_dead_letters(1).await;
    let month = Retention { age: Duration::from_secs(30 * 24 * 3600), ..Retention::default() };
    kore.client.create_stream("chosen", None, month).await.unwrap();
    for (stream, retention) in [(DEAD, Retention::FOR_EVER), ("chosen", month)] {
        let join = async || {
            let member = kore.stranger().await.consumer("ledger", STREAM);
            member.join_processor(RetryPolicy::new(stream)).await.unwrap()
        };
        soon(futures::future::join_all([join(), join(), join()])).await;
        assert_eq!(
            kore.client.describe().await.unwrap().catalog.streams[stream].retention,
            retention
        );
    }
}

/// Releases before 0.3.0 left a large event out of its letter.
#[tokio::test]
async fn a_letter_that_omits_its_event_replays_the_original_or_fails() {
    let kore = Kore::with_dead_letters(1).await;
    kore.append(0, &["large"]).await;
    let time = kore.replay(0).await[0].time;
    let (stream, group) = (STREAM.into(), "ledger".into());
    let (partition, offset, error) = (StreamPartition(0), Offset(0), String::new());
    let letter = DeadLetter { stream, partition, offset, group, attempts: 1, error, event: None };
    for time in [time.0, time.0 + 1] {
        let mut letter = letter.encode();
        let value = Some(time.to_string().into());
        letter.headers.push(kore_client::Header { name: "kore.dead.time".into(), value });
        kore.client.append(DEAD, letter).await.unwrap();
    }
    kore.run("stream replay payments.dead --to payments").failed(1, &["1 of 2 letters"]);
    let original = Event { created: Some(time), ..kore.event_on(0, "large") };
    let copies = Vec::from_iter(kore.replay(0).await.into_iter().skip(1).map(|it| it.event));
    assert_eq!(copies, [original]);
}

#[tokio::test]
async fn a_processor_gets_past_the_offsets_that_compaction_has_emptied() {
    let (kore, lag) = (Kore::with_dead_letters(1).await, Duration::from_millis(1));
    let compaction = Compaction { tombstone_age: lag, min_lag: Duration::ZERO, max_lag: lag };
    let retention = Retention { compaction: Some(compaction), ..Retention::default() };
    kore.client.create_stream("latest", Some(1), retention).await.unwrap();
    let tombstone = Event { value: None, ..Event::new("gone", "") };
    for event in [Event::new("gone", "ok"), tombstone, Event::new("kept", "ok")] {
        kore.client.append("latest", event).await.unwrap();
    }
    until("only the last event is left", async || {
        let page = kore.client.fetch(Fetch::new("latest", StreamPartition(0), Start::OLDEST)).await;
        page.is_ok_and(|page| page.next == Offset(3) && page.records().count() == 1)
    })
    .await;
    let member = kore.client.consumer("ledger", "latest");
    let mut processor = member.join_processor(policy(Duration::ZERO)).await.unwrap();
    kore.process_up_to(&mut processor, 3).await;
    assert_eq!(kore.count().await, 1);
}

/// How many batches with failing events a partition may be behind. They fill two polls. Each takes
/// many commits, so without a bound the test would measure how fast the machine commits.
const FAILING_BATCHES_MAX: usize = 25;

/// The offset of the last event that a member has seen fail, in each partition.
type Reached = Arc<[AtomicU64; Kore::PARTITIONS as usize]>;

/// Publishes the origin of each good event to `done`, on the partition that it came from.
async fn run_member(mut processor: Processor, reached: Reached) {
    let handler = async |events: &[ConsumerRecord], attempt: &Attempt| {
        let mut batch = count(events, attempt).await?;
        for ConsumerRecord { partition, record } in events {
            let event = Event::new("", record.offset.to_string());
            batch.events.push(kore_client::Append {
                stream: "done".into(),
                partition: Some(*partition),
                event,
            });
        }
        Ok(batch)
    };
    loop {
        for failure in processor.process(handler).await.unwrap().failures {
            reached[failure.partition.0 as usize].fetch_max(failure.offset.0, SeqCst);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn each_event_has_its_effect_or_its_dead_letter_while_nodes_and_members_fail_under_load() {
    let mut kore = Kore::with_dead_letters(3).await;
    for stream in ["done", "retry"] {
        kore.client.create_stream(stream, None, Retention::default()).await.unwrap();
    }
    let (is_loading, mut tasks) = (Arc::new(AtomicBool::new(true)), JoinSet::new());
    let reached = Reached::default();
    for partition in 0..Kore::PARTITIONS {
        let (client, is_loading) = (kore.client.clone(), is_loading.clone());
        let values = (0..40).map(|n| {
            [(7, "junk"), (19, "flaky"), (31, "aborts")]
                .iter()
                .find(|it| it.0 == n)
                .map_or("ok", |it| it.1)
        });
        let append = |batch: Batch, it| batch.append(STREAM, kore.event_on(partition, it));
        let failing = values.fold(Batch::new(), append);
        let good = ["ok"; 40].into_iter().fold(Batch::new(), append);
        let (reached, mut waiting) = (reached.clone(), VecDeque::new());
        tasks.spawn(async move {
            while is_loading.load(SeqCst) {
                waiting.retain(|&first| first > reached[partition as usize].load(SeqCst));
                if waiting.len() < FAILING_BATCHES_MAX {
                    let committed = client.commit(failing.clone()).await.unwrap();
                    waiting.push_back(committed.receipt.events[0].offset.0);
                } else {
                    client.commit(good.clone()).await.unwrap();
                }
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
    // Its short timeout gives many batches an unknown outcome.
    let impatient = kore.stranger().await.with_timeout(Duration::from_millis(150));
    let start_member = async |instance: usize| loop {
        let member = impatient.consumer("ledger", STREAM).instance(instance.to_string());
        if let Ok(joined) = member.join_processor(policy(Duration::from_millis(1))).await {
            break tokio::spawn(run_member(joined, reached.clone()));
        }
    };
    let mut members = [soon(start_member(0)).await, soon(start_member(1)).await];
    let replay = |client: kore_client::Client| async move {
        client.replay_dead_letters("replay".into(), DEAD.into(), "retry".into()).await
    };
    for round in 0..6 {
        let (node, replaying) = (round % 3, tokio::spawn(replay(kore.client.clone())));
        sleep(Duration::from_millis(15 * round as u64)).await;
        if round < 3 {
            kore.nodes.kill(node)
        } else {
            kore.nodes.freeze(node)
        }
        sleep(Duration::from_millis(500)).await;
        replaying.abort();
        _ = replaying.await;
        if round < 3 {
            kore.nodes.restart(node).unwrap()
        } else {
            kore.nodes.thaw(node)
        }
        kore.settle().await;
        members[round % 2].abort();
        assert!((&mut members[round % 2]).await.unwrap_err().is_cancelled());
        members[round % 2] = soon(start_member(round % 2)).await;
    }
    is_loading.store(false, SeqCst);
    tasks.join_all().await;
    let events = kore.all_events(STREAM).await;
    until("all is processed", async || {
        kore.positions().await.iter().sum::<u64>() == events.len() as u64
    })
    .await;

    let (good, bad): (Vec<_>, Vec<_>) =
        events.iter().partition(|it| text(&it.record.event) == "ok");
    let done = kore.all_events("done").await;
    for partition in (0..Kore::PARTITIONS).map(StreamPartition) {
        let due = good.iter().filter(|it| it.partition == partition).map(|it| it.record.offset);
        let effects = done.iter().filter(|it| it.partition == partition);
        assert!(due.eq(effects.map(|it| Offset(text(&it.record.event).parse().unwrap()))));
    }
    assert_eq!(kore.count().await, good.len());
    let dead = Vec::from_iter(kore.dead_letters().await.iter().map(|it| (it.partition, it.offset)));
    assert_eq!(
        dead,
        Vec::from_iter(BTreeSet::from_iter(bad.iter().map(|it| (it.partition, it.record.offset))))
    );
    soon(replay(kore.client.clone())).await.unwrap();
    assert_eq!(kore.all_events("retry").await.len(), bad.len());
    println!("{} events had their effects, and {} were dead letters", good.len(), bad.len());
}
