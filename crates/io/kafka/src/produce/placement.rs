//! Keeps a producer from putting a key on another partition than native batches do. See
//! [`KeyPlacement`].

use kafka_protocol::ResponseError as Code;
use kore_control::ClusterMap;
use kore_model::{Batch, KeyPlacement, NotAttempted};

use crate::error::KafkaError;
use crate::topic_partition::Topic;
use crate::{Broker, BrokerBackend, TopicPartition};

impl<H: BrokerBackend> Broker<H> {
    /// Checks records that are about to be appended. More than a few that Kore's hash would put elsewhere
    /// claim the topic for Kafka's producers, if no native batch has hashed a key in it.
    pub(super) async fn check_placement(
        &self,
        to: &TopicPartition,
        batch: &Batch,
    ) -> Result<(), KafkaError> {
        let map = self.backend.map();
        let topic = Topic::named(&map, &to.name)?;
        let placement = map.catalog.key_placement(topic.stream.id);
        let new_strays = if placement == KeyPlacement::Open { strays(&map, to, batch) } else { 0 };
        if new_strays > 0 {
            if !self.backend.add_strays(to, new_strays).await {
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
    map.catalog.key_placement(to.stream) == KeyPlacement::Hashed && strays(map, to, batch) > 0
}

/// Counts the records whose keys hash to another partition.
fn strays(map: &ClusterMap, to: &TopicPartition, batch: &Batch) -> usize {
    let Ok(stream) = map.catalog.stream(&to.name) else { return 0 };
    let keys = batch.events.iter().filter_map(|it| it.event.key.as_deref());
    keys.filter(|key| !map.catalog.hashes_to(stream, key, to.partition)).count()
}
