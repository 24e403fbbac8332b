//! Values and events that name their writer and prove themselves whole.
//!
//! A payload is a label, then filler that only that label gives. The history holds the label
//! alone if the filler is right, and otherwise what came, which matches nothing that was sent.

use bytes::Bytes;
use kore_check::record::Text;
use kore_model::{Event, Header};
use smol_str::format_smolstr;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A label that ends with this gets a payload large enough to fill a disk quickly.
pub const BULKY: char = '*';
/// With this, it gets anything from a few bytes to more than a node reads from a socket at once.
pub const UNEVEN: char = '~';
const BULKY_WORDS: u64 = 32 << 10;
const WORDS_MAX: u64 = 32;
const SEPARATOR: u8 = b'|';

pub fn value(label: &str) -> Bytes {
    let word = |n| xxh3_64_with_seed(label.as_bytes(), n);
    let words = match label.chars().next_back() {
        Some(BULKY) => BULKY_WORDS,
        // Each size is half as likely as the one before, and four times as large.
        Some(UNEVEN) => 1 + word(0) % (2 << (2 * word(1).trailing_zeros().min(6))),
        _ => 1 + word(0) % WORDS_MAX,
    };
    let filler = (1..=words).flat_map(|n| word(n).to_le_bytes());
    label.bytes().chain([SEPARATOR]).chain(filler).collect()
}

/// A counter's digits have no filler, and pass as they are.
pub fn label(bytes: &[u8]) -> Text {
    let label = bytes.split(|&byte| byte == SEPARATOR).next().map(str::from_utf8);
    match label {
        Some(Ok(label)) if label.parse::<i64>().is_ok() && label.len() == bytes.len() => {
            label.into()
        }
        Some(Ok(label)) if value(label) == bytes => label.into(),
        _ => format_smolstr!("damaged: {}", bytes[..bytes.len().min(400)].escape_ascii()),
    }
}

pub fn event(key: &str, label: &str) -> Event {
    let header = Header { name: "label".into(), value: Some(label.to_owned().into()) };
    Event { headers: vec![header], ..Event::new(key.to_owned(), value(label)) }
}

pub fn event_label(sent: &Event) -> kore_check::record::Event {
    let key = String::from_utf8_lossy(sent.key.as_deref().unwrap_or_default());
    let label = label(sent.value.as_deref().unwrap_or_default());
    let is_whole = *sent == Event { created: sent.created, ..event(&key, &label) };
    let value = if is_whole { label } else { format_smolstr!("damaged: {sent:?}") };
    kore_check::record::Event { key: key.into(), value }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_payload_gives_its_label() {
        let whole = value("a.1");
        assert_eq!(label(&whole), "a.1");
        assert_eq!(label(b"-17"), "-17");
        for len in 0..whole.len() {
            let mut flipped = whole.to_vec();
            flipped[len] ^= 1;
            assert!(label(&flipped).starts_with("damaged"));
            assert!(label(&whole[..len]).starts_with("damaged"));
        }
        let headless = Event { headers: Vec::new(), ..event("k", "a.1") };
        assert!(event_label(&headless).value.starts_with("damaged"));
    }
}
