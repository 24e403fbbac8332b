//! The form of rows in a checkpoint: a *run*, in which each leaves out what the one before it has said.
//!
//! | field | when |
//! |---|---|
//! | the length of the key's *suffix*, which is what follows the shared prefix, and two flags | always |
//! | the key's length, the value's, and whether the row expires | if they have changed |
//! | the suffix, with two to a byte if it has only digits and the letters `a` to `f` | always |
//! | the version, less the last row's | always |
//! | the expiry, less the last one | if it expires |
//! | the value | always |
//!
//! Rows are saved page by page, and a page has rows of one size that were written together. So
//! neighbours are alike. See `journal/bytes-on-disk.md`.

use kore_model::{Timestamp, Version};

use super::RowRef;
use crate::codec::{Codec, Reader};

const HAS_NEW_SHAPE: usize = 1;
const IS_HEX: usize = 2;
const FLAG_BITS: usize = 2;
const DIGITS: &[u8; 16] = b"0123456789abcdef";
/// The value of each of the [`DIGITS`], and more for any other byte.
const VALUES: [u8; 256] = {
    let (mut values, mut value) = ([u8::MAX; 256], 0);
    while value < DIGITS.len() {
        values[DIGITS[value] as usize] = value as u8;
        value += 1;
    }
    values
};

/// What a run's rows have said so far. A writer and its reader each start with the default.
#[derive(Debug, Default)]
pub(crate) struct RowRun {
    key: Vec<u8>,
    value_len: usize,
    does_expire: bool,
    version: u64,
    expires: u64,
}

impl RowRun {
    #[inline]
    pub fn write(&mut self, row: RowRef, out: &mut Vec<u8>) {
        let shared = shared_len(&self.key, row.key);
        let suffix = &row.key[shared..];
        let shape = (row.key.len(), (row.value.len(), row.expires.is_some()));
        let has_new_shape = shape != (self.key.len(), (self.value_len, self.does_expire));
        let is_hex = suffix.iter().fold(0, |all, &it| all | value_of(it)) < 16;
        let flags = (usize::from(has_new_shape) * HAS_NEW_SHAPE) | (usize::from(is_hex) * IS_HEX);
        (suffix.len() << FLAG_BITS | flags).write(out);
        if has_new_shape {
            shape.write(out);
            (self.value_len, self.does_expire) = shape.1;
        }
        if is_hex {
            let (pairs, odd) = suffix.as_chunks();
            out.extend(pairs.iter().map(|&[low, high]| value_of(low) | value_of(high) << 4));
            out.extend(odd.iter().map(|&it| value_of(it)));
        } else {
            out.extend_from_slice(suffix);
        }
        self.key.truncate(shared);
        self.key.extend_from_slice(suffix);
        write_step(&mut self.version, row.version.0, out);
        if let Some(expires) = row.expires {
            write_step(&mut self.expires, expires.0, out);
        }
        out.extend_from_slice(row.value);
    }

    /// Returns `None` if the bytes are malformed.
    pub fn read<'a, 'b: 'a>(&'a mut self, from: &mut Reader<'b>) -> Option<RowRef<'a>> {
        let (head, mut key_len) = (from.read::<usize>()?, self.key.len());
        if head & HAS_NEW_SHAPE != 0 {
            (key_len, (self.value_len, self.does_expire)) = from.read()?;
        }
        let suffix_len = head >> FLAG_BITS;
        self.key.truncate(key_len.checked_sub(suffix_len).filter(|&it| it <= self.key.len())?);
        if head & IS_HEX != 0 {
            let pairs = from.0.split_off(..suffix_len.div_ceil(2))?.iter();
            self.key.extend(pairs.flat_map(|it| [it & 15, it >> 4].map(|it| DIGITS[it as usize])));
            self.key.truncate(key_len);
        } else {
            self.key.extend_from_slice(from.0.split_off(..suffix_len)?);
        }
        let (version, mut expires) = (Version(read_step(&mut self.version, from)?), None);
        if self.does_expire {
            expires = Some(Timestamp(read_step(&mut self.expires, from)?));
        }
        Some(RowRef {
            key: &self.key,
            version,
            expires,
            value: from.0.split_off(..self.value_len)?,
        })
    }
}

#[inline(always)]
fn value_of(digit: u8) -> u8 {
    VALUES[usize::from(digit)]
}

#[inline(always)]
fn shared_len(one: &[u8], other: &[u8]) -> usize {
    let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + one[whole..].iter().zip(&other[whole..]).take_while(|(a, b)| a == b).count()
}

#[inline(always)]
fn write_step(last: &mut u64, next: u64, out: &mut Vec<u8>) {
    next.wrapping_sub(std::mem::replace(last, next)).cast_signed().write(out);
}

fn read_step(last: &mut u64, from: &mut Reader) -> Option<u64> {
    *last = last.wrapping_add_signed(from.read()?);
    Some(*last)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn fields(row: RowRef) -> (Vec<u8>, u64, Option<u64>, Vec<u8>) {
        (row.key.into(), row.version.0, row.expires.map(|it| it.0), row.value.into())
    }

    proptest! {
        #[test]
        fn rows_are_read_as_they_were_written(rows in vec((
            "(order/0123456/)?([0a]{0,3}|[0-9a-f]{0,40}|[0-9a-gA/]{0,40})".prop_map(String::into_bytes),
            prop_oneof![0..3_u64, any::<u64>()],
            proptest::option::of(prop_oneof![0..3_u64, any::<u64>()]),
            vec(any::<u8>(), 0..3),
        ), 0..30)) {
            let (mut writer, mut reader, mut out) = (RowRun::default(), RowRun::default(), vec![]);
            for (key, version, expires, value) in &rows {
                let (version, expires) = (Version(*version), expires.map(Timestamp));
                writer.write(RowRef { key, version, expires, value }, &mut out);
            }
            let mut from = Reader(&out);
            for row in rows {
                prop_assert_eq!(reader.read(&mut from).map(fields), Some(row));
            }
            prop_assert!(from.0.is_empty());
        }

        #[test]
        fn no_row_is_larger_than_the_bytes_allow(bytes in vec(prop_oneof![0..9_u8, any::<u8>()], 0..60)) {
            let (mut reader, mut from) = (RowRun::default(), Reader(&bytes));
            while let Some(row) = reader.read(&mut from) {
                prop_assert!(row.key.len() + row.value.len() <= 2 * bytes.len());
            }
        }
    }

    #[test]
    fn a_row_like_the_last_takes_three_bytes_beyond_what_is_new() {
        let row = |key, nth: u64| {
            let (version, expires) = (Version(7_000_000 + nth), Some(Timestamp((1 << 40) + nth)));
            RowRef { key, version, expires, value: &[7; 60] }
        };
        let (mut run, mut out) = (RowRun::default(), Vec::new());
        run.write(row(b"claims/0123456789abcdef", 0), &mut Vec::new());
        run.write(row(b"claims/fedcba9876543210", 1), &mut out);
        assert_eq!(out.len(), 3 + 8 + 60);
    }
}
