//! Reads and writes postcard's encoding in place, for the types that are hot and have no fixed layout: Raft's messages, a
//! checkpoint's rows, receipts and the bodies of operations.
//!
//! Serde's derived code takes several times as many instructions. The types keep their derives, which
//! define the format and handle the rare variants, and tests compare the two. See `journal/apply-path.md`.

mod layouts;
mod macros;
#[cfg(test)]
mod tests;
pub(crate) mod varint;

use std::time::Duration;

use serde::Deserialize;
use smallvec::{Array, SmallVec};

/// A type whose encoding is that of postcard.
pub trait Codec<'a>: Sized {
    /// Returns `None` if the bytes are malformed.
    fn read(from: &mut Reader<'a>) -> Option<Self>;

    /// Reads a value and passes it on. An enum does that in each variant's own branch.
    #[inline(always)]
    fn read_then<R>(from: &mut Reader<'a>, mut then: impl FnMut(Self) -> R) -> Option<R> {
        Some(then(Self::read(from)?))
    }

    fn write(&self, out: &mut Vec<u8>);
}

/// The bytes that are yet to be read.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn read<T: Codec<'a>>(&mut self) -> Option<T> {
        T::read(self)
    }

    /// Reads any type, by its derived code.
    #[inline(always)]
    pub fn derived<T: Deserialize<'a>>(&mut self) -> Option<T> {
        /// It takes the bytes by value, so that its callers can keep their reader in registers.
        #[cold]
        #[inline(never)]
        fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
            postcard::take_from_bytes(bytes).ok()
        }
        let value;
        (value, self.0) = take(self.0)?;
        Some(value)
    }
}

/// Writes any type, by its derived code.
pub fn write_derived(value: &impl serde::Serialize, out: &mut Vec<u8>) {
    crate::encode(value, out);
}

macro_rules! unsigned {
    ($($number:ty),*) => {$(
        impl Codec<'_> for $number {
            #[inline(always)]
            fn read(from: &mut Reader) -> Option<Self> {
                varint::take(&mut from.0, Self::BITS)?.try_into().ok()
            }

            #[inline(always)]
            fn write(&self, out: &mut Vec<u8>) {
                varint::push(*self as u64, out);
            }
        }
    )*};
}

unsigned!(u32, u64, usize);

impl Codec<'_> for i64 {
    #[inline(always)]
    fn read(from: &mut Reader) -> Option<Self> {
        from.read().map(|zigzag: u64| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        (self << 1 ^ self >> 63).cast_unsigned().write(out);
    }
}

impl Codec<'_> for bool {
    #[inline(always)]
    fn read(from: &mut Reader) -> Option<Self> {
        from.0.split_off_first().filter(|&&byte| byte <= 1).map(|&byte| byte == 1)
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        out.push((*self).into());
    }
}

impl<'a> Codec<'a> for &'a [u8] {
    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        let len: usize = from.read()?;
        let bytes;
        (bytes, from.0) = from.0.split_at_checked(len)?;
        Some(bytes)
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        self.len().write(out);
        out.extend_from_slice(self);
    }
}

impl<'a> Codec<'a> for &'a serde_bytes::Bytes {
    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        from.read().map(serde_bytes::Bytes::new)
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        <&[u8]>::write(&&self[..], out);
    }
}

impl Codec<'_> for bytes::Bytes {
    #[inline]
    fn read(from: &mut Reader) -> Option<Self> {
        from.read().map(Self::copy_from_slice)
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        <&[u8]>::write(&&self[..], out);
    }
}

impl Codec<'_> for Duration {
    #[inline(always)]
    fn read(from: &mut Reader) -> Option<Self> {
        match (from.read()?, from.read()?) {
            (seconds, nanos @ ..1_000_000_000) => Some(Self::new(seconds, nanos)),
            (seconds, nanos) => Self::from_secs(seconds).checked_add(Self::new(0, nanos)),
        }
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        (self.as_secs(), self.subsec_nanos()).write(out);
    }
}

impl<'a, A: Codec<'a>, B: Codec<'a>> Codec<'a> for (A, B) {
    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        Some((from.read()?, from.read()?))
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        self.0.write(out);
        self.1.write(out);
    }
}

impl<'a, T: Codec<'a>> Codec<'a> for Option<T> {
    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        if from.read()? { from.read().map(Some) } else { Some(None) }
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        self.is_some().write(out);
        if let Some(value) = self {
            value.write(out);
        }
    }
}

macro_rules! sequence {
    ($(impl[$($generics:tt)*] $sequence:ty;)*) => {$(
        impl<'a, $($generics)*> Codec<'a> for $sequence {
            /// The length is not trusted, so it reserves nothing.
            #[inline(always)]
            fn read(from: &mut Reader<'a>) -> Option<Self> {
                let mut items = Self::new();
                for _ in 0..from.read::<usize>()? {
                    items.push(from.read()?);
                }
                Some(items)
            }

            #[inline]
            fn write(&self, out: &mut Vec<u8>) {
                self.len().write(out);
                self.iter().for_each(|item| item.write(out));
            }
        }
    )*};
}

sequence! {
    impl[T: Codec<'a>] Vec<T>;
    impl[A: Array<Item: Codec<'a>>] SmallVec<A>;
}
