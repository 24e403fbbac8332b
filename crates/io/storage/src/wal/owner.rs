//! The empty file whose name says which cluster the log belongs to. It lies among the segments, so
//! that it goes wherever they are copied.

use super::Wal;
use super::segment::DIRECTORY;
use crate::error::unless_full;
use crate::{Disk, Error, Result};

const PREFIX: &str = "cluster-";

impl Wal {
    /// Marks the log as this cluster's, and fails if it is another's. A log with no mark is taken on
    /// trust. Call it before [`Self::open`], whose recovery may change the log.
    pub fn claim(disk: &dyn Disk, cluster: u64) -> Result<()> {
        disk.create_directory(DIRECTORY)?;
        let (ours, mut marks) = (format!("{PREFIX}{cluster:016x}"), disk.list(DIRECTORY)?);
        marks.retain(|name| name.starts_with(PREFIX));
        if marks.iter().any(|mark| *mark != ours) {
            return Err(Error::Foreign { path: format!("{DIRECTORY}/") });
        }
        if marks.is_empty() {
            let created = disk.create(&format!("{DIRECTORY}/{ours}"));
            unless_full(created.and_then(|_| disk.sync_directory(DIRECTORY)))?;
        }
        Ok(())
    }
}
