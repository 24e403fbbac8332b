//! Reads the times that people and programs give as text, for the command and for HTTP alike.

use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use kore_model::Timestamp;

/// Reads a date and a time of RFC 3339. With no offset it is in UTC, and a zone's name alone is refused.
pub fn parse_time(text: &str) -> Option<Timestamp> {
    let pieces = Pieces::parse(text).ok()?;
    let default = pieces.time_zone_annotation().is_none().then_some(Offset::UTC);
    let offset = pieces.to_numeric_offset().or(default)?;
    let time = offset.to_timestamp(pieces.date().to_datetime(pieces.time()?)).ok()?;
    time.as_millisecond().try_into().ok().map(Timestamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_is_honoured_or_refused_and_never_dropped() {
        for text in [
            "1970-01-02T00:00:00.514Z",
            "1970-01-02 00:00:00.514",
            "1970-01-02T02:00:00.514+02:00",
            "1970-01-01T19:00:00.514000-05:00",
        ] {
            assert_eq!(parse_time(text), Some(Timestamp(86_400_514)), "{text}");
        }
        // The first is a URL's query, once its `+` has been decoded.
        for text in ["1970-01-02T02:00:00.514 02:00", "1970-01-02T02:00:00[Asia/Tokyo]", "5m"] {
            assert_eq!(parse_time(text), None, "{text}");
        }
    }
}
