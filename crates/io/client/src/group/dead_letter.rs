//! The format of a dead letter: the event that failed, with headers that say where and why.
//!
//! Every library writes the same format, which `proto/README.md` specifies.

use std::str::FromStr;

use kore_model::{Event, Header, Name, Offset, StreamPartition, Timestamp, limits};

const STREAM: &str = "kore.dead.stream";
const PARTITION: &str = "kore.dead.partition";
const OFFSET: &str = "kore.dead.offset";
const GROUP: &str = "kore.dead.group";
const ATTEMPTS: &str = "kore.dead.attempts";
const ERROR: &str = "kore.dead.error";
/// Its presence says that the original event is left out.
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
    /// The original, unless it was so near the limits of an event that it left no room for the rest.
    pub event: Option<Event>,
}

impl DeadLetter {
    /// Returns the event to append to the dead-letter stream.
    pub fn encode(&self) -> Event {
        let header =
            |(name, value): (&str, String)| Header { name: name.into(), value: Some(value.into()) };
        let mut headers = Vec::from(
            [
                (STREAM, self.stream.to_string()),
                (PARTITION, self.partition.0.to_string()),
                (OFFSET, self.offset.0.to_string()),
                (GROUP, self.group.to_string()),
                (ATTEMPTS, self.attempts.to_string()),
                (ERROR, self.error.chars().take(ERROR_CHARS_MAX).collect()),
            ]
            .map(header),
        );
        if let Some(mut whole) = self.event.clone() {
            whole.headers.extend(headers.iter().cloned());
            if whole.size() <= limits::EVENT_BYTES && whole.headers.len() <= limits::EVENT_HEADERS {
                return whole;
            }
        }
        headers.push(header((OMITTED, String::new())));
        Event { headers, ..Event::default() }
    }

    /// Like [`Self::encode`], for an original that committed at this time.
    pub(super) fn encode_at(&self, time: Timestamp) -> Event {
        let mut letter = self.encode();
        if letter.headers.last().is_some_and(|it| it.name == OMITTED) {
            letter
                .headers
                .push(Header { name: TIME.into(), value: Some(time.0.to_string().into()) });
        } else {
            letter.created.get_or_insert(time);
        }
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
    fn an_event_at_the_size_limit_is_left_out() {
        let large = letter(Event::new("k", vec![0; limits::EVENT_BYTES - 1]));
        assert_eq!(DeadLetter::decode(large.encode()), Some(DeadLetter { event: None, ..large }));
    }
}
