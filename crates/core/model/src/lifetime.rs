//! A TTL, or the time to keep a request ID, as a node takes it from a client.
//!
//! The wire and the log have whole milliseconds, and a batch's fingerprint has its TTLs. So every parser
//! of a finer unit makes a [`Lifetime`], or a forwarded copy would differ from the local one.

use std::time::Duration;

use crate::{Invalid, limits};

/// Whole milliseconds, from 1 ms to [`limits::TTL`]. No sum of a few can overflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lifetime(Duration);

/// Rounds up, because a lifetime is a minimum.
impl TryFrom<Duration> for Lifetime {
    type Error = Invalid;

    #[inline]
    fn try_from(span: Duration) -> Result<Self, Invalid> {
        if span.is_zero() || span > limits::TTL {
            let why = "a TTL or a time to keep an ID is between 1 ms and 100 years";
            return Err(Invalid::Malformed(why.into()));
        }
        let nanos = span.subsec_nanos().next_multiple_of(1_000_000);
        Ok(Self(Duration::new(span.as_secs(), nanos)))
    }
}

impl From<Lifetime> for Duration {
    fn from(Lifetime(span): Lifetime) -> Self {
        span
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lifetime_is_rounded_up_to_milliseconds_and_is_bounded() {
        let (nano, milli) = (Duration::from_nanos(1), Duration::from_millis(1));
        let taken = |span| Lifetime::try_from(span).ok().map(Duration::from);
        assert_eq!([nano, milli, milli + nano].map(taken), [milli, milli, 2 * milli].map(Some));
        assert_eq!([limits::TTL - nano, limits::TTL].map(taken), [Some(limits::TTL); 2]);
        assert_eq!([Duration::ZERO, limits::TTL + nano, Duration::MAX].map(taken), [None; 3]);
    }
}
