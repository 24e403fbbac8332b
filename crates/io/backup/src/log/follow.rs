//! Runs a continuous backup: one task stores restore points, and another takes bases and prunes.
//!
//! A base takes far longer than replicas keep their entries, so neither task waits for the other.
//! All that they need after a restart is in the store.
//!
//! A location has one follower, the last to have started. Two would store two series, and a restore
//! would choose that of the newest base, even if its follower had stopped long ago.

use std::cell::Cell;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join;
use kore_control::ClusterMap;
use kore_model::{FenceChange, SeriesId, Timestamp};
use object_store::path::Path;

use super::find::BASE_SUFFIX;
use super::point::{LogStart, Point, ROOT};
use super::ship::Shipper;
use crate::session::{RETRY_PAUSE, Session};
use crate::{Error, Manifest, Options, Progress, Repository, Source, create};

/// Points come later than they are due if their pauses would take more than this share of the time,
/// but by no more than [`PERIODS_MAX`] periods.
const PAUSE_SHARE: u32 = 200;
const PERIODS_MAX: u32 = 3;

/// When a continuous backup stores and deletes.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub point_every: Duration,
    pub base_every: Duration,
    /// How far back a restore must be able to go.
    pub keep: Duration,
}

struct Follower<'a, S> {
    session: Session<'a, S>,
    repository: &'a Repository,
    schedule: Schedule,
    /// What [`claim_path`] holds until another follower starts.
    claim: Bytes,
    /// What a base that begins now must record, once we have stored a point.
    start: Cell<Option<LogStart>>,
    /// The time of that point by our clock, and by the cluster's.
    newest: Cell<(Timestamp, Timestamp)>,
    /// The series and the time of the newest base.
    based: Cell<Option<(SeriesId, Timestamp)>>,
}

/// Backs the cluster up until it refuses, or another follower starts. It fails at once if the store does,
/// and later outlasts any outage. `options` are those of each base, but for its name.
pub async fn follow(
    source: &impl Source,
    map: Arc<ClusterMap>,
    repository: &Repository,
    options: &Options,
    schedule: Schedule,
) -> Result<Infallible, Error> {
    // We must not take over another cluster's location. The last follower may store more until we have.
    newest_stored(source, &map, repository).await?;
    let claim = Bytes::from(format!("{:016x}", source.random()));
    repository.write(&claim_path(), claim.clone()).await?;
    let (base, last) = newest_stored(source, &map, repository).await?;
    let follower = Follower {
        session: Session::new(source, map, options),
        repository,
        schedule,
        claim,
        start: Cell::default(),
        newest: Cell::default(),
        based: base.as_ref().and_then(|it| Some((it.log_start?.series, it.taken))).into(),
    };
    let restorable = last.as_ref().filter(|it| follower.is_restorable(it));
    if let Some(taken) = restorable.map(|it| it.taken).max(base.as_ref().map(|it| it.taken)) {
        source.report(Progress::Restorable { taken });
    }
    Ok(try_join(follower.store_points(last), follower.take_bases(base)).await?.0)
}

impl<S: Source> Follower<'_, S> {
    async fn store_points(&self, last: Option<Point>) -> Result<Infallible, Error> {
        let (source, period) = (self.session.source, self.schedule.point_every);
        let mut shipper = Shipper::new(&self.session, self.repository, last);
        loop {
            let began = source.now();
            let stored = self.check_claim().and_then(|()| shipper.store_point());
            let is_stored = match stored.await {
                Ok(point) => {
                    self.note_stored(point);
                    true
                }
                Err(error) => self.tolerate(error).map(|()| false)?,
            };
            let wait = (shipper.paused * PAUSE_SHARE).clamp(period, period * PERIODS_MAX);
            let due = began + if is_stored { wait } else { wait / 4 };
            source.sleep((due - source.now()).max(shipper.paused)).await;
        }
    }

    async fn check_claim(&self) -> Result<(), Error> {
        let found = self.repository.read(&claim_path()).await?;
        if found.is_some_and(|it| it != self.claim) { Err(Error::TakenOver) } else { Ok(()) }
    }

    fn is_restorable(&self, point: &Point) -> bool {
        self.based
            .get()
            .is_some_and(|(series, taken)| series == point.series && taken <= point.taken)
    }

    fn note_stored(&self, point: &Point) {
        let Point { series, taken, .. } = *point;
        self.start.set(Some(LogStart { series, from: point.metadata.taken }));
        self.newest.set((taken, point.time.reached));
        let slices = point.groups.iter().flat_map(|it| &it.slices);
        let bytes = slices.map(|it| it.range.end - it.range.start).sum();
        self.session.source.report(Progress::PointStored { bytes });
        if let Some(FenceChange::Raise(_)) = point.fence.filter(|_| !point.is_final) {
            self.session.source.report(Progress::Fenced);
        }
        if self.is_restorable(point) {
            self.session.source.report(Progress::Restorable { taken });
        }
    }

    async fn take_bases(&self, mut base: Option<Manifest>) -> Result<Infallible, Error> {
        let (source, Schedule { point_every, base_every, keep }) =
            (self.session.source, self.schedule);
        let mut retry_after = point_every;
        loop {
            source.sleep(RETRY_PAUSE).await;
            let Some(start) = self.start.get() else { continue };
            let is_recent = |(series, taken)| {
                series == start.series && self.newest.get().0 - taken < base_every
            };
            if self.based.get().is_some_and(is_recent) {
                continue;
            }
            match self.take_base(base.clone(), start).await {
                Ok(new) => (base, retry_after) = (Some(new), point_every),
                Err(error) => {
                    // The last base lacks objects, so the next must be a full one.
                    base = base.filter(|_| !matches!(error, Error::Damaged { .. }));
                    self.tolerate(error)?;
                    source.sleep(retry_after).await;
                    retry_after = (2 * retry_after).min(self.session.options.stall_timeout);
                    continue;
                }
            }
            // One clock that runs ahead must not delete the history.
            let (ours, theirs) = self.newest.get();
            let cutoff = Timestamp(0) + (ours.min(theirs) - Timestamp(0)).saturating_sub(keep);
            self.repository.prune(cutoff).await.or_else(|error| self.tolerate(error))?;
        }
    }

    async fn take_base(&self, base: Option<Manifest>, start: LogStart) -> Result<Manifest, Error> {
        let Session { source, options, .. } = self.session;
        let time = UNIX_EPOCH + (self.newest.get().0 - Timestamp(0));
        let time = humantime::format_rfc3339_millis(time).to_string().replace(['-', ':'], "");
        let name = format!("{time}-{:04x}{BASE_SUFFIX}", source.random() as u16).into();
        let options = Options { name, base, log_start: Some(start), ..options.clone() };
        let base = create(source, self.session.map(), self.repository, &options).await?;
        self.based.set(Some((start.series, base.taken)));
        source.report(Progress::BaseStored { name: &base.name, bytes: base.new_bytes() });
        source.report(Progress::Restorable { taken: base.taken });
        Ok(base)
    }

    fn tolerate(&self, error: Error) -> Result<(), Error> {
        if matches!(error, Error::Refused(_) | Error::TakenOver) {
            return Err(error);
        }
        self.session.source.report(Progress::Retrying { why: &error.to_string() });
        Ok(())
    }
}

/// The newest base and the newest point, which must be of this cluster.
async fn newest_stored(
    source: &impl Source,
    map: &ClusterMap,
    repository: &Repository,
) -> Result<(Option<Manifest>, Option<Point>), Error> {
    let base = unless_damaged(source, repository.newest_base().await)?;
    let last = match repository.newest_point(Timestamp(0)..=Repository::LATEST, None).await? {
        Some(name) => unless_damaged(source, repository.point(name).await.map(Some))?,
        None => None,
    };
    let mut clusters = base.iter().map(|it| it.cluster).chain(last.iter().map(|it| it.cluster));
    if clusters.any(|cluster| cluster != map.cluster) {
        return Err(Error::LocationInUse);
    }
    Ok((base, last))
}

fn claim_path() -> Path {
    Path::from_iter([ROOT, "follower"])
}

/// Damage to what is stored is a reason to store more, and not to stop.
fn unless_damaged<T>(
    source: &impl Source,
    found: Result<Option<T>, Error>,
) -> Result<Option<T>, Error> {
    if let Err(error @ Error::Damaged { .. }) = &found {
        source.report(Progress::Retrying { why: &error.to_string() });
        return Ok(None);
    }
    found
}
