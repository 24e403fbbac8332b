//! Compares each [`Codec`] with postcard.

use std::fmt::Debug;

use kore_model::FinalOutcome;
use proptest::prelude::*;
use serde::Serialize;

use super::*;
use crate::checkpoint::Item;
use crate::part::ExpectRef;
use crate::table::RowRef;
use crate::{DecideResult, IdLifetime};

fn compare<'a, T: Codec<'a> + Debug + Deserialize<'a> + Serialize>(bytes: &'a [u8]) {
    let (mut ours, mut derived) = (Reader(bytes), Reader(bytes));
    let ours = ours.read::<T>().map(|value| (value, ours));
    let derived = derived.derived::<T>().map(|value| (value, derived));
    assert_eq!(format!("{ours:?}"), format!("{derived:?}"));
    if let Some((value, _)) = ours {
        // A number is written another way if the buffer is nearly full.
        for mut written in [Vec::new(), Vec::with_capacity(64)] {
            value.write(&mut written);
            assert_eq!(written, postcard::to_stdvec(&value).unwrap());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    /// Small bytes make valid values of every kind, and the rest make long and malformed numbers.
    #[test]
    fn any_bytes_are_read_and_written_as_the_derived_code_does(
        rest in prop::collection::vec(prop_oneof![12 => 0..2u8, 3 => 0..5u8, 2 => any::<u8>()], 0..48),
    ) {
        compare::<(ExpectRef, kore_model::Add)>(&rest);
        compare::<DecideResult>(&rest);
        compare::<(RowRef, Duration)>(&rest);
        compare::<Item>(&rest);
        compare::<FinalOutcome>(&rest);
        compare::<IdLifetime>(&rest);
    }

    #[test]
    fn integers_of_every_length_are_read_and_written_as_postcard_does(
        (bits, shift) in (any::<u64>(), 0..64u32),
        rest in prop::collection::vec(prop_oneof![5 => 0x80..=0xffu8, 1 => 0..3u8], 0..12),
    ) {
        let encoded = postcard::to_stdvec(&(bits >> shift)).unwrap();
        prop_assert_eq!(varint::len(bits >> shift), encoded.len());
        for bytes in [&[&encoded[..], &rest].concat(), &rest] {
            compare::<u64>(bytes);
            compare::<u32>(bytes);
            compare::<Duration>(bytes);
        }
    }
}
