//! Detects externally injected faults, by polling the nodes' status.
//!
//! A fault is dated to the last time that its node answered, and a return to the last time that it
//! was away. So no figure gains from the gap between two questions.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_client::{Client, ClusterStatus, MemberStatus, NodeStatus};
use kore_model::{Instant, NodeId, PartitionId};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::fault::{IMPACT_WINDOW, POLL, has_caught_up};
use super::meter::Meter;
use super::rejoin::is_one_pass;
use crate::load::Shared;
use kore_progress::Progress;

/// A node that takes longer to answer has failed.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A large cluster is asked less often, so that this generator has time for its share of the load.
const POLL_PER_NODE: Duration = Duration::from_millis(3);

pub struct FaultWatcher<'a> {
    client: Client,
    shared: &'a Shared,
    progress: &'a Progress,
    /// The last round of answers, and when they were asked for.
    last: Option<(Instant, ClusterStatus)>,
    /// By address: the nodes that have failed, and not yet caught up.
    absences: BTreeMap<String, Absence>,
    pub outages: Vec<Outage>,
}

/// One failure of one node, from when it was last heard until it caught up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub address: String,
    pub node: NodeId,
    pub at: Instant,
    pub led: Vec<PartitionId>,
    pub returned: Option<Instant>,
    pub caught_up: Option<CaughtUp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CaughtUp {
    pub at: Instant,
    pub transferred_bytes: u64,
    pub is_one_pass: bool,
}

struct Absence {
    outage: usize,
    last_silent: Instant,
    /// A node opens its port as it starts, and answers only once it has replayed its log.
    last_closed: Option<Instant>,
}

impl<'a> FaultWatcher<'a> {
    pub fn new(client: &Client, shared: &'a Shared, progress: &'a Progress) -> Self {
        let time_limit = STATUS_TIMEOUT.max(POLL_PER_NODE * client.map().ring.len() as u32);
        let (client, absences) = (client.with_timeout(time_limit), BTreeMap::new());
        Self { client, shared, progress, last: None, absences, outages: Vec::new() }
    }

    pub async fn watch(&mut self, meter: &mut Meter) -> ! {
        loop {
            let (asked, status) = (self.shared.clock.now(), self.client.status().await);
            meter.follow(&status);
            let (is_large, nodes) = (status.map.is_large(), status.members.len() as u32);
            for member in &status.members {
                self.notice_failure(member);
                match &member.status {
                    Ok(own) => self.notice_return(&member.address, own, &status),
                    Err(_) => self.notice_silence(&member.address, asked, !is_large).await,
                }
            }
            // An update that a fault held up must still count as having touched the failed node.
            if self.outages.last().is_none_or(|outage| outage.at + IMPACT_WINDOW < asked) {
                let leaders = status.leaders();
                let leader = |it| leaders.get(&status.map.group_of(PartitionId(it))).copied();
                *self.shared.leaders.lock() =
                    (0..status.map.catalog.partitions).map(leader).collect();
            }
            self.last = Some((asked, status));
            sleep(POLL.max(POLL_PER_NODE * nodes)).await;
        }
    }

    fn notice_failure(&mut self, MemberStatus { address, status, .. }: &MemberStatus) {
        let Some((at, earlier)) = &self.last else { return };
        let former = earlier.members.iter().find(|member| member.address == *address);
        let Some(Ok(was)) = former.map(|member| &member.status) else { return };
        if status.as_ref().is_ok_and(|is| is.node == was.node && is.cpu >= was.cpu) {
            return;
        }
        let led = earlier.leaders().into_iter().filter(|&(_, leader)| leader == was.node);
        let led: Vec<_> = led.flat_map(|(group, _)| earlier.map.partitions_of(group)).collect();
        self.progress.say(format_args!("{address} has failed. It led {} partitions.", led.len()));
        let absence = Absence { outage: self.outages.len(), last_silent: *at, last_closed: None };
        self.absences.insert(address.clone(), absence);
        let (address, node) = (address.clone(), was.node);
        self.outages.push(Outage { address, node, at: *at, led, returned: None, caught_up: None });
    }

    /// Probing takes up to [`POLL`] for each node, which is too long when a rack is down.
    async fn notice_silence(&mut self, address: &str, asked: Instant, should_probe: bool) {
        let Some(absence) = self.absences.get_mut(address) else { return };
        absence.last_silent = asked;
        if should_probe && !matches!(timeout(POLL, TcpStream::connect(address)).await, Ok(Ok(_))) {
            absence.last_closed = Some(asked);
        }
    }

    fn notice_return(&mut self, address: &str, own: &NodeStatus, status: &ClusterStatus) {
        let Some((absence, (_, earlier))) = self.absences.get(address).zip(self.last.as_ref())
        else {
            return;
        };
        let (outage, at) = (&mut self.outages[absence.outage], self.shared.clock.now());
        let returned = *outage.returned.insert(absence.last_closed.unwrap_or(absence.last_silent));
        if has_caught_up(address, earlier, status) {
            let (transferred_bytes, is_one_pass) = (own.transferred_bytes, is_one_pass(own));
            outage.caught_up = Some(CaughtUp { at, transferred_bytes, is_one_pass });
            self.absences.remove(address);
            let took = at - returned;
            self.progress.say(format_args!("{address} has caught up, after {took:.1?}."));
        }
    }
}
