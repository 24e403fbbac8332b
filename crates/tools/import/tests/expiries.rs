//! A time of expiry is read as databases and spreadsheets write it, or refused with the remedy.

use std::time::UNIX_EPOCH;

use jiff::tz::TimeZone;
use kore_import::Columns;

/// 10:00 UTC on 31 January 2030, in seconds.
const TIME: u64 = 1_896_084_000;

fn expiry(text: &str, time_zone: Option<TimeZone>) -> Result<Option<u64>, String> {
    let (file, mut expires) = (format!("key,value,expires\nk,v,{text}\n"), None);
    let columns = Columns { time_zone, ..Columns::default() };
    let end = kore_import::read(file.as_bytes(), &"t".into(), &columns, |row| {
        expires = row.expires.map(|it| it.duration_since(UNIX_EPOCH).unwrap().as_secs());
        Ok(())
    });
    end.map(|()| expires).map_err(|why| why.to_string())
}

fn paris() -> Option<TimeZone> {
    Some(TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap())
}

#[test]
fn a_time_with_a_zone_goes_by_that_zone() {
    for text in [
        "2030-01-31 10:00:00 +0000",
        "2030-01-31 10:00:00 UTC",
        "2030-01-31 10:00:00.25 GMT",
        "2030-01-31 11:00:00 +0100 CET",
        "2030-01-31 05:00:00 -05:00",
        "2030-01-31T11:00+01:00[Europe/Paris]",
        "20300131T100000Z",
    ] {
        assert_eq!(
            [expiry(text, None), expiry(text, paris())],
            [Ok(Some(TIME)), Ok(Some(TIME))],
            "{text}"
        );
    }
}

#[test]
fn a_time_with_no_zone_needs_the_option() {
    for (text, time) in [
        ("2030-01-31 11:00:00", TIME),
        ("2030/1/31 9:00", TIME - 2 * 3600),
        ("2030-01-31 1:00:00 PM", TIME + 2 * 3600),
        ("2030-01-31", TIME - 11 * 3600),
    ] {
        assert_eq!(expiry(text, paris()), Ok(Some(time)), "{text}");
        assert!(expiry(text, None).unwrap_err().contains("--time-zone"), "{text}");
    }
}

#[test]
fn the_ways_to_say_never_are_read() {
    assert_eq!(expiry("9999-12-31 23:59:59+00", None), Ok(Some(253_402_300_799)));
    assert_eq!(["infinity", r"\N"].map(|it| expiry(it, None)), [Ok(None), Ok(None)]);
}

#[test]
fn a_time_with_two_readings_is_refused() {
    for (text, remedy) in [
        ("01/02/2030 10:00", "year first"),
        ("01/02/03 10:00", "year first"),
        ("47514.5", "year first"),
        ("2030-01-31 10:00:00 CST", "+00"),
        ("2030-01-31 10:00:00+99", "+00"),
        ("2030-10-27 02:30:00", "add its offset"),
    ] {
        assert!(expiry(text, paris()).unwrap_err().contains(remedy), "{text}");
    }
}
