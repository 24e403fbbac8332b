//! One total order of JSON's scalars, as bytes: null, false, true, the numbers, and the strings.
//!
//! - Numbers compare exactly, whatever their digits, so `1`, `1.0` and `10e-1` are one number.
//! - Strings compare by their UTF-8, once escapes are resolved.
//! - No scalar's bytes begin another's, so several in a row sort as a tuple does. None begins with
//!   0 or 255, so either byte can follow a tuple as a bound.

use std::borrow::Cow;
use std::ops::Range;

const NULL: u8 = 1;
const FALSE: u8 = 2;
const TRUE: u8 = 3;
const NEGATIVE: u8 = 4;
const ZERO: u8 = 5;
const POSITIVE: u8 = 6;
const STRING: u8 = 7;

/// Appends the bytes of this valid JSON text. It appends nothing, and returns false, for an object,
/// an array, a string with half a surrogate pair, or a number whose exponent is beyond ±32,767.
pub fn encode(json: &str, into: &mut impl Extend<u8>) -> bool {
    match json.as_bytes().first() {
        Some(b'n') => into.extend([NULL]),
        Some(b'f') => into.extend([FALSE]),
        Some(b't') => into.extend([TRUE]),
        Some(b'"') => {
            let Some(text) = unquote(json) else { return false };
            // UTF-8 has no byte above 0xf4, so this frees 0 to end the string.
            into.extend([STRING]);
            into.extend(text.bytes().map(|it| it + 1));
            into.extend([0]);
        }
        _ => return Number::parse(json).map(|it| it.encode(into)).is_some(),
    }
    true
}

/// The first bytes of all scalars of the same type as this encoded one.
pub fn type_of(encoded: &[u8]) -> Range<u8> {
    match encoded[0] {
        FALSE | TRUE => FALSE..NEGATIVE,
        NEGATIVE | ZERO | POSITIVE => NEGATIVE..STRING,
        only => only..only + 1,
    }
}

fn unquote(json: &str) -> Option<Cow<'_, str>> {
    match json.contains('\\') {
        true => serde_json::from_str(json).ok().map(Cow::Owned),
        false => json.get(1..json.len() - 1).map(Cow::Borrowed),
    }
}

/// A JSON number as ±0.DIGITS × 10^`exponent`. Neither the first digit nor the last is 0.
pub(super) struct Number<'a> {
    pub is_negative: bool,
    pub exponent: i16,
    /// Those that were written before the point, and those after it.
    digits: [&'a [u8]; 2],
}

impl<'a> Number<'a> {
    /// Returns `None` for other text than a number, or if the exponent is too large.
    pub fn parse(json: &'a str) -> Option<Self> {
        let split = |text: &'a [u8]| {
            text.split_at(text.iter().take_while(|it| it.is_ascii_digit()).count())
        };
        let is_negative = json.starts_with('-');
        let (mut whole, rest) = split(&json.as_bytes()[usize::from(is_negative)..]);
        let (mut fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), split);
        let power: i32 = match rest {
            _ if whole.is_empty() => return None,
            [] => 0,
            [b'e' | b'E', power @ ..] => str::from_utf8(power).ok()?.parse().ok()?,
            _ => return None,
        };
        let mut exponent = i64::from(power) + whole.len() as i64;
        while let ([b'0', rest @ ..], _) = (whole, fraction) {
            (whole, exponent) = (rest, exponent - 1);
        }
        while let ([], [b'0', rest @ ..]) = (whole, fraction) {
            (fraction, exponent) = (rest, exponent - 1);
        }
        while let [rest @ .., b'0'] = fraction {
            fraction = rest;
        }
        while let ([rest @ .., b'0'], []) = (whole, fraction) {
            whole = rest;
        }
        let is_zero = whole.is_empty() && fraction.is_empty();
        let exponent = if is_zero { 0 } else { exponent.try_into().ok()? };
        Some(Self { is_negative, exponent, digits: [whole, fraction] })
    }

    /// Each is from 0 to 9. Zero has none.
    pub fn digits(&self) -> impl Iterator<Item = u8> {
        self.digits[0].iter().chain(self.digits[1]).map(|it| it - b'0')
    }

    fn encode(&self, into: &mut impl Extend<u8>) {
        if self.digits().next().is_none() {
            return into.extend([ZERO]);
        }
        let (sign, flip) = if self.is_negative { (NEGATIVE, u8::MAX) } else { (POSITIVE, 0) };
        let [high, low] = (self.exponent ^ i16::MIN).to_be_bytes();
        into.extend([sign, high ^ flip, low ^ flip]);
        let mut digits = self.digits();
        let pairs =
            std::iter::from_fn(|| Some(1 + 10 * digits.next()? + digits.next().unwrap_or(0)));
        into.extend(pairs.chain([0]).map(|it| it ^ flip));
    }
}
