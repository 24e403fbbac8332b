//! A leader may send a reader to a relay, which has no replica. The reader must go there, and come back with
//! its offset when the relay fails.

use anyhow::{Result, ensure};
use kore_control::ClusterMap;
use kore_model::{Event, NodeId, NotAttempted, Offset, Timestamp};
use kore_sdk_tests::messages::{Done, Op, Polled};
use kore_wire::{Page, PartitionStop, Push, ReadPosition, Start, TailRequest, TailRole};

use super::scripted::{self, STREAM, ScriptedCluster};
use crate::driver::{Driver, Library};

/// Only the relay gives these events, and only the leader the others.
const AT_RELAY: std::ops::Range<u64> = 2..4;
const EVENTS: u64 = 6;

pub async fn run(libraries: &[Library]) -> Result<()> {
    scripted::for_each(libraries, "a tail goes to a relay, and outlives it", case).await
}

async fn case(_: &ScriptedCluster, driver: &Driver) -> Result<()> {
    driver.ok::<Done>(Op::Tail { reader: "tail".into(), stream: STREAM.into() }).await?;
    let mut offsets = Vec::new();
    while offsets.len() < EVENTS as usize {
        let Polled { records } =
            driver.ok(Op::Poll { reader: "tail".into(), wait_ms: 50_000 }).await?;
        ensure!(!records.is_empty(), "it got only {offsets:?}");
        offsets.extend(records.iter().map(|it| it.offset));
    }
    ensure!(offsets.iter().copied().eq(0..EVENTS), "it got {offsets:?}");
    Ok(())
}

/// The node's only push, and whether it then keeps the connection.
pub fn answer(map: &ClusterMap, node: NodeId, request: &TailRequest) -> (Push, bool) {
    let placement = map.placement_of(map.catalog.streams[STREAM].first);
    let relay = map.ring.iter().copied().find(|&it| !placement.is_held_by(it));
    let ReadPosition { partition, start } = request.from[0];
    let from = if let Start::Offset(Offset(from)) = start { from } else { 0 };
    let page = |next: u64| {
        let (first, next, mut batches) = (Offset(from), Offset(next.max(from)), Vec::new());
        if next > first {
            let events = vec![Event::new("key", "paid"); (next.0 - from) as usize];
            kore_records::encode(first, Timestamp(1), &events, &mut batches);
        }
        vec![Page { partition, first, next, end: next, batches: batches.into() }]
    };
    let stop =
        |reason, preferred_follower| vec![PartitionStop { partition, reason, preferred_follower }];
    let (pages, stops) = match request.role {
        TailRole::Follower if Some(node) == relay => (page(AT_RELAY.end), Vec::new()),
        TailRole::Follower => {
            (Vec::new(), stop(NotAttempted::Unavailable { partition: None }, None))
        }
        _ if from >= AT_RELAY.end => (page(EVENTS), Vec::new()),
        _ => {
            (page(AT_RELAY.start), stop(NotAttempted::Busy { retry_after: <_>::default() }, relay))
        }
    };
    (Push { pages, stops, partitions: 0 }, request.role != TailRole::Follower)
}
