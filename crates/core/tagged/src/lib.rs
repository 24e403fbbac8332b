//! The encoding of records that are stored but seldom written, such as the cluster map. It is
//! MessagePack, with each field and variant under its name. See `journal/tagged-records.md`.
//!
//! - A type can gain a field that has `#[serde(default)]`, and a variant anywhere. A rename needs
//!   `#[serde(alias)]`.
//! - Earlier releases stored these records in postcard, whose layout is positional. Each such layout
//!   is kept as a *frozen* type, which is only read and never changes.
//! - No frozen record starts with `PREFIX`, so the first bytes say which form a record has.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A varint that never ends. Every frozen record starts with a valid one, and an earlier release
/// refuses this instead of misreading what follows.
const PREFIX: [u8; 10] = [0xff; 10];

/// The error for bytes that are not a record of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Undecodable(String);

pub fn encode(record: &impl Serialize) -> Vec<u8> {
    let mut bytes = PREFIX.to_vec();
    rmp_serde::encode::write_named(&mut bytes, record).expect("memory has no limit");
    bytes
}

/// Whether [`encode`] wrote these bytes, and not an earlier release.
pub fn is_tagged(bytes: &[u8]) -> bool {
    bytes.starts_with(&PREFIX)
}

/// Decodes a record that has always been tagged.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    let body = bytes.strip_prefix(&PREFIX).ok_or_else(|| Undecodable("it is not tagged".into()))?;
    rmp_serde::from_slice(body).map_err(|why| Undecodable(why.to_string()))
}

/// Decodes a record that an earlier release may have stored, with the layout `Frozen`.
pub fn decode_or<Frozen: DeserializeOwned, T: DeserializeOwned>(
    bytes: &[u8],
    upgrade: impl FnOnce(Frozen) -> T,
) -> Result<T, Undecodable> {
    if is_tagged(bytes) {
        return decode(bytes);
    }
    postcard::from_bytes(bytes).map(upgrade).map_err(|why| Undecodable(why.to_string()))
}

/// Turns a frozen record into today's type, field by field by name. Later fields get their defaults.
pub fn convert<Frozen: Serialize, T: DeserializeOwned>(frozen: Frozen) -> T {
    decode(&encode(&frozen)).expect("every later field has a default, and every rename an alias")
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Earlier {
        id: u64,
        state: EarlierState,
    }

    #[derive(Serialize, Deserialize)]
    enum EarlierState {
        Moving { to: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        #[serde(default)]
        racks: Vec<String>,
        id: u64,
        state: LaterState,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum LaterState {
        Idle,
        Moving {
            #[serde(default)]
            from: u32,
            to: u32,
        },
    }

    fn read(bytes: &[u8]) -> Result<Later, Undecodable> {
        decode_or(bytes, convert::<Earlier, _>)
    }

    #[test]
    fn a_record_decodes_after_its_type_has_gained_fields_and_variants() {
        for id in [0, 0xff, u64::MAX] {
            let earlier = Earlier { id, state: EarlierState::Moving { to: 7 } };
            let later = Later { racks: vec![], id, state: LaterState::Moving { from: 0, to: 7 } };
            assert_eq!(read(&encode(&earlier)).unwrap(), later);
            assert_eq!(read(&postcard::to_stdvec(&earlier).unwrap()).unwrap(), later);
        }
    }

    #[test]
    fn an_earlier_release_refuses_a_tagged_record() {
        assert!(postcard::from_bytes::<u64>(&encode(&0)).is_err());
    }

    #[test]
    fn a_record_that_is_cut_short_is_an_error() {
        let bytes = encode(&Later { racks: vec!["a".into()], id: 1, state: LaterState::Idle });
        assert!(read(&bytes).is_ok());
        assert!((0..bytes.len()).all(|len| read(&bytes[..len]).is_err()));
    }
}
