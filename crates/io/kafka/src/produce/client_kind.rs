//! Tells from a Produce request whether its client can be made to repeat one.
//!
//! KafkaJS does not say what it is, nor by default does sarama before 1.46. Their requests can differ only
//! in their settings. A client that is taken for KafkaJS has none of its EndTxns checked, so in doubt it is
//! taken for sarama. See `journal/late-kafka-requests.md`.

use kafka_protocol::messages::ProduceRequest;
use kore_transactions::ClientKind;

use super::ProducedBatch;
use crate::request::RequestHead;

/// The last version of Produce that KafkaJS and old sarama know.
const LAST_OLD_VERSION: i16 = 7;
/// KafkaJS's default. Sarama's is 10 s.
const KAFKAJS_TIMEOUT_MS: i32 = 30_000;

/// What a client has called itself in ApiVersions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Software {
    Unnamed,
    Java,
    /// Or one of Confluent's clients, which are built on it.
    Librdkafka,
    Sarama,
    Other,
}

impl Software {
    pub fn kind(
        self,
        head: &RequestHead,
        request: &ProduceRequest,
        first: &ProducedBatch,
    ) -> ClientKind {
        let has_kafkajs_settings = match &*head.client {
            "kafkajs" => true,
            "sarama" => false,
            _ => request.timeout_ms == KAFKAJS_TIMEOUT_MS,
        };
        let is_like_kafkajs =
            head.version == LAST_OLD_VERSION && first.has_latest_time && has_kafkajs_settings;
        match self {
            _ if head.version > LAST_OLD_VERSION || !first.has_leader_epoch_0 => {
                ClientKind::Repeating
            }
            Self::Java | Self::Librdkafka | Self::Other => ClientKind::Repeating,
            Self::Unnamed if is_like_kafkajs => ClientKind::KafkaJs,
            Self::Unnamed | Self::Sarama => ClientKind::OldSarama,
        }
    }
}
