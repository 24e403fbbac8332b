//! Disks that lose what they had synced: old copies put back, and damage.
//!
//! Kore admits to one blind spot: a loss that the log cannot see, and that is all younger than the
//! node's last heartbeat. [`Cluster::can_notice`] says whether a loss is clear of it.

use std::sync::Arc;

use kore_control::DiskId;
use kore_storage::{Health, MemoryDisk, Wal, WalConfig};
use tracing::info;

use super::{Cluster, HostId};

/// The first heartbeat after a sync may tell of an earlier one. The second cannot.
pub const BEATS_TO_TELL: u64 = 2;

/// As a backup of a running node would be: all that a reader saw at one instant.
#[derive(Clone, Debug)]
pub struct DiskCopy {
    disk: MemoryDisk,
    events_disk: MemoryDisk,
    of: DiskId,
    flushes: Vec<(u64, u64)>,
}

#[derive(Clone, Debug)]
pub enum Harm {
    FlipBit { path: String, bit: u64 },
    Truncate { path: String, size: u64 },
    Delete { path: String },
}

impl Harm {
    pub fn inflict(&self, disk: &MemoryDisk) {
        match self {
            Self::FlipBit { path, bit } => disk.flip_bit(path, *bit),
            Self::Truncate { path, size } => disk.truncate(path, *size),
            Self::Delete { path } => disk.delete(path),
        }
    }
}

impl DiskCopy {
    pub fn harmed(self, harm: &Harm) -> Self {
        let disk = self.disk.copy();
        harm.inflict(&disk);
        Self { disk, ..self }
    }

    /// Whether the log itself would tell that something is missing.
    pub fn shows_damage(&self) -> bool {
        self.open().health() == Health::Damaged
    }

    fn open(&self) -> Wal {
        let config = WalConfig { segment_bytes: 4096 };
        Wal::open(Arc::new(self.disk.copy()), config).expect("any log can be recovered")
    }
}

impl Cluster {
    pub fn copy_disk(&self, host: HostId) -> DiskCopy {
        let host = &self[host];
        DiskCopy {
            disk: host.disk.copy(),
            events_disk: host.events_disk.copy(),
            of: host.disk_id,
            flushes: host.flushes.clone(),
        }
    }

    /// Kills the host's process, and replaces its disk with an earlier copy.
    pub fn put_back(&mut self, host: HostId, copy: &DiskCopy) {
        assert_eq!(copy.of, self[host].disk_id, "the copy is of another disk");
        self.kill(host);
        info!("{host} gets an old copy of its disk");
        (self[host].disk, self[host].flushes) = (copy.disk.copy(), copy.flushes.clone());
        self[host].events_disk = copy.events_disk.copy();
    }

    /// Whether Kore promises to cope, should the host, which is stopped, start from `copy`.
    pub fn can_notice(&self, host: HostId, copy: &DiskCopy) -> bool {
        let (host, wal) = (&self[host], copy.open());
        let last = wal.replay().map_while(Result::ok).last().map(|(position, _)| position);
        let shared = host.flushes.iter().zip(&copy.flushes);
        let kept = shared.take_while(|(ours, theirs)| ours == theirs && Some(ours.0) <= last);
        let told = |&(_, synced): &(u64, u64)| host.beats >= synced + BEATS_TO_TELL;
        copy.of == host.disk_id
            && (wal.health() == Health::Damaged
                || wal.was_torn()
                || host.flushes.get(kept.count()).is_some_and(told))
    }

    /// Whether the host runs, on a log that is not marked as damaged.
    pub fn has_sound_log(&self, host: HostId) -> bool {
        self[host].process().is_some_and(|process| process.log.health() == Health::Intact)
    }
}
