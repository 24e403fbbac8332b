//! LEB128 integers. One of up to eight bytes is converted as a whole word, with no loop.

pub const BYTES_MAX: usize = 10;
const MORE_BITS: u64 = 0x8080_8080_8080_8080;

/// The length of the value's encoding.
#[inline(always)]
pub fn len(value: u64) -> usize {
    // For up to 64 bits, to multiply by 9/64 is to divide by 7.
    (value | 1).ilog2().wrapping_mul(9).wrapping_add(73) as usize / 64
}

/// Takes an integer, with no more bytes than `bits` need, from the start of the bytes.
#[inline(always)]
pub fn take(bytes: &mut &[u8], bits: u32) -> Option<u64> {
    if let [small @ ..0x80, rest @ ..] = *bytes {
        *bytes = rest;
        return Some((*small).into());
    }
    let (value, len) = decode(bytes);
    *bytes = bytes.get(len..).filter(|_| len <= bits.div_ceil(7) as usize)?;
    Some(value)
}

#[inline(always)]
pub fn push(value: u64, out: &mut Vec<u8>) {
    #[inline(never)]
    fn push_large(value: u64, out: &mut Vec<u8>) {
        if value < 0x4000 {
            return out.extend_from_slice(&[value as u8 | 0x80, (value >> 7) as u8]);
        }
        let start = out.len();
        out.extend_from_slice(&[0; BYTES_MAX]);
        let len = put(value, &mut out[start..]);
        out.truncate(start + len);
    }
    if value < 0x80 { out.push(value as u8) } else { push_large(value, out) }
}

/// The room that is left for what is to be written. A write may overwrite some that follows it too.
pub struct Writer<'a>(pub &'a mut [u8]);

impl Writer<'_> {
    #[inline(always)]
    pub fn number(&mut self, value: u64) {
        let len = match (value, &mut *self.0) {
            (..0x80, [only, ..]) => {
                *only = value as u8;
                1
            }
            (..0x4000, [low, high, ..]) => {
                (*low, *high) = (value as u8 | 0x80, (value >> 7) as u8);
                2
            }
            (_, into) => put(value, into),
        };
        self.skip(len);
    }

    #[inline(always)]
    pub fn skip(&mut self, len: usize) -> &mut [u8] {
        let skipped;
        (skipped, self.0) = std::mem::take(&mut self.0).split_at_mut(len);
        skipped
    }
}

/// Writes an integer at the start of `into`, and returns its length. It may overwrite later bytes too.
#[inline(always)]
pub fn put(value: u64, into: &mut [u8]) -> usize {
    let len = len(value);
    let (..=8, Some(word)) = (len, into.first_chunk_mut()) else {
        return put_bytewise(value, into);
    };
    let halves = value & 0x0fff_ffff | (value << 4) & 0x0fff_ffff_0000_0000;
    let quarters = halves & 0x0000_3fff_0000_3fff | (halves << 2) & 0x3fff_0000_3fff_0000;
    let bytes = quarters & 0x007f_007f_007f_007f | (quarters << 1) & 0x7f00_7f00_7f00_7f00;
    *word = (bytes | MORE_BITS >> 8 >> 64_usize.wrapping_sub(len.wrapping_mul(8))).to_le_bytes();
    len
}

#[cold]
fn put_bytewise(value: u64, into: &mut [u8]) -> usize {
    postcard::to_slice(&value, into).expect("there is room for the integer").len()
}

/// The integer and its length. If it is malformed, the length is more than any slice has.
#[inline(never)]
fn decode(bytes: &[u8]) -> (u64, usize) {
    let word = bytes.first_chunk().map_or(MORE_BITS, |word| u64::from_le_bytes(*word));
    let ends = !word & MORE_BITS;
    if ends == 0 {
        return decode_bytewise(bytes);
    }
    let bytes = word & (ends ^ ends.wrapping_sub(1));
    let quarters = bytes & 0x007f_007f_007f_007f | (bytes & 0x7f00_7f00_7f00_7f00) >> 1;
    let halves = quarters & 0x0000_3fff_0000_3fff | (quarters & 0x3fff_0000_3fff_0000) >> 2;
    let value = halves & 0x0fff_ffff | (halves & 0x0fff_ffff_0000_0000) >> 4;
    (value, ends.trailing_zeros() as usize / 8 + 1)
}

#[inline(never)]
fn decode_bytewise(bytes: &[u8]) -> (u64, usize) {
    let taken = postcard::take_from_bytes(bytes);
    taken.map_or((0, usize::MAX), |(value, rest)| (value, bytes.len() - rest.len()))
}
