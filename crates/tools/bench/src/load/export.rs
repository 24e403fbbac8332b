//! One more client, which exports the whole table at a steady pace while the updates are measured.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryStreamExt;
use kore_client::Error;
use kore_model::Scan;
use serde::Serialize;

use super::Shared;
use crate::job::TABLE;
use crate::seeds::Seeds;
use crate::verify::Violation;

/// What became of a run's exports.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Exports {
    pub completed: u64,
    pub failed: u64,
    /// The rows of the last one that completed.
    pub rows: u64,
    pub longest_ms: u64,
}

/// An export that takes longer than `period` is followed by the next at once. Each must have at
/// least the `preloaded` rows.
pub async fn export(shared: Arc<Shared>, seeds: Seeds, period: Duration, preloaded: u64) {
    let Shared { clock, measured, verifier, stopped, exports, .. } = &*shared;
    let mut due = measured.start;
    while due < measured.end && !stopped.load(Relaxed) {
        clock.sleep_until(due).await;
        let began = clock.now();
        match count_rows(&seeds).await {
            Ok(rows) if rows < preloaded => {
                verifier.flag(Violation::ShortExport { rows, preloaded })
            }
            Ok(rows) => {
                let (mut exports, took) = (exports.lock(), clock.now() - began);
                exports.longest_ms = exports.longest_ms.max(took.as_millis() as u64);
                (exports.completed, exports.rows) = (exports.completed + 1, rows);
            }
            Err(_) => exports.lock().failed += 1,
        }
        due = clock.now().max(due + period);
    }
}

async fn count_rows(seeds: &Seeds) -> Result<u64, Error> {
    let rows = seeds.connect().await?.scan(Scan::new(TABLE));
    rows.try_fold(0, async |count, _| Ok(count + 1)).await
}
