//! Finds the base and the restore points that give the state at a time.

use std::ops::RangeInclusive;
use std::pin::pin;

use futures::{StreamExt, stream};
use kore_model::{LogEnd, LogIndex, Name, RaftGroupId, SeriesId, TimeOrigin, Timestamp};

use super::point::{
    GroupLog, LogSinceBase, Metadata, Point, PointName, damaged, point_path, start_of_hour,
};
use crate::dates::wall_time;
use crate::manifest::{FileBackup, GroupBackup};
use crate::{Error, Manifest, Repository};

/// Ends the name of each base. Pruning touches no other backup.
pub(super) const BASE_SUFFIX: &str = "-base";
pub(super) const READ_AHEAD: usize = 32;

impl Repository {
    /// Asks [`Self::at`] for the newest cut of all.
    pub const LATEST: Timestamp = Timestamp(u64::MAX);

    /// The newest cut that was taken by `time`, whether by a continuous backup or by hand. It passes
    /// over a backup whose manifest is damaged, or that lacks an object.
    pub async fn at(&self, time: Timestamp) -> Result<Manifest, Error> {
        let by_hand = self.pop_sound(&mut self.names_by_hand().await?, time).await?;
        match (by_hand, self.followed_at(time).await?) {
            (Some(by_hand), Some(followed)) if by_hand.is_later_than(&followed) => Ok(by_hand),
            (by_hand, followed) => followed.or(by_hand).ok_or(Error::NothingSoOld),
        }
    }

    /// What [`Manifest::follows`] is for a backup whose cut has yet to begin.
    pub(crate) async fn newest_of_other_kind(
        &self,
        is_base: bool,
    ) -> Result<Option<Timestamp>, Error> {
        if is_base {
            let newest = self.pop_sound(&mut self.names_by_hand().await?, Self::LATEST).await?;
            return Ok(newest.map(|it| it.taken));
        }
        let base = self.unless_damaged(self.newest_base().await)?.flatten();
        Ok(self.newest_time_after(Timestamp(0)).await?.max(base.map(|it| it.taken)))
    }

    async fn names_by_hand(&self) -> Result<Vec<Name>, Error> {
        let all = self.backup_directories().await?;
        Ok(all.into_iter().filter(|name| !Self::is_base(name)).collect())
    }

    /// The same, of the continuous backup alone.
    pub(super) async fn followed_at(&self, time: Timestamp) -> Result<Option<Manifest>, Error> {
        let names = &mut self.base_names().await?;
        let Some(base) = self.pop_sound(names, time).await? else { return Ok(None) };
        let cut = self.extend(base, time).await?;
        // A restored cluster's ID depends on the base. Another machine may have looked for this cut
        // before that base was complete, so we prefer the one that it found.
        if cut.finished.is_some_and(|it| cut.taken <= it)
            && cut.log.is_some()
            && let Some(earlier) = self.pop_sound(names, time).await?
            && let Some(same) = self.unless_damaged(self.extend(earlier, cut.taken).await)?
            && same.position() == cut.position()
        {
            return Ok(Some(same));
        }
        Ok(Some(cut))
    }

    /// The newest cut by `time` to which this backup leads.
    pub async fn extend(&self, base: Manifest, time: Timestamp) -> Result<Manifest, Error> {
        if base.taken > time {
            return Err(Error::NothingSoOld);
        }
        let Some(start) = base.log_start else { return Ok(base) };
        let names = self.newest_points(start.from..=time, Some(start.series), usize::MAX).await?;
        self.extended(base, names).await
    }

    /// The newest cut by `time` in the series of `from`, if that is a later one. Its manifest has only
    /// the entries between the two.
    pub async fn step(&self, from: &Manifest, time: Timestamp) -> Result<Option<Manifest>, Error> {
        let names =
            self.newest_points(from.taken.moved(1)..=time, from.series(), usize::MAX).await?;
        Ok(Some(self.extended(from.without_objects(), names).await?).filter(|it| it.log.is_some()))
    }

    /// The time of the newest restore point of any series, if that is later than `time`.
    pub(super) async fn newest_time_after(
        &self,
        time: Timestamp,
    ) -> Result<Option<Timestamp>, Error> {
        Ok(self.newest_point(time.moved(1)..=Self::LATEST, None).await?.map(|it| it.0))
    }

    pub async fn newest_base(&self) -> Result<Option<Manifest>, Error> {
        self.newest_of(self.base_names().await?, Self::LATEST).await
    }

    async fn extended(
        &self,
        mut manifest: Manifest,
        names: Vec<PointName>,
    ) -> Result<Manifest, Error> {
        // If the two cuts overlapped, the later one has all that was acknowledged before either began.
        let taken = names.first().map_or(manifest.taken, |it| it.0.max(manifest.taken));
        let points = self.points_after(&manifest, names).await?;
        manifest.taken = taken;
        if let Some(last) = points.last() {
            let metadata = serde_json::from_slice(&self.slice(&last.metadata).await?);
            let metadata = metadata.map_err(|_| damaged(&last.metadata.path(), "is malformed"))?;
            manifest.extend(points, metadata);
        }
        Ok(manifest)
    }

    pub fn is_base(name: &str) -> bool {
        name.ends_with(BASE_SUFFIX)
    }

    /// The directories of the bases, in order. Some may be incomplete, or pruned.
    pub(super) async fn base_names(&self) -> Result<Vec<Name>, Error> {
        let all = self.backup_directories().await?;
        Ok(all.into_iter().filter(|name| Self::is_base(name)).collect())
    }

    /// The last of these backups that is complete, and was taken by `time`.
    pub(super) async fn newest_of(
        &self,
        names: Vec<Name>,
        time: Timestamp,
    ) -> Result<Option<Manifest>, Error> {
        for name in names.iter().rev() {
            if let Some(found) = self.complete(name).await?.filter(|it| it.taken <= time) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Takes names off the end until one is that of a backup which was taken by `time`, and has all its objects.
    pub(super) async fn pop_sound(
        &self,
        names: &mut Vec<Name>,
        time: Timestamp,
    ) -> Result<Option<Manifest>, Error> {
        while let Some(name) = names.pop() {
            let found = self.unless_damaged(self.complete(&name).await)?.flatten();
            if let Some(found) = found.filter(|it| it.taken <= time)
                && self.unless_damaged(self.check_listing(&found).await)?.is_some()
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    pub(super) fn unless_damaged<T>(&self, found: Result<T, Error>) -> Result<Option<T>, Error> {
        if let Err(error @ Error::Damaged { .. }) = &found {
            (self.warn)(error);
            return Ok(None);
        }
        found.map(Some)
    }

    pub(super) async fn complete(&self, name: &str) -> Result<Option<Manifest>, Error> {
        match self.manifest(name).await {
            Err(Error::Incomplete(_) | Error::NotFound(_)) => Ok(None),
            other => other.map(Some),
        }
    }

    pub(super) async fn newest_point(
        &self,
        times: RangeInclusive<Timestamp>,
        series: Option<SeriesId>,
    ) -> Result<Option<PointName>, Error> {
        Ok(self.newest_points(times, series, 1).await?.first().copied())
    }

    /// The points in a span, newest first. It lists no further hour once it has `enough`.
    pub(super) async fn newest_points(
        &self,
        times: RangeInclusive<Timestamp>,
        series: Option<SeriesId>,
        enough: usize,
    ) -> Result<Vec<PointName>, Error> {
        let (mut hours, mut found) = (self.hours().await?, Vec::new());
        hours.retain(|hour| (start_of_hour(*times.start())..=*times.end()).contains(hour));
        let is_wanted =
            |it: &PointName| times.contains(&it.0) && series.is_none_or(|of| of == it.1);
        while let Some(hour) = hours.pop().filter(|_| found.len() < enough) {
            found.extend(self.points_in(hour).await?.into_iter().rev().filter(is_wanted));
        }
        Ok(found)
    }

    /// The chain of points from the first after the base's cut to the first of `names`. A point whose
    /// upload seemed to fail may be stored all the same, so the chain leaves some out.
    async fn points_after(
        &self,
        base: &Manifest,
        names: Vec<PointName>,
    ) -> Result<Vec<Point>, Error> {
        let Some(&(mut wanted, series)) = names.first() else { return Ok(Vec::new()) };
        let mut points =
            pin!(stream::iter(names).map(|it| self.point(it)).buffered(READ_AHEAD).fuse());
        let mut chain = Vec::new();
        loop {
            let point = match points.next().await {
                Some(listed) => listed,
                None => self.point((wanted, series)).await,
            };
            let point = match point {
                // No entry of the point before the base is needed.
                Err(Error::Damaged { .. }) if wanted <= base.taken => break,
                other => other?,
            };
            if point.taken != wanted {
                continue;
            }
            if (point.cluster, point.groups.len()) != (base.cluster, base.groups.len()) {
                return Err(damaged(&point_path((wanted, series)), "is of another cluster"));
            }
            if point.groups[0].after <= base.position() {
                break;
            }
            wanted = point.previous.filter(|&it| it < wanted).unwrap_or_default();
            chain.push(point);
        }
        chain.reverse();
        Ok(chain)
    }
}

impl Manifest {
    /// What a standby's map is made from. Its cluster's ID is the same at every cut, because its files
    /// are marked with that long before the promotion.
    pub fn for_standby(&self) -> Self {
        Self { name: "standby".into(), taken: Timestamp(0), ..self.without_objects() }
    }

    /// Whether a standby that cannot go on from the cut `at` must begin again from this base.
    pub(super) fn replaces(&self, at: &Self, is_log_damaged: bool) -> bool {
        self.taken > at.taken && (is_log_damaged || self.series() != at.series())
    }

    pub(super) fn series(&self) -> Option<SeriesId> {
        self.log_start.map(|it| it.series)
    }

    /// Orders a backup by hand and a cut of the continuous backup. One that was in the store before the
    /// other began is the earlier, whatever has become of the clocks and the logs.
    fn is_later_than(&self, followed: &Self) -> bool {
        let precedes_base = followed.follows >= Some(self.taken)
            // The base may have seen another backup, with a later date, that has since been deleted.
            && self.follows <= followed.finished;
        self.follows >= Some(followed.taken) || (!precedes_base && self.seems_later_than(followed))
    }

    /// Each of three orders can be wrong, so two must agree. Two machines may have dated the cuts, the
    /// nodes' clocks may have been set back, and old disks take the logs back.
    fn seems_later_than(&self, other: &Self) -> bool {
        let by_dates = self.taken > other.taken;
        let by_logs = self.position() > other.position();
        // While the wall clocks are in doubt, cluster time has passed at least.
        let clock = |time: TimeOrigin| wall_time(time).unwrap_or(time.reached);
        match self.time.zip(other.time).filter(|_| self.cluster == other.cluster) {
            Some((ours, theirs)) if by_dates != by_logs => {
                (clock(ours), self.position()) > (clock(theirs), other.position())
            }
            _ => by_dates,
        }
    }

    /// Where the cut is in the first group's log. Two cuts are in the same order in every group.
    pub fn position(&self) -> LogEnd {
        self.entry_before_cut(0)
    }

    pub(crate) fn cut_index(&self, group: RaftGroupId) -> LogIndex {
        self.entry_before_cut(group.0 as usize).index.next()
    }

    fn entry_before_cut(&self, group: usize) -> LogEnd {
        self.log.as_ref().map_or(self.groups[group].after, |log| log.groups[group].after)
    }

    /// A base at the same cut, with nothing in it.
    fn without_objects(&self) -> Self {
        let empty = |(group, old): (usize, &GroupBackup)| GroupBackup {
            after: self.entry_before_cut(group),
            file: FileBackup { node: old.file.node, objects: Vec::new() },
            delta: Vec::new(),
            streams: Vec::new(),
        };
        let groups = self.groups.iter().enumerate().map(empty).collect();
        let (name, catalog, users) = (self.name.clone(), self.catalog.clone(), self.users.clone());
        let revoked_keys = self.revoked_keys.clone();
        Self { name, catalog, users, revoked_keys, groups, log: None, ..*self }
    }

    /// Makes a base stand for the last of the points that follow it.
    fn extend(&mut self, points: Vec<Point>, metadata: Metadata) {
        let last = points.last().expect("there is a point");
        (self.time, self.cluster_version) = (Some(last.time), last.cluster_version);
        Metadata {
            catalog: self.catalog,
            last_name_id: self.last_name_id,
            users: self.users,
            secured: self.secured,
            revoked_keys: self.revoked_keys,
        } = metadata;
        let streams = self.catalog.retentions();
        for group in &mut self.groups {
            group.streams.retain(|copy| streams.contains_key(&copy.stream));
        }
        let empty = |it: &GroupLog| GroupLog { after: it.after, slices: Vec::new() };
        let mut log =
            LogSinceBase { point: last.id, groups: last.groups.iter().map(empty).collect() };
        for point in points {
            for (all, part) in log.groups.iter_mut().zip(point.groups) {
                all.slices.extend(part.slices);
            }
        }
        self.log = Some(log);
    }
}
