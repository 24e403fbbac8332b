//! Kafka's feature levels, which ApiVersions lists. Kore serves one level of each feature.

use kafka_protocol::messages::ApiVersionsResponse;
use kafka_protocol::messages::api_versions_response::{FinalizedFeatureKey, SupportedFeatureKey};

use crate::topic_partition::text;

const FEATURES: [(&str, i16); 2] = [
    ("group.version", 1),
    // At level 2, clients take a new epoch for each transaction, so no late request can reach the next.
    ("transaction.version", 2),
];

pub fn with_features(response: ApiVersionsResponse) -> ApiVersionsResponse {
    let supported = FEATURES.map(|(name, level)| {
        let feature = SupportedFeatureKey::default().with_name(text(name));
        feature.with_min_version(1).with_max_version(level)
    });
    let finalized = FEATURES.map(|(name, level)| {
        let feature = FinalizedFeatureKey::default().with_name(text(name));
        feature.with_min_version_level(level).with_max_version_level(level)
    });
    let response = response.with_supported_features(supported.into());
    response.with_finalized_features_epoch(0).with_finalized_features(finalized.into())
}
