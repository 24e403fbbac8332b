//! DescribeConfigs, for topics, groups and brokers. A broker's settings are flags of `kore serve`, so they
//! are read-only.

mod alter;
pub mod group;
pub mod topic;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::DescribeConfigsRequest;
use kafka_protocol::messages::describe_configs_response::*;
use kore_control::{ClusterMap, Right};
use kore_model::{Name, TopicConfigs};
use tokio::io::AsyncWrite;

use self::topic::{SETTINGS, Setting};
use crate::error::{CloseReason, KafkaError};
use crate::listing::ListingWriter;
use crate::requester::{ConfirmedMap, Requester};
use crate::topic_partition::{Topic, text};
use crate::topics::replication_factor;
use crate::{Broker, BrokerBackend};

/// Kafka's codes for the types of resource.
const TOPIC: i8 = 2;
const BROKER: i8 = 4;
const BROKER_LOGGER: i8 = 8;
const CLIENT_METRICS: i8 = 16;
const GROUP: i8 = 32;
/// Kafka's codes for where a setting's value came from.
const SET_FOR_TOPIC: i8 = 1;
const SET_AT_START: i8 = 4;
const DEFAULT: i8 = 5;

impl<H: BrokerBackend> Broker<H> {
    /// A tool that has just altered a topic through another broker must read its own write.
    pub(crate) async fn map_to_describe(
        &self,
        request: &DescribeConfigsRequest,
        requester: &Requester<'_>,
    ) -> ConfirmedMap {
        let has_topic = request.resources.iter().any(|it| it.resource_type == TOPIC);
        self.map_for_resources(requester, has_topic).await
    }

    /// Loggers and clients' metrics have no settings.
    pub(crate) async fn describe_configs(
        &self,
        request: DescribeConfigsRequest,
        map: ConfirmedMap,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let (resources, mut found) = (request.resources.iter(), Vec::new());
        for resource in
            resources.unique_by(|it| (it.resource_type, &it.resource_name)).collect_vec()
        {
            let name = &resource.resource_name;
            let settings = match resource.resource_type {
                TOPIC => map.as_ref().map_err(Clone::clone).and_then(|map| {
                    self.authorize_describe(name)?;
                    Topic::check_name(name)?;
                    Ok(Found::Topic(map, Topic::named(map, name)?))
                }),
                BROKER => self.describe_broker(&self.backend.map(), name).map(Found::Other),
                GROUP => self.readable_group_settings(name).await.map(Found::Group),
                BROKER_LOGGER | CLIENT_METRICS => Ok(Found::Other(Vec::new())),
                _ => Err(KafkaError::new(Code::InvalidRequest, "no resource has this type")),
            };
            found.push((resource, settings));
        }
        let results = (0..found.len()).map(|nth| {
            let (resource, settings) = &found[nth];
            let configs = settings.as_ref().map(Found::describe).map_err(Clone::clone);
            let (code, why) = KafkaError::code_and_message(&configs);
            let (keys, mut configs) = (&resource.configuration_keys, configs.unwrap_or_default());
            if let Some(keys) = keys.as_ref().filter(|keys| !keys.is_empty()) {
                configs.retain(|config| keys.contains(&config.name));
            }
            if !request.include_synonyms {
                configs.iter_mut().for_each(|config| config.synonyms.clear());
            }
            if !request.include_documentation {
                configs.iter_mut().for_each(|config| config.documentation = None);
            }
            DescribeConfigsResult::default()
                .with_resource_type(resource.resource_type)
                .with_resource_name(resource.resource_name.clone())
                .with_error_code(code)
                .with_error_message(why)
                .with_configs(configs)
        });
        out.send(results, |all| DescribeConfigsResponse::default().with_results(all)).await
    }

    /// Only a topic's settings need the control group.
    async fn map_for_resources(&self, requester: &Requester<'_>, has_topic: bool) -> ConfirmedMap {
        if has_topic { self.map_for(requester).await } else { Ok(self.backend.map()) }
    }

    fn describe_broker(&self, map: &ClusterMap, name: &str) -> Result<Described, KafkaError> {
        self.authorize_cluster(Right::Read)?;
        // The empty name stands for the defaults that were set while running, and there are none.
        if name.is_empty() {
            return Ok(Vec::new());
        }
        let node = self.backend.id();
        let member = map.members.get(&node).filter(|_| name == node.0.to_string());
        let member = member.ok_or_else(|| {
            KafkaError::new(Code::InvalidRequest, format!("this is broker {}", node.0))
        })?;
        let protocol = if self.backend.user().is_some() { "SASL_SSL" } else { "PLAINTEXT" };
        let listener = format!("{protocol}://{}", member.kafka.as_deref().unwrap_or_default());
        let own = [
            ("advertised.listeners", listener),
            ("auto.create.topics.enable", self.config.auto_create.to_string()),
            ("broker.id", node.0.to_string()),
            ("broker.rack", member.rack.clone()),
            ("default.replication.factor", replication_factor(map).to_string()),
            ("delete.topic.enable", "true".into()),
            ("node.id", node.0.to_string()),
            ("num.partitions", self.default_partitions(map).to_string()),
            (
                "offsets.retention.minutes",
                (self.config.offsets_retention.as_secs() / 60).to_string(),
            ),
        ];
        let own =
            own.into_iter().map(|(name, value)| config(&[(name, value.into(), SET_AT_START)]));
        let default = |it: &Setting| {
            config(&[(it.broker_name, it.default(map), DEFAULT)])
                .with_config_type(it.type_code())
                .with_documentation(Some(text(it.documentation(map))))
        };
        let defaults = SETTINGS.iter().filter(|it| !it.broker_name.is_empty()).map(default);
        Ok(own.chain(defaults).map(|it| it.with_read_only(true)).collect())
    }
}

type Described = Vec<DescribeConfigsResourceResult>;

/// A resource's settings. It is far smaller than their description.
enum Found<'a> {
    Topic(&'a ClusterMap, Topic<'a>),
    Group(kore_model::group::GroupSettings),
    Other(Described),
}

impl Found<'_> {
    fn describe(&self) -> Described {
        match self {
            Self::Topic(map, topic) => describe_topic(map, &topic.configs()),
            Self::Group(settings) => group::describe(settings),
            Self::Other(described) => described.clone(),
        }
    }
}

/// Every setting of a topic that has been given `configs`.
pub fn describe_topic(map: &ClusterMap, configs: &TopicConfigs) -> Described {
    let describe = |setting: &Setting| {
        let set = configs.get(setting.name).map(|it| (setting.name, it.clone(), SET_FOR_TOPIC));
        let default_name =
            if setting.broker_name.is_empty() { setting.name } else { setting.broker_name };
        let default = (default_name, setting.default(map), DEFAULT);
        let config = config(&set.into_iter().chain([default]).collect_vec());
        let config = config.with_documentation(Some(text(setting.documentation(map))));
        config.with_name(text(setting.name)).with_config_type(setting.type_code())
    };
    SETTINGS.iter().map(describe).collect()
}

/// Describes a setting by its names, values and their sources, of which the first takes effect.
fn config(sources: &[(&str, Name, i8)]) -> DescribeConfigsResourceResult {
    let synonym = |(name, value, source): &(&str, Name, i8)| {
        let synonym = DescribeConfigsSynonym::default().with_name(text(name));
        synonym.with_value(Some(text(value))).with_source(*source)
    };
    let DescribeConfigsSynonym { name, value, source, .. } = synonym(&sources[0]);
    DescribeConfigsResourceResult::default()
        .with_name(name)
        .with_value(value)
        .with_config_source(source)
        .with_documentation(None)
        .with_synonyms(sources.iter().map(synonym).collect())
}
