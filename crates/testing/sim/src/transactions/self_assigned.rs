//! Groups with no members, which are deleted while a transaction has their offset, on a stream that gains
//! a partition. Each round has a new group and a new stream.
//!
//! - A transaction never commits an offset that was deleted after it was sent, even if another has made the
//!   offset's row again.
//! - A deleted group has no offset, and any other has the one that was committed.
//! - A group starts a partition that was added since at its first event.

use std::time::Duration;

use kore_control::{MetadataChange, StreamChange};
use kore_model::group::{GroupRequest, GroupResponse, StreamPartitionRef};
use kore_model::{CommittedOffset, Name, Offset, Retention, StreamInfo, StreamPartition};
use kore_transactions::{TransactionHost, TransactionOffset};

use super::GROUP;
use super::host::SimHost;
use super::producer::{Ask, Producer, Result};
use crate::{CALL_TIMEOUT, Time, World};

const PERIOD: Duration = Duration::from_millis(100);
const OFFSET: u64 = 7;

/// The stream of the latest round, and the first promise that was broken.
#[derive(Default)]
pub struct GrowingStream {
    round: u32,
    /// How many partitions it is to have. With none, it is to be dropped.
    wanted: u32,
    found: Option<StreamInfo>,
    partitions_max: u32,
    next_change: Time,
    pub violation: Option<String>,
}

impl GrowingStream {
    /// Follows the map, and asks for the change that is wanted until the map has it.
    pub fn act(&mut self, world: &mut World) {
        if world.now() < self.next_change {
            return;
        }
        self.next_change = world.now() + PERIOD;
        let (name, catalog) = (self.name(), &world.cluster.map().catalog);
        (self.found, self.partitions_max) =
            (catalog.streams.get(&name).copied(), catalog.partitions);
        let (partitions, retention) = (Some(self.wanted), Retention::FOR_EVER);
        let change = match self.partitions() {
            count if count == self.wanted => return,
            0 => MetadataChange::CreateStream { name, partitions, retention },
            _ if self.wanted == 0 => MetadataChange::DropStream { name },
            _ => {
                let change = StreamChange { partitions, ..StreamChange::default() };
                MetadataChange::AlterStream { name, change }
            }
        };
        world.begin_alter_cluster(0, change, CALL_TIMEOUT);
    }

    /// It is also the name of the round's group. The workload writes to any stream with a hyphen.
    fn name(&self) -> Name {
        format!("{GROUP}{}", self.round).into()
    }

    fn partitions(&self) -> u32 {
        self.found.map_or(0, |it| it.partitions)
    }
}

/// Runs rounds for ever.
pub async fn live(host: SimHost) {
    loop {
        if let Ok(Some(violation)) = run_round(&host).await {
            host.shared().growing.violation.get_or_insert(violation);
        }
        resize(&host, 0).await;
        host.shared().growing.round += 1;
    }
}

/// Returns the promise that was broken, if any.
async fn run_round(host: &SimHost) -> Result<Option<String>> {
    let stream_id = resize(host, 1).await.expect("it has a partition").id;
    let name = host.shared().growing.name();
    let of = |it| StreamPartitionRef { stream: name.clone(), partition: StreamPartition(it) };
    let send_offset = async |id: &str, offset| {
        let offset = CommittedOffset::at(Offset(offset));
        let offsets = vec![TransactionOffset { partition: of(0), stream_id, offset }];
        let mut producer = Producer::new(host.clone(), id.into());
        for ask in [Ask::Init, Ask::Add(Vec::new()), Ask::Offsets(name.clone(), None, offsets)] {
            producer.send(ask).await?;
        }
        Result::Ok(producer)
    };
    let mut producer = send_offset("self-assigned", OFFSET).await?;
    let deletes = host.percent(40);
    if deletes {
        host.call_group(name.clone(), GroupRequest::Delete).await?;
        if host.percent(70) {
            send_offset("after-deletion", 1).await?.send(Ask::End { commits: false }).await?;
        }
    }
    match producer.send(Ask::End { commits: true }).await {
        Ok(()) if deletes => return Ok(Some(format!("`{name}` committed a deleted offset"))),
        Err(error) if !deletes => return Err(error),
        _ => {}
    }
    let count = if deletes { 1 } else { host.shared().growing.partitions_max.min(2) };
    resize(host, count).await;
    let fetch = GroupRequest::FetchOffsets(Some((0..count).map(of).collect()));
    let GroupResponse::Offsets(found) = host.call_group(name.clone(), fetch).await? else {
        panic!("a fetch has one kind of response")
    };
    let found = Vec::from_iter(found.iter().filter_map(|(_, it)| Some(it.valid_offset()?.0)));
    let expected = if deletes { &[] } else { &[OFFSET, 0][..count as usize] };
    Ok((found != expected).then(|| format!("`{name}` has the offsets {found:?}, not {expected:?}")))
}

async fn resize(host: &SimHost, partitions: u32) -> Option<StreamInfo> {
    host.shared().growing.wanted = partitions;
    while host.shared().growing.partitions() != partitions {
        host.sleep(10..100).await;
    }
    host.shared().growing.found
}
