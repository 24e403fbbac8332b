//! Transactions on real partitions, with the races and the delays that random runs seldom meet.

mod late;
mod offsets;
mod refusals;
mod rig;
mod sequences;

use std::pin::pin;
use std::time::Duration;

use kore_model::group::StreamPartitionRef;
use kore_model::transaction::*;
use kore_model::{Catalog, CommittedOffset, Event, Offset, StreamPartition, limits};
use kore_transactions::*;

use crate::rig::{Host, PARTITIONS, STREAM, run};

const TIMEOUT: Duration = Duration::from_secs(60);
const INPUT: StreamPartition = StreamPartition(0);

type Outcome = Result<(), TransactionError>;

struct Producer<'a> {
    host: &'a Host,
    coordinator: TransactionCoordinator<'a, Host>,
    connection: ProducerConnection,
    epoch: ProducerEpoch,
}

impl<'a> Producer<'a> {
    fn new(host: &'a Host, id: &'a str) -> Self {
        let coordinator = TransactionCoordinator::new(host, id).unwrap();
        let connection = ProducerConnection::new(host);
        let epoch = repeated(|| run(coordinator.init(&connection, None, TIMEOUT))).unwrap();
        Self { host, coordinator, connection, epoch }
    }

    /// The same client, which must have the ID `a`, on another connection.
    fn elsewhere(&self) -> Self {
        let coordinator = TransactionCoordinator::new(self.host, "a").unwrap();
        Self { coordinator, connection: ProducerConnection::new(self.host), ..*self }
    }

    fn into_kafkajs(self) -> Self {
        Self { coordinator: self.coordinator.for_kafkajs(true), ..self }
    }

    fn add(&self, partition: u32) -> Outcome {
        let target = [self.host.target(partition)];
        run(self.coordinator.add_partitions(&self.connection, self.epoch, &target)).map(drop)
    }

    /// Does what a broker does for a Produce request.
    fn stage(&self, to: StagingTarget, events: SequencedEvents) -> Outcome {
        let open = run(self.coordinator.open_transaction(self.epoch, std::slice::from_ref(&to)))?;
        if events.client == ClientKind::Repeating {
            open.check_records(&self.connection, [(&to, events.first_sequence)])?;
        }
        run(open.stage(self.host, &self.connection, &to, events, |_| Ok(()))).map(drop)
    }

    /// Sends to partition 0 an event for each letter.
    fn put(&self, first_sequence: usize, letters: &str) -> Outcome {
        self.stage(self.host.target(0), lettered(first_sequence, letters))
    }

    fn send(&self, partition: u32, first_sequence: usize, events: &[Event]) -> Outcome {
        self.add(partition)?;
        let events = SequencedEvents { events: events.into(), ..lettered(first_sequence, "") };
        self.stage(self.host.target(partition), events)
    }

    /// Sends numbered events of this size to each partition, in ten record batches.
    fn send_everywhere(&self, count: usize, size: usize) -> Vec<Event> {
        let send = |partition: u32| {
            let event = |nth: usize| Event::new(partition.to_string(), format!("{nth:size$}"));
            let events = Vec::from_iter((0..count).map(event));
            for (nth, some) in events.chunks(count / 10).enumerate() {
                self.send(partition, nth * some.len(), some).unwrap();
            }
            events
        };
        (0..PARTITIONS).flat_map(send).collect()
    }

    async fn send_offset(&self, may_begin: bool) -> Outcome {
        self.send_offset_of(1, may_begin).await
    }

    async fn send_offset_of(&self, offset: u64, may_begin: bool) -> Outcome {
        self.send_offset_in(INPUT, offset, may_begin).await
    }

    async fn send_offset_in(
        &self,
        partition: StreamPartition,
        offset: u64,
        may_begin: bool,
    ) -> Outcome {
        let partition = StreamPartitionRef { stream: "out".into(), partition };
        let offset = CommittedOffset::at(Offset(offset));
        let offsets = [TransactionOffset { partition, stream_id: STREAM, offset }];
        self.coordinator
            .add_offsets(&self.connection, self.epoch, may_begin, "group".into(), None, &offsets)
            .await
    }

    fn begin(&self) {
        run(self.coordinator.add_group(&self.connection, self.epoch, "group")).unwrap();
    }

    async fn end(&self, commits: bool) -> Outcome {
        self.coordinator.end(&self.connection, self.epoch, commits, false).await.map(drop)
    }
}

/// Sends a request again if it is deferred.
fn repeated<T>(send: impl Fn() -> Result<T, TransactionError>) -> Result<T, TransactionError> {
    send().or_else(|it| if it == TransactionError::MayBeLate { send() } else { Err(it) })
}

fn lettered(first_sequence: usize, letters: &str) -> SequencedEvents {
    SequencedEvents {
        first_sequence: first_sequence as u32,
        digest: letters.bytes().fold(0, |digest, it| digest << 8 | u64::from(it)),
        events: letters.chars().map(|it| Event::new("key", it.to_string())).collect(),
        is_resent: false,
        client: ClientKind::Repeating,
    }
}

/// The letters that were published.
fn letters(host: &Host) -> String {
    published(host).iter().map(|it| char::from(it.value.as_ref().unwrap()[0])).collect()
}

fn is_stable(host: &Host) -> bool {
    run(unstable_offsets(host, &"group".into(), &[(STREAM, INPUT)])).unwrap().is_empty()
}

fn delete(host: &Host, key: TransactionKey) {
    let batch = TransactionBatch::default().with(key, TransactionPart::Delete);
    run(host.call(TransactionRequest::Batch(batch)));
}

/// All that was published, by partition.
fn published(host: &Host) -> Vec<Event> {
    let mut events = host.rig().steps.concat();
    events.sort_by_key(|it| it.key.clone());
    events
}

#[test]
fn no_command_publishes_much_more_of_a_transaction_than_one_batch_could() {
    for (count, size) in [(10_000, 1), (100, 30_000)] {
        let host = Host::new();
        let producer = Producer::new(&host, "a");
        let sent = producer.send_everywhere(count, size);
        assert!(published(&host).is_empty());
        run(producer.end(true)).unwrap();
        assert!(published(&host) == sent && host.rig().bytes() < 1000);
        for step in &host.rig().steps {
            assert!(step.len() < limits::BATCH_PARTS + count / 10);
            assert!(step.len() * size < (1 << 20) + count / 10 * size);
        }
    }
}

#[test]
fn a_transaction_is_published_whole_though_a_long_outage_follows_each_step() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let sent = producer.send_everywhere(20_000, 1);
    host.rig().outage = Some(100 * TIMEOUT);
    assert!(matches!(run(producer.end(true)), Err(TransactionError::Unavailable(_))));
    assert_eq!(run(producer.end(true)), Ok(()));
    assert!(published(&host) == sent);
}

#[test]
fn a_transaction_that_lacks_a_staged_row_commits_nothing_and_frees_the_rest() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.send_everywhere(10, 1000);
    let (table, routing_key) = (TransactionTable::Heads, host.target(2).routing_key);
    let bytes = format!("{:x}/{STREAM}", producer.epoch.id).into();
    let rows = TransactionKey { table, routing_key, bytes }.staged_rows(1);
    delete(&host, TransactionKey { bytes: staged_row(&rows.bytes, 7).into(), ..rows });
    assert_eq!(run(producer.end(true)), Err(TransactionError::Fenced));
    assert!(published(&host).is_empty() && host.rig().bytes() < 1000);
}

#[test]
fn an_abandoned_transaction_frees_its_memory_with_no_request() {
    let host = Host::new();
    Producer::new(&host, "a").send_everywhere(10, 1000);
    host.rig().pass(2 * TIMEOUT);
    assert!(host.rig().bytes() < 1000);
}

#[test]
fn a_late_offset_commit_with_an_old_token_hides_no_open_transaction() {
    let host = Host::new();
    let [first, late, open] = ["a", "b", "c"].map(|id| Producer::new(&host, id));
    run(first.send_offset(true)).unwrap();
    let mut commit = pin!(late.send_offset(true));
    host.run_until(commit.as_mut(), |step| {
        matches!(step, TransactionRequest::Get(key) if key.table == TransactionTable::Committers)
    });
    delete(&host, TransactionKey::of_group(TransactionTable::Tokens, "group", STREAM, INPUT));
    run(open.send_offset(true)).unwrap();
    run(commit).unwrap();
    run(late.end(false)).unwrap();
    assert!(!is_stable(&host));
    run(open.end(true)).unwrap();
    assert!(is_stable(&host));
}

#[test]
fn a_late_offset_commit_neither_begins_a_transaction_nor_joins_the_next() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.begin();
    let mut slow = pin!(producer.send_offset(false));
    host.run_until_write(slow.as_mut());
    run(producer.end(false)).unwrap();
    assert_eq!(run(producer.send_offset(false)), Err(TransactionError::WrongState));
    producer.begin();
    assert_eq!(run(slow), Err(TransactionError::WrongState));
    assert!(is_stable(&host));
}

#[test]
fn of_a_commit_and_an_abort_that_race_only_the_first_to_write_succeeds() {
    for commits in [true, false] {
        let host = Host::new();
        let producer = Producer::new(&host, "a");
        producer.send_everywhere(10, 1);
        let mut slow = pin!(producer.end(!commits));
        host.run_until_write(slow.as_mut());
        run(producer.end(commits)).unwrap();
        producer.send(0, 10, &[Event::new("next", "")]).unwrap();
        assert_eq!(run(slow), Err(TransactionError::WrongState));
        assert_eq!(published(&host).len() as u32, if commits { 10 * PARTITIONS } else { 0 });
    }
}

#[test]
fn an_abort_takes_no_staged_row_from_under_the_vote_of_a_commit_that_lost() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.send_everywhere(10, 1);
    let (mut commit, mut abort) = (pin!(producer.end(true)), pin!(producer.end(false)));
    host.run_until_write(commit.as_mut());
    (0..2).for_each(|_| host.run_until_write(abort.as_mut()));
    host.rig().delayed = Some(Vec::new());
    assert_eq!((run(commit), run(abort)), (Err(TransactionError::WrongState), Ok(())));
    assert_eq!(host.rig().end_delay(), 0);
}

#[test]
fn a_transaction_times_out_by_its_lease_and_not_by_a_nodes_time() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.begin();
    host.rig().lead = 2 * TIMEOUT;
    assert_eq!(run(producer.end(true)), Ok(()));

    // The node's time stands still, while the heads expire. So it finds nothing to publish.
    host.rig().lead = 1000 * TIMEOUT;
    producer.send_everywhere(10, 1);
    host.rig().pass(1000 * TIMEOUT);
    host.rig().lead = Duration::ZERO;
    assert_eq!(run(producer.end(true)), Err(TransactionError::Fenced));
}

#[test]
fn a_producer_goes_on_in_a_partition_that_has_forgotten_it() {
    let (host, event) = (Host::new(), [Event::new("k", "v")]);
    let producer = Producer::new(&host, "a");
    for sequence in 0..2 {
        let expected = if sequence == 0 { Ok(()) } else { Err(TransactionError::Early) };
        assert_eq!(producer.send(0, sequence, &event), expected);
        let resent =
            SequencedEvents { is_resent: true, events: event.to_vec(), ..lettered(sequence, "") };
        producer.stage(host.target(0), resent).unwrap();
        run(producer.end(true)).unwrap();
        host.rig().pass(1000 * TIMEOUT);
    }
    assert_eq!(published(&host).len(), 2);
}

#[test]
fn a_node_that_has_yet_to_hear_of_a_topic_fences_no_producer() {
    let (host, mut other) = (Host::new(), Catalog::new(1));
    let producer = Producer::new(&host, "a");
    let sent = producer.send_everywhere(10, 1);
    host.rig().swap_streams(&mut other);
    assert!(matches!(run(producer.end(true)), Err(TransactionError::Unavailable(_))));
    host.rig().swap_streams(&mut other);
    assert_eq!((run(producer.end(true)), published(&host)), (Ok(()), sent));
}

#[test]
fn a_full_node_stages_nothing_more_and_lets_open_transactions_end() {
    let host = Host::new();
    let [committer, aborter, replaced] = ["a", "b", "c"].map(|id| Producer::new(&host, id));
    let [sent, ..] = [&committer, &aborter, &replaced].map(|it| it.send_everywhere(10, 10_000));
    run(committer.send_offset(true)).unwrap();
    host.rig().is_full = true;
    assert!(matches!(aborter.send(0, 10, &sent[..1]), Err(TransactionError::Refused(_))));
    assert_eq!((run(committer.end(true)), run(aborter.end(false))), (Ok(()), Ok(())));
    Producer::new(&host, "c");
    assert!(published(&host) == sent && host.rig().bytes() < 10_000);
}
