//! Batches in the shape of the order update: a claim, a status and an event.

use std::sync::LazyLock;

use bytes::Bytes;
use kore_model::{
    Batch, Catalog, Event, Expect, GeneratedId, Key, RaftGroupId, RequestId, Retention, StreamId,
    StreamInfo, TableId, Timestamp,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;

use crate::{GROUPS, LIFETIME};

/// The first merchant's part of all updates.
pub const HOT: f64 = 0.3;
/// An order's four states are this many updates apart.
const OPEN_ORDERS: u64 = 60_000;
/// A quarter of a cluster's, unless there are more groups than that.
const PARTITIONS: u32 = 128;
pub const TABLE: TableId = TableId(1);

pub static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let (first, retention) = (RaftGroupId(0), Retention::default());
    let (partitions, raft_groups) = (PARTITIONS.max(*GROUPS), Some(*GROUPS));
    let stream = StreamInfo {
        id: StreamId(2),
        first: first.first_partition(),
        partitions,
        retention,
        revision: 0,
    };
    let (tables, streams) = ([("orders".into(), TABLE)], [("payments".into(), stream)]);
    Catalog {
        tables: tables.into(),
        streams: streams.into(),
        raft_groups,
        ..Catalog::new(partitions)
    }
});

pub struct Orders {
    updates: u64,
    rng: SmallRng,
    merchants: Zipf<f64>,
}

impl Orders {
    pub fn new() -> Self {
        let merchants = Zipf::new(100_000.0, 0.99).expect("both are positive");
        Self { updates: 0, rng: SmallRng::seed_from_u64(0), merchants }
    }

    pub fn next(&mut self, now: Timestamp) -> Batch {
        let (leader, visits) = (self.updates % OPEN_ORDERS, self.updates / OPEN_ORDERS);
        let (order, state) = ((visits + leader) / 4, (visits + leader) % 4);
        self.updates += 1;
        let claim = Key::new("orders", format!("claim/{:034}", self.updates));
        let status = Key::new("orders", format!("order/{leader:010}/{order:07}"));
        let expect = if state == 0 || visits == 0 { Expect::Absent } else { Expect::Present };
        let is_hot = self.rng.random_bool(HOT);
        let rank = if is_hot { 0 } else { self.rng.sample(self.merchants) as u32 };
        let home = CATALOG.partition_of_key(&merchant(rank));
        let batch = Batch::new()
            .with_id(RequestId::Generated(GeneratedId::new(now, home, self.rng.random())))
            .expect(claim.clone(), Expect::Absent)
            .put_with_ttl(claim, vec![0; 60], *LIFETIME)
            .expect(status.clone(), expect)
            .append("payments", Event::new(merchant(rank), vec![0; 300]));
        match state {
            3 => batch.put_with_ttl(status, vec![0; 200], *LIFETIME),
            _ => batch.put(status, vec![0; 200]),
        }
    }
}

pub fn hot_partition() -> RaftGroupId {
    CATALOG.layout().group_of(CATALOG.partition_of_key(&merchant(0)))
}

fn merchant(rank: u32) -> Bytes {
    format!("merchant/{rank}").into()
}
