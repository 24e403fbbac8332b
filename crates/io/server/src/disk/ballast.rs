//! Owns the room for one rewrite of the largest Raft group, as a file of allocated blocks.
//!
//! Only a rewrite frees the waste in a checkpoint file, and it needs room first. Free space cannot be
//! kept for it, because the log, other checkpoints and other programs all take from that. So a draft
//! that finds the disk full *borrows* from the ballast, one write at a time, and the ballast takes the
//! room back once the old file is gone. See `journal/ballast.md`.
//!
//! - The file has no contents. Deleting it loses only the room.
//! - If the disk stays full and no rewrite wants the room, the ballast gives it up to the log, so that
//!   deletes can go on.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};

use super::maintenance::FreeSpace;

const NAME: &str = "ballast";
/// The ballast is sized in this unit, and a disk with less free space than this is full.
const UNIT_BYTES: u64 = 1 << 20;
/// How long the ballast must be unwanted before it shrinks. After a start, the shards have said by
/// then how large their Raft groups are.
const SHRINK_AFTER: Duration = Duration::from_secs(10);

/// The file, and how much of it is lent.
#[derive(Debug)]
pub struct Ballast {
    path: PathBuf,
    bytes: u64,
    lent: u64,
    /// Since when it has been larger than it should be.
    excess_since: Option<Instant>,
}

impl Ballast {
    pub fn open(dir: &Path) -> Self {
        Self::at(dir.join(NAME))
    }

    pub fn at(path: PathBuf) -> Self {
        // A copy of the directory may have made the file sparse.
        let bytes = path.metadata().map_or(0, |it| it.len().min(it.blocks() * 512));
        Self { path, bytes, lent: 0, excess_since: None }
    }

    /// Forgets the room that the file no longer has. An operator may have deleted or emptied it.
    pub fn measure(&mut self) {
        self.bytes = self.bytes.min(self.path.metadata().map_or(0, |it| it.len()));
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn is_short_of(&self, needed: u64) -> bool {
        needed >= UNIT_BYTES && self.bytes < needed
    }

    /// Frees up to `bytes` for a draft's write. Returns false if nothing is left.
    pub fn lend(&mut self, bytes: u64) -> bool {
        self.measure();
        let before = self.bytes;
        self.resize(before.saturating_sub(bytes));
        self.lent += before - self.bytes;
        self.bytes < before
    }

    /// Brings the ballast to the size of a draft of `needed` bytes, as far as `free` allows. Call it
    /// regularly, and as soon as a draft has ended.
    pub fn adjust(&mut self, needed: u64, is_rewriting: bool, free: FreeSpace, now: Instant) {
        self.measure();
        if is_rewriting && self.lent > 0 {
            return;
        }
        let is_in_the_way = free.bytes < UNIT_BYTES && !is_rewriting;
        let is_useless = is_in_the_way || needed < UNIT_BYTES;
        let wanted = if is_useless { 0 } else { needed.next_multiple_of(UNIT_BYTES) };
        self.excess_since = self.excess_since.or(Some(now)).filter(|_| wanted < self.bytes);
        let (missing, lent) = (wanted.saturating_sub(self.bytes), std::mem::take(&mut self.lent));
        // A ballast that was given up does not take the room back from the reserve.
        let margin = if missing <= self.bytes + lent { UNIT_BYTES } else { free.reserve };
        if self.excess_since.is_some_and(|since| now - since >= SHRINK_AFTER)
            || (missing > 0 && missing + margin <= free.bytes)
        {
            self.resize(wanted);
        }
    }

    /// A failure leaves the ballast as it was, and the node then only watches the free space.
    pub fn resize(&mut self, bytes: u64) {
        let mut options = OpenOptions::new();
        let Ok(file) = options.write(true).create(true).mode(0o600).open(&self.path) else {
            return;
        };
        let grow = |file: &File| fallocate(file, FallocateFlags::empty(), 0, bytes).is_ok();
        let size = if bytes <= self.bytes || grow(&file) { bytes } else { self.bytes };
        if file.set_len(size).is_ok() {
            self.bytes = size;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn free(mebibytes: u64) -> FreeSpace {
        FreeSpace { bytes: mebibytes * MIB, reserve: 10 * MIB, lacks_inodes: false }
    }

    #[test]
    fn a_deleted_ballast_is_made_again_and_lends_nothing_meanwhile() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut ballast = Ballast::open(dir.path());
        for _ in 0..2 {
            ballast.adjust(4 * MIB, false, free(100), now);
            assert_eq!(Ballast::open(dir.path()).bytes(), 4 * MIB);
            std::fs::remove_file(dir.path().join(NAME)).unwrap();
        }
        assert!(!ballast.lend(MIB));
    }

    #[test]
    fn room_that_was_lent_is_taken_back_from_the_reserve_once_the_draft_has_ended() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut ballast = Ballast::open(dir.path());
        ballast.adjust(4 * MIB, false, free(100), now);
        assert_eq!(Ballast::open(dir.path()).bytes(), 4 * MIB);
        assert!(ballast.lend(3 * MIB) && ballast.lend(3 * MIB) && !ballast.lend(MIB));
        ballast.adjust(4 * MIB, true, free(5), now);
        assert_eq!(ballast.bytes(), 0);
        ballast.adjust(4 * MIB, false, free(5), now);
        assert_eq!(ballast.bytes(), 4 * MIB);
    }

    #[test]
    fn a_ballast_that_no_rewrite_wants_is_given_up_to_a_full_disk_until_there_is_room() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut ballast = Ballast::open(dir.path());
        let mut size_after = |free, periods| {
            ballast.adjust(4 * MIB, false, free, now + SHRINK_AFTER * periods);
            ballast.bytes() / MIB
        };
        let sizes = [(100, 0), (0, 1), (0, 2), (13, 3), (14, 4)];
        assert_eq!(sizes.map(|(mib, periods)| size_after(free(mib), periods)), [4, 4, 0, 0, 4]);
    }
}
