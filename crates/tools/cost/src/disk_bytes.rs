//! What an update makes one node write to its log and its checkpoints, at the main job's true
//! lifetimes and sizes. See `journal/bytes-on-disk.md`.

use std::collections::BTreeMap;

use bytes::Bytes;
use kore_model::CheckpointTarget;

/// One node's writes since they were last printed.
#[derive(Default)]
pub struct DiskBytes {
    pub log: u64,
    /// The most of the log that could not be trimmed.
    pub held_log: u64,
    checkpoints: u64,
    by_kind: BTreeMap<&'static str, u64>,
}

impl DiskBytes {
    pub fn count_slice(&mut self, target: CheckpointTarget, blocks: &[Bytes], is_last: bool) {
        self.checkpoints += u64::from(is_last);
        let is_promotion = matches!(target, CheckpointTarget::Base);
        for (kind, bytes) in blocks.iter().flat_map(|it| kore_partition::item_sizes(it)) {
            *self.by_kind.entry(if is_promotion { "promoted" } else { kind }).or_default() +=
                bytes as u64;
        }
    }

    pub fn summary(&self, updates: u64) -> String {
        let each = |bytes: u64| bytes as f64 / updates as f64;
        let kinds = self.by_kind.iter().map(|(kind, &it)| format!("{kind} {:.1}", each(it)));
        format!(
            "log {:.0}, of which {} MiB are held; {} checkpoints, {:.1}: {}",
            each(self.log),
            self.held_log >> 20,
            self.checkpoints,
            each(self.by_kind.values().sum()),
            Vec::from_iter(kinds).join(", "),
        )
    }
}
