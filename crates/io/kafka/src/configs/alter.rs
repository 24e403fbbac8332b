//! AlterConfigs, which replaces all of a topic's or a group's settings, and IncrementalAlterConfigs, which edits
//! some of them.

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::incremental_alter_configs_request::AlterableConfig;
use kafka_protocol::messages::{
    AlterConfigsRequest, AlterConfigsResponse, IncrementalAlterConfigsRequest,
    IncrementalAlterConfigsResponse, alter_configs_response, incremental_alter_configs_response,
};
use kore_control::{ClusterMap, Right, StreamChange};
use kore_model::TopicConfigs;
use kore_model::group::GroupSettings;

use super::topic::{self, Setting, invalid, items};
use super::{BROKER, GROUP, TOPIC};
use crate::error::KafkaError;
use crate::requester::{ConfirmedMap, Requester};
use crate::topic_partition::Topic;
use crate::topics::deadline;
use crate::{Broker, BrokerBackend};

/// Kafka's codes for what to do with a setting.
const SET: i8 = 0;
const DELETE: i8 = 1;
const APPEND: i8 = 2;
const SUBTRACT: i8 = 3;
/// These requests have no timeout of their own.
const TIMEOUT_MS: i32 = 15_000;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn alter_configs(
        &self,
        request: AlterConfigsRequest,
        requester: &Requester<'_>,
    ) -> AlterConfigsResponse {
        let mut response = AlterConfigsResponse::default();
        let map = self
            .map_for_resources(
                requester,
                request.resources.iter().map(|it| it.resource_type).contains(&TOPIC),
            )
            .await;
        let counts =
            request.resources.iter().map(|it| (it.resource_type, &it.resource_name)).counts();
        for resource in &request.resources {
            let (kind, name) = (resource.resource_type, resource.resource_name.clone());
            let asked =
                || resource.configs.iter().map(|it| (it.name.as_str(), it.value.as_deref()));
            let altered = async {
                check_form(counts[&(kind, &name)], asked().map(|it| (it.0, it.1.is_some())))?;
                if kind == GROUP {
                    let replace = |all: &mut GroupSettings| {
                        *all = GroupSettings::default();
                        asked().try_for_each(|(name, value)| all.set(name, value)).map_err(invalid)
                    };
                    return self
                        .alter_group_settings(requester, &name, request.validate_only, replace)
                        .await;
                }
                let replace = |map: &ClusterMap, _| topic::check_all(map, asked());
                self.alter_resource(requester, &map, kind, &name, request.validate_only, replace)
                    .await
            };
            let altered = altered.await;
            let (code, why) = KafkaError::code_and_message(&altered);
            let result = alter_configs_response::AlterConfigsResourceResponse::default();
            let result = result.with_resource_type(kind).with_resource_name(name);
            response.responses.push(result.with_error_code(code).with_error_message(why));
        }
        response
    }

    pub(crate) async fn incremental_alter_configs(
        &self,
        request: IncrementalAlterConfigsRequest,
        requester: &Requester<'_>,
    ) -> IncrementalAlterConfigsResponse {
        let mut response = IncrementalAlterConfigsResponse::default();
        let map = self
            .map_for_resources(
                requester,
                request.resources.iter().map(|it| it.resource_type).contains(&TOPIC),
            )
            .await;
        let counts =
            request.resources.iter().map(|it| (it.resource_type, &it.resource_name)).counts();
        for resource in &request.resources {
            let edit = |map: &ClusterMap, configs| {
                let edited =
                    resource.configs.iter().try_fold(configs, |all, it| edit(map, all, it));
                edited.map(|configs| topic::abridge(map, configs))
            };
            let (kind, name) = (resource.resource_type, resource.resource_name.clone());
            let is_whole =
                |it: &AlterableConfig| it.value.is_some() || it.config_operation == DELETE;
            let asked = resource.configs.iter().map(|it| (it.name.as_str(), is_whole(it)));
            let altered = if let Err(error) = check_form(counts[&(kind, &name)], asked) {
                Err(error)
            } else if kind == GROUP {
                let edit = |it: &mut _| resource.configs.iter().try_for_each(|e| edit_group(it, e));
                self.alter_group_settings(requester, &name, request.validate_only, edit).await
            } else {
                self.alter_resource(requester, &map, kind, &name, request.validate_only, edit).await
            };
            let (code, why) = KafkaError::code_and_message(&altered);
            let result =
                incremental_alter_configs_response::AlterConfigsResourceResponse::default();
            let result = result.with_resource_type(kind).with_resource_name(name);
            response.responses.push(result.with_error_code(code).with_error_message(why));
        }
        response
    }

    async fn alter_resource(
        &self,
        requester: &Requester<'_>,
        map: &ConfirmedMap,
        kind: i8,
        name: &str,
        validate_only: bool,
        alter: impl Fn(&ClusterMap, TopicConfigs) -> Result<TopicConfigs, KafkaError>,
    ) -> Result<(), KafkaError> {
        if kind == BROKER {
            self.authorize_cluster(Right::Admin)?;
            return Err(invalid("a node's settings are the flags of `kore serve`"));
        } else if kind != TOPIC {
            return Err(KafkaError::new(
                Code::InvalidRequest,
                "this request cannot alter such a resource",
            ));
        }
        self.authorize(Right::Admin, name)?;
        Topic::check_name(name)?;
        self.alter_topic(
            requester,
            map.clone(),
            name,
            validate_only,
            deadline(TIMEOUT_MS),
            |map, topic| {
                let configs = alter(map, topic.configs())?;
                let retention = Some(topic::retention(&configs));
                Ok(StreamChange { retention, configs: Some(configs), ..StreamChange::default() })
            },
        )
        .await
    }
}

/// Checks the form of a change to a resource that the request names `times`. Each setting comes with
/// whether it has a value, if it needs one.
fn check_form<'a>(
    times: usize,
    mut settings: impl Iterator<Item = (&'a str, bool)> + Clone,
) -> Result<(), KafkaError> {
    let why = if times > 1 {
        "the resource is named twice"
    } else if !settings.clone().map(|it| it.0).all_unique() {
        "a setting is named twice"
    } else if !settings.all(|it| it.1) {
        "a setting has no value"
    } else {
        return Ok(());
    };
    Err(KafkaError::new(Code::InvalidRequest, why))
}

fn edit_group(settings: &mut GroupSettings, edit: &AlterableConfig) -> Result<(), KafkaError> {
    match (edit.config_operation, edit.value.as_deref()) {
        (DELETE, _) => settings.set(&edit.name, None).map_err(invalid),
        (SET, value @ Some(_)) => settings.set(&edit.name, value).map_err(invalid),
        _ => Err(invalid("a group's setting can only be set to a value, or deleted")),
    }
}

fn edit(
    map: &ClusterMap,
    mut configs: TopicConfigs,
    AlterableConfig { name, config_operation, value, .. }: &AlterableConfig,
) -> Result<TopicConfigs, KafkaError> {
    let setting = match Setting::named(name) {
        // MirrorMaker deletes every setting that its source has left alone, and a later Kafka has more.
        Err(_) if *config_operation == DELETE => return Ok(configs),
        setting => setting?,
    };
    let old = configs.remove(setting.name).unwrap_or_else(|| setting.default(map));
    let new = match (*config_operation, value.as_deref()) {
        (DELETE, _) => return Ok(configs),
        (SET, Some(value)) => value.into(),
        (APPEND | SUBTRACT, _) if !setting.is_list() => {
            return Err(invalid(format!("{} is not a list", setting.name)));
        }
        (APPEND, Some(value)) => items(&old).chain(items(value)).unique().join(","),
        (SUBTRACT, Some(value)) => items(&old).filter(|it| !items(value).contains(it)).join(","),
        _ => {
            return Err(KafkaError::new(
                Code::InvalidRequest,
                "an edit is unknown, or has no value",
            ));
        }
    };
    configs.insert(setting.name.into(), setting.check(map, &new)?);
    Ok(configs)
}
