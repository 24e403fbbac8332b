//! Owns the room that the log needs on a full file system, as a file of allocated blocks.
//!
//! A preallocated segment is not enough: a flush may run past its end, and a segment that was made on
//! demand is sparse. So a flush that finds the disk full *borrows* from the reserve. The node takes no
//! new data until the reserve is whole again, which keeps it for votes, heartbeats and deletes.
//!
//! Heartbeats alone would spend it in time. So its last part is lent only during an election.
//!
//! See `journal/ballast.md`.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::ballast::Ballast;
use super::maintenance::FreeSpace;

const NAME: &str = "log-reserve";
/// The reserve is a 32nd of the log within these bounds, and so about one segment. The heartbeats of
/// an idle node take at most 40 KiB of it a second.
const BYTES: [u64; 2] = [1 << 20, 32 << 20];
/// An election may borrow for this long after its last request for a vote. The new leader must also
/// learn the time, and commit an entry.
const ELECTION_SPAN: Duration = Duration::from_secs(3);

/// The file, and whether the log has borrowed from it.
#[derive(Debug)]
pub struct LogReserve {
    dir: PathBuf,
    wanted: u64,
    /// The part of that which is for elections. It comes on top of [`BYTES`].
    for_elections: u64,
    last_election: Mutex<Option<Instant>>,
    file: Mutex<Ballast>,
    is_lent: AtomicBool,
}

impl LogReserve {
    pub fn open(dir: &Path, log_bytes: u64) -> Self {
        let (common, file) =
            ((log_bytes / 32).clamp(BYTES[0], BYTES[1]), Ballast::at(dir.join(NAME)));
        let for_elections = BYTES[0].max(common / 4);
        Self {
            dir: dir.into(),
            wanted: common + for_elections,
            for_elections,
            last_election: None.into(),
            file: file.into(),
            is_lent: false.into(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.file.lock().bytes()
    }

    /// Opens the part for elections to the log, for [`ELECTION_SPAN`].
    pub fn note_election(&self) {
        *self.last_election.lock() = Some(Instant::now());
    }

    /// Frees up to `bytes` for a flush. Returns false if nothing is left that it may have.
    pub fn lend(&self, bytes: u64) -> bool {
        let is_electing = self.last_election.lock().is_some_and(|it| it.elapsed() < ELECTION_SPAN);
        let mut file = self.file.lock();
        let spare = file.bytes().saturating_sub(if is_electing { 0 } else { self.for_elections });
        let has_lent = spare > 0 && file.lend(bytes.min(spare));
        self.is_lent.fetch_or(has_lent, Relaxed);
        has_lent
    }

    /// Makes the reserve whole if there is room. Returns whether it lacks room for what it has lent.
    pub fn refill(&self) -> bool {
        self.refill_within(FreeSpace::of(&self.dir))
    }

    fn refill_within(&self, free: FreeSpace) -> bool {
        let mut file = self.file.lock();
        file.measure();
        if self.wanted.saturating_sub(file.bytes()) + free.reserve <= free.bytes {
            if file.bytes() != self.wanted {
                file.resize(self.wanted);
            }
            self.is_lent.store(false, Relaxed);
        }
        self.is_lent.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserve_that_has_lent_is_short_until_there_is_room_to_take_it_back() {
        let dir = tempfile::tempdir().unwrap();
        let free = |bytes| FreeSpace { bytes, reserve: 100, lacks_inodes: false };
        let reserve = LogReserve::open(dir.path(), 0);
        assert!(!reserve.refill_within(free(0)) && !reserve.lend(4096));
        assert!(!reserve.refill_within(free(2 * BYTES[0] + 100)) && reserve.lend(4096));
        assert!(reserve.refill_within(free(4096)));
        assert_eq!(reserve.bytes(), 2 * BYTES[0] - 4096);
        assert!(!reserve.refill_within(free(4196)));
        assert_eq!(LogReserve::open(dir.path(), 0).bytes(), 2 * BYTES[0]);
    }

    #[test]
    fn the_last_part_is_lent_only_during_an_election() {
        let dir = tempfile::tempdir().unwrap();
        let reserve = LogReserve::open(dir.path(), 0);
        reserve.refill_within(FreeSpace { bytes: u64::MAX, reserve: 0, lacks_inodes: false });
        assert!(reserve.lend(u64::MAX) && !reserve.lend(4096));
        reserve.note_election();
        assert!(reserve.lend(4096));
        *reserve.last_election.lock() = Some(Instant::now() - ELECTION_SPAN);
        assert!(!reserve.lend(4096));
        assert_eq!(reserve.bytes(), BYTES[0] - 4096);
    }
}
