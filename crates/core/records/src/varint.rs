//! Kafka's signed varints: zigzag encoding, then seven bits in each byte, low bits first.

#[inline]
fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

#[inline]
pub fn len(number: i64) -> usize {
    (zigzag(number) | 1).ilog2() as usize / 7 + 1
}

/// Writes one varint at the start of `out`, and returns the rest of `out`.
#[inline]
pub fn put(number: i64, out: &mut [u8]) -> &mut [u8] {
    let (mut rest, mut at) = (zigzag(number), 0);
    while rest >= 0x80 {
        out[at] = rest as u8 | 0x80;
        (rest, at) = (rest >> 7, at + 1);
    }
    out[at] = rest as u8;
    &mut out[at + 1..]
}

#[inline]
pub fn push(number: i64, out: &mut Vec<u8>) {
    let mut rest = zigzag(number);
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Reads one varint. Returns `None` if it does not end within `bytes`, or within ten bytes.
pub fn take(bytes: &mut &[u8]) -> Option<i64> {
    let mut zigzag = 0_u64;
    for (index, &byte) in bytes.iter().take(10).enumerate() {
        zigzag |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *bytes = &bytes[index + 1..];
            return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
    }
    None
}
