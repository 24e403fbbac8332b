//! Whether a disk may be a copy whose original is on another machine.
//!
//! The original can go on by its [`crate::FlushRecord`] with any quorum that has not met the copy, and
//! that quorum cannot tell this from a plain restart. So it is the copy that must hold back. Until
//! its peers have met it, it passes over none that could be such a quorum, and an operator's trust
//! counts only with the word that the original is gone.
//!
//! See `journal/bug-132-original-after-its-clone.md`.

use serde::{Deserialize, Serialize};

/// Identifies a place where flush records are kept, across its reboots. A process can void the
/// other records of its disk there, and nowhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineId(pub u64);

/// Where a disk last ran. The driver saves it in the data directory before any worker starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskLocation {
    machine: MachineId,
    /// Whether it has come from another machine, and no process has been [`crate::Effect::Proven`]
    /// since.
    pub has_moved: bool,
}

impl DiskLocation {
    /// The location of a disk that starts on `machine`. One that has `saved` none has no flush
    /// record anywhere.
    pub fn at_start(saved: Option<Self>, machine: MachineId) -> Self {
        Self { machine, has_moved: saved.is_some_and(|it| it.has_moved || it.machine != machine) }
    }

    pub fn once_proven(self) -> Self {
        Self { has_moved: false, ..self }
    }
}
