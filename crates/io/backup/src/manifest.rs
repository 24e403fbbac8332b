//! A backup's manifest: the cluster's metadata, and every object that a restore needs.
//!
//! It is written last, so a backup is complete exactly if it has one. An incremental backup's
//! manifest lists its base's objects too, so no restore follows a chain of manifests.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use kore_control::{ClusterId, ClusterMap, ClusterSettings, ClusterVersion, NodeKeys, Users};
use kore_model::{
    Catalog, EventLogId, Layout, LogEnd, Name, NodeId, Offset, PartitionId, RaftGroupId, StreamId,
    TimeOrigin, Timestamp,
};
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::log::{LogSinceBase, LogStart};

const MAGIC: &str = "kore-backup";
/// Covers the manifest, and the encoding of checkpoint blocks and record batches in the objects.
const FORMAT: u32 = 2;

/// Everything about one backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub name: Name,
    pub cluster: ClusterId,
    /// When the cut was taken, by the clock of the machine that took it.
    pub taken: Timestamp,
    /// Cluster time at the cut. Earlier releases did not keep it.
    #[serde(default)]
    pub(crate) time: Option<TimeOrigin>,
    pub settings: ClusterSettings,
    pub catalog: Catalog,
    pub(crate) last_name_id: u32,
    pub(crate) users: Users,
    /// Whether the cluster needed TLS and a login. Earlier releases did not keep it.
    #[serde(default)]
    pub(crate) secured: Option<bool>,
    #[serde(default)]
    pub(crate) revoked_keys: NodeKeys,
    #[serde(rename = "partitions")]
    pub(crate) groups: Vec<GroupBackup>,
    /// The objects may hold anything of this cluster version.
    pub cluster_version: ClusterVersion,
    /// Set in the base of a continuous backup.
    #[serde(default)]
    pub log_start: Option<LogStart>,
    /// The date of the newest restore point when this base was complete.
    #[serde(default)]
    pub(crate) finished: Option<Timestamp>,
    /// The date of the newest cut of the other kind that the store had before this one began: a backup
    /// by hand for a base, and else a base or a restore point.
    #[serde(default)]
    pub(crate) follows: Option<Timestamp>,
    /// Set once a base has been made to stand for a later restore point. The times and the metadata are then the point's.
    #[serde(skip)]
    pub(crate) log: Option<LogSinceBase>,
}

/// One Raft group's state and events at the cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupBackup {
    /// The entry before the Cut.
    pub after: LogEnd,
    pub file: FileBackup,
    /// The checkpoint blocks that follow the file's.
    pub delta: Vec<Object>,
    pub streams: Vec<StreamBackup>,
}

/// The start of one replica's checkpoint file. The file only grows until it is compacted, so the
/// next backup can reuse these objects if it asks the same node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileBackup {
    pub node: NodeId,
    /// Each object, with the size of its blocks.
    pub objects: Vec<(Object, u64)>,
}

/// The retained events of one stream partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StreamBackup {
    pub stream: StreamId,
    /// `None` stands for the group's first, which was its only one in earlier releases.
    #[serde(default)]
    pub partition: Option<PartitionId>,
    pub start: Offset,
    pub end: Offset,
    /// Record batches, each object with the offset at which it ends. Only `gaps` come between them.
    pub objects: Vec<(Object, Offset)>,
    /// The offsets that no replica had, and whose loss an operator had accepted. In order, and none adjacent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Range<Offset>>,
    /// The first offset and the hash of the last record batch. It has a commit time, so a cluster
    /// that still has it has not gone back in time and written other events at these offsets.
    pub last_batch: Option<(Offset, String)>,
    /// Where the stream partition started at the cut. The first object may have earlier events.
    #[serde(default)]
    pub start_at_cut: Offset,
    /// How far compaction had made the first record batch clean when that was copied, or else 0.
    #[serde(default)]
    pub clean_to: Offset,
}

/// One immutable object of a few megabytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    /// The backup that wrote it.
    pub backup: Name,
    #[serde(rename = "partition")]
    pub group: RaftGroupId,
    pub bytes: u64,
    /// Its BLAKE3 hash, in hexadecimal.
    pub blake3: String,
}

impl Object {
    pub fn path(&self) -> Path {
        Path::from_iter([&*self.backup, &format!("{:05}-{}", self.group.0, self.blake3)])
    }
}

impl Manifest {
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.groups.iter().flat_map(GroupBackup::objects)
    }

    /// The copies of the stream partitions that a group has in `layout`, which need not be the backup's.
    pub(crate) fn streams_of(
        &self,
        group: RaftGroupId,
        layout: Layout,
    ) -> impl Iterator<Item = (EventLogId, &StreamBackup)> {
        layout.partitions_of(group).flat_map(|partition| {
            let id = self.settings.layout().group_of(partition);
            let copies = self.groups[id.0 as usize].streams.iter().map(move |it| (it.log(id), it));
            copies.filter(move |(log, _)| log.partition == partition)
        })
    }

    /// Whether the cluster was secured, or `None` if nothing shows it. Users are of use only in a
    /// secured cluster.
    pub fn was_secured(&self) -> Option<bool> {
        self.secured.or((!self.users.is_empty()).then_some(true))
    }

    /// How many events it lacks, because they were in accepted gaps.
    pub fn lost_events(&self) -> u64 {
        self.groups.iter().flat_map(|it| &it.streams).map(StreamBackup::lost_events).sum()
    }

    /// The size of all that a restore reads.
    pub fn bytes(&self) -> u64 {
        self.objects().map(|object| object.bytes).sum()
    }

    /// The size of the objects that this backup wrote itself.
    pub fn new_bytes(&self) -> u64 {
        self.objects().filter(|it| it.backup == self.name).map(|object| object.bytes).sum()
    }

    /// The earlier backups whose objects this one uses. A full backup has none.
    pub fn needs(&self) -> BTreeSet<&Name> {
        self.objects().map(|object| &object.backup).filter(|it| **it != self.name).collect()
    }

    pub(crate) fn decode(name: &str, bytes: &[u8]) -> Result<Self, Error> {
        let damaged = |why: &str| damaged_manifest(name, why);
        let mut manifest: Self = unseal(name, bytes)?;
        // Earlier releases dated a base by a clock that may have been behind the points.
        manifest.taken =
            manifest.log_start.map_or(manifest.taken, |it| it.from.max(manifest.taken));
        check_version(name, manifest.cluster_version)?;
        if manifest.name != name {
            return Err(damaged(&format!("is that of {}. Do not rename a backup", manifest.name)));
        }
        let layout = manifest.settings.layout();
        let is_whole = manifest.catalog.layout() == layout
            && manifest.groups.len() == layout.group_count() as usize;
        if is_whole && manifest.settings.check().is_ok() {
            Ok(manifest)
        } else {
            Err(damaged("does not fit the cluster's settings"))
        }
    }
}

/// Encodes a manifest or a restore point: a line with the format and the checksum, and then JSON.
pub(crate) fn seal(value: &impl Serialize) -> Bytes {
    let json = serde_json::to_string(value).expect("every map in it has names for keys");
    format!("{MAGIC} {FORMAT} {}\n{json}", checksum(FORMAT, &json)).into()
}

/// Every format but the first two hashes its number too, so that a damaged number does not pass for a newer one.
fn checksum(format: u32, json: &str) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    if !matches!(format, 1 | 2) {
        hasher.update(&format.to_le_bytes());
    }
    hasher.update(json.as_bytes()).finalize()
}

pub(crate) fn unseal<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, Error> {
    let damaged = |why: &str| damaged_manifest(name, why);
    let parse = || {
        let (header, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
        let (format, hash) = header.strip_prefix(MAGIC)?.strip_prefix(' ')?.split_once(' ')?;
        Some((format.parse().ok().filter(|&it| *checksum(it, json).to_hex() == *hash)?, json))
    };
    let (found, json) = parse().ok_or_else(|| damaged("does not match its checksum"))?;
    if found != FORMAT {
        return Err(Error::UnknownFormat { backup: name.into(), found, known: FORMAT });
    }
    serde_json::from_str(json).map_err(|why| damaged(&format!("is malformed: {why}")))
}

pub(crate) fn check_version(name: &str, version: ClusterVersion) -> Result<(), Error> {
    match version > ClusterVersion::latest() {
        true => Err(Error::TooNew { backup: name.into(), version: version.0 }),
        false => Ok(()),
    }
}

/// A backup has the map as this program has decoded it, which would lack a later release's fields.
pub(crate) fn check_cluster_version(map: &ClusterMap) -> Result<(), Error> {
    match map.cluster_version > ClusterVersion::latest() {
        true => Err(Error::ClusterTooNew(map.cluster_version.0)),
        false => Ok(()),
    }
}

fn damaged_manifest(name: &str, why: &str) -> Error {
    Error::damaged(name, format!("its manifest {why}"))
}

impl StreamBackup {
    /// A copy that has yet to get any of the events before `end`.
    pub fn new(EventLogId { stream, partition }: EventLogId, end: Offset) -> Self {
        let partition = Some(partition);
        let (start, objects, gaps, last_batch, start_at_cut, clean_to) = Default::default();
        Self { stream, partition, start, end, objects, gaps, last_batch, start_at_cut, clean_to }
    }

    /// The first offset from `offset` on that is in no gap.
    pub fn past_gap(&self, offset: Offset) -> Offset {
        self.gaps.iter().find(|it| it.contains(&offset)).map_or(offset, |it| it.end)
    }

    /// Records a gap that follows all that has been copied.
    pub fn pass_gap(&mut self, gap: Range<Offset>) {
        let before = self.gaps.pop_if(|last| last.end == gap.start);
        self.gaps.push(before.map_or(gap.start, |it| it.start)..gap.end);
    }

    /// How many offsets from `start` on are in gaps.
    pub fn lost_events(&self) -> u64 {
        self.gaps.iter().map(|it| it.end.0.saturating_sub(it.start.max(self.start).0)).sum()
    }

    /// `group` is the one whose backup has this copy.
    pub fn log(&self, group: RaftGroupId) -> EventLogId {
        EventLogId {
            stream: self.stream,
            partition: self.partition.unwrap_or(group.first_partition()),
        }
    }
}

impl GroupBackup {
    /// The objects that hold the state, in the order in which they must be loaded.
    pub fn state_objects(&self) -> impl Iterator<Item = &Object> {
        self.file.objects.iter().map(|(object, _)| object).chain(&self.delta)
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        let events = self.streams.iter().flat_map(|stream| &stream.objects);
        self.state_objects().chain(events.map(|(object, _)| object))
    }
}
