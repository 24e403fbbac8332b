//! The results of a batch's parts, which are gathered from its Raft groups into a receipt.

use kore_model::hint::unlikely;
use kore_model::{EventOffset, Row, Version, WriteResult};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use zerocopy_derive::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::ApplyPosition;

/// The results of some of a batch's parts, each with its number among the parts of its kind. They keep
/// their order. Those that begin it take no memory, as far as they are [`PlainWrites`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PartResults {
    /// The position that the plain writes' versions follow, or 0 if they have none.
    base: ApplyPosition,
    plain: PlainWrites,
    others: Option<Box<Others>>,
}

type Others = SmallVec<[(u32, PartResult); 2]>;

/// The usual results of a vote, as a bit for each of the batch's first eight writes.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    FromBytes,
    IntoBytes,
    Immutable,
    KnownLayout,
    Unaligned,
)]
#[repr(C)]
pub struct PlainWrites {
    /// The puts and deletes. In turn, they have the versions that follow the intent's position.
    versioned: u8,
    /// The adds that share their locks, and so learn nothing.
    added: u8,
}

/// The result of one read, write or event.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum PartResult {
    Read(Option<Box<Row>>),
    Write(WriteResult),
    Event(EventOffset),
}

/// The results of the writes among some [`PartResults`].
pub(crate) struct WriteResults<'a> {
    results: &'a PartResults,
    /// How many results of any kind it has passed.
    taken: usize,
}

impl Iterator for WriteResults<'_> {
    type Item = WriteResult;

    #[inline(always)]
    fn next(&mut self) -> Option<WriteResult> {
        let PartResults { base, plain, .. } = self.results;
        if unlikely(plain.added != 0 || self.taken >= plain.versioned.count_ones() as usize) {
            let written;
            (written, self.taken) = self.results.write_from(self.taken)?;
            return Some(written);
        }
        self.taken += 1;
        Some(WriteResult::Version(Version(base.0.wrapping_add(self.taken as u64))))
    }
}

impl PlainWrites {
    /// The puts and deletes with these bits.
    #[inline(always)]
    pub(crate) fn versioned(versioned: u8) -> Self {
        Self { versioned, added: 0 }
    }

    /// The results of the intent at `position`.
    #[inline(always)]
    pub fn results(self, position: ApplyPosition) -> PartResults {
        let base = if self.versioned == 0 { ApplyPosition(0) } else { position };
        PartResults { base, plain: self, others: None }
    }

    /// Each write's number and result.
    #[inline(always)]
    pub(crate) fn iter(self, position: ApplyPosition) -> impl Iterator<Item = (u32, WriteResult)> {
        let (mut left, mut version) = (self.versioned | self.added, position.0);
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let number = std::num::NonZero::new(left)?.trailing_zeros();
                left &= left.wrapping_sub(1);
                if self.versioned >> number & 1 == 0 {
                    return Some((number, WriteResult::Added));
                }
                version = version.wrapping_add(1);
                Some((number, WriteResult::Version(Version(version))))
            },
        )
    }
}

impl PartResults {
    pub const NONE: Self = Self {
        base: ApplyPosition(0),
        plain: PlainWrites { versioned: 0, added: 0 },
        others: None,
    };

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.plain == PlainWrites::default() && self.others.is_none()
    }

    #[inline(always)]
    pub(crate) fn has_others(&self) -> bool {
        self.others.is_some()
    }

    /// All the results of the intent at `position`, if they fit in that form.
    #[inline(always)]
    pub fn as_plain(&self, position: ApplyPosition) -> Option<PlainWrites> {
        let follows = self.base == position || self.plain.versioned == 0;
        (follows && self.others.is_none()).then_some(self.plain)
    }

    #[inline]
    pub fn merge(&mut self, other: &Self) {
        if self.is_empty() {
            return self.clone_from(other);
        }
        other.iter().for_each(|(number, result)| self.push(number, result));
    }

    /// Drops them, with no call if they are plain.
    #[inline(always)]
    pub(crate) fn discard(self) {
        if let Some(others) = self.others {
            drop(others);
        }
    }

    /// The size of the values that were read.
    #[inline(always)]
    pub fn read_bytes(&self) -> usize {
        let bytes = |(_, result): &(u32, PartResult)| match result {
            PartResult::Read(Some(row)) => row.value.len(),
            _ => 0,
        };
        if self.others.is_none() { 0 } else { self.others().iter().map(bytes).sum() }
    }

    pub(crate) fn push(&mut self, number: u32, result: PartResult) {
        match result {
            PartResult::Write(written) => self.push_write(number, written),
            _ => self.push_other(number, result),
        }
    }

    #[inline(always)]
    pub(crate) fn push_write(&mut self, number: u32, written: WriteResult) {
        let PlainWrites { versioned, added } = &mut self.plain;
        if number < u8::BITS && (*versioned | *added) >> number == 0 && self.others.is_none() {
            match written {
                WriteResult::Added => return *added |= 1 << number,
                WriteResult::Version(Version(version)) => {
                    if *versioned == 0 {
                        self.base.0 = version.wrapping_sub(1);
                        return *versioned = 1 << number;
                    } else if version.wrapping_sub(self.base.0) == versioned.count_ones() as u64 + 1
                    {
                        return *versioned |= 1 << number;
                    }
                }
                WriteResult::Counter { .. } => {}
            }
        }
        self.push_other(number, PartResult::Write(written));
    }

    #[inline(never)]
    fn push_other(&mut self, number: u32, result: PartResult) {
        self.others.get_or_insert_default().push((number, result));
    }

    #[inline(always)]
    pub(crate) fn writes(&self) -> WriteResults<'_> {
        WriteResults { results: self, taken: 0 }
    }

    /// The first write's result after so many results, and how many it then has passed.
    #[inline(never)]
    fn write_from(&self, taken: usize) -> Option<(WriteResult, usize)> {
        let plain = (self.plain.versioned | self.plain.added).count_ones() as usize;
        let Some(others_taken) = taken.checked_sub(plain) else {
            return Some((self.plain_writes().nth(taken)?.1, taken + 1));
        };
        self.others()[others_taken..].iter().zip(taken + 1..).find_map(|(it, taken)| match it.1 {
            PartResult::Write(written) => Some((written, taken)),
            _ => None,
        })
    }

    fn iter(&self) -> impl Iterator<Item = (u32, PartResult)> {
        let plain = self.plain_writes().map(|(number, it)| (number, PartResult::Write(it)));
        plain.chain(self.others().iter().cloned())
    }

    #[inline(always)]
    pub(crate) fn plain_writes(&self) -> impl Iterator<Item = (u32, WriteResult)> + use<> {
        self.plain.iter(self.base)
    }

    /// The results that follow the plain writes.
    #[inline(always)]
    pub(crate) fn others(&self) -> &[(u32, PartResult)] {
        if let Some(others) = &self.others { others } else { &[] }
    }
}

/// The stored form, which is a plain list.
#[derive(Serialize, Deserialize)]
#[serde(rename = "PartResults")]
struct ResultList(Vec<(u32, PartResult)>);

impl Serialize for PartResults {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ResultList(self.iter().collect()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PartResults {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut results = Self::default();
        let ResultList(list) = ResultList::deserialize(deserializer)?;
        list.into_iter().for_each(|(number, result)| results.push(number, result));
        Ok(results)
    }
}
