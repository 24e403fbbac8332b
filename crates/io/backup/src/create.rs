//! Takes a backup: a cut, then every group's state, then the events, and last the manifest.
//!
//! States come first, because replicas keep them in memory. Events up to the cut never change, and
//! replicas keep their files while the backup runs, so they can wait.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use kore_control::ClusterMap;
use kore_model::{EventLogId, Name, Offset, RaftGroupId};

use crate::copy::{Copier, StateCopy};
use crate::cut::Cut;
use crate::manifest::check_cluster_version;
use crate::manifest::{FileBackup, GroupBackup, StreamBackup};
use crate::protocol::{HoldEvents, OBJECT_BYTES_MAX};
use crate::session::{STEP_TIMEOUT, Session};
use crate::{Error, LogStart, Manifest, Progress, Repository, Source};

/// How often progress is reported.
const REPORT_PERIOD: Duration = Duration::from_millis(100);
/// How often the map is refreshed, and replicas are told which states to keep. It is well within
/// their lease.
const RENEW_PERIOD: Duration = Duration::from_secs(3);
/// The backup fails once this many cuts have been lost before they were copied.
const CUTS_MAX: usize = 10;

/// How to take one backup.
#[derive(Clone, Debug)]
pub struct Options {
    /// It must begin with a digit, as a date does, or no listing shows the backup.
    pub name: Name,
    /// The backup whose objects an incremental backup reuses.
    pub base: Option<Manifest>,
    /// Whether the cluster needs TLS and a login. One that is restored from the backup then does too.
    pub is_secured: bool,
    /// Limits the reads of all nodes together.
    pub bytes_per_second: Option<NonZero<u64>>,
    /// The backup fails if one step gets nowhere for this long.
    pub stall_timeout: Duration,
    /// How many groups are copied at once.
    pub concurrency: usize,
    /// About how large an object is.
    pub object_bytes: u64,
    /// Set for the base of a continuous backup.
    pub log_start: Option<LogStart>,
}

impl Options {
    /// A full backup, as fast as it goes.
    pub fn new(name: impl Into<Name>) -> Self {
        Self {
            name: name.into(),
            base: None,
            is_secured: false,
            bytes_per_second: None,
            stall_timeout: Duration::from_secs(60),
            concurrency: 16,
            object_bytes: OBJECT_BYTES_MAX,
            log_start: None,
        }
    }
}

/// Backs up the cluster of which `map` is any map. The backup holds every batch that was
/// acknowledged before this call.
pub async fn create(
    source: &impl Source,
    map: Arc<ClusterMap>,
    repository: &Repository,
    options: &Options,
) -> Result<Manifest, Error> {
    create_in(&Session::new(source, map, options), repository).await
}

pub(crate) async fn create_in(
    session: &Session<'_, impl Source>,
    repository: &Repository,
) -> Result<Manifest, Error> {
    let options = session.options;
    let map = session.latest_map().await?;
    let cluster = map.cluster;
    if let Some(base) = &options.base {
        if base.cluster != cluster {
            return Err(Error::OtherCluster(base.name.to_string()));
        }
        repository.check_listing(base).await?;
    }
    check_cluster_version(&session.map())?;
    repository.begin(&options.name).await?;
    // Another backup that cannot be read must not fail this one.
    let follows = repository.newest_of_other_kind(options.log_start.is_some()).await;
    let follows = follows.inspect_err(repository.warn).unwrap_or_default();
    let copier = Copier {
        session,
        repository,
        written: RefCell::default(),
        state_bytes: 0.into(),
        event_bytes: 0.into(),
        events: 0.into(),
    };
    let (mut cut, states) = copier.copy_states().await?;
    let groups = match session.await_earliest_starts(&mut cut).await {
        Ok(()) => copier.copy_all_events(&cut, states).await,
        Err(error) => Err(error),
    };
    session.tell_holders(HoldEvents::Release(cut.id)).await;
    let groups = groups?;
    check_cluster_version(&cut.map)?;
    let manifest = Manifest {
        name: options.name.clone(),
        cluster,
        taken: cut.taken,
        time: cut.time,
        settings: cut.map.settings,
        catalog: cut.map.catalog.clone(),
        last_name_id: cut.map.last_name_id,
        users: cut.map.users.clone(),
        secured: Some(options.is_secured),
        revoked_keys: cut.map.node_keys.only_revoked(),
        groups,
        cluster_version: cut.map.cluster_version,
        log_start: options.log_start,
        finished: options.log_start.map(|_| session.dates.last()),
        follows,
        log: None,
    };
    let used: BTreeSet<_> = manifest.objects().collect();
    for abandoned in copier.written.take().iter().filter(|object| !used.contains(object)) {
        repository.delete(abandoned).await?;
    }
    repository.finish(&manifest).await?;
    Ok(manifest)
}

impl<S: Source> Copier<'_, S> {
    /// Takes cuts until one has been copied whole. Each reuses the objects of those before it.
    async fn copy_states(&self) -> Result<(Cut, Vec<StateCopy>), Error> {
        let Session { source, options, .. } = self.session;
        let base = options.base.iter().flat_map(|base| &base.groups);
        let mut files: BTreeMap<_, _> =
            self.session.groups().zip(base.map(|it| it.file.clone())).collect();
        for _ in 0..CUTS_MAX {
            let (cut, states) = (self.session.take_cut().await?, RefCell::default());
            self.session.tell_holders(HoldEvents::Renew(cut.id)).await;
            self.state_bytes.set(0);
            let progress = || {
                let (done, of) = (self.state_bytes.get(), cut.state_bytes);
                Progress::State { done: done.min(of), of }
            };
            let renew = async || self.renew(&cut, &states).await;
            let lost = self.supervise(self.copy_cut(&cut, &files, &states), progress, renew).await;
            self.session.release(cut.id, self.session.groups()).await?;
            let states = states.into_inner();
            let Some(group) = lost? else { return Ok((cut, states.into_values().collect())) };
            files.extend(states.into_iter().map(|(group, state)| (group, state.file)));
            let why = &format!("every replica of Raft group {group} has lost the cut");
            source.report(Progress::Retrying { why });
        }
        Err(Error::Stalled(format!(
            "{CUTS_MAX} cuts were lost before they could be copied. Nodes keep restarting, or \
             another backup is running"
        )))
    }

    /// Fills `states`, or returns a group whose state is lost.
    async fn copy_cut(
        &self,
        cut: &Cut,
        files: &BTreeMap<RaftGroupId, FileBackup>,
        states: &RefCell<BTreeMap<RaftGroupId, StateCopy>>,
    ) -> Result<Option<RaftGroupId>, Error> {
        let copy = async |id| (id, self.copy_state(cut, id, files.get(&id)).await);
        let copies = stream::iter(self.session.groups()).map(copy);
        let mut copies = pin!(copies.buffer_unordered(self.session.options.concurrency));
        while let Some((group, state)) = copies.next().await {
            let Some(state) = state? else { return Ok(Some(group)) };
            states.borrow_mut().insert(group, state);
        }
        Ok(None)
    }

    /// Releases the states that have been copied, and renews the lease on the others.
    async fn renew(&self, cut: &Cut, states: &RefCell<BTreeMap<RaftGroupId, StateCopy>>) {
        let steps = self.session.at_every_replica(self.session.groups(), |group| {
            if states.borrow().contains_key(&group) {
                kore_model::CutRequest::Release(cut.id)
            } else {
                cut.describe(group)
            }
        });
        _ = self.session.run_steps(steps, STEP_TIMEOUT).await;
        self.session.tell_holders(HoldEvents::Renew(cut.id)).await;
    }

    async fn copy_all_events(
        &self,
        cut: &Cut,
        states: Vec<StateCopy>,
    ) -> Result<Vec<GroupBackup>, Error> {
        let named: BTreeSet<_> = cut.map.catalog.streams.values().map(|it| it.id).collect();
        let (mut groups, mut wanted) = (Vec::new(), Vec::new());
        for ((id, state), &after) in self.session.groups().zip(states).zip(&cut.ends) {
            let StateCopy { file, delta, next_offsets, first_term } = state;
            let logs = next_offsets.into_iter().filter(|(log, _)| named.contains(&log.stream));
            wanted.extend(logs.map(|(log, end)| (id, first_term, log, end)));
            groups.push(GroupBackup { after, file, delta, streams: Vec::new() });
        }
        let of = wanted.iter().map(|&(.., Offset(end))| end).sum();
        let copy = async |(id, first_term, log, end)| {
            let reused = self.reusable_events(id, first_term, log, cut.start(log)..end).await?;
            self.copy_events(id, first_term, cut.start(log), reused).await.map(|copy| (id, copy))
        };
        let copies =
            stream::iter(wanted).map(copy).buffer_unordered(self.session.options.concurrency);
        let progress =
            || Progress::Events { done: self.events.get(), of, bytes: self.event_bytes.get() };
        let renew = async || _ = self.session.tell_holders(HoldEvents::Renew(cut.id)).await;
        let mut copies: Vec<_> = self.supervise(copies.try_collect(), progress, renew).await?;
        copies.sort_by_key(|(_, copy): &(_, StreamBackup)| (copy.stream, copy.partition));
        for (group, copy) in copies {
            groups[group.0 as usize].streams.push(copy);
        }
        Ok(groups)
    }

    /// What the base has of a stream partition, if that is a prefix of what the cluster has. A recovery
    /// can bring back events that had been deleted when the base was taken.
    async fn reusable_events(
        &self,
        group: RaftGroupId,
        first_term: u64,
        log: EventLogId,
        Range { start, end }: Range<Offset>,
    ) -> Result<StreamBackup, Error> {
        let base = self.session.options.base.as_ref();
        let base = base.map(|base| &base.groups[group.0 as usize]);
        let old = base.and_then(|base| base.streams.iter().find(|it| it.log(group) == log));
        if let Some(old) = old.filter(|old| old.start <= start && old.end <= end)
            && self.is_same_history(group, first_term, old).await?
            && self.has_same_gaps(group, first_term, old, start).await?
            && !self.is_compacted_otherwise(group, first_term, old, start..end).await?
        {
            return Ok(StreamBackup { end, ..old.clone() });
        }
        Ok(StreamBackup::new(log, end))
    }

    /// Runs `work`, and meanwhile reports progress, follows the map and calls `renew`.
    async fn supervise<T>(
        &self,
        work: impl Future<Output = T>,
        progress: impl Fn() -> Progress<'static>,
        renew: impl AsyncFn(),
    ) -> T {
        let source = self.session.source;
        let report = every(source, REPORT_PERIOD, async || source.report(progress()));
        let renew = every(source, RENEW_PERIOD, renew);
        // The copy needs no control group, so it goes on with the last map while there is none.
        let follow = every(source, RENEW_PERIOD, async || _ = self.session.latest_map().await);
        match select(pin!(work), pin!(futures::future::join3(report, renew, follow))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => unreachable!("those never end"),
        }
    }
}

async fn every(source: &impl Source, period: Duration, task: impl AsyncFn()) {
    loop {
        source.sleep(period).await;
        task().await;
    }
}
