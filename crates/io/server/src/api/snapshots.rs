//! Takes the table snapshots that scans ask for, and renews them while they are read. See
//! `journal/table-snapshots.md`.
//!
//! - The node that leads partition 0 takes every cut, one at a time, so that cuts do not spoil each
//!   other.
//! - A cut serves all the readers that waited when it began, of whatever tables, and no later one.
//!   So a snapshot has every batch that was acknowledged before its scan began.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use kore_client::Client;
use kore_control::ClusterMap;
use kore_model::{
    Invalid, Name, NodeId, NotAttempted, PartitionId, Request, Response, Scan, ScanView,
    SnapshotAnswer, SnapshotId, SnapshotRequest, SnapshotStep, limits,
};
use kore_node::{CutProgress, SnapshotCut};
use kore_wire::CallOptions;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::Api;
use crate::peer::forwarder::Forwarder;
use crate::security::Principal;
use crate::shared::inbox::{BUSY, RequestCost};

/// The most readers that may be asking for a snapshot. Each has a call open to every Raft group.
const READERS_MAX: usize = 32;
/// The least time between two cuts, each of which adds an entry to every log.
const CUT_GAP_MIN: Duration = Duration::from_millis(10);
/// How long a follower may take over a page before the next is asked too.
const NEXT_FOLLOWER_DELAY: Duration = Duration::from_millis(100);
/// How long a silent follower's host may take to refuse a connection.
const DIAL_TIMEOUT: Duration = Duration::from_millis(500);

/// This node's cuts and renewals.
pub(super) struct SnapshotService {
    forwarder: Arc<Forwarder>,
    probes: tokio::sync::Semaphore,
    queue: Mutex<ReaderQueue>,
    renewing: Mutex<BTreeSet<(SnapshotId, Name)>>,
}

#[derive(Default)]
struct ReaderQueue {
    readers: Vec<Reader>,
    /// Whether a task is taking cuts for them, or resting after one.
    is_served: bool,
}

/// A scan that waits for the next cut.
struct Reader {
    table: Name,
    lease: Duration,
    round_trip: Duration,
    /// It is dropped if the cut fails.
    reply: oneshot::Sender<SnapshotId>,
}

impl Api {
    /// Reads a page. It takes the snapshot first if the scan asks for one of all partitions.
    pub(super) async fn scan(
        &self,
        principal: &Principal,
        mut scan: Scan,
        mut options: CallOptions,
        cost: RequestCost,
    ) -> Result<Response, NotAttempted> {
        let (deadline, table) = (Instant::now() + options.timeout, scan.table.clone());
        if scan.is_look_up() {
            return self.look_up(principal, scan, options).await;
        }
        if scan.needs_cut() {
            limits::check_scan(&scan)?;
            if scan.partition != PartitionId(0) {
                let why = "a scan that takes a snapshot of all partitions starts at partition 0";
                return Err(Invalid::Malformed(why.into()).into());
            }
            let find = |map: &Arc<ClusterMap>| map.catalog.table(&table);
            self.forwarder.look_up(options.timeout / 2, options.direct, find).await?;
            match self.node.term_led(scan.partition) {
                Ok(_) => {
                    scan.view = ScanView::Snapshot(self.snapshots.take(&scan, deadline).await?)
                }
                Err(elsewhere) if options.direct => return Err(elsewhere),
                Err(_) => {
                    let request = Request::Scan(scan.into());
                    return Ok(self.forwarder.forward(request, deadline - Instant::now()).await);
                }
            }
            // The leader may have changed since, and a redirected caller would take another cut.
            (options.timeout, options.direct) = (deadline - Instant::now(), false);
        }
        // A node that has yet to hear of the table would not know that it is ordered.
        let find = |map: &Arc<ClusterMap>| {
            map.catalog.table(&table).map(|_| scan.is_merged(&map.catalog).then(|| map.layout()))
        };
        if let Some(layout) =
            self.forwarder.look_up(options.timeout / 2, options.direct, find).await?
        {
            return self.merged_page(principal, scan, layout, deadline).await;
        }
        let (leads, partition) = (|it| self.node.term_led(it).is_ok(), scan.partition);
        let (has_led, mut request) = (leads(partition), Request::Scan(scan.into()));
        let response = self.respond(principal, &mut request, options, &mut None, cost).await?;
        if response == Response::NotAttempted(Invalid::SnapshotExpired.into())
            && let Request::Scan(scan) = &request
            && (has_led || leads(partition))
        {
            return Ok(self.page_from_follower(scan, deadline).await.unwrap_or(response));
        }
        if let Response::Scanned(page) = &response
            && let Some(id) = page.snapshot.filter(|_| page.is_renewal_due)
        {
            self.snapshots.renew(id, table);
        }
        Ok(response)
    }

    /// Asks our followers for a page of a snapshot that we lack. One that lacks it too says that it
    /// does not lead. They are asked in turn, so that usually only one builds an index.
    async fn page_from_follower(&self, scan: &Scan, deadline: Instant) -> Option<Response> {
        let (map, client) = (self.node.view.map(), &self.forwarder.client());
        let holders = map.placement_of(scan.partition).holders();
        let followers = Vec::from_iter(holders.filter(|&it| it != self.node.id));
        // The caller must hear that the snapshot is gone before its own deadline.
        let timeout = (deadline - Instant::now()) / 2;
        let ask = async |follower| {
            let answer = client.scan_at(follower, scan.clone(), timeout).await;
            if answer.is_none() && self.has_lost_snapshots(&map, follower, scan).await {
                return None;
            }
            answer.or(Some(Response::NotAttempted(NotAttempted::Unavailable {
                partition: Some(scan.partition),
            })))
        };
        first_page(Vec::from_iter(followers.into_iter().map(ask))).await
    }

    /// Whether a node that gives no answer cannot have the scan's snapshot: its process has ended, or it
    /// has been silent for longer than a lease lasts.
    async fn has_lost_snapshots(&self, map: &ClusterMap, node: NodeId, scan: &Scan) -> bool {
        let (view, lease) = (&self.node.view, scan.lease.max(limits::SNAPSHOT_LEASE));
        let silent_since = map.members.get(&node).and_then(|it| it.silent_since);
        if silent_since.is_some_and(|since| since + lease * 3 / 2 < view.now()) {
            return true;
        }
        let Some(address) = view.addresses.of(map, node) else { return true };
        let dialled = tokio::time::timeout(DIAL_TIMEOUT, TcpStream::connect(address)).await;
        matches!(dialled, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    }
}

/// Makes these calls in turn, until one gives a page. A page on which a sum starts again is the last
/// resort, or a sum whose follower is slow now and then would never end. Returns `None` only if every
/// follower lacks the snapshot.
async fn first_page(calls: Vec<impl Future<Output = Option<Response>>>) -> Option<Response> {
    let (mut calls, mut asked) = (calls.into_iter(), FuturesUnordered::new());
    let (mut refusal, mut restart, mut silence) = (None, None, None);
    loop {
        asked.extend(calls.next());
        let Ok(answer) = tokio::time::timeout(NEXT_FOLLOWER_DELAY, asked.next()).await else {
            continue;
        };
        let Some(answer) = answer else { return refusal.or(restart).or(silence) };
        match &answer {
            Some(Response::Scanned(page)) if page.is_restarted => restart = answer,
            Some(Response::Scanned(_)) => return answer,
            Some(Response::NotAttempted(
                NotAttempted::Busy { .. } | NotAttempted::NearLimit { .. },
            )) => refusal = answer,
            Some(Response::NotAttempted(NotAttempted::Unavailable { .. })) => silence = answer,
            _ => {}
        }
    }
}

impl SnapshotService {
    pub fn new(forwarder: Arc<Forwarder>) -> Arc<Self> {
        let probes = tokio::sync::Semaphore::new(READERS_MAX);
        Arc::new(Self { forwarder, probes, queue: Mutex::default(), renewing: Mutex::default() })
    }

    async fn take(
        self: &Arc<Self>,
        scan: &Scan,
        deadline: Instant,
    ) -> Result<SnapshotId, NotAttempted> {
        let mut round_trip = Duration::ZERO;
        loop {
            // A cut may have failed because its pause was too short, so each try allows more.
            round_trip = self.probe(&scan.table, deadline).await?.max(2 * round_trip);
            let (reply, snapshot) = oneshot::channel();
            let (table, lease) = (scan.table.clone(), scan.snapshot_lease());
            self.enqueue(Reader { table, lease, round_trip, reply });
            if let Ok(id) = timeout_at(deadline, snapshot).await.map_err(|_| BUSY)? {
                return Ok(id);
            }
        }
    }

    /// Waits until every Raft group has answered for the table, and returns how long that took.
    async fn probe(&self, table: &Name, deadline: Instant) -> Result<Duration, NotAttempted> {
        let _permit = timeout_at(deadline, self.probes.acquire()).await.map_err(|_| BUSY)?;
        let (client, began) = (self.forwarder.client(), Instant::now());
        // The caller must hear which partition is down before its own deadline.
        let timeout = (deadline - began) * 9 / 10;
        let probe = async |group| {
            let request = Request::Scan(SnapshotCut::probe(table.clone(), group).into());
            match client.call(request, timeout).await {
                Response::Scanned(_) => Ok(()),
                Response::NotAttempted(why) => Err(why),
                _ => Err(NotAttempted::unavailable(group)),
            }
        };
        try_join_all(client.map().layout().groups().map(probe)).await?;
        Ok(began.elapsed())
    }

    fn enqueue(self: &Arc<Self>, reader: Reader) {
        let mut queue = self.queue.lock();
        queue.readers.push(reader);
        if !std::mem::replace(&mut queue.is_served, true) {
            tokio::spawn(self.clone().serve_readers());
        }
    }

    async fn serve_readers(self: Arc<Self>) {
        while let Some((tables, readers)) = self.next_readers() {
            let client = self.forwarder.client();
            let round_trip = readers.iter().map(|it| it.round_trip).max().unwrap_or_default();
            let (id, layout) = (SnapshotId(rand::random()), client.map().layout());
            let mut cut = SnapshotCut::new(id, tables.into_iter().collect(), layout, round_trip);
            let (snapshot, rest) = loop {
                let steps = cut.round().iter().map(|it| send(&client, it.clone(), cut.timeout()));
                let answers = join_all(steps).await;
                match cut.advance(&answers) {
                    CutProgress::Next(next) => cut = next,
                    CutProgress::Ended { snapshot, rest } => break (snapshot, rest),
                }
            };
            for Reader { reply, .. } in readers {
                snapshot.map(|id| reply.send(id));
            }
            sleep(rest.max(CUT_GAP_MIN)).await;
        }
    }

    /// Takes the readers for the next cut, and gives their tables with the longest lease of each.
    fn next_readers(&self) -> Option<(BTreeMap<Name, Duration>, Vec<Reader>)> {
        let (mut queue, mut tables) = (self.queue.lock(), BTreeMap::<_, Duration>::new());
        queue.readers.retain(|reader| !reader.reply.is_closed());
        let readers = queue.readers.extract_if(.., |reader| {
            let fits = tables.len() < limits::SNAPSHOT_TABLES || tables.contains_key(&reader.table);
            if fits {
                let lease = tables.entry(reader.table.clone()).or_default();
                *lease = reader.lease.max(*lease);
            }
            fits
        });
        let readers: Vec<_> = readers.collect();
        queue.is_served = !readers.is_empty();
        queue.is_served.then_some((tables, readers))
    }

    /// Renews the snapshot on every Raft group, in the background. A scan reads one partition at a
    /// time, so the others cannot tell that it is alive.
    fn renew(self: &Arc<Self>, id: SnapshotId, table: Name) {
        if !self.renewing.lock().insert((id, table.clone())) {
            return;
        }
        let (service, client) = (self.clone(), self.forwarder.client());
        tokio::spawn(async move {
            let steps = client.map().layout().groups().map(|group| {
                let step = SnapshotStep::Renew(table.clone());
                send(&client, SnapshotRequest { group, id, step }, limits::SNAPSHOT_LEASE_MIN)
            });
            join_all(steps).await;
            service.renewing.lock().remove(&(id, table));
        });
    }
}

async fn send(client: &Client, step: SnapshotRequest, timeout: Duration) -> Option<SnapshotAnswer> {
    match client.call(Request::Snapshot(step.into()), timeout).await {
        Response::Snapshot(answer) => Some(*answer),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use kore_model::ScanPage;

    use super::*;

    #[tokio::test]
    async fn a_sum_starts_again_only_if_no_follower_can_go_on_with_it() {
        let page = |is_restarted| {
            Some(Response::Scanned(ScanPage { is_restarted, ..ScanPage::default() }.into()))
        };
        let first = |answers: [_; 2]| first_page(answers.map(std::future::ready).into());
        assert_eq!(first([page(true), page(false)]).await, page(false));
        assert_eq!(first([page(true), None]).await, page(true));
        let busy = Some(Response::NotAttempted(BUSY));
        assert_eq!(first([page(true), busy.clone()]).await, busy);
    }
}
