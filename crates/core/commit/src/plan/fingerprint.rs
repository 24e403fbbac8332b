//! A batch's fingerprint, which tells a retry from another batch with the same request ID.
//!
//! It is stored for as long as the ID, which can be years. So it can never change: it is XXH3 of postcard's
//! encoding of the batch's conditions, reads, writes, events and offset commits. The ID, the home and
//! the trace are left out, because they do not change what the batch does.

use kore_model::{
    Append, Batch, Catalog, Condition, Key, Mutation, PRODUCER_ROW_HEAD_BYTES, RequestId, Write,
};
use kore_partition::codec::{Codec, write_derived};
use kore_partition::{EventRef, ExpectRef, RequestIdPart};
use xxhash_rust::xxh3::xxh3_64;

/// Computes the request ID's digest and the batch's fingerprint. Leaves `scratch` empty.
pub(super) fn request_id_part(
    catalog: &Catalog,
    id: &RequestId,
    batch: &Batch,
    scratch: &mut Vec<u8>,
) -> RequestIdPart {
    if batch.is_of_producer() {
        // The head of a Kafka producer's row has a digest of the events, without the fields that a
        // retry may change.
        let mut head = batch.writes[0].clone();
        if let Mutation::Put { value, .. } = &mut head.mutation {
            value.truncate(PRODUCER_ROW_HEAD_BYTES);
        }
        put_write(&head, scratch);
    } else {
        put_batch(batch, scratch);
    }
    // The highest fingerprint is that of a cancellation.
    let fingerprint = xxh3_64(scratch).min(u64::MAX - 1).to_le_bytes();
    scratch.clear();
    RequestIdPart::new(catalog, id, fingerprint)
}

/// Serde's derived code gives the same bytes with four times the instructions.
fn put_batch(batch: &Batch, out: &mut Vec<u8>) {
    put_all(&batch.conditions, out, put_condition);
    put_all(&batch.reads, out, put_key);
    put_all(&batch.writes, out, put_write);
    put_all(&batch.events, out, put_append);
    put_all(&batch.offset_commits, out, write_derived);
}

#[inline(always)]
fn put_all<T>(items: &[T], out: &mut Vec<u8>, put: impl Fn(&T, &mut Vec<u8>)) {
    items.len().write(out);
    items.iter().for_each(|item| put(item, out));
}

#[inline(always)]
fn put_key(key: &Key, out: &mut Vec<u8>) {
    ((key.table.as_bytes(), &key.bytes[..]), key.routing_key.as_deref()).write(out);
}

fn put_condition(condition: &Condition, out: &mut Vec<u8>) {
    let Condition::Key { key, expect } = condition else { return write_derived(condition, out) };
    out.push(0);
    put_key(key, out);
    ExpectRef::from(expect).write(out);
}

fn put_write(Write { key, mutation }: &Write, out: &mut Vec<u8>) {
    put_key(key, out);
    match *mutation {
        Mutation::Put { ref value, ttl } => (0_u32, (&value[..], ttl)).write(out),
        Mutation::Delete => out.push(1),
        Mutation::Add(add) => (2_u32, add).write(out),
        Mutation::Escrow(add) => (3_u32, add).write(out),
    }
}

fn put_append(Append { stream, partition, event }: &Append, out: &mut Vec<u8>) {
    ((stream.as_bytes(), *partition), EventRef::from(event)).write(out);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn small_bytes() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop_oneof![6 => 0..2u8, 3 => 0..4u8, 1 => any::<u8>()], 0..40)
    }

    /// Small bytes make valid values of every kind.
    fn some<T: serde::de::DeserializeOwned + std::fmt::Debug>() -> impl Strategy<Value = Vec<T>> {
        prop::collection::vec(small_bytes(), 0..8)
            .prop_map(|all| all.iter().filter_map(|it| postcard::from_bytes(it).ok()).collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn the_fingerprint_is_of_the_bytes_that_earlier_releases_hashed(
            (conditions, reads, writes) in (some(), some(), some()),
            (events, offset_commits) in (some(), some()),
        ) {
            let batch = Batch { conditions, reads, writes, events, offset_commits, ..Batch::new() };
            let Batch { conditions, reads, writes, events, offset_commits, .. } = &batch;
            let derived = postcard::to_stdvec(&(conditions, reads, writes, events, offset_commits));
            let mut bytes = Vec::new();
            put_batch(&batch, &mut bytes);
            prop_assert_eq!(bytes, derived.unwrap());
        }
    }
}
