//! Records what each offset of one stream partition held, to compare replays with live deliveries.
//!
//! It takes eight bytes for each event, so only a run that replays keeps one.

use kore_model::{Offset, StreamPartition};

use super::{Delivery, Violation};

#[derive(Debug)]
pub struct OffsetHistory {
    partition: StreamPartition,
    start: Offset,
    /// According to whoever was given it first. Another run's events count as 0.
    fingerprints: Vec<u64>,
}

impl OffsetHistory {
    pub fn new(partition: StreamPartition, start: Offset) -> Self {
        Self { partition, start, fingerprints: Vec::new() }
    }

    /// Says whether there was an earlier delivery to compare it with, or will be a later one.
    pub fn note(&mut self, Delivery { offset, fingerprint }: Delivery) -> Result<bool, Violation> {
        let Some(nth) = offset.0.checked_sub(self.start.0) else { return Ok(true) };
        let fingerprint = fingerprint.unwrap_or(0);
        if nth == self.fingerprints.len() as u64 {
            self.fingerprints.push(fingerprint);
        }
        match self.fingerprints.get(nth as usize) {
            Some(&known) if known != fingerprint => {
                Err(Violation::WrongReplay { partition: self.partition, offset })
            }
            known => Ok(known.is_some()),
        }
    }
}
