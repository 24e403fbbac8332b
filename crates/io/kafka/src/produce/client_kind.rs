//! Tells from a Produce request whether its client can be made to repeat one.
//!
//! Sarama before 1.46 does not say what it is, nor does KafkaJS. Any client whose requests are like theirs
//! is held to old sarama's rule, which needs no repeat. Only a setting exempts one as KafkaJS. See
//! `journal/late-kafka-requests.md`.

use kore_transactions::ClientKind;

use super::UnknownOffset;
use super::produced_batch::ClaimedHeader;
use crate::request::RequestHead;

/// The last version of Produce that KafkaJS and old sarama know.
const LAST_OLD_VERSION: i16 = 7;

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
    pub(super) fn kind(
        self,
        head: &RequestHead,
        first: &ClaimedHeader,
        is_kafkajs: bool,
    ) -> ClientKind {
        match self {
            _ if head.version > LAST_OLD_VERSION || first.leader_epoch != 0 => {
                ClientKind::Repeating
            }
            _ if is_kafkajs => ClientKind::KafkaJs,
            Self::Java | Self::Librdkafka | Self::Other => ClientKind::Repeating,
            Self::Unnamed | Self::Sarama => ClientKind::OldSarama,
        }
    }
}

impl UnknownOffset {
    /// Whether the client has named its software.
    pub(crate) fn is_named(self) -> bool {
        self.software != Software::Unnamed
    }
}
