//! Moves rows out of memory that is mostly free, so that the allocator can return it to the kernel.
//!
//! An allocator returns a *region* of equal blocks only once all are free, and scattered deletes leave
//! a row in nearly every one. So a first pass counts the bytes of rows in each region, and a second
//! copies the rows of sparse regions. The allocator puts the copies in gaps, one region after another,
//! so the pass takes no new memory. See `journal/bugs/bug-1703-deletes-free-no-memory.md`.
//!
//! Addresses differ from run to run, so nothing here may affect state or output.

use std::collections::BTreeMap;

use bytes::Bytes;
use kore_model::TableId;

use crate::RaftGroupState;

/// The largest block in each of mimalloc's three sizes of region, and that size. A larger block has
/// memory of its own.
const REGIONS: [(usize, usize); 3] =
    [(10 << 10, 64 << 10), (80 << 10, 512 << 10), (512 << 10, 4 << 20)];
/// Looking at a block takes about as long as copying this many bytes.
const VISIT_BYTES: usize = 256;

/// The bytes of rows in each region.
#[derive(Debug, Default)]
pub struct Occupancy(BTreeMap<Region, usize>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Region {
    start: usize,
    bytes: usize,
    block_bytes: usize,
}

/// One bounded step of a pass over the rows.
pub struct DefragmentStep<'a> {
    occupancy: &'a mut Occupancy,
    moves_rows: bool,
    bytes_left: usize,
    /// They are freed after the step, or each copy would get the block that the last one left.
    old_blocks: Vec<Bytes>,
}

/// Where a pass stands in one Raft group: a table, and a page of it.
pub type DefragmentCursor = (TableId, usize);

impl Region {
    fn of(block: *const u8, bytes: usize) -> Option<Self> {
        // There are four sizes of block for each doubling.
        let block_bytes = bytes.next_multiple_of(bytes.next_power_of_two().div_ceil(8));
        let (_, bytes) = REGIONS.into_iter().find(|&(largest, _)| block_bytes <= largest)?;
        Some(Self { start: block.addr() / bytes * bytes, bytes, block_bytes })
    }

    /// The allocator's header may take the place of one block.
    fn gap_bytes(self, used: usize) -> usize {
        (self.bytes.saturating_sub(used) / self.block_bytes).saturating_sub(1) * self.block_bytes
    }
}

impl Occupancy {
    pub fn row_bytes(&self) -> usize {
        self.0.values().sum()
    }

    /// The bytes that lie between rows. Some may be in use for other things.
    pub fn gap_bytes(&self) -> usize {
        self.0.iter().map(|(region, &used)| region.gap_bytes(used)).sum()
    }

    fn add(&mut self, block: *const u8, bytes: usize) {
        if let Some(region) = Region::of(block, bytes) {
            *self.0.entry(region).or_default() += region.block_bytes;
        }
    }

    /// Takes the block out of the count if its region has gaps, and returns whether it did.
    fn take_if_sparse(&mut self, block: *const u8, bytes: usize) -> bool {
        let Some(region) = Region::of(block, bytes) else { return false };
        let used = self.0.get_mut(&region).filter(|used| region.gap_bytes(**used) > 0);
        used.map(|used| *used = used.saturating_sub(region.block_bytes)).is_some()
    }
}

impl<'a> DefragmentStep<'a> {
    /// A step that counts rows, or moves those that were counted. It takes about as long as
    /// copying `bytes`.
    pub fn new(occupancy: &'a mut Occupancy, moves_rows: bool, bytes: usize) -> Self {
        Self { occupancy, moves_rows, bytes_left: bytes, old_blocks: Vec::new() }
    }

    /// Counts or moves a block that was allocated with this capacity.
    pub(crate) fn visit<B>(&mut self, block: &mut B, capacity: usize)
    where
        B: AsRef<[u8]> + From<Vec<u8>> + Into<Bytes>,
    {
        let address = block.as_ref().as_ptr();
        self.bytes_left = self.bytes_left.saturating_sub(VISIT_BYTES);
        if !self.moves_rows {
            self.occupancy.add(address, capacity);
        } else if self.occupancy.take_if_sparse(address, capacity) {
            let mut copy = Vec::with_capacity(capacity);
            copy.extend_from_slice(block.as_ref());
            self.occupancy.add(copy.as_ptr(), capacity);
            self.bytes_left = self.bytes_left.saturating_sub(capacity);
            self.old_blocks.push(std::mem::replace(block, copy.into()).into());
        }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.bytes_left == 0
    }
}

impl RaftGroupState {
    /// Takes the step over the rows from `from` on. Returns where it ended, unless no row is left.
    pub fn defragment(
        &mut self,
        from: Option<DefragmentCursor>,
        step: &mut DefragmentStep,
    ) -> Option<DefragmentCursor> {
        let (first, page) = from.unwrap_or((TableId(0), 0));
        self.tables.select_mut(first.., |_| true).find_map(|(&id, table)| {
            Some((id, table.defragment(if id == first { page } else { 0 }, step)?))
        })
    }
}
