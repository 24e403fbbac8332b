use kore_check::Anomaly::*;
use kore_check::record::{Delivered, Event, Log, Placed, Record, Replica};

use crate::story::Story;

fn event(value: &str) -> Event {
    Event { key: "k".into(), value: value.into() }
}

/// Three equal replicas after a trusted disk, until `tamper` has had them. The last of their events
/// was acknowledged since.
fn after_trust(tamper: impl FnOnce(&mut Vec<Replica>)) -> Story {
    let log = Log("trusted".into(), 0);
    let events = vec![Delivered(0, 10, event("before")), Delivered(1, 20, event("since"))];
    let replica = |node: &str| Replica {
        round: 0,
        node: node.into(),
        partition: 0,
        applied: 9,
        keys: 2,
        bytes: 80,
        logs: vec![(log.clone(), events.clone())],
    };
    let mut replicas = ["a", "b", "c"].map(replica).to_vec();
    tamper(&mut replicas);
    let mut story = Story::new();
    story.others.extend(replicas.into_iter().map(Record::Replica));
    story.others.push(Record::AfterTrust(Placed { log, offset: 1, event: event("since") }));
    story
}

#[test]
fn equal_replicas_pass() {
    after_trust(|_| {}).passes();
}

#[test]
fn the_checker_catches_a_replica_that_kept_a_lost_event_in_place_of_another() {
    after_trust(|replicas| replicas[1].logs[0].1[0].2 = event("lost")).shows(ReplicasDiffer);
}

#[test]
fn the_checker_catches_a_replica_that_kept_a_lost_event_past_the_end() {
    let lost = Delivered(2, 15, event("lost"));
    after_trust(|replicas| replicas[2].logs[0].1.push(lost)).shows(ReplicasDiffer);
}

#[test]
fn the_checker_catches_a_replica_with_other_rows() {
    after_trust(|replicas| replicas[0].bytes += 1).shows(ReplicasDiffer);
}

#[test]
fn the_checker_catches_replicas_that_all_swallowed_a_write() {
    after_trust(|replicas| replicas.iter_mut().for_each(|it| it.logs[0].1.truncate(1))).shows(Lost);
}

#[test]
fn the_checker_catches_replicas_that_were_not_read() {
    after_trust(|replicas| replicas.truncate(1)).shows(Incomplete);
}
