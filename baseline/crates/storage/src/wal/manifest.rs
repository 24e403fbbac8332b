//! What the log knows of itself that its segments cannot say, as they may be gone.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Disk, Error, Result, twin};

const PATH: &str = "wal/manifest";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// These must exist. Each is listed before a flush goes in it.
    pub segments: Range<u32>,
    /// Set before anything is cut from the log, so that no crash can make it look intact.
    pub damaged: bool,
}

impl Manifest {
    pub fn read(disk: &dyn Disk) -> Result<Option<Self>> {
        let corrupt = |_| Error::Corrupt { path: PATH.into(), at: 0 };
        twin::read(disk, PATH)?
            .map(|bytes| postcard::from_bytes(&bytes).map_err(corrupt))
            .transpose()
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        twin::write(disk, PATH, &postcard::to_stdvec(self).expect("numbers serialize"))
    }
}
