//! Quicker ways to read and write postcard's encoding, for the few types that every batch has.
//!
//! Serde's derived code takes about 400 instructions for a part of a batch. The types keep their derives, which
//! define the format, and tests compare the two. See `journal/lean-state-machine.md`.

use std::time::Duration;

use postcard::ser_flavors::Flavor;
use serde::Deserialize;

/// The bytes that are yet to be read. Each method returns `None` if they are malformed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

/// Writes each number a byte at a time. Postcard would call `memcpy`, whose wide loads stall on the
/// single bytes that were just stored.
pub(crate) struct Bytewise<F>(pub F);

impl<F: Flavor> Flavor for Bytewise<F> {
    type Output = F::Output;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.try_push(byte)
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..8 => bytes.iter().try_for_each(|&byte| self.0.try_push(byte)),
            _ => self.0.try_extend(bytes),
        }
    }

    fn finalize(self) -> postcard::Result<F::Output> {
        self.0.finalize()
    }
}

impl<'a> Reader<'a> {
    /// Any unsigned integer but a byte, or the number of a variant.
    #[inline(always)]
    pub fn varint<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let (mut value, mut shift) = (0, 0);
        loop {
            let byte = *self.0.split_off_first()?;
            if shift == 63 && byte > 1 {
                return None;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return value.try_into().ok();
            }
            shift += 7;
        }
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let len = self.varint()?;
        self.0.split_off(..len)
    }

    #[inline(always)]
    pub fn option<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        match self.0.split_off_first()? {
            0 => Some(None),
            1 => read(self).map(Some),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn duration(&mut self) -> Option<Duration> {
        let (seconds, nanos) = (self.varint()?, self.varint::<u32>()?);
        Duration::from_secs(seconds).checked_add(Duration::new(0, nanos))
    }

    /// Any type, by its derived code.
    #[cold]
    pub fn derived<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }
}
