//! The layouts of records that are stored [tagged](kore_tagged). Order means nothing in those, so
//! each field has a line of its own, and a new field is only an added line.

use serde::Deserialize;

use crate::trace::Tracer;

/// One line for each field and each variant within `T`.
pub fn lines<T: Deserialize<'static>>() -> Vec<String> {
    let mut tracer = Tracer::default();
    tracer.trace::<T>();
    tracer.lines.iter().flat_map(|line| by_field(line)).collect()
}

fn by_field(line: &str) -> Vec<String> {
    let words: Vec<_> = line.split(' ').filter(|word| !word.starts_with('#')).collect();
    let Some(open) = words.iter().position(|&word| word == "{") else {
        return vec![format!("tagged {}", words.join(" "))];
    };
    let (owner, fields) = (words[..open].join(" "), &words[open + 1..words.len() - 1]);
    let field =
        |words: &[&str]| format!("tagged {owner}.{}", words.join(" ").trim_end_matches(','));
    fields.chunk_by(|_, next| !next.ends_with(':')).map(field).collect()
}

#[cfg(test)]
mod tests {
    use kore_control::{ClusterMap, MetadataProposal, frozen};
    use kore_model::{Collection, StreamId, TableId};
    use kore_server::formats::{FrozenIdentity, Identity};
    use kore_tagged::{convert, encode};
    use serde::Serialize;
    use serde::de::DeserializeOwned;

    use super::*;

    #[test]
    fn each_field_has_a_line_without_its_position() {
        let expected = ["tagged a::B C.d: [(u8, str)]", "tagged a::B C.e: u8"];
        assert_eq!(by_field("a::B #07 C { d: [(u8, str)], e: u8 }"), expected);
        assert_eq!(by_field("a::B #08 F(u8, u8)"), ["tagged a::B F(u8, u8)"]);
    }

    fn assert_nothing_is_lost<Frozen, Live>()
    where
        Frozen: Serialize + DeserializeOwned,
        Live: Serialize + DeserializeOwned,
    {
        for frozen in Tracer::default().trace::<Frozen>() {
            let back: Frozen = convert(convert::<_, Live>(&frozen));
            assert_eq!(encode(&back), encode(&frozen));
        }
    }

    /// It fails if a live type has a new field with no default, or has lost or renamed an old one.
    #[test]
    fn every_frozen_field_and_variant_is_read_into_the_live_types() {
        assert_nothing_is_lost::<frozen::MetadataProposal, MetadataProposal>();
        assert_nothing_is_lost::<FrozenIdentity, Identity>();
    }

    #[test]
    fn a_frozen_maps_reservations_are_taken_out_of_its_drops() {
        let mut map = Tracer::default().trace::<ClusterMap>().remove(0);
        let (dropped, reserved) = (Collection::Table(TableId(3)), Collection::Stream(StreamId(9)));
        map.dropping = [(dropped, "orders".into()), (reserved, "(reserved) 77".into())].into();
        let map = ClusterMap::from(convert::<_, frozen::ClusterMap>(map));
        assert_eq!(Vec::from_iter(map.pending_drops()), [dropped]);
        assert_eq!(map.reservations.0, [(9, 77)].into());
    }
}
