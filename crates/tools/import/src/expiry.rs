//! Reads a time of expiry, as databases and spreadsheets write one.
//!
//! The year must come first, because `01/02/2030` is two dates. A time that two instants share, or that
//! its zone skips, is refused.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use jiff::civil::{Date, DateTime, Time, date};
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use crate::Cause;

/// What stands for no expiry. The last two are PostgreSQL's.
const NEVER: [&str; 3] = ["", "infinity", r"\N"];
const DATE_FORMATS: [&str; 3] = ["%Y-%m-%d", "%Y/%m/%d", "%Y%m%d"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S%.f %p", "%I:%M %p"];

/// `zone` is for a time that names none.
pub(crate) fn parse(field: &[u8], zone: Option<&TimeZone>) -> Result<Option<SystemTime>, Cause> {
    let text = &*String::from_utf8_lossy(field.trim_ascii());
    if NEVER.contains(&text) {
        return Ok(None);
    }
    let bad = |why: &str| Cause::from(format!("its expiry `{text:.60}` {why}"));
    let (local, own_zone) = split(text).ok_or_else(|| {
        bad("is not a time with its year first, such as `2030-01-31 10:00:00+00`")
    })?;
    let zone = own_zone.as_ref().or(zone);
    let zone =
        zone.ok_or_else(|| bad("is not a time with a zone, so name one with --time-zone"))?;
    let AmbiguousOffset::Unambiguous { offset } = zone.to_ambiguous_timestamp(local).offset()
    else {
        return Err(bad("is in the hour in which its zone's clocks change, so add its offset"));
    };
    // A `Timestamp` cannot hold the last day of the year 9999, which often stands for "never".
    let since_epoch =
        local.duration_since(date(1970, 1, 1).into()) - offset.duration_since(Offset::UTC);
    Ok(Some(UNIX_EPOCH + Duration::try_from(since_epoch).unwrap_or_default()))
}

/// An offset, or a name of the time zone database. An abbreviation such as `CST` is several zones.
pub(crate) fn parse_zone(text: &str) -> Result<TimeZone, &'static str> {
    match text {
        "Z" | "z" | "UTC" | "GMT" => Some(TimeZone::UTC),
        _ if text.starts_with(['+', '-']) || text.contains('/') => {
            DateTimeParser::new().parse_time_zone(text).ok()
        }
        _ => None,
    }
    .ok_or("give UTC, an offset such as +02:00, or a name that this machine knows, such as Europe/Paris")
}

/// Returns the date and time, and the zone that follows them, if any does.
fn split(text: &str) -> Option<(DateTime, Option<TimeZone>)> {
    let (day, rest) = text.split_once([' ', 'T', 't']).unwrap_or((text, "00:00"));
    day.get(..4)?.parse::<u16>().ok()?;
    let day = DATE_FORMATS.iter().find_map(|it| Date::strptime(it, day).ok())?;
    let by_offset = rest.find(['+', '-', 'Z', 'z']).map(|at| rest.split_at(at));
    let by_offset = by_offset.and_then(|(time, zone)| Some((time, without_name(zone)?)));
    let mut splits = by_offset.into_iter().chain(rest.rsplit_once(' '));
    let zoned =
        splits.find_map(|(time, zone)| Some((parse_time(time)?, Some(parse_zone(zone).ok()?))));
    let (time, zone) = zoned.or_else(|| Some((parse_time(rest)?, None)))?;
    Some((day.to_datetime(time), zone))
}

/// Only its zone's name may follow an offset, as in `+0100 CET`, `+0300 +03` or `+01:00[Europe/Paris]`.
/// Go also adds its monotonic clock, as `m=+0.1`.
fn without_name(zone: &str) -> Option<&str> {
    let (offset, rest) = zone.split_once([' ', '[']).unwrap_or((zone, ""));
    let is_name = |word: &str| {
        let is_half_day = ["am", "pm"].contains(&&*word.replace('.', "").to_lowercase());
        let is_word = word.starts_with(|it: char| it.is_alphabetic() || it == '(');
        is_word && !is_half_day || word.ends_with(']') || offset.starts_with(word)
    };
    rest.split_whitespace().all(is_name).then_some(offset)
}

fn parse_time(text: &str) -> Option<Time> {
    // The ISO parser would pass over a zone.
    let text = Some(text.trim()).filter(|it| !it.contains(['+', '-', '[']))?;
    text.parse().ok().or_else(|| TIME_FORMATS.iter().find_map(|it| Time::strptime(it, text).ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_name_of_its_zone_may_follow_an_offset() {
        let read =
            |time: &str| parse(format!("2030-01-31 {time}").as_bytes(), Some(&TimeZone::UTC)).ok();
        for named in ["+0300 MSK", "+0300 +03", "+03:00[Europe/Moscow]", "+0300 MSK m=+0.1"] {
            assert_eq!(read(&format!("10:00:00 {named}")).unwrap(), read("07:00").unwrap());
        }
        for garbled in ["10:00:00+05 30", "10:00 +02 PM", "10:00Z +02:00"] {
            assert_eq!(read(garbled), None, "{garbled}");
        }
    }
}
