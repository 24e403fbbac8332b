//! Finds out that another process has gone on from this one's [place](super::places), as the original of a
//! resumed snapshot or of a cloned volume has.
//!
//! Each [sign](super::copies) names its place, and counts the signs before it. Our memory and our disk have
//! the count first, so a higher one is not ours. The file needs no sync, since a reboot changes the place.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// How many signs have been written from one place.
#[derive(Debug)]
pub(super) struct SignCount {
    place: u64,
    file: PathBuf,
    count: AtomicU64,
}

impl SignCount {
    pub fn read(place: u64, data_dir: &Path) -> Self {
        let file = data_dir.join("tier-signs");
        let count = fs::read_to_string(&file).ok().and_then(|it| it.parse().ok());
        Self { place, file, count: count.unwrap_or(0).into() }
    }

    pub fn is_passed_by(&self, sign: &[u8]) -> bool {
        self.count_in(sign) > self.count.load(Relaxed)
    }

    /// What must end the sign that replaces `last`. The count stands still while the disk takes no write.
    pub fn next(&self, last: &[u8]) -> String {
        let next = self.count.load(Relaxed).max(self.count_in(last)).saturating_add(1);
        let file =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&self.file);
        if file.and_then(|mut it| it.write_all(format!("{next:020}").as_bytes())).is_ok() {
            self.count.store(next, Relaxed);
        }
        format!("{:016x}/{}", self.place, self.count.load(Relaxed))
    }

    /// It is 0 for a sign from another place.
    fn count_in(&self, sign: &[u8]) -> u64 {
        let place = format!(" {:016x}/", self.place);
        let count = || str::from_utf8(sign).ok()?.split_once(&place)?.1.parse().ok();
        count().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A process that was read earlier stands for a snapshot of the memory.
    #[test]
    fn only_a_later_sign_from_the_same_place_shows_a_copy() {
        let dir = tempfile::tempdir().unwrap();
        let start = |place| SignCount::read(place, dir.path());
        let (original, snapshot) = (start(1), start(1));
        let sign = format!("1000 ab {}", original.next(b""));
        let passed =
            [&original, &start(1), &start(2), &snapshot].map(|it| it.is_passed_by(sign.as_bytes()));
        assert_eq!(passed, [false, false, false, true]);
    }
}
