//! The log's manifest, which lets recovery tell a trimmed segment from a lost one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Disk, Error, Result, mirrored};

const PATH: &str = "wal/manifest";
/// The copies move to new files this often, so that sectors which stay bad do not gather in both.
const SEGMENTS_PER_NEW_FILES: u32 = 64;

/// The facts about the log that must outlive the loss of any segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalManifest {
    /// The segments that must exist. Each is listed here before a flush is written to it.
    pub segments: Range<u32>,
    /// The digest of the last flush before the first of those segments.
    pub digest: u32,
    /// Whether synced data has been lost. Recovery sets this before it truncates the log, so that a
    /// crash during recovery cannot make the log look intact.
    pub damaged: bool,
}

impl WalManifest {
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>> {
        let corrupt = |_| Error::Corrupt { path: PATH.into(), at: 0 };
        mirrored::read(disk, PATH)?
            .map(|bytes| postcard::from_bytes(&bytes).map_err(corrupt))
            .transpose()
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        mirrored::write(disk, PATH, &self.encode())
    }

    /// Like [`Self::write`], for a log that is in use. The manifest must have been read before.
    pub fn update(&self, disk: &dyn Disk) -> Result<()> {
        if self.segments.end.is_multiple_of(SEGMENTS_PER_NEW_FILES) {
            return self.write(disk);
        }
        mirrored::write_reusing(disk, PATH, &self.encode())
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("numbers serialize")
    }
}
