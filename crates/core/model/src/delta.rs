//! Stores the start of a byte string as its differences from the one before.
//!
//! Each eight of the first [`Delta::BYTES`] become a mask, and then those bytes that have changed. The rest
//! is copied. So random bytes grow by four at most, and cost far less time than a compressor would take.

/// What the earlier strings began with. A writer and its reader each start with the default.
#[derive(Clone, Debug, Default)]
pub struct Delta([u8; Self::BYTES]);

impl Delta {
    pub const BYTES: usize = 32;

    /// Appends the string, but not its length.
    #[inline]
    pub fn write(&mut self, bytes: &[u8], out: &mut Vec<u8>) {
        let (start, rest) = bytes.split_at(bytes.len().min(Self::BYTES));
        let old = self.0;
        self.0[..start.len()].copy_from_slice(start);
        let words = self.0.as_chunks::<8>().0.iter().zip(old.as_chunks::<8>().0);
        // Its size spares the checks of bounds, and nothing here branches on a byte.
        let (mut changes, mut len) = ([0; 2 * Self::BYTES], 0);
        for (new, old) in words.take(start.len().div_ceil(8)) {
            let (mask_at, mut mask) = (len, 0);
            len += 1;
            for nth in 0..8 {
                changes[len % changes.len()] = new[nth];
                len += usize::from(new[nth] != old[nth]);
                mask |= u8::from(new[nth] != old[nth]) << nth;
            }
            changes[mask_at % changes.len()] = mask;
        }
        out.extend_from_slice(&changes[..len]);
        out.extend_from_slice(rest);
    }

    /// Takes a string of `len` bytes off `from`. Returns it in two parts, or `None` if it is cut short.
    #[inline]
    pub fn read<'a>(&mut self, len: usize, from: &mut &'a [u8]) -> Option<(&[u8], &'a [u8])> {
        let start = &mut self.0[..len.min(Self::BYTES)];
        for word in start.chunks_mut(8) {
            let mut mask = *from.split_off_first()?;
            while mask != 0 {
                *word.get_mut(mask.trailing_zeros() as usize)? = *from.split_off_first()?;
                mask &= mask - 1;
            }
        }
        let rest = from.split_off(..len - start.len())?;
        Some((start, rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_of_any_lengths_are_read_as_they_were_written() {
        let string = |len: usize| Vec::from_iter((0..len).map(|at| (at * len % 3) as u8));
        let strings = Vec::from_iter((0..200).map(|nth| string(nth * 7 % 45)));
        let (mut writer, mut reader, mut out) = (Delta::default(), Delta::default(), Vec::new());
        strings.iter().for_each(|it| writer.write(it, &mut out));
        let mut from = &out[..];
        for string in &strings {
            let (start, rest) = reader.read(string.len(), &mut from).unwrap();
            assert_eq!([start, rest].concat(), *string);
        }
        assert!(from.is_empty());
    }

    #[test]
    fn only_the_changed_bytes_are_written() {
        let (mut delta, mut out) = (Delta::default(), Vec::new());
        delta.write(b"merchant-17", &mut Vec::new());
        delta.write(b"merchant-18", &mut out);
        assert_eq!(out, [0, 0b100, b'8']);
    }
}
