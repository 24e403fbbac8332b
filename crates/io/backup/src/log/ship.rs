//! Takes one restore point, and stores the entries since the last.
//!
//! The cut has the two rounds of any backup's. Each of its entries also names the last point that is
//! stored, so that replicas can drop what came before that.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kore_control::{ClusterMap, StandbyChange};
use kore_model::{
    CutId, CutRequest, CutResponse, FenceChange, LogEnd, NodeId, RaftGroupId, RestorePoint,
    SeriesId, TimeOrigin, Timestamp,
};
use object_store::path::Path;

use super::follow::Claim;
use super::gaps::BaseGaps;
use super::point::{GroupLog, Metadata, Point, Slice, point_path};
use crate::cut::{COMMIT_TIMEOUT, has_changed_any};
use crate::manifest::check_cluster_version;
use crate::protocol::HoldEvents;
use crate::session::{READ_TIMEOUT, STEP_TIMEOUT, Session};
use crate::{Error, Progress, Repository, Source};

/// How long leaders wait for the second round. It doubles after each failure, and halves after a success.
const PAUSE_MIN: Duration = Duration::from_millis(25);
const PAUSE_MAX: Duration = Duration::from_millis(800);
/// The first pause between two questions about whether the point has committed.
const COMMIT_POLL: Duration = Duration::from_millis(10);
/// A series ends once no replica that answers has had its entries for this long.
const LOST_TIMEOUT: Duration = Duration::from_secs(10);
/// The metadata is stored again after this long, so that older objects can be pruned.
const METADATA_PERIOD: Duration = Duration::from_secs(60);

/// Stores one point after another.
pub(super) struct Shipper<'a, S> {
    session: &'a Session<'a, S>,
    repository: &'a Repository,
    claim: &'a Claim,
    /// The last stored point of the series, unless the next must begin another.
    last: Option<Point>,
    /// The version of the map that the last point's metadata is from.
    map_version: Option<u64>,
    pause: Duration,
    /// When we first found no replica with the entries after `last`.
    lost_since: Option<kore_model::Instant>,
    /// How long writes were held up by the last try, at most.
    pub paused: Duration,
    /// When the last cut began.
    began: kore_model::Instant,
}

/// For each group, the replicas that have its entries.
type Holders = BTreeMap<RaftGroupId, Vec<NodeId>>;

/// Gathers the slices of several groups into objects.
struct Packer<'a> {
    repository: &'a Repository,
    taken: Timestamp,
    id: CutId,
    object_bytes: u64,
    /// The number, the size and the contents of the object that is being filled.
    open: RefCell<(u32, u64, Vec<Bytes>)>,
}

impl<'a, S: Source> Shipper<'a, S> {
    pub fn new(
        session: &'a Session<'a, S>,
        repository: &'a Repository,
        claim: &'a Claim,
        last: Option<Point>,
    ) -> Self {
        Self {
            session,
            repository,
            claim,
            last,
            map_version: None,
            pause: PAUSE_MIN,
            lost_since: None,
            paused: Duration::ZERO,
            began: session.source.now(),
        }
    }

    /// Returns the point, and when its cut began.
    /// A failure loses nothing, because the next point has all the entries since the last stored one.
    /// No point is final while the cluster may have events of the newest base's `gaps`.
    pub async fn store_point(
        &mut self,
        gaps: &BaseGaps,
    ) -> Result<(&Point, kore_model::Instant), Error> {
        let Self { session, repository, .. } = *self;
        self.paused = Duration::ZERO;
        self.claim.check(repository).await?;
        // This waits for a cluster that is down, so the promotion is read afterwards.
        let before = session.latest_map().await?;
        let fence = session.fence_for_point(repository).await?;
        let has_rival = match fence {
            Some(FenceChange::Raise(request)) => {
                let lease = repository.unless_damaged(repository.site_lease().await)?.flatten();
                before.standby.has_rival(lease.map(|it| it.id), Some(request))
            }
            Some(FenceChange::Lift(_)) | None => false,
        };
        let is_whole = fence.is_some() && gaps.have_closed(session).await? == Some(false);
        let id = CutId(session.source.random());
        let (series, stored) =
            self.last.as_ref().map_or((SeriesId(id.0), id), |it| (it.series, it.id));
        let mark = RestorePoint { series, id, stored, fence };
        let (taken, ends) = self.cut(mark).await?;
        let holders = self.await_commit(mark).await?;
        let map = session.latest_map().await?;
        check_cluster_version(&map)?;
        if has_changed_any(&before, &map) {
            return Err(failed(
                "a table or stream was created, altered or dropped at the same time",
            ));
        }
        let time = self.ask_time(holders.values().flatten().copied().collect(), id).await?;

        let (object_bytes, open) = (session.options.object_bytes, RefCell::default());
        let packer = &Packer { repository, taken, id, object_bytes, open };
        let metadata = self.store_metadata(&map, packer).await?;
        let copy = async |((&group, holders), after): ((&RaftGroupId, &Vec<_>), LogEnd)| {
            let slices = self.copy_entries(mark, group, holders, packer).await?;
            Ok::<_, Error>((group, GroupLog { after, slices }))
        };
        let copies = stream::iter(holders.iter().zip(ends)).map(copy);
        let groups: BTreeMap<_, _> =
            copies.buffer_unordered(session.options.concurrency).try_collect().await?;
        packer.close().await?;
        let point = Point {
            cluster: map.cluster,
            cluster_version: map.cluster_version,
            series,
            id,
            taken,
            previous: self.last.as_ref().map(|it| it.taken),
            time,
            fence,
            is_final: is_whole
                && self.last.as_ref().is_some_and(|it| it.fence == fence)
                && fence.is_some_and(|it| before.standby.has(&StandbyChange::Fence(it))),
            has_rival,
            metadata,
            groups: groups.into_values().collect(),
        };
        self.confirm(BTreeSet::from_iter(point.slices().map(Slice::path))).await?;
        repository.put_point(&point).await?;
        self.confirm([point_path((taken, series))]).await?;
        self.map_version = Some(map.version);
        Ok((self.last.insert(point), self.began))
    }

    /// Whether a promotion waits for a point under this fence.
    pub fn owes_final_point(&self, fence: Option<FenceChange>) -> bool {
        matches!(fence, Some(FenceChange::Raise(_)))
            && !self.last.as_ref().is_some_and(|it| it.is_final && it.fence == fence)
    }

    /// Asks these nodes for the time. A point holds no events, so its release does nothing else.
    async fn ask_time(&self, nodes: BTreeSet<NodeId>, id: CutId) -> Result<TimeOrigin, Error> {
        let answers =
            self.session.hold_events(nodes, HoldEvents::Release(id), STEP_TIMEOUT).await?;
        let time = answers.values().map(|it| it.time).max_by_key(|it| (it.epoch, it.reached));
        let time = time.ok_or_else(|| failed("no node knows the time"))?;
        self.session.dates.note(time, self.session.source.now());
        Ok(time)
    }

    /// Fails unless these new objects are where our claim is.
    async fn confirm(&self, paths: impl IntoIterator<Item = Path>) -> Result<(), Error> {
        self.claim.check(self.repository).await?;
        let confirm = async |path| self.repository.confirm(&path).await;
        let all = stream::iter(paths).map(confirm);
        all.buffer_unordered(self.session.options.concurrency).try_collect().await
    }

    /// Returns a time by which the cut had not begun, and the entry before it in each group.
    async fn cut(&mut self, point: RestorePoint) -> Result<(Timestamp, Vec<LogEnd>), Error> {
        let Session { source, .. } = self.session;
        let leaders = self.session.find_leaders().await?.map_err(failed)?;
        if !self.session.dates.knows_nodes() {
            self.ask_time(leaders.iter().map(|&(node, _)| node).collect(), point.id).await?;
        }
        let (taken, _turn) = self.session.dates.next(*source).await;
        let (began, mark) = (source.now(), |after| CutRequest::Mark { point, after });
        let ends = self.session.run_both_rounds(mark, &leaders, self.pause).await?;
        self.paused = self.pause.min(source.now() - began);
        let pause = if ends.is_ok() { self.pause / 2 } else { self.pause * 2 };
        // A distant machine would otherwise fail every other try.
        self.pause = pause.max(2 * self.paused).clamp(PAUSE_MIN, PAUSE_MAX);
        let slow = |group| failed(format!("the leader of Raft group {group} was slow, or changed"));
        let ends = ends.map_err(slow)?;
        source.report(Progress::Cut { pause: self.paused });
        self.began = began;
        Ok((taken, ends))
    }

    /// Waits until some replica of each group has all the entries up to the point.
    async fn await_commit(&mut self, point: RestorePoint) -> Result<Holders, Error> {
        let (session, mut holders) = (self.session, Holders::new());
        let (began, probe) = (session.source.now(), |_| read(point, u32::MAX));
        let (mut awaited, mut doubted) = (BTreeSet::from_iter(session.groups()), BTreeSet::new());
        while let Some(&first) = awaited.first() {
            let waited = session.source.now() - began;
            if waited > COMMIT_TIMEOUT {
                // The replica that is behind may be cut off from its peers for good.
                if let Some(&group) = doubted.intersection(&awaited).next() {
                    return Err(self.lacks_entries(group, 0));
                }
                return Err(failed(format!("Raft group {first} has not committed the cut")));
            }
            session.source.sleep(COMMIT_POLL + waited / 4).await;
            let steps = session.at_every_replica(awaited.iter().copied(), probe);
            let (mut refusals, mut behind) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
            for (node, group, answer) in session.run_steps(steps, STEP_TIMEOUT).await? {
                match answer {
                    CutResponse::Log { .. } => {
                        holders.entry(group).or_default().push(node);
                        awaited.remove(&group);
                    }
                    CutResponse::Gone => *refusals.entry(group).or_default() += 1,
                    CutResponse::Behind => _ = behind.insert(group),
                    _ => {}
                }
            }
            doubted.extend(refusals.keys());
            refusals.retain(|group, _| awaited.contains(group) && !behind.contains(group));
            if let Some((group, refusals)) = refusals.pop_first() {
                return Err(self.lacks_entries(group, refusals));
            }
        }
        self.lost_since = None;
        Ok(holders)
    }

    /// Ends the series, unless a replica that has not answered may yet have the group's entries.
    fn lacks_entries(&mut self, group: RaftGroupId, refusals: usize) -> Error {
        let (now, map) = (self.session.source.now(), self.session.map());
        let is_certain = refusals == map.placements[group.0 as usize].holders().count();
        if is_certain || now - *self.lost_since.get_or_insert(now) > LOST_TIMEOUT {
            (self.last, self.lost_since) = (None, None);
            self.session.source.report(Progress::SeriesEnded);
        }
        failed(format!("no replica of Raft group {group} has kept its entries"))
    }

    async fn store_metadata(&self, map: &ClusterMap, packer: &Packer<'_>) -> Result<Slice, Error> {
        if let Some(Point { metadata, .. }) = &self.last
            && self.map_version == Some(map.version)
            && packer.taken - metadata.taken < METADATA_PERIOD
        {
            return Ok(metadata.clone());
        }
        let json = serde_json::to_vec(&Metadata {
            catalog: map.catalog.clone(),
            last_name_id: map.last_name_id,
            users: map.users.clone(),
            secured: Some(self.session.options.is_secured),
            revoked_keys: map.node_keys.only_revoked(),
        });
        packer.add(vec![json.expect("every map in it has names for keys").into()]).await
    }

    async fn copy_entries(
        &self,
        point: RestorePoint,
        group: RaftGroupId,
        holders: &[NodeId],
        packer: &Packer<'_>,
    ) -> Result<Vec<Slice>, Error> {
        let mut nodes = self.session.replicas(group);
        nodes.sort_by_key(|node| !holders.contains(node));
        for node in nodes {
            let (mut slices, mut first) = (Vec::new(), 0);
            let ask =
                |first| self.session.run_steps([(node, group, read(point, first))], READ_TIMEOUT);
            while let Some((.., CutResponse::Log { blocks, is_last })) = ask(first).await?.pop() {
                first += blocks.len() as u32;
                if !blocks.is_empty() {
                    slices.push(packer.add(blocks).await?);
                }
                if is_last {
                    return Ok(slices);
                }
            }
        }
        Err(failed(format!("no replica of Raft group {group} sent its entries")))
    }
}

impl Packer<'_> {
    async fn add(&self, blocks: Vec<Bytes>) -> Result<Slice, Error> {
        let mut hasher = blake3::Hasher::new();
        blocks.iter().for_each(|block| _ = hasher.update(block));
        let mut slice = Slice { blake3: hasher.finalize().to_string(), ..self.end() };
        slice.range.end += hasher.count();
        self.open.borrow_mut().1 = slice.range.end;
        self.open.borrow_mut().2.extend(blocks);
        if slice.range.end >= self.object_bytes {
            self.close().await?;
        }
        Ok(slice)
    }

    /// Stores the open object, and begins the next.
    async fn close(&self) -> Result<(), Error> {
        let path = self.end().path();
        let (number, bytes, blocks) = take(&mut *self.open.borrow_mut());
        self.open.borrow_mut().0 = number + 1;
        if bytes > 0 {
            self.repository.write(&path, object_store::PutPayload::from_iter(blocks)).await?;
        }
        Ok(())
    }

    /// The empty slice at the end of the open object.
    fn end(&self) -> Slice {
        let (number, bytes, _) = *self.open.borrow();
        let object = format!("{:016x}-{number}", self.id.0).into();
        Slice { taken: self.taken, object, range: bytes..bytes, blake3: String::new() }
    }
}

fn read(point: RestorePoint, first: u32) -> CutRequest {
    CutRequest::ReadLog { from: point.stored, to: point.id, first }
}

fn failed(why: impl ToString) -> Error {
    Error::NoPoint(why.to_string())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use kore_control::{ClusterId, ClusterMember, ClusterSettings, DiskId};
    use kore_model::Instant;

    use super::*;
    use crate::protocol::{NodeRequest, NodeResponse};
    use crate::{Options, SourceError};

    /// Node 1 is cut off from its peers, and they have dropped their entries.
    #[derive(Default)]
    struct OneCutOff {
        now: Cell<Instant>,
        has_series_ended: Cell<bool>,
    }

    impl Source for OneCutOff {
        async fn ask(
            &self,
            _: &ClusterMap,
            node: NodeId,
            _: NodeRequest,
            _: Duration,
        ) -> Result<NodeResponse, SourceError> {
            let answer = if node == NodeId(1) { CutResponse::Behind } else { CutResponse::Gone };
            Ok(NodeResponse::Steps(vec![answer]))
        }

        async fn sleep(&self, span: Duration) {
            self.now.set(self.now() + span);
        }

        fn now(&self) -> Instant {
            self.now.get()
        }

        fn wall_clock(&self) -> Timestamp {
            Timestamp(0)
        }

        fn random(&self) -> u64 {
            0
        }

        fn report(&self, progress: Progress<'_>) {
            self.has_series_ended.update(|it| it || matches!(progress, Progress::SeriesEnded));
        }
    }

    #[test]
    fn a_series_ends_though_a_replica_that_stays_behind_may_have_its_entries() {
        let settings =
            ClusterSettings { partitions: 1, nodes: 3, raft_groups: None, ..Default::default() };
        let members = (1..=3).map(|it| ClusterMember::new(DiskId(it), format!("a:{it}"), ""));
        let map = ClusterMap::bootstrap(ClusterId(1), settings, members.collect());
        let source = OneCutOff { now: Cell::default(), has_series_ended: Cell::default() };
        let (options, claim) = (Options::new(""), Claim::default());
        let session = Session::new(&source, map.into(), &options);
        let repository = Repository::new(Arc::new(object_store::memory::InMemory::new()));
        let mut shipper = Shipper::new(&session, &repository, &claim, None);
        let point =
            RestorePoint { series: SeriesId(1), id: CutId(2), stored: CutId(1), fence: None };
        while !source.has_series_ended.get() {
            assert!(source.now() - Instant::default() < 3 * LOST_TIMEOUT, "it still waits");
            futures::executor::block_on(shipper.await_commit(point)).unwrap_err();
        }
    }
}
