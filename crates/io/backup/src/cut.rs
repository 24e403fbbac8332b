//! Takes a cut: one position in every group's log, all as of one instant.
//!
//! No leader is asked to append its Cut until every leader has said where its log ends. A leader
//! whose log has grown since refuses, and the cut is tried again. Timeouts and pauses affect only
//! how likely that is. See [`kore_model::CutRequest`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{
    CutId, CutRequest, CutResponse, EventLogId, LogEnd, NodeId, Offset, RaftGroupId, TimeOrigin,
    Timestamp,
};

use crate::protocol::{CurrentStart, HeldEvents, HoldEvents};
use crate::session::{RETRY_PAUSE, STEP_TIMEOUT, Session};
use crate::{Error, Progress, Source};

/// How long leaders wait for the second round at the first try. It comes within two round trips
/// unless a node is slow, and then this doubles with each try.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_millis(1600);
/// After this long, one checkpoint of each group is enough. Other replicas may be stuck.
const CHECKPOINTS_TIMEOUT: Duration = Duration::from_secs(10);
/// How long some replica of each group has to apply its Cut.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Checkpoints are written again if the cut has not been taken this long after them.
const CHECKPOINTS_STALE_AFTER: Duration = Duration::from_secs(5);

/// A cut that every group has committed.
pub struct Cut {
    pub id: CutId,
    pub taken: Timestamp,
    /// For each group, the entry before its Cut.
    pub ends: Vec<LogEnd>,
    /// A map with the tables and streams that existed at the cut.
    pub map: Arc<ClusterMap>,
    /// The size of all the groups' states.
    pub state_bytes: u64,
    pub time: Option<TimeOrigin>,
    starts: BTreeMap<EventLogId, StartsAtCut>,
}

/// Where a stream partition's replicas started at the cut. They can differ, because earlier releases
/// logged no start offset, and may have deleted too much on one replica.
#[derive(Clone, Copy, Debug)]
struct StartsAtCut {
    /// The backup must have every event from here on.
    earliest: Offset,
    /// The highest logged start offset that any node has reported. A replica that lags may still have
    /// earlier events, and is about to delete them.
    logged: Offset,
}

/// The result of one try: why it failed, if the next may succeed.
type Try<T> = Result<Result<T, String>, Error>;

impl Cut {
    /// The first offset of the stream partition that the backup must have.
    pub fn start(&self, log: EventLogId) -> Offset {
        self.starts.get(&log).map_or(Offset(0), |it| it.earliest)
    }

    /// Only the answers for `awaited` groups can excuse a deletion. Any other may be from a replica that
    /// has replayed the cut, and had deleted more by then.
    pub fn note_starts(
        &mut self,
        held: &BTreeMap<NodeId, HeldEvents>,
        awaited: &BTreeSet<RaftGroupId>,
    ) {
        for &(stream, partition, start) in held.values().flat_map(|it| &it.starts) {
            let log = EventLogId { stream, partition };
            if awaited.contains(&self.map.layout().group_of(partition)) {
                self.starts
                    .entry(log)
                    .or_insert(StartsAtCut { earliest: start, logged: Offset(0) });
            }
            self.starts.entry(log).and_modify(|it| it.earliest = it.earliest.min(start));
        }
        for current in held.values().flat_map(|it| &it.current_starts) {
            let log = EventLogId { stream: current.stream, partition: current.partition };
            self.starts.entry(log).and_modify(|it| it.logged = it.logged.max(current.logged));
        }
    }

    /// Counts the replicas that have not applied the cut too, though not for events whose deletion has been
    /// logged. Returns the stream partitions that still start past their logged start offsets.
    fn note_current_starts(&mut self, held: &BTreeMap<NodeId, HeldEvents>) -> Vec<EventLogId> {
        for &CurrentStart { stream, partition, local, .. } in
            held.values().flat_map(|it| &it.current_starts)
        {
            let starts = self.starts.entry(EventLogId { stream, partition });
            starts.and_modify(|it| it.earliest = it.earliest.min(local.max(it.logged)));
        }
        self.starts.iter().filter(|(_, it)| it.earliest > it.logged).map(|(&log, _)| log).collect()
    }

    pub fn describe(&self, group: RaftGroupId) -> CutRequest {
        CutRequest::Describe { id: self.id, after: self.ends[group.0 as usize] }
    }
}

impl<S: Source> Session<'_, S> {
    pub async fn take_cut(&self) -> Result<Cut, Error> {
        let (mut pause, mut deadline, mut checkpointed) = (PAUSE_MIN, None, None);
        loop {
            let now = self.source.now();
            if checkpointed.is_none_or(|at| now - at > CHECKPOINTS_STALE_AFTER) {
                self.write_checkpoints().await?;
                checkpointed = Some(self.source.now());
            }
            let deadline = *deadline.get_or_insert_with(|| self.deadline());
            let why = match self.try_cut(&mut pause).await? {
                Ok(cut) => return Ok(cut),
                Err(why) => why,
            };
            self.source.report(Progress::Retrying { why: &why });
            self.pause(deadline, why).await?;
            // Writes get more time between pauses than the pauses take.
            self.source.sleep(pause).await;
        }
    }

    /// Tells every replica of these groups that it need not keep their state any longer. One
    /// that misses this drops it when its lease ends.
    pub async fn release(
        &self,
        id: CutId,
        groups: impl IntoIterator<Item = RaftGroupId>,
    ) -> Result<(), Error> {
        let steps = self.at_every_replica(groups, |_| CutRequest::Release(id));
        self.run_steps(steps, STEP_TIMEOUT).await.map(drop)
    }

    /// Asks the nodes again where their streams start. A start offset that is past the logged one is an
    /// earlier release's, and any other replica may have more. So it then waits to hear from them all.
    pub async fn await_earliest_starts(&self, cut: &mut Cut) -> Result<(), Error> {
        let (deadline, renew) = (self.deadline(), HoldEvents::Renew(cut.id));
        let mut held = self.tell_holders(renew).await;
        loop {
            cut.note_starts(&held, &BTreeSet::new());
            let map = self.map();
            let unheard = cut.note_current_starts(&held).into_iter().find_map(|log| {
                let (name, _) = cut.map.catalog.streams.iter().find(|it| it.1.id == log.stream)?;
                let placement = &map.placements[map.layout().group_of(log.partition).0 as usize];
                Some((name, placement.holders().find(|it| !held.contains_key(it))?))
            });
            let Some((name, node)) = unheard else { return Ok(()) };
            let why = format!(
                "node {node} does not answer, and may have events of {name} that an earlier release \
                 deleted on the other replicas. Start that node, or remove it"
            );
            self.pause(deadline, why).await?;
            let nodes = self.latest_map().await?.ring.iter().copied().chain([node]).collect();
            held.extend(self.hold_events(nodes, renew, STEP_TIMEOUT).await?);
        }
    }

    /// Has every replica checkpoint, so that each has a file and few changes to keep in memory.
    async fn write_checkpoints(&self) -> Result<(), Error> {
        let (began, mut deadline) = (self.source.now(), self.deadline());
        let mut unwritten: BTreeSet<_> = self.groups().collect();
        let (mut awaited, mut done) = (BTreeMap::new(), BTreeSet::new());
        loop {
            self.latest_map().await?;
            let mut steps = self.at_every_replica(self.groups(), |_| CutRequest::Resume);
            steps.retain(|&(node, id, _)| !done.contains(&(node, id)));
            for (node, id, request) in &mut steps {
                *request = CutRequest::Checkpoint(awaited.get(&(*node, *id)).copied());
            }
            let mut pending = 0;
            for (node, id, response) in self.run_steps(steps, STEP_TIMEOUT).await? {
                if let CutResponse::Checkpointing(index) = response {
                    awaited.insert((node, id), index);
                    pending += 1;
                } else if response == CutResponse::Done {
                    done.insert((node, id));
                    unwritten.remove(&id);
                    deadline = self.deadline();
                }
            }
            let done = done.len() as u64;
            self.source.report(Progress::Checkpointing { done, of: done + pending });
            let is_late = self.source.now() >= deadline.min(began + CHECKPOINTS_TIMEOUT);
            if unwritten.is_empty() && (pending == 0 || is_late) {
                return Ok(());
            }
            let first = unwritten.first().map_or("a group".into(), |it| format!("Raft group {it}"));
            self.pause(deadline, format!("no replica of {first} has written a checkpoint")).await?;
        }
    }

    async fn try_cut(&self, pause: &mut Duration) -> Try<Cut> {
        self.latest_map().await?;
        let leaders = match self.find_leaders().await? {
            Ok(leaders) => leaders,
            Err(why) => return Ok(Err(why)),
        };
        // That may have waited for a silent node, and a name that changed meanwhile spoils no cut.
        let before = self.latest_map().await?;
        let id = CutId(self.source.random());
        let ((taken, turn), began) = (self.dates.next(self.source).await, self.source.now());
        let append = |after| CutRequest::Cut { id, after };
        let ends = self.run_both_rounds(append, &leaders, *pause).await?;
        drop(turn);
        let ends = match ends {
            Ok(ends) => ends,
            Err(group) => {
                *pause = PAUSE_MAX.min(*pause * 2);
                self.release(id, self.groups()).await?;
                return Ok(Err(format!("the leader of Raft group {group} was slow, or changed")));
            }
        };
        let paused = self.source.now() - began;
        let (map, starts) = (Arc::clone(&before), BTreeMap::new());
        let mut cut = Cut { id, taken, ends, map, state_bytes: 0, starts, time: None };
        let mut checked = self.await_commit(&mut cut).await?;
        cut.map = self.latest_map().await?;
        if has_changed_any(&before, &cut.map) {
            checked =
                Err("a table or stream was created, altered or dropped at the same time".into());
        }
        match checked {
            Ok(state_bytes) => cut.state_bytes = state_bytes,
            Err(why) => return self.release(id, self.groups()).await.and(Ok(Err(why))),
        }
        self.source.report(Progress::Cut { pause: paused });
        Ok(Ok(cut))
    }

    /// Finds the leaders without pausing any, so that an outage does not stall healthy groups.
    pub async fn find_leaders(&self) -> Try<Vec<(NodeId, LogEnd)>> {
        let probes = self.at_every_replica(self.groups(), |_| CutRequest::Pause(Duration::ZERO));
        let leaders = self.log_ends(self.run_steps(probes, STEP_TIMEOUT).await?);
        if leaders.is_err() {
            // The leader may be a node that has merely missed one request.
            self.avoid_no_node();
        }
        Ok(leaders.map_err(|group| format!("Raft group {group} has no leader")))
    }

    /// Returns the entry before each Cut, or a group whose leader has not appended one.
    pub async fn run_both_rounds(
        &self,
        append: impl Fn(LogEnd) -> CutRequest,
        leaders: &[(NodeId, LogEnd)],
        pause: Duration,
    ) -> Result<Result<Vec<LogEnd>, RaftGroupId>, Error> {
        let at_leaders =
            |request| self.groups().zip(leaders).map(move |(id, &(node, _))| (node, id, request));
        let paused = self.run_steps(at_leaders(CutRequest::Pause(pause)), pause / 2).await?;
        let ends = match self.log_ends(paused) {
            Ok(ends) => ends,
            Err(group) => {
                self.run_steps(at_leaders(CutRequest::Resume), pause / 2).await?;
                return Ok(Err(group));
            }
        };
        let steps =
            (self.groups().zip(&ends)).map(|(group, &(node, after))| (node, group, append(after)));
        // A leader that does not answer may still have appended its Cut, which will show later.
        let answers = self.run_steps(steps, STEP_TIMEOUT).await?;
        Ok(match answers.into_iter().find(|(.., response)| *response != CutResponse::Done) {
            Some((_, group, _)) => Err(group),
            None => Ok(ends.into_iter().map(|(_, end)| end).collect()),
        })
    }

    /// Each group's leader of the latest term and the end of its log, or a group with none.
    fn log_ends(
        &self,
        answers: Vec<(NodeId, RaftGroupId, CutResponse)>,
    ) -> Result<Vec<(NodeId, LogEnd)>, RaftGroupId> {
        let mut latest = BTreeMap::new();
        for (node, group, response) in answers {
            if let CutResponse::Paused(end) = response {
                let known = latest.entry(group).or_insert((node, end));
                *known = if end > known.1 { (node, end) } else { *known };
            }
        }
        self.groups().map(|id| latest.get(&id).copied().ok_or(id)).collect()
    }

    /// Waits until some replica of each group has the state at the cut, and has said where its streams
    /// then started. Returns the size of the states.
    async fn await_commit(&self, cut: &mut Cut) -> Try<u64> {
        let (deadline, mut bytes) = (self.source.now() + COMMIT_TIMEOUT, 0);
        let mut awaited: BTreeSet<_> = self.groups().collect();
        while let Some(&first) = awaited.first() {
            if self.source.now() > deadline {
                return Ok(Err(format!(
                    "no replica of Raft group {first} has the state at the cut"
                )));
            }
            let steps = self.at_every_replica(awaited.iter().copied(), |it| cut.describe(it));
            let states = self.run_steps(steps, STEP_TIMEOUT).await?;
            let with_state = states.iter().filter(|it| matches!(it.2, CutResponse::State(_)));
            let nodes = with_state.map(|&(node, ..)| node).collect();
            let held = self.hold_events(nodes, HoldEvents::Renew(cut.id), STEP_TIMEOUT).await?;
            cut.note_starts(&held, &awaited);
            let times = held.values().map(|it| it.time).chain(cut.time);
            cut.time = times.max_by_key(|it| (it.epoch, it.reached));
            for (node, group, response) in states {
                if let CutResponse::State(state) = response
                    && held.contains_key(&node)
                    && awaited.remove(&group)
                {
                    bytes += state.file_bytes + state.delta_bytes;
                }
            }
            if !awaited.is_empty() {
                self.source.sleep(RETRY_PAUSE).await;
            }
        }
        Ok(Ok(bytes))
    }
}

/// The map is not part of the cut. But if nothing was dropped between a map from before the cut and
/// one from after, the later map has every table and stream that the cut has. And if nothing was altered
/// until the replicas had said where their streams start, none had deleted by a retention from after the cut.
/// The two maps show neither of these for what was created between them, so that counts too.
pub fn has_changed_any(before: &ClusterMap, after: &ClusterMap) -> bool {
    let has_created = before.last_name_id != after.last_name_id;
    let (before, after) = (&before.catalog, &after.catalog);
    has_created
        || before.tables.iter().any(|(name, id)| after.tables.get(name) != Some(id))
        || before.streams.iter().any(|(name, it)| after.streams.get(name) != Some(it))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::executor::block_on;
    use kore_control::{ClusterId, ClusterMember, ClusterSettings, DiskId};
    use kore_model::{Instant, LogIndex, PartitionId, StreamId, Term};

    use super::*;
    use crate::protocol::{NodeRequest, NodeResponse};
    use crate::{Options, SourceError};

    /// A leader that misses its first request.
    struct MissesOnce(Cell<bool>);

    impl Source for MissesOnce {
        async fn ask(
            &self,
            _: &ClusterMap,
            _: NodeId,
            _: NodeRequest,
            _: Duration,
        ) -> Result<NodeResponse, SourceError> {
            let end = CutResponse::Paused(LogEnd { term: Term(1), index: LogIndex(1) });
            self.0
                .replace(true)
                .then(|| NodeResponse::Steps(vec![end]))
                .ok_or(SourceError::Unreachable)
        }

        async fn sleep(&self, _: Duration) {}

        fn now(&self) -> Instant {
            Instant::default()
        }

        fn wall_clock(&self) -> Timestamp {
            Timestamp(0)
        }

        fn random(&self) -> u64 {
            0
        }

        fn report(&self, _: Progress<'_>) {}
    }

    fn one_node() -> ClusterMap {
        let settings =
            ClusterSettings { partitions: 1, nodes: 1, raft_groups: None, ..Default::default() };
        let members = vec![ClusterMember::new(DiskId(1), "a:7420", "")];
        ClusterMap::bootstrap(ClusterId(1), settings, members)
    }

    #[test]
    fn a_leader_that_missed_one_request_is_found_at_the_next_try() {
        let (source, options) = (MissesOnce(Cell::new(false)), Options::new("backup"));
        let session = Session::new(&source, one_node().into(), &options);
        let is_found = || block_on(session.find_leaders()).unwrap().is_ok();
        assert_eq!([is_found(), is_found()], [false, true]);
    }

    #[test]
    fn a_replica_that_lags_does_not_make_a_backup_need_events_whose_deletion_is_logged() {
        let log @ EventLogId { stream, partition } =
            EventLogId { stream: StreamId(1), partition: PartitionId(0) };
        let answer = |node, start, has_applied_cut: bool| {
            let starts = Vec::from_iter(has_applied_cut.then_some((stream, partition, start)));
            let current = CurrentStart { stream, partition, logged: start, local: start };
            let (time, current_starts) = (TimeOrigin::default(), vec![current]);
            BTreeMap::from([(NodeId(node), HeldEvents { starts, time, current_starts })])
        };
        let (id, taken, map, starts) = (CutId(1), Timestamp(0), one_node().into(), BTreeMap::new());
        let mut cut = Cut { id, taken, ends: vec![], map, state_bytes: 0, time: None, starts };
        cut.note_starts(&answer(1, Offset(6), true), &BTreeSet::from([RaftGroupId(0)]));
        // Only the replica that lags answers the second time.
        let lagging = answer(2, Offset(0), false);
        cut.note_starts(&lagging, &BTreeSet::new());
        assert_eq!(cut.note_current_starts(&lagging), []);
        assert_eq!(cut.start(log), Offset(6));
    }
}
