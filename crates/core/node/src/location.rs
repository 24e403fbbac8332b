//! Whether a disk may be a copy whose original is on another machine.
//!
//! The original can go on by its [`crate::FlushRecord`] with any quorum that has not met the copy, and
//! that quorum cannot tell this from a plain restart. So it is the copy that must hold back. Until
//! its peers have met it, it passes over none that could be such a quorum, and an operator's trust
//! counts only with the word that the original is gone.

use serde::{Deserialize, Serialize};

/// Identifies a place where flush records are kept, across its reboots. A process can void the
/// other records of its disk there, and nowhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MachineId {
    /// A hash of the names that outlast a boot.
    pub names: u64,
    pub boot: u64,
    /// The file system that has the records, which is one of its own for each container. Its number
    /// means something only within the boot.
    pub device: u64,
}

impl MachineId {
    fn is_same(self, other: Self) -> bool {
        self.names == other.names && (self.boot != other.boot || self.device == other.device)
    }
}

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
        Self {
            machine,
            has_moved: saved.is_some_and(|it| it.has_moved || !it.machine.is_same(machine)),
        }
    }

    pub fn once_proven(self) -> Self {
        Self { has_moved: false, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_container_of_the_same_name_is_another_machine_and_a_reboot_is_not() {
        let first = MachineId { names: 1, boot: 1, device: 1 };
        let saved = Some(DiskLocation::at_start(None, first));
        let has_moved = |machine| DiskLocation::at_start(saved, machine).has_moved;
        assert!(!has_moved(first) && !has_moved(MachineId { boot: 2, device: 2, ..first }));
        assert!(has_moved(MachineId { device: 2, ..first }));
    }
}
