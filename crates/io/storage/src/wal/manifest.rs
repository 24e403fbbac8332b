//! The log's manifest, which lets recovery tell a trimmed segment from a lost one.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Disk, Error, Result, mirrored};

const PATH: &str = "wal/manifest";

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
        mirrored::write(disk, PATH, &postcard::to_stdvec(self).expect("numbers serialize"))
    }
}
