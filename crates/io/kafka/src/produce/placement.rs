//! Keeps a producer from putting a key on another partition than native batches do. See
//! [`KeyPlacement`].

use kafka_protocol::ResponseError as Code;
use kore_control::ClusterMap;
use kore_model::{Batch, KeyClaim, KeyPlacement, NotAttempted};

use crate::error::KafkaError;
use crate::{Broker, BrokerBackend, TopicPartition};

impl<H: BrokerBackend> Broker<H> {
    /// Checks records that are about to be appended. One that Kore's hash would put elsewhere claims its
    /// key for Kafka's producers, if no native batch has hashed a key in the topic.
    pub(super) async fn check_placement(
        &self,
        to: &TopicPartition,
        batch: &Batch,
    ) -> Result<(), KafkaError> {
        let map = self.backend.map();
        let must_claim =
            |map: &ClusterMap| strays(map, to, batch, KeyPlacement::Open).next().is_some();
        if must_claim(&map) {
            let claim = KeyClaim::of_strays(strays(&map, to, batch, KeyPlacement::Open));
            self.backend.claim_keys(to, claim).await;
            if must_claim(&self.backend.map()) {
                return Err(NotAttempted::Unavailable { partition: None }.into());
            }
        } else if !splits_a_key(&map, to, batch) {
            return Ok(());
        }
        // The producer may have heard of more partitions than this node has.
        let map = self.map_satisfying(|map| !splits_a_key(map, to, batch)).await;
        if !splits_a_key(&map, to, batch) {
            return Ok(());
        }
        let why = format!(
            "native batches put this key on another partition, so its records would lose their \
             order; set partitioner=murmur2_random, or run `kore stream alter {} --key-placement any`",
            to.name
        );
        Err(KafkaError::new(Code::InvalidRecord, why))
    }
}

fn splits_a_key(map: &ClusterMap, to: &TopicPartition, batch: &Batch) -> bool {
    strays(map, to, batch, KeyPlacement::Hashed).next().is_some()
}

/// The keys that have this placement, and that Kore's hash would put on another partition.
fn strays<'a>(
    map: &'a ClusterMap,
    to: &'a TopicPartition,
    batch: &'a Batch,
    placement: KeyPlacement,
) -> impl Iterator<Item = &'a [u8]> {
    let catalog = &map.catalog;
    let stream =
        catalog.streams.get(&to.name).filter(|_| catalog.key_placement(to.stream) == placement);
    stream.into_iter().flat_map(move |stream| {
        let keys = batch.events.iter().filter_map(|it| it.event.key.as_deref());
        keys.filter(move |key| {
            !catalog.hashes_to(stream, key, to.partition)
                && catalog.placement_of_key(to.stream, key) == placement
        })
    })
}
