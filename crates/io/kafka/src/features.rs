//! Kafka's feature levels, which ApiVersions lists. Kore serves one level of each feature.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::api_versions_response::{FinalizedFeatureKey, SupportedFeatureKey};
use kafka_protocol::messages::update_features_request::FeatureUpdateKey;
use kafka_protocol::messages::update_features_response::UpdatableFeatureResult;
use kafka_protocol::messages::{
    ApiVersionsResponse, UpdateFeaturesRequest, UpdateFeaturesResponse,
};
use kore_control::Right;

use crate::error::KafkaError;
use crate::request::RequestHead;
use crate::topic_partition::text;
use crate::{Broker, BrokerBackend};

const FEATURES: [(&str, i16); 2] = [
    ("group.version", 1),
    // At level 2, clients take a new epoch for each transaction, so no late request can reach the next.
    ("transaction.version", 2),
];
/// The first version of UpdateFeatures whose response has no result for each feature.
const ONE_RESULT_SINCE: i16 = 2;

impl<H: BrokerBackend> Broker<H> {
    /// Succeeds only if every feature is asked to have the level that it has.
    pub(crate) fn update_features(
        &self,
        head: &RequestHead,
        request: UpdateFeaturesRequest,
    ) -> UpdateFeaturesResponse {
        let check = |it: &FeatureUpdateKey| {
            if FEATURES.contains(&(it.feature.as_str(), it.max_version_level)) {
                return Ok(());
            }
            let why = format!("the features of this cluster have fixed levels: {FEATURES:?}");
            Err(KafkaError::new(Code::InvalidUpdateVersion, why))
        };
        let allowed = self.authorize_cluster(Right::Admin).map_err(KafkaError::from);
        let updated = allowed.and_then(|()| request.feature_updates.iter().try_for_each(check));
        let (code, why) = KafkaError::code_and_message(&updated);
        let listed =
            request.feature_updates.into_iter().filter(|_| head.version < ONE_RESULT_SINCE);
        let results = listed.map(|it| {
            let result = UpdatableFeatureResult::default().with_feature(it.feature);
            result.with_error_code(code).with_error_message(None)
        });
        let response = UpdateFeaturesResponse::default().with_results(results.collect());
        response.with_error_code(code).with_error_message(why)
    }
}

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
