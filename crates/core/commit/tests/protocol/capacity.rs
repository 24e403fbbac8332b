//! A coordinator's capacity is shared by all its callers, so stuck batches must not use it up.

use std::time::Duration;

use kore_commit::{BatchPlan, Message};
use kore_model::{Batch, GeneratedId, GroupTable, Key, RaftGroupId, RequestId, Response};

use crate::cluster::{Caller, Cluster, ClusterOutput, Envelope, LeaderId};
use crate::notation::{self, CATALOG};

const HOME: RaftGroupId = RaftGroupId(0);

/// Nothing is ever delivered to p1.
#[test]
fn batches_that_wait_for_a_silent_partition_leave_room_for_the_rest() {
    fill_with_stuck_batches(Cluster::new(), "put order@1 paid, emit paid@0");
}

/// The key is held for a batch whose home, p1, is never heard from again.
#[test]
fn batches_that_wait_for_a_locked_key_leave_room_for_the_rest() {
    let mut cluster = Cluster::new();
    submit(&mut cluster, RaftGroupId(1), 0, "put order@0 paid, emit paid@1");
    let Some(ClusterOutput::Sent(prepare)) = cluster.outputs.pop() else {
        panic!("it sent no Prepare")
    };
    cluster.deliver(LeaderId::Leader(HOME), prepare);
    cluster.commit(HOME);
    fill_with_stuck_batches(cluster, "put order@0 cancelled");
}

/// p1 coordinates for p0, and 1,000 batches a second need p2, to which nothing is ever delivered.
#[test]
fn remote_batches_that_wait_for_a_silent_partition_leave_room_for_the_rest() {
    let (mut cluster, mut callers) = (Cluster::new(), 1..);
    let (coordinator, silent) = (RaftGroupId(1), RaftGroupId(2));
    let mut send = |cluster: &mut Cluster, parts: &str| {
        let caller = callers.next().expect("they never run out");
        let plan = plan(cluster, HOME, caller, &parts.replace('#', &caller.to_string()));
        cluster.submit(LeaderId::Leader(coordinator), caller, plan, Duration::from_secs(5));
        caller
    };
    for _ in 0..40 {
        for _ in 0..100 {
            send(&mut cluster, "put a#@1 x, put b#@2 x, emit paid@0");
        }
        cluster.now += Duration::from_millis(100);
        cluster.tick(LeaderId::Leader(coordinator));

        let (unblocked, mut answer) = (send(&mut cluster, "put c#@1 x, emit paid@0"), None);
        while !cluster.outputs.is_empty() {
            for output in std::mem::take(&mut cluster.outputs) {
                match output {
                    ClusterOutput::Sent(it) if it.to != silent => {
                        cluster.deliver(LeaderId::Leader(it.to), it)
                    }
                    ClusterOutput::Replied(caller, response) if caller == unblocked => {
                        answer = Some(response)
                    }
                    _ => {}
                }
            }
            while cluster.commit(HOME).or(cluster.commit(coordinator)).is_some() {}
        }
        assert!(matches!(answer, Some(Response::Final(Ok(_)))), "{:?}: {answer:?}", cluster.now);
    }
}

/// Submits 5,000 batches a second that cannot finish, and checks that others still can.
fn fill_with_stuck_batches(mut cluster: Cluster, stuck: &str) {
    let mut callers = 1..;
    for _ in 0..30 {
        callers.by_ref().take(500).for_each(|caller| submit(&mut cluster, HOME, caller, stuck));
        while cluster.commit(HOME).is_some() {}
        cluster.now += Duration::from_millis(100);
        cluster.tick(LeaderId::Leader(HOME));
        while cluster.commit(HOME).is_some() {}
        cluster.outputs.clear();

        submit(&mut cluster, HOME, callers.next().expect("they never run out"), "emit other@0");
        cluster.commit(HOME);
        let last = cluster.outputs.pop();
        assert!(
            matches!(last, Some(ClusterOutput::Replied(_, Response::Final(Ok(_))))),
            "{last:?}"
        );
    }
}

fn submit(cluster: &mut Cluster, home: RaftGroupId, caller: Caller, parts: &str) {
    let plan = plan(cluster, home, caller, parts);
    cluster.submit(LeaderId::Leader(home), caller, plan, Duration::from_secs(5));
}

pub fn plan(cluster: &Cluster, home: RaftGroupId, caller: Caller, parts: &str) -> BatchPlan {
    let id = RequestId::Generated(GeneratedId::new(
        cluster.time(),
        home.first_partition(),
        caller as u64,
    ));
    BatchPlan::new(&CATALOG, &notation::batch(parts).unwrap().with_id(id)).unwrap()
}

/// Only a group's coordinator can send one. A follower would refuse the message that carried it.
#[test]
fn a_batch_that_nearly_fills_a_message_is_not_proposed() {
    let (mut cluster, row) = (Cluster::new(), Key::new(GroupTable::Groups.name(), "row"));
    let plan = BatchPlan::of_groups(
        HOME,
        HOME.first_partition(),
        &Batch::new().put(row, vec![0; (32 << 20) - 100]),
    );
    cluster.submit(LeaderId::Leader(HOME), 1, plan, Duration::from_secs(5));
    let is_refused = |it| matches!(it, ClusterOutput::Replied(_, Response::NotAttempted(_)));
    assert!(cluster.outputs.pop().is_some_and(is_refused));
}

/// Each batch is small, and reads 4 MB on p1. Home never hears the votes, so the intents stay.
#[test]
fn a_participant_keeps_a_bounded_amount_of_what_its_intents_have_read() {
    let (mut cluster, away) = (Cluster::new(), RaftGroupId(1));
    let reads = large_reads(&mut cluster, away);
    let intents = strand(&mut cluster, &reads, away);
    assert!((1..=3).contains(&intents), "{intents} intents hold 4 MB each");
}

/// Its Prepare is late, and younger batches have taken the room meanwhile. They could do so in each attempt.
#[test]
fn the_oldest_batch_gets_room_for_its_reads() {
    let (mut cluster, away) = (Cluster::new(), RaftGroupId(1));
    let reads = large_reads(&mut cluster, away);
    let plan = BatchPlan::new(&CATALOG, &reads).unwrap();
    cluster.submit(LeaderId::Leader(HOME), 1, plan, Duration::from_secs(5));
    let Some(ClusterOutput::Sent(prepare)) = cluster.outputs.pop() else {
        panic!("it sent no Prepare")
    };
    strand(&mut cluster, &reads, away);
    cluster.deliver(LeaderId::Leader(away), prepare);
    assert!(cluster.commit(away).is_some(), "its Prepare was not logged");
    assert_eq!(strand(&mut cluster, &reads, away), 0, "younger batches got the reserve");
}

/// Stores 4 KB on the Raft group, and returns a batch that reads it a thousand times.
fn large_reads(cluster: &mut Cluster, away: RaftGroupId) -> Batch {
    submit(cluster, away, 0, &format!("put large@{} {}", away.0, "x".repeat(4000)));
    cluster.commit(away);
    cluster.outputs.clear();
    let reads = notation::batch(&vec![format!("read large@{}", away.0); 1000].join(", ")).unwrap();
    Batch { home: Some(HOME.first_partition()), ..reads }
}

/// Submits the batch 30 times, and returns how many became intents. Home never hears the votes.
fn strand(cluster: &mut Cluster, batch: &Batch, away: RaftGroupId) -> usize {
    let plan = BatchPlan::new(&CATALOG, batch).unwrap();
    for caller in 1..=30 {
        let caller = 100 * away.0 as Caller + caller;
        cluster.submit(LeaderId::Leader(HOME), caller, plan.clone(), Duration::from_secs(5));
    }
    for output in std::mem::take(&mut cluster.outputs) {
        if let ClusterOutput::Sent(prepare) = output {
            cluster.deliver(LeaderId::Leader(away), prepare);
        }
    }
    let intents = std::iter::from_fn(|| cluster.commit(away)).count();
    cluster.outputs.clear();
    intents
}

#[test]
fn a_retry_is_told_its_outcome_though_the_participant_has_no_room_for_its_reads() {
    let (mut cluster, away) = (Cluster::new(), RaftGroupId(1));
    let reads = large_reads(&mut cluster, away);
    let id = RequestId::Generated(GeneratedId::new(cluster.time(), away.first_partition(), 7));
    let batch = notation::batch("read large@1, read large@1, emit paid@0").unwrap();
    let plan = BatchPlan::new(
        &CATALOG,
        &Batch { home: Some(HOME.first_partition()), ..batch }.with_id(id),
    )
    .unwrap();
    let call = |cluster: &mut Cluster, caller| {
        cluster.submit(LeaderId::Leader(HOME), caller, plan.clone(), Duration::from_secs(5));
        let mut answer = None;
        while !cluster.outputs.is_empty() {
            for output in std::mem::take(&mut cluster.outputs) {
                match output {
                    ClusterOutput::Sent(it) => cluster.deliver(LeaderId::Leader(it.to), it),
                    ClusterOutput::Replied(to, response) if to == caller => answer = Some(response),
                    _ => {}
                }
            }
            while cluster.commit(HOME).or(cluster.commit(away)).is_some() {}
        }
        answer
    };
    let outcome = call(&mut cluster, 1);
    assert!(matches!(outcome, Some(Response::Final(Ok(_)))));
    strand(&mut cluster, &reads, away);
    assert!(call(&mut cluster, 2) == outcome, "the retry was not told the outcome");
}

/// The put is in the log, and not yet applied, when the leader looks up what the batch would read.
#[test]
fn values_that_grow_before_a_prepare_is_applied_are_not_kept_and_the_batch_tries_again() {
    let (mut cluster, away) = (Cluster::new(), RaftGroupId(1));
    submit(&mut cluster, away, 0, &format!("put large@1 {}", "x".repeat(4000)));
    let reads = notation::batch(&vec!["read large@1"; 1000].join(", ")).unwrap();
    let plan =
        BatchPlan::new(&CATALOG, &Batch { home: Some(HOME.first_partition()), ..reads }).unwrap();
    cluster.submit(LeaderId::Leader(HOME), 1, plan, Duration::from_secs(5));
    let (mut votes, mut answer) = (Vec::new(), None);
    while !cluster.outputs.is_empty() {
        for output in std::mem::take(&mut cluster.outputs) {
            match output {
                ClusterOutput::Sent(it) => {
                    if let kore_commit::Message::Vote { vote, .. } = &it.message {
                        votes.push(matches!(vote, kore_partition::Vote::Yes { .. }));
                    }
                    cluster.deliver(LeaderId::Leader(it.to), it);
                }
                ClusterOutput::Replied(1, response) => answer = Some(response),
                _ => {}
            }
        }
        while cluster.commit(HOME).or(cluster.commit(away)).is_some() {}
    }
    assert_eq!(votes, [false, true]);
    assert!(matches!(answer, Some(Response::Final(Ok(_)))));
}

/// Nothing is ever committed, so every batch stays in flight.
#[test]
fn a_flooded_partition_leaves_room_for_the_others_of_its_raft_group() {
    use kore_commit::{TxnAction, TxnContext, TxnLeader};
    use kore_model::{Catalog, Instant, PartitionId, Term, Timestamp};

    let catalog = Catalog { raft_groups: Some(1), ..CATALOG.clone() };
    let state =
        &kore_partition::RaftGroupState::new(HOME, catalog.layout(), Duration::from_secs(60));
    let now = Instant::default();
    let mut leader = TxnLeader::new(Term(0), &mut TxnContext { now, state, host: &mut Vec::new() });
    let mut is_admitted = |home, number| {
        let id = RequestId::Generated(GeneratedId::new(Timestamp(0), home, number));
        let table = catalog.tables.keys().next().unwrap().clone();
        let batch = Batch { home: Some(home), ..Batch::new() }.put(Key::new(table, "k"), "v");
        let plan = BatchPlan::new(&catalog, &batch.with_id(id)).unwrap();
        let mut actions = Vec::new();
        let cx = &mut TxnContext { now, state, host: &mut actions };
        leader.submit(number, plan, Timestamp(0), now + Duration::from_secs(5), cx);
        !actions.iter().any(|it| matches!(it, TxnAction::Reply { .. }))
    };
    assert!((0..10_000).filter(|&it| is_admitted(PartitionId(0), it)).count() < 10_000);
    assert!((0..100).all(|it| is_admitted(PartitionId(1), it)));
}

/// Its attempt is then followed by more ended ones than the coordinator's ring keeps.
#[test]
fn a_batch_that_thousands_have_overtaken_still_takes_its_vote() {
    let (mut cluster, away) = (Cluster::new(), RaftGroupId(1));
    let mut prepares = Vec::new();
    for number in 0..3000 {
        let parts = if number % 1000 == 0 {
            format!("put a{number}@1 x, emit paid@0")
        } else {
            "put b@0 x".into()
        };
        submit(&mut cluster, HOME, number, &parts);
        cluster.commit(HOME);
        prepares.extend(take_sent(&mut cluster));
    }
    prepares.into_iter().rev().for_each(|it| cluster.deliver(LeaderId::Leader(away), it));
    while cluster.commit(away).is_some() {}
    take_sent(&mut cluster).into_iter().for_each(|it| cluster.deliver(LeaderId::Leader(HOME), it));
    while cluster.commit(HOME).is_some() {}
    let committed = cluster.outputs.iter().filter_map(|it| match it {
        ClusterOutput::Replied(caller, Response::Final(Ok(_))) => Some(*caller),
        _ => None,
    });
    assert_eq!(Vec::from_iter(committed), [2000, 1000, 0]);
}

/// Ticks home, and returns what it has sent.
fn tick_home(cluster: &mut Cluster) -> Vec<Envelope> {
    cluster.now += Duration::from_millis(10);
    cluster.tick(LeaderId::Leader(HOME));
    take_sent(cluster)
}

fn take_sent(cluster: &mut Cluster) -> Vec<Envelope> {
    let sent = |output| if let ClusterOutput::Sent(it) = output { Some(it) } else { None };
    cluster.outputs.drain(..).filter_map(sent).collect()
}

#[test]
fn a_silent_participant_is_resent_few_prepares_and_all_of_them_soon_after_it_votes() {
    let (mut cluster, away) = (Cluster::new(), RaftGroupId(1));
    (0..1000).for_each(|it| submit(&mut cluster, HOME, it, &format!("put a{it}@1 x, emit paid@0")));
    (0..50).for_each(|_| drop(tick_home(&mut cluster)));
    let in_two_seconds: usize = (0..200).map(|_| tick_home(&mut cluster).len()).sum();
    assert!((20..100).contains(&in_two_seconds), "{in_two_seconds}");

    // The last Prepares that were lost wait out their own timers, of 400 ms.
    let mut votes = 0;
    for _ in 0..41 {
        for prepare in tick_home(&mut cluster) {
            cluster.deliver(LeaderId::Leader(away), prepare);
        }
        while cluster.commit(away).is_some() {}
        for vote in take_sent(&mut cluster) {
            votes += 1;
            cluster.deliver(LeaderId::Leader(HOME), vote);
        }
    }
    assert_eq!(votes, 1000);
}

#[test]
fn a_participant_does_not_ask_about_every_old_intent_for_each_conflict() {
    let (mut cluster, away, batches) = (Cluster::new(), RaftGroupId(1), 200);
    let prepare_all = |cluster: &mut Cluster, first_caller: Caller| {
        cluster.outputs.clear();
        for nth in 0..batches {
            submit(cluster, HOME, first_caller + nth, &format!("put a{nth}@1 x, emit paid@0"));
        }
        take_sent(cluster).into_iter().for_each(|it| cluster.deliver(LeaderId::Leader(away), it));
        while cluster.commit(away).is_some() {}
        take_sent(cluster).iter().filter(|it| matches!(it.message, Message::Inquire { .. })).count()
    };
    assert_eq!(prepare_all(&mut cluster, 0), 0);
    cluster.now += Duration::from_millis(10);
    cluster.elect(HOME, 0);
    let inquiries = prepare_all(&mut cluster, batches);
    assert!((batches..=10 * batches).contains(&inquiries), "{inquiries}");
}
