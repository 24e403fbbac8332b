//! The format of a dead letter: the event that failed, with headers that say where and why.
//!
//! Every library writes the same format, which `proto/README.md` specifies.

use std::str::FromStr;

use kore_model::{Event, Header, Name, Offset, StreamPartition, Timestamp, limits};

const STREAM: &str = limits::DEAD_LETTER_FIRST_HEADER;
const PARTITION: &str = "kore.dead.partition";
const OFFSET: &str = "kore.dead.offset";
const GROUP: &str = "kore.dead.group";
const ATTEMPTS: &str = "kore.dead.attempts";
const ERROR: &str = "kore.dead.error";
/// Its presence says that the original event is left out, as a large one was before 0.3.0.
const OMITTED: &str = "kore.dead.omitted";
/// When an omitted original committed. That tells it from a later event with its stream's name and its offset.
const TIME: &str = "kore.dead.time";
const ERROR_CHARS_MAX: usize = 1000;

/// An event that a group has given up on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeadLetter {
    /// The stream, partition and offset of the original.
    pub stream: Name,
    pub partition: StreamPartition,
    pub offset: Offset,
    pub group: Name,
    pub attempts: u32,
    /// Why the last attempt failed.
    pub error: String,
    /// The original. Only a letter from before 0.3.0 may lack it, if it was near the limits of an event.
    pub event: Option<Event>,
}

impl DeadLetter {
    /// Returns the event to append to the dead-letter stream.
    pub fn encode(&self) -> Event {
        let header =
            |(name, value): (&str, String)| Header { name: name.into(), value: Some(value.into()) };
        let added = [
            (STREAM, self.stream.to_string()),
            (PARTITION, self.partition.0.to_string()),
            (OFFSET, self.offset.0.to_string()),
            (GROUP, self.group.to_string()),
            (ATTEMPTS, self.attempts.to_string()),
            (ERROR, self.error.chars().take(ERROR_CHARS_MAX).collect()),
        ];
        let omitted = self.event.is_none().then_some((OMITTED, String::new()));
        let mut letter = self.event.clone().unwrap_or_default();
        letter.headers.extend(added.into_iter().chain(omitted).map(header));
        letter
    }

    /// Returns when the original that a letter omits committed, if the letter says.
    pub(super) fn time_of_omitted(letter: &Event) -> Option<Timestamp> {
        parse(&letter.headers, TIME).map(Timestamp)
    }

    /// Returns `None` if the event is not a dead letter.
    pub fn decode(mut event: Event) -> Option<Self> {
        // The original may itself have been a dead letter, so ours are the last such headers.
        let start = event.headers.iter().rposition(|header| header.name == STREAM)?;
        let ours = event.headers.split_off(start);
        Some(Self {
            stream: parse::<String>(&ours, STREAM)?.into(),
            partition: StreamPartition(parse(&ours, PARTITION)?),
            offset: Offset(parse(&ours, OFFSET)?),
            group: parse::<String>(&ours, GROUP)?.into(),
            attempts: parse(&ours, ATTEMPTS)?,
            error: parse(&ours, ERROR)?,
            event: ours.iter().all(|header| header.name != OMITTED).then_some(event),
        })
    }
}

fn parse<T: FromStr>(headers: &[Header], name: &str) -> Option<T> {
    let value = headers.iter().find(|header| header.name == name)?.value.as_ref()?;
    str::from_utf8(value).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn letter(event: Event) -> DeadLetter {
        DeadLetter {
            stream: "payments".into(),
            partition: StreamPartition(3),
            offset: Offset(17),
            group: "ledger".into(),
            attempts: 5,
            error: "no amount".into(),
            event: Some(event),
        }
    }

    #[test]
    fn a_dead_letter_of_a_dead_letter_gives_each_original_back() {
        let first = letter(Event::new("merchant/3", "?"));
        let second = DeadLetter { offset: Offset(0), ..letter(first.encode()) };
        assert_eq!(DeadLetter::decode(second.encode()), Some(second));
        assert_eq!(DeadLetter::decode(first.encode()), Some(first));
        assert_eq!(DeadLetter::decode(Event::new("merchant/3", "?")), None);
    }

    #[test]
    fn an_event_at_the_limits_fits_in_its_letter_and_no_larger_one_does() {
        let header = Header { name: "".into(), value: None };
        let of = |bytes, headers| DeadLetter {
            stream: "s".repeat(limits::NAME_BYTES).into(),
            group: "g".repeat(limits::NAME_BYTES).into(),
            error: "\u{10000}".repeat(2 * ERROR_CHARS_MAX),
            ..letter(Event {
                headers: vec![header.clone(); headers],
                ..Event::new("", vec![0; bytes])
            })
        };
        let (bytes, headers) = (limits::EVENT_BYTES, limits::EVENT_HEADERS);
        let largest = of(bytes, headers).encode();
        assert_eq!(limits::check_event(&largest), Ok(largest.size()));
        assert_eq!(DeadLetter::decode(largest).unwrap().event, of(bytes, headers).event);
        assert!(limits::check_event(&of(bytes + 1, headers).encode()).is_err());
        assert!(limits::check_event(&of(bytes, headers + 1).encode()).is_err());
    }
}
