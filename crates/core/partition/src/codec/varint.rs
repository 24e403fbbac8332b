//! LEB128 integers. One of up to eight bytes is converted as a whole word, with no loop.

pub const BYTES_MAX: usize = 10;
const WORD_BYTES: usize = 8;
/// The least integer that does not fit in a word.
const WORD_LIMIT: u64 = 1 << (7 * WORD_BYTES);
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
    if value < 0x80 { out.push(value as u8) } else { push_large(value, out) }
}

/// With room in `out` this calls nothing, and so saves no register.
#[inline(never)]
fn push_large(value: u64, out: &mut Vec<u8>) {
    let start = out.len();
    if out.capacity().wrapping_sub(start) < WORD_BYTES || value >= WORD_LIMIT {
        push_bytewise(value, out);
    } else if value < 0x4000 {
        out.extend_from_slice(&two_bytes(value));
    } else {
        let (word, len) = encode(value);
        out.extend_from_slice(&word);
        out.truncate(start + len);
    }
}

#[cold]
#[inline(never)]
fn push_bytewise(value: u64, out: &mut Vec<u8>) {
    crate::encode(&value, out);
}

/// Writes an integer at the start of `into`, and returns its length. It may overwrite later bytes too.
#[inline(always)]
pub fn put(value: u64, into: &mut [u8; BYTES_MAX]) -> usize {
    if value < 0x80 {
        into[0] = value as u8;
        1
    } else if value < 0x4000 {
        into[..2].copy_from_slice(&two_bytes(value));
        2
    } else if value < WORD_LIMIT {
        let (word, len) = encode(value);
        into[..WORD_BYTES].copy_from_slice(&word);
        len
    } else {
        put_bytewise(value, into).min(BYTES_MAX)
    }
}

#[cold]
fn put_bytewise(value: u64, into: &mut [u8]) -> usize {
    postcard::to_slice(&value, into).expect("there is room for the integer").len()
}

#[inline(always)]
fn two_bytes(value: u64) -> [u8; 2] {
    [value as u8 | 0x80, (value >> 7) as u8]
}

/// A word that begins with an integer below [`WORD_LIMIT`], and the length of that.
#[inline(always)]
fn encode(value: u64) -> ([u8; WORD_BYTES], usize) {
    let len = len(value);
    let halves = value & 0x0fff_ffff | (value << 4) & 0x0fff_ffff_0000_0000;
    let quarters = halves & 0x0000_3fff_0000_3fff | (halves << 2) & 0x3fff_0000_3fff_0000;
    let bytes = quarters & 0x007f_007f_007f_007f | (quarters << 1) & 0x7f00_7f00_7f00_7f00;
    let more = (MORE_BITS >> 8).wrapping_shr((len as u32).wrapping_mul(8).wrapping_neg());
    ((bytes | more).to_le_bytes(), len)
}

/// The integer and its length. If it is malformed, the length is more than any slice has.
#[inline(never)]
fn decode(bytes: &[u8]) -> (u64, usize) {
    // The caller has seen that the first byte is not the last. Most sizes, and many times and numbers, end here.
    match *bytes {
        [low, high @ ..0x80, ..] => return (u64::from(low & 0x7f) | u64::from(high) << 7, 2),
        [low, middle, high @ ..0x80, ..] => {
            let value = u64::from(low & 0x7f) | u64::from(middle & 0x7f) << 7;
            return (value | u64::from(high) << 14, 3);
        }
        _ => {}
    }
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

#[cold]
#[inline(never)]
fn decode_bytewise(bytes: &[u8]) -> (u64, usize) {
    let taken = postcard::take_from_bytes(bytes);
    taken.map_or((0, usize::MAX), |(value, rest)| (value, bytes.len() - rest.len()))
}
