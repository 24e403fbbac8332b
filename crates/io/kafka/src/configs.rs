//! A topic's configuration, of which only the retention can be chosen.
//!
//! Any other setting is accepted only if Kore already does as much as it asks.

use std::time::Duration;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::DescribeConfigsRequest;
use kafka_protocol::messages::create_topics_request::CreatableTopicConfig;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::describe_configs_response::*;
use kore_control::ClusterMap;
use kore_model::{Retention, limits};

use crate::error::KafkaError;
use crate::topic_partition::{Topic, text};
use crate::{Broker, BrokerBackend, topics};

/// Kafka's code for the resource type of a topic.
const TOPIC: i8 = 2;
/// Kafka's codes for where a setting's value came from.
const SET_FOR_TOPIC: i8 = 1;
const DEFAULT: i8 = 5;
const UNLIMITED: &str = "-1";
/// These settings are accepted with any number, because Kore already meets their purpose. It syncs
/// every write, sizes segments by the retention, and has no tombstones to keep.
const SATISFIED: &[&str] =
    &["delete.retention.ms", "flush.messages", "flush.ms", "segment.bytes", "segment.ms"];

impl<H: BrokerBackend> Broker<H> {
    /// Answers DescribeConfigs. Resources other than topics have no configuration.
    pub(crate) async fn describe_configs(
        &self,
        request: DescribeConfigsRequest,
    ) -> DescribeConfigsResponse {
        let resources = request.resources.iter();
        let resources =
            resources.unique_by(|it| (it.resource_type, &it.resource_name)).collect_vec();
        let map =
            self.map_satisfying(|map| resources.iter().all(|it| describe(map, it).is_ok())).await;
        let result = |resource: &DescribeConfigsResource| {
            let allowed = match resource.resource_type {
                TOPIC => self.authorize_describe(&resource.resource_name),
                _ => Ok(()),
            };
            let configs = allowed.and_then(|()| describe(&map, resource));
            DescribeConfigsResult::default()
                .with_resource_type(resource.resource_type)
                .with_resource_name(resource.resource_name.clone())
                .with_error_code(configs.as_ref().err().map_or(0, Code::code))
                .with_error_message(None)
                .with_configs(configs.unwrap_or_default())
        };
        DescribeConfigsResponse::default().with_results(resources.into_iter().map(result).collect())
    }
}

/// Checks the settings of a new topic, and returns the retention that they ask for.
pub fn retention(
    map: &ClusterMap,
    configs: &[CreatableTopicConfig],
) -> Result<Retention, KafkaError> {
    let mut retention = Retention::default();
    for config in configs {
        let (name, value) = (config.name.as_str(), config.value.as_deref().unwrap_or_default());
        match (name, value, value.parse()) {
            ("retention.ms", UNLIMITED, _) => retention.age = limits::LIFETIME,
            ("retention.ms", _, Ok(ms)) => {
                retention.age = Duration::from_millis(ms).min(limits::LIFETIME);
            }
            ("retention.bytes", UNLIMITED, _) => retention.bytes = None,
            ("retention.bytes", _, Ok(bytes)) => retention.bytes = Some(bytes),
            ("cleanup.policy", "delete", _)
            | ("compression.type", "producer" | "uncompressed", _)
            | ("message.timestamp.type", "CreateTime", _)
            | ("unclean.leader.election.enable", "false", _) => {}
            ("min.insync.replicas", _, Ok(count)) if (1..=majority(map)).contains(&count) => {}
            (_, _, Ok(_)) if SATISFIED.contains(&name) => {}
            _ => {
                let reason = match name {
                    "min.insync.replicas" => format!(": a write waits for {}", majority(map)),
                    "max.message.bytes" => ": its limits are fixed, at 1 MiB for a record".into(),
                    _ => String::new(),
                };
                let why = format!("a Kore stream cannot have {name:.100}={value:.100}{reason}");
                return Err(KafkaError::new(Code::InvalidConfig, why));
            }
        }
    }
    Ok(retention)
}

/// How many replicas have a write on their disks before it is acknowledged.
fn majority(map: &ClusterMap) -> u64 {
    topics::replication_factor(map) as u64 / 2 + 1
}

fn describe(
    map: &ClusterMap,
    resource: &DescribeConfigsResource,
) -> Result<Vec<DescribeConfigsResourceResult>, Code> {
    if resource.resource_type != TOPIC {
        return Ok(Vec::new());
    }
    let retention = Topic::named(map, &resource.resource_name)?.stream.retention;
    let keys = resource.configuration_keys.as_deref().unwrap_or_default();
    let is_wanted = |name: &str| keys.is_empty() || keys.iter().any(|key| key == name);
    let configs = settings(map, retention).into_iter().zip(settings(map, Retention::default()));
    let config = |((name, value), (_, usual)): ((&str, String), (_, String))| {
        DescribeConfigsResourceResult::default()
            .with_name(text(name))
            .with_config_source(if value == usual { DEFAULT } else { SET_FOR_TOPIC })
            .with_value(Some(text(value)))
            .with_read_only(true)
    };
    Ok(configs.filter(|((name, _), _)| is_wanted(name)).map(config).collect())
}

fn settings(map: &ClusterMap, Retention { age, bytes }: Retention) -> [(&'static str, String); 6] {
    let age = (age < limits::LIFETIME).then_some(age.as_millis() as u64);
    let limit = |limit: Option<u64>| limit.map_or(UNLIMITED.into(), |limit| limit.to_string());
    [
        ("cleanup.policy", "delete".into()),
        ("max.message.bytes", limits::EVENT_BYTES.to_string()),
        ("message.timestamp.type", "CreateTime".into()),
        ("min.insync.replicas", majority(map).to_string()),
        ("retention.bytes", limit(bytes)),
        ("retention.ms", limit(age)),
    ]
}
