//! Durations that clients write, such as `1h 30m`.
//!
//! `humantime` panics if the terms of a duration add up to just over the longest one. No single term
//! can, so it is given one at a time, and the sum is checked here.

use std::time::Duration;

use humantime::DurationError;
use kore_model::Lifetime;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Far more than any duration needs. It bounds the work, and what an error quotes.
const TEXT_BYTES_MAX: usize = 256;

pub fn parse(mut text: &str) -> Result<Duration, DurationError> {
    if text.len() > TEXT_BYTES_MAX {
        return Err(DurationError::NumberOverflow);
    } else if text == "0" {
        return Ok(Duration::ZERO);
    }
    let mut sum = Duration::ZERO;
    loop {
        // A term ends at the first digit after its unit.
        let unit = text.find(char::is_alphabetic).unwrap_or(text.len());
        let next = text[unit..].find(|c: char| c.is_ascii_digit());
        let (term, rest) = text.split_at(next.map_or(text.len(), |at| unit + at));
        if term == "0" {
            return Err(DurationError::NumberExpected(1));
        }
        let term = humantime::parse_duration(term)?;
        sum = sum.checked_add(term).ok_or(DurationError::NumberOverflow)?;
        if rest.is_empty() {
            return Ok(sum);
        }
        text = rest;
    }
}

/// For `#[serde(deserialize_with)]`.
pub fn optional<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let text = Option::<String>::deserialize(from)?;
    let refuse = |why| D::Error::custom(format!("expected a duration: {why}"));
    text.as_deref().map(parse).transpose().map_err(refuse)
}

/// The same, for a TTL.
pub fn lifetime<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Lifetime>, D::Error> {
    optional(from)?.map(Lifetime::try_from).transpose().map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_that_add_up_to_too_much_are_refused() {
        for text in [
            "18446744073709551615s1000ms",
            "1000ms 18446744073709551615s",
            "18446744073709551615.5s 500ms",
            "1844674407 3709551615 s 1000000µs",
            "584542046090y 7months 15days 17h 5m 3s 1000ms",
        ] {
            assert_eq!(parse(text), Err(DurationError::NumberOverflow), "{text}");
        }
    }

    #[test]
    fn other_text_means_what_it_does_to_humantime() {
        for text in ["0", "5s", " 30d 1.5h ", "1h30m", "3153600000000ms", "", "5", "s", "1s0", "1x"]
        {
            assert_eq!(parse(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
    }
}
