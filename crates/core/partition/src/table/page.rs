//! A page of up to 64 rows of nearly the same size, with their dirty bits.
//!
//! Small rows are stored side by side, and a reader gets a copy. A large row is an immutable
//! allocation of its own, so any number of responses can share its value.

use std::num::NonZeroU16;

use bytes::Bytes;
use kore_model::Row;
use kore_model::hint::cold_path;

use super::row::{RowRef, SizedRow};
use crate::DefragmentStep;
use crate::prefetch::prefetch_bytes;

pub(super) const SLOTS_MAX: u32 = u64::BITS;
const SMALL_BYTES: usize = 4 << 10;
/// The processor fetches the rest of a longer row by itself, as that is read.
const PREFETCHED_BYTES: usize = 256;
/// A page that is being filled adds about this much of slots at a time.
const ZEROED_BYTES: usize = 1024;

/// The size of a page's slots, or `None` for large rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SlotSize(Option<NonZeroU16>);

/// A page of rows. Each mask has one bit for each slot.
#[derive(Clone, Debug)]
#[repr(align(64))]
pub(super) struct Page {
    slots: Slots,
    /// The slots that it has.
    all: u64,
    pub used: u64,
    /// The rows that have changed since they were last saved.
    pub dirty: u64,
    /// The rows whose keys a checkpoint has, with this value or an older one.
    pub saved: u64,
}

#[derive(Clone, Debug)]
enum Slots {
    Small { slot_bytes: u16, bytes: Vec<u8> },
    Large(Vec<Bytes>),
}

impl SlotSize {
    /// Slots are multiples of 8 bytes up to 2 KiB, and of 16 above that.
    #[inline(always)]
    pub fn of(packed_len: usize) -> Self {
        Self(match packed_len {
            ..=2048 => NonZeroU16::new((packed_len as u16 + 7) & !7),
            2049..=SMALL_BYTES => NonZeroU16::new((packed_len as u16 + 15) & !15),
            _ => None,
        })
    }

    /// The size of the slot of a row with this packed length.
    #[inline(always)]
    pub fn for_row(self, packed_len: usize) -> usize {
        self.0.map_or(packed_len, |it| it.get().into())
    }

    /// A small number that no other size has.
    #[inline(always)]
    pub fn number(self) -> usize {
        self.0.map_or(0, |it| usize::from(it.get() / 8))
    }

    /// The number of slots in a page. They fill a power of two of bytes, which an allocator does
    /// not round up.
    pub fn slots(self) -> u32 {
        let Some(slot_bytes) = self.0.map(|it| u32::from(it.get())) else { return SLOTS_MAX };
        (1 << (SLOTS_MAX * slot_bytes).ilog2()) / slot_bytes
    }
}

impl Page {
    /// Most size classes hold few rows, so the first page of each grows only as rows are added.
    pub fn new(slot_size: SlotSize, is_first: bool) -> Self {
        let room = if is_first { 0 } else { slot_size.slots() as usize };
        let slots =
            slot_size.0.map(NonZeroU16::get).map_or(Slots::Large(Vec::new()), |slot_bytes| {
                let bytes = Vec::with_capacity(room * usize::from(slot_bytes));
                Slots::Small { slot_bytes, bytes }
            });
        Self {
            slots,
            all: u64::MAX >> (SLOTS_MAX - slot_size.slots()),
            used: 0,
            dirty: 0,
            saved: 0,
        }
    }

    pub fn slot_size(&self) -> SlotSize {
        match self.slots {
            Slots::Small { slot_bytes, .. } => SlotSize(NonZeroU16::new(slot_bytes)),
            Slots::Large(_) => SlotSize(None),
        }
    }

    pub fn is_full(&self) -> bool {
        self.used == self.all
    }

    /// Marks the first free slot as used. The caller must write a row to it.
    #[inline(always)]
    pub fn take_free_slot(&mut self) -> usize {
        let slot = self.used.trailing_ones() as usize;
        self.used |= self.used.wrapping_add(1);
        slot
    }

    /// The slot's bytes: the row and its padding.
    #[inline(always)]
    pub fn slot(&self, slot: usize) -> &[u8] {
        match &self.slots {
            Slots::Small { slot_bytes, bytes } => {
                let size = usize::from(*slot_bytes);
                &bytes[slot.wrapping_mul(size)..][..size]
            }
            Slots::Large(rows) => {
                cold_path();
                &rows[slot]
            }
        }
    }

    #[inline]
    pub fn prefetch(&self, slot: usize) {
        let row = self.slot(slot);
        prefetch_bytes(row.as_ptr(), row.len().min(PREFETCHED_BYTES));
    }

    /// Prefetches the slot that the next new row will take.
    #[inline(always)]
    pub fn prefetch_free_slot(&self) {
        if let Slots::Small { slot_bytes, bytes } = &self.slots {
            let size = usize::from(*slot_bytes);
            let slot = bytes
                .as_ptr()
                .wrapping_add((self.used.trailing_ones() as usize).wrapping_mul(size));
            prefetch_bytes(slot, size.min(PREFETCHED_BYTES));
        }
    }

    /// An owned row, which later writes to the slot do not affect.
    pub fn read(&self, slot: usize) -> Row {
        let RowRef { value, version, expires, .. } = RowRef::unpack(self.slot(slot));
        let value = match &self.slots {
            Slots::Small { .. } => Bytes::copy_from_slice(value),
            Slots::Large(rows) => rows[slot].slice_ref(value),
        };
        Row { value, version, expires }
    }

    #[inline(always)]
    pub fn write(&mut self, slot: usize, row: &SizedRow) {
        let into = match &mut self.slots {
            Slots::Small { slot_bytes, bytes } => {
                let size = usize::from(*slot_bytes);
                let start = slot.wrapping_mul(size);
                if bytes.len() == start {
                    add_slots(bytes, *slot_bytes, slot);
                }
                &mut bytes[start..][..size]
            }
            Slots::Large(rows) => return write_large(rows, slot, *row),
        };
        row.pack(into);
    }

    /// Moves a row here from another page with the same slot size, with its dirty and saved bits.
    pub fn move_from(&mut self, slot: usize, other: &Self, from: usize) {
        match (&mut self.slots, &other.slots) {
            (Slots::Large(ours), Slots::Large(rows)) => *grown_to(ours, slot) = rows[from].clone(),
            _ => self.write(slot, &RowRef::unpack(other.slot(from)).sized()),
        }
        self.dirty |= (other.dirty >> from & 1) << slot;
        self.saved |= (other.saved >> from & 1) << slot;
    }

    pub fn defragment(&mut self, step: &mut DefragmentStep) {
        match &mut self.slots {
            Slots::Small { bytes, .. } => {
                let capacity = bytes.capacity();
                step.visit(bytes, capacity);
            }
            Slots::Large(rows) => {
                for row in rows.iter_mut().filter(|row| !row.is_empty()) {
                    let capacity = row.len();
                    step.visit(row, capacity);
                }
            }
        }
    }

    #[inline(always)]
    pub fn clear(&mut self, slot: usize) {
        if let Slots::Large(rows) = &mut self.slots {
            rows[slot] = Bytes::new();
        }
        for mask in [&mut self.used, &mut self.dirty, &mut self.saved] {
            *mask &= !(1 << slot);
        }
    }
}

#[cold]
#[inline(never)]
fn add_slots(bytes: &mut Vec<u8>, slot_bytes: u16, slot: usize) {
    let size = usize::from(slot_bytes);
    if bytes.capacity() < bytes.len() + size {
        let slots = SlotSize(NonZeroU16::new(slot_bytes)).slots() as usize;
        bytes.reserve_exact((slot + 1).next_power_of_two().min(slots) * size - bytes.len());
    }
    let ahead = (bytes.capacity() - bytes.len()).min(ZEROED_BYTES) / size;
    bytes.resize(bytes.len() + ahead.max(1) * size, 0);
}

#[cold]
#[inline(never)]
fn write_large(rows: &mut Vec<Bytes>, slot: usize, row: SizedRow) {
    let mut packed = vec![0; row.len()];
    row.pack(&mut packed);
    *grown_to(rows, slot) = packed.into();
}

fn grown_to(rows: &mut Vec<Bytes>, slot: usize) -> &mut Bytes {
    rows.resize(rows.len().max(slot + 1), Bytes::new());
    &mut rows[slot]
}
