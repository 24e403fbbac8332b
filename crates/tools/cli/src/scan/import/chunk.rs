//! Sorts an import's rows into batches of one partition, which need no two-phase commit.

use std::collections::BTreeMap;

use kore_import::Row;
use kore_model::PartitionId;

const CHUNK_BYTES: usize = 32 << 20;
/// Small batches keep each log entry short, so that other writers are not held up.
const BATCH_ROWS: usize = 256;
const BATCH_BYTES: usize = 256 << 10;

/// The rows that have been read and not yet committed.
#[derive(Default)]
pub struct Chunk {
    rows: BTreeMap<PartitionId, Vec<Row>>,
    bytes: usize,
}

/// A chunk with each key once.
pub struct Batches {
    pub batches: Vec<Vec<Row>>,
    /// How many rows gave way to another with the same key.
    pub repeated: usize,
}

impl Chunk {
    pub fn push(&mut self, partition: PartitionId, row: Row) {
        self.bytes += size(&row);
        self.rows.entry(partition).or_default().push(row);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= CHUNK_BYTES
    }

    pub fn take(&mut self, first_wins: bool) -> Batches {
        let (mut batches, mut repeated) = (Vec::new(), 0);
        for mut rows in std::mem::take(self).rows.into_values() {
            if !first_wins {
                rows.reverse();
            }
            let count = rows.len();
            rows.sort_by(|a, b| {
                (&a.key.bytes, &a.key.routing_key).cmp(&(&b.key.bytes, &b.key.routing_key))
            });
            rows.dedup_by(|a, b| a.key == b.key);
            repeated += count - rows.len();
            while !rows.is_empty() {
                let mut bytes = 0;
                let has_room = |row: &&Row| {
                    bytes += size(row);
                    bytes <= BATCH_BYTES
                };
                let count = rows.iter().rev().take(BATCH_ROWS).take_while(has_room).count().max(1);
                batches.push(rows.split_off(rows.len() - count));
            }
        }
        Batches { batches, repeated }
    }
}

fn size(row: &Row) -> usize {
    size_of::<Row>()
        + row.key.bytes.len()
        + row.key.routing_key.as_ref().map_or(0, |it| it.len())
        + row.value.len()
}
