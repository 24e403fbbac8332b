//! Finds the share of the logged sizes that falls to the events which compaction keeps.
//!
//! This node may compress those worse than their producer or their first leader did. So what they take
//! here must not be what they count.

use kore_model::{EventSizes, Offset, SizedRange};

use super::partition_log::PartitionLog;

/// A node that compresses takes events to have first needed at least this part of what they need now. A
/// share alone would be too small for events that compress worse than the replaced ones did.
const COMPRESSED_DIVISOR: u64 = 2;

/// What one pass has kept of each logged range.
#[derive(Clone, Debug, Default)]
pub struct SurvivingSizes(Vec<RangeShare>);

/// One logged range, and how many uncompressed bytes of it have been read and kept.
#[derive(Clone, Copy, Debug)]
pub struct RangeShare {
    pub logged: SizedRange,
    read: u64,
    kept: u64,
}

impl RangeShare {
    pub fn new(logged: SizedRange) -> Self {
        Self { logged, read: 0, kept: 0 }
    }

    pub fn note(&mut self, read: usize, kept: usize) {
        self.read += read as u64;
        self.kept += kept.min(read) as u64;
    }

    pub fn bytes(&self) -> u64 {
        (u128::from(self.logged.bytes) * u128::from(self.kept)).div_ceil(self.read.max(1).into())
            as u64
    }
}

impl SurvivingSizes {
    pub fn new(logged: &EventSizes) -> Self {
        Self(logged.ranges().iter().copied().map(RangeShare::new).collect())
    }

    /// Notes the record batch that ends at `end`.
    pub fn note(&mut self, end: Offset, read: usize, kept: usize) {
        let at = self.0.partition_point(|it| it.logged.end < end);
        self.0.get_mut(at).into_iter().for_each(|it| it.note(read, kept));
    }

    /// The ranges that a pass has wholly read once it has got to `end`.
    pub fn before(&self, end: Offset) -> Self {
        Self(self.0.iter().copied().take_while(|it| it.logged.end <= end).collect())
    }

    /// Lowers each range of `logged` that these cover to what was kept of it.
    pub fn lower(&self, logged: &EventSizes) -> EventSizes {
        let mut start = Offset(0);
        let lower = |range @ &SizedRange { end, bytes, .. }: &SizedRange| {
            let start = std::mem::replace(&mut start, end);
            let first = self.0.partition_point(|it| it.logged.end <= start);
            let around = self.0.get(first..=self.0.partition_point(|it| it.logged.end < end));
            let kept = around.map_or(bytes, |all| all.iter().map(RangeShare::bytes).sum());
            SizedRange { bytes: bytes.min(kept), ..*range }
        };
        logged.ranges().iter().map(lower).collect()
    }
}

impl PartitionLog {
    pub fn logged_sizes(&self) -> EventSizes {
        self.with_objects(|list| list.sizes().map(|it| it.sizes.clone())).unwrap_or_default()
    }

    /// The least that events may count which take `bytes` here.
    pub fn least_size(&self, bytes: u64) -> u64 {
        if self.directory.config.compresses { bytes / COMPRESSED_DIVISOR } else { 0 }
    }
}
