//! The form of a row's key in an index's entry. Its bytes sort by the key, and then by the routing key,
//! whereas a stored key begins with its routing key.
//!
//! A zero in the key is followed by `ZERO`, and a routing key comes after a zero and `ROUTED`.

use std::borrow::Cow;

use crate::routing::{qualify, unqualify};

const ZERO: u8 = 0xff;
const ROUTED: u8 = 1;

/// Appends the entry's form of a stored key.
pub fn write(stored: &[u8], entry: &mut Vec<u8>) {
    let (key, routing_key) = unqualify(stored);
    for piece in key.split_inclusive(|&it| it == 0) {
        entry.extend_from_slice(piece);
        entry.extend(piece.ends_with(&[0]).then_some(ZERO));
    }
    if let Some(routing_key) = routing_key {
        entry.extend([0, ROUTED].iter().chain(routing_key));
    }
}

/// The stored key that [`write()`] was given.
pub fn stored(written: &[u8]) -> Cow<'_, [u8]> {
    if !written.contains(&0) {
        return qualify(None, written).map_or(written.into(), |it| Vec::from(it).into());
    }
    let (mut key, mut rest, mut routing_key) = (Vec::new(), written.iter(), None);
    while let Some(&byte) = rest.next() {
        if byte == 0 && rest.next() == Some(&ROUTED) {
            routing_key = Some(rest.as_slice());
            break;
        }
        key.push(byte);
    }
    qualify(routing_key, &key).map_or(key, Vec::from).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_sort_by_key_and_then_by_routing_key_and_give_the_stored_key_back() {
        let names: [&[u8]; 10] =
            [b"", b"\0", b"\0\0", b"\0\x01", b"\0\xff", b"\x01", b"a", b"a\0", b"ab", b"\xff"];
        let routes = || [None].into_iter().chain(names.map(Some));
        let entries = names.iter().flat_map(|&key| routes().map(move |it| (key, it))).map(|it| {
            let (key, mut entry) = (qualify(it.1, it.0).map_or(it.0.into(), Vec::from), Vec::new());
            write(&key, &mut entry);
            assert_eq!(stored(&entry), key);
            entry
        });
        assert!(Vec::from_iter(entries).is_sorted_by(|a, b| a < b));
    }
}
