//! Counts the bytes that this process writes to real files, by kind of file.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::directory_of;

/// Each kind's directory and its name. The last stands for all other files.
const KINDS: [(&str, &str); 4] = [
    (crate::wal::DIRECTORY, "log"),
    (crate::checkpoints::DIRECTORY, "checkpoints"),
    (crate::events::file_name::DIRECTORY, "events"),
    ("", "other"),
];

static WRITTEN: [WrittenBytes; KINDS.len()] = [const { WrittenBytes::new() }; KINDS.len()];

/// What has been written to one kind of file, with framing and padding.
#[derive(Debug)]
pub struct WrittenBytes {
    all: AtomicU64,
    allocated: AtomicU64,
}

impl WrittenBytes {
    const fn new() -> Self {
        Self { all: AtomicU64::new(0), allocated: AtomicU64::new(0) }
    }

    /// The counts of each kind of file, with its name.
    pub fn by_kind() -> impl Iterator<Item = (&'static str, &'static Self)> {
        KINDS.iter().map(|&(_, name)| name).zip(&WRITTEN)
    }

    pub(super) fn of(path: &str) -> &'static Self {
        let kind = KINDS.iter().position(|&(directory, _)| directory == directory_of(path));
        &WRITTEN[kind.unwrap_or(KINDS.len() - 1)]
    }

    pub fn all(&self) -> u64 {
        self.all.load(Relaxed)
    }

    /// The part that lay beyond a file's end, so that the file system had to allocate blocks for it.
    /// Blocks that are allocated ahead count when they are allocated.
    pub fn allocated(&self) -> u64 {
        self.allocated.load(Relaxed)
    }

    pub(super) fn add(&self, all: u64, allocated: u64) {
        self.all.fetch_add(all, Relaxed);
        self.allocated.fetch_add(allocated, Relaxed);
    }
}
