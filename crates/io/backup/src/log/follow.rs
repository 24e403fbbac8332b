//! Runs a continuous backup: one task stores restore points, one takes bases and prunes, and one keeps the fence.
//!
//! A base takes far longer than replicas keep their entries, and a fence must not need a cut, so no
//! task waits for another.
//! All that they need after a restart is in the store.
//!
//! A location has one follower, the last to have started. Two would store two series, and a restore
//! would choose that of the newest base, even if its follower had stopped long ago.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join3;
use kore_control::ClusterMap;
use kore_model::{FenceChange, Instant, SeriesId, Timestamp};
use object_store::path::Path;

use super::find::BASE_SUFFIX;
use super::gaps::BaseGaps;
use super::point::{LogStart, Point, ROOT};
use super::ship::Shipper;
use crate::create::create_in;
use crate::dates::CutDates;
use crate::manifest::check_cluster_version;
use crate::session::{RETRY_PAUSE, Session};
use crate::{Error, Manifest, Options, Progress, Repository, Source};

/// Points come later than they are due if their pauses would take more than this share of the time,
/// but by no more than [`PERIODS_MAX`] periods.
const PAUSE_SHARE: u32 = 200;
const PERIODS_MAX: u32 = 3;

/// No site serves between a fence and the final point, so points then come at least this often.
const FENCED_PERIOD: Duration = Duration::from_secs(2);

/// When a continuous backup stores and deletes.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    pub point_every: Duration,
    pub base_every: Duration,
    /// How far back a restore must be able to go.
    pub keep: Duration,
}

/// What [`Claim::path`] holds until another follower starts.
#[cfg_attr(test, derive(Default))]
pub(super) struct Claim(Bytes);

struct Follower<'a, S> {
    session: Session<'a, S>,
    repository: &'a Repository,
    schedule: Schedule,
    claim: Claim,
    /// What a base that begins now must record, once we have stored a point.
    start: Cell<Option<LogStart>>,
    /// The time of that point by our dates and by the cluster's clock, and when its cut began.
    newest: Cell<(Timestamp, Timestamp, Instant)>,
    /// The series and the time of the newest base, and when the next is due.
    based: Cell<Option<(SeriesId, Timestamp, Instant)>>,
    /// What the newest base lacks.
    gaps: RefCell<BaseGaps>,
    /// The last change of the fence that we have sent.
    fence: Cell<Option<FenceChange>>,
}

/// Backs the cluster up until it refuses, is upgraded past this release, or another follower starts. It fails
/// at once if the store does, and later outlasts any outage.
/// `options` are those of each base, but for its name.
pub async fn follow(
    source: &impl Source,
    map: Arc<ClusterMap>,
    repository: &Repository,
    options: &Options,
    schedule: Schedule,
) -> Result<Infallible, Error> {
    check_cluster_version(&map)?;
    repository.require_marker().await?;
    // We must not take over another cluster's location. The last follower may store more until we have.
    newest_stored(source, &map, repository).await?;
    let claim = Claim(format!("{:016x}", source.random()).into());
    repository.write(&Claim::path(), claim.0.clone()).await?;
    repository.require_marker().await?;
    let (mut base, last) = newest_stored(source, &map, repository).await?;
    let dated = last.as_ref().map(|it| it.taken).max(base.as_ref().map(|it| it.taken));
    let dates = CutDates::after(dated.unwrap_or_default()).into();
    let session = Session::new(source, map, options).with_dates(dates);
    let (start, newest, based, fence) = Default::default();
    let gaps = base.as_ref().map(BaseGaps::of).unwrap_or_default().into();
    let follower =
        Follower { session, repository, schedule, claim, start, newest, based, gaps, fence };
    let take_bases = async {
        while let Some(found) = &base
            && let Err(error) = follower.resume_from(found).await
        {
            base = base.filter(|_| !matches!(error, Error::Damaged { .. }));
            follower.tolerate(error)?;
            source.sleep(schedule.point_every).await;
        }
        follower.take_bases(base).await
    };
    let keep_fence = follower.session.keep_fence(repository, schedule.point_every, &follower.fence);
    Ok(try_join3(follower.store_points(last), take_bases, keep_fence.map(Ok)).await?.0)
}

impl Claim {
    pub fn path() -> Path {
        Path::from_iter([ROOT, "follower"])
    }

    /// Fails if another follower has started, or the store is not the one that we claimed.
    pub async fn check(&self, repository: &Repository) -> Result<(), Error> {
        match repository.read(&Self::path()).await? {
            Some(found) if found == self.0 => Ok(()),
            Some(_) => Err(Error::TakenOver),
            None => Err(Error::Vanished(Self::path().to_string())),
        }
    }
}

impl<S: Source> Follower<'_, S> {
    async fn store_points(&self, last: Option<Point>) -> Result<Infallible, Error> {
        let (source, period) = (self.session.source, self.schedule.point_every);
        let mut shipper = Shipper::new(&self.session, self.repository, &self.claim, last);
        loop {
            let began = source.now();
            let gaps = self.gaps.borrow().clone();
            let is_stored = match shipper.store_point(&gaps).await {
                Ok((point, began)) => {
                    self.note_stored(point, began);
                    true
                }
                Err(error) => self.tolerate(error).map(|()| false)?,
            };
            let wait = (shipper.paused * PAUSE_SHARE).clamp(period, period * PERIODS_MAX);
            let due = began + if is_stored { wait } else { wait / 4 };
            source.sleep((due.min(began + FENCED_PERIOD) - source.now()).max(shipper.paused)).await;
            while source.now() < due && !shipper.owes_final_point(self.fence.get()) {
                source.sleep((due - source.now()).min(FENCED_PERIOD / 4)).await;
            }
        }
    }

    /// Relies on an earlier follower's base, if its points lead on from it with none missing.
    async fn resume_from(&self, base: &Manifest) -> Result<(), Error> {
        let source = self.session.source;
        self.repository.check_listing(base).await?;
        let newest = self.repository.extend(base.clone(), Repository::LATEST).await;
        if let Some(Manifest { taken, .. }) = unless_damaged(source, newest.map(Some))? {
            let left = self.schedule.base_every.saturating_sub(source.wall_clock() - base.taken);
            self.based.set(base.log_start.map(|it| (it.series, base.taken, source.now() + left)));
            source.report(Progress::Restorable { taken, age: source.wall_clock() - taken });
        }
        Ok(())
    }

    fn is_restorable(&self, point: &Point) -> bool {
        self.based
            .get()
            .is_some_and(|(series, taken, _)| series == point.series && taken <= point.taken)
    }

    fn note_stored(&self, point: &Point, began: Instant) {
        let Point { series, taken, .. } = *point;
        self.start.set(Some(LogStart { series, from: point.metadata.taken }));
        self.newest.set((taken, point.time.reached, began));
        let slices = point.groups.iter().flat_map(|it| &it.slices);
        let bytes = slices.map(|it| it.range.end - it.range.start).sum();
        self.session.source.report(Progress::PointStored { bytes });
        if self.is_restorable(point) {
            let age = self.session.source.now() - began;
            self.session.source.report(Progress::Restorable { taken, age });
        }
    }

    async fn take_bases(&self, mut base: Option<Manifest>) -> Result<Infallible, Error> {
        let (source, Schedule { point_every, keep, .. }) = (self.session.source, self.schedule);
        let (mut retry_after, mut compared) = (point_every, None);
        loop {
            source.sleep(RETRY_PAUSE).await;
            let Some(start) = self.start.get() else { continue };
            let is_recent = |(series, _, due)| series == start.series && self.newest.get().2 < due;
            if self.based.get().is_some_and(is_recent) {
                let (gaps, point) = (self.gaps.borrow().clone(), Some(self.newest.get().0));
                if std::mem::replace(&mut compared, point) == point
                    || gaps.have_closed(&self.session).await? != Some(true)
                {
                    continue;
                }
            }
            match self.take_base(base.clone(), start).await {
                Ok(new) => (base, retry_after) = (Some(new), point_every),
                Err(error) => {
                    // The last base is damaged, so the next must be a full one.
                    if let Error::Damaged { .. } = error {
                        base = None;
                        self.based.set(None);
                        source.report(Progress::Unrestorable);
                    }
                    self.tolerate(error)?;
                    source.sleep(retry_after).await;
                    retry_after = (2 * retry_after).min(self.session.options.stall_timeout);
                    continue;
                }
            }
            // One clock that runs ahead must not delete the history.
            let (ours, theirs, _) = self.newest.get();
            let cutoff = Timestamp(0) + (ours.min(theirs) - Timestamp(0)).saturating_sub(keep);
            self.repository.prune(cutoff).await.or_else(|error| self.tolerate(error))?;
        }
    }

    async fn take_base(&self, base: Option<Manifest>, start: LogStart) -> Result<Manifest, Error> {
        let Session { source, options, .. } = self.session;
        if let Some(base) = &base {
            let turn = (base.taken - Timestamp(0)).div_duration_f64(self.schedule.base_every);
            let kept = self.schedule.keep.div_duration_f64(self.schedule.base_every);
            self.repository.check_share(base, turn as u64, kept as u64).await?;
        }
        // Bases are ordered by their names, so this must rise even while no point is stored.
        let time = UNIX_EPOCH + (self.session.dates.last() - Timestamp(0));
        let time = humantime::format_rfc3339_millis(time).to_string().replace(['-', ':'], "");
        let name = format!("{time}-{:04x}{BASE_SUFFIX}", source.random() as u16).into();
        let options = Options { name, base, log_start: Some(start), ..options.clone() };
        let session = Session::new(source, self.session.map(), &options);
        let (session, began) = (session.with_dates(self.session.dates.clone()), source.now());
        let base = create_in(&session, self.repository).await?;
        self.based.set(Some((start.series, base.taken, began + self.schedule.base_every)));
        self.gaps.replace(BaseGaps::of(&base));
        source.report(Progress::BaseStored { name: &base.name, bytes: base.new_bytes() });
        source.report(Progress::Restorable { taken: base.taken, age: source.now() - began });
        Ok(base)
    }

    fn tolerate(&self, error: Error) -> Result<(), Error> {
        if matches!(error, Error::Refused(_) | Error::TakenOver | Error::ClusterTooNew(_)) {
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
