//! The stored form of restore points.
//!
//! ```text
//! log/HOUR/points/TIME-SERIES    one point, which is written after all that it names
//! log/HOUR/data/TIME-ID-NUMBER   entries of several groups, or the catalog and the users
//! ```
//!
//! The time is the point's, in milliseconds. A directory for each hour keeps every listing short.

use std::ops::Range;

use bytes::Bytes;
use kore_control::{ClusterId, ClusterVersion, NodeKeys, Users};
use kore_model::{Catalog, CutId, FenceChange, LogEnd, Name, SeriesId, TimeOrigin, Timestamp};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::manifest::{check_version, seal, unseal};
use crate::{Error, Repository};

pub(super) const ROOT: &str = "log";
const HOUR_MILLIS: u64 = 3_600_000;

/// One cut, and where the entries since the one before it are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Point {
    pub cluster: ClusterId,
    pub cluster_version: ClusterVersion,
    pub series: SeriesId,
    pub id: CutId,
    /// By the clock of the machine that took it. It rises from each point to the next.
    pub taken: Timestamp,
    /// The first point of a series has none, and no entries.
    pub previous: Option<Timestamp>,
    pub time: TimeOrigin,
    pub fence: Option<FenceChange>,
    /// Whether the previous point and the map had the same `fence`. The batches that were in flight then have had time to end.
    pub is_final: bool,
    /// Whether the map had [a rival](kore_control::StandbyState::has_rival) of the promotion that `fence` raises.
    #[serde(default)]
    pub has_rival: bool,
    /// Its [`Metadata`], which an earlier point may have stored.
    pub metadata: Slice,
    pub groups: Vec<GroupLog>,
}

/// What a restore needs of the cluster map.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Metadata {
    pub catalog: Catalog,
    pub last_name_id: u32,
    pub users: Users,
    /// The cluster may have been secured since the base. Earlier releases did not keep this.
    #[serde(default)]
    pub secured: Option<bool>,
    #[serde(default)]
    pub revoked_keys: NodeKeys,
}

/// Consecutive entries of one group. The last of them holds a restore point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupLog {
    /// The entry before that one.
    pub after: LogEnd,
    pub slices: Vec<Slice>,
}

/// A part of an object in a `data` directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub taken: Timestamp,
    pub object: Name,
    pub range: Range<u64>,
    pub blake3: String,
}

/// Which points a base leads to. None of them needs an object from before `from`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStart {
    pub(super) series: SeriesId,
    pub(crate) from: Timestamp,
}

/// The entries that take each group from a base to one point.
#[derive(Clone, Debug)]
pub(crate) struct LogSinceBase {
    pub point: CutId,
    pub groups: Vec<GroupLog>,
}

/// A point's time and series, which its name shows.
pub(super) type PointName = (Timestamp, SeriesId);

impl Point {
    pub(super) fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.groups.iter().flat_map(|it| &it.slices).chain([&self.metadata])
    }
}

impl Slice {
    pub(super) fn path(&self) -> Path {
        path(self.taken, "data", &self.object)
    }
}

impl Repository {
    pub(super) async fn put_point(&self, point: &Point) -> Result<(), Error> {
        self.write(&point_path((point.taken, point.series)), seal(point)).await
    }

    pub(super) async fn point(&self, name: PointName) -> Result<Point, Error> {
        let path = point_path(name);
        let bytes = self.read(&path).await?.ok_or_else(|| damaged(&path, "is missing"))?;
        let point: Point = unseal(path.as_ref(), &bytes)?;
        check_version(path.as_ref(), point.cluster_version)?;
        if (point.taken, point.series) != name {
            return Err(damaged(&path, "has been renamed"));
        }
        Ok(point)
    }

    pub(super) async fn slice(&self, slice: &Slice) -> Result<Bytes, Error> {
        match self.read_range(&slice.path(), slice.range.clone()).await? {
            Some(bytes) if *blake3::hash(&bytes).to_hex() == *slice.blake3 => Ok(bytes),
            Some(_) => Err(damaged(&slice.path(), "does not match its checksum")),
            None => Err(damaged(&slice.path(), "is missing")),
        }
    }

    /// The start of each hour that has a directory, in order.
    pub(super) async fn hours(&self) -> Result<Vec<Timestamp>, Error> {
        let names = self.directories(Some(&ROOT.into())).await?;
        let start = |name: &Name| name.parse::<u64>().ok()?.checked_mul(HOUR_MILLIS);
        Ok(names.iter().filter_map(start).map(Timestamp).collect())
    }

    /// The points of the hour that has this time, in order.
    pub(super) async fn points_in(&self, hour: Timestamp) -> Result<Vec<PointName>, Error> {
        let paths = self.paths_in(&hour_directory(hour).join("points")).await?;
        let mut names = Vec::from_iter(paths.iter().filter_map(point_name));
        names.sort_unstable();
        Ok(names)
    }
}

pub(super) fn hour_directory(time: Timestamp) -> Path {
    Path::from_iter([ROOT, &format!("{:07}", time.0 / HOUR_MILLIS)])
}

pub(super) fn start_of_hour(time: Timestamp) -> Timestamp {
    Timestamp(time.0 - time.0 % HOUR_MILLIS)
}

/// The time with which an object's name begins, and the rest of it.
pub(super) fn split_name(path: &Path) -> Option<(Timestamp, &str)> {
    let (taken, rest) = path.filename()?.split_once('-')?;
    Some((Timestamp(taken.parse().ok()?), rest))
}

/// It is `None` for any object but a point.
pub(super) fn point_name(path: &Path) -> Option<PointName> {
    let (taken, series) = split_name(path)?;
    Some((taken, SeriesId(u64::from_str_radix(series, 16).ok()?)))
}

pub(super) fn point_path((taken, series): PointName) -> Path {
    path(taken, "points", &format!("{:016x}", series.0))
}

pub(super) fn damaged(path: &Path, why: &str) -> Error {
    Error::damaged(ROOT, format!("{path} {why}"))
}

fn path(taken: Timestamp, kind: &str, name: &str) -> Path {
    hour_directory(taken).join(kind).join(format!("{:014}-{name}", taken.0))
}
