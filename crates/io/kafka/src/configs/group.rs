//! A group's settings. They may be set before the group exists, and outlast it, as in Kafka. So they
//! are a row of their own, on the group's partition.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kore_control::{Permission, Right};
use kore_model::group::{GROUP_SETTINGS, SessionTiming};
use kore_model::{AbortReason, Batch, Expect, Key, Request, Response, Row, limits};

use super::topic::invalid;
use super::{DEFAULT, Described, config};
use crate::error::KafkaError;
use crate::requester::Requester;
use crate::{Broker, BrokerBackend};

/// Kafka's code for a value that was set for this group.
const SET_FOR_GROUP: i8 = 8;
const TIMEOUT: Duration = Duration::from_secs(5);

/// A setting of a group. Each is a number of milliseconds.
struct GroupSetting {
    name: &'static str,
    default: u64,
    allowed: RangeInclusive<u64>,
}

const SESSION: GroupSetting =
    GroupSetting { name: "consumer.session.timeout.ms", default: 45_000, allowed: 500..=1_800_000 };
const INTERVAL: GroupSetting =
    GroupSetting { name: "consumer.heartbeat.interval.ms", default: 1000, allowed: 100..=60_000 };
const SETTINGS: &[GroupSetting] = &[SESSION, INTERVAL];

/// The settings that have been given to one group.
#[derive(Clone, Debug, Default)]
pub struct GroupSettings(BTreeMap<&'static str, u64>);

impl GroupSettings {
    pub fn timing(&self) -> SessionTiming {
        let time =
            |it: GroupSetting| Duration::from_millis(*self.0.get(it.name).unwrap_or(&it.default));
        SessionTiming { session_timeout: time(SESSION), heartbeat_interval: time(INTERVAL) }
    }

    pub(super) fn describe(&self) -> Described {
        let describe = |&GroupSetting { name, default, .. }: &GroupSetting| {
            let set = self.0.get(name).map(|&value| (value, SET_FOR_GROUP));
            let sources = set.into_iter().chain([(default, DEFAULT)]);
            config(&sources.map(|(it, source)| (name, it.to_string().into(), source)).collect_vec())
        };
        SETTINGS.iter().map(describe).collect()
    }

    /// Sets a setting, or with `None` restores its default.
    pub(super) fn set(&mut self, name: &str, value: Option<&str>) -> Result<(), KafkaError> {
        let Some(value) = value else {
            self.0.remove(name);
            return Ok(());
        };
        let setting = SETTINGS.iter().find(|it| it.name == name);
        let GroupSetting { name, allowed, .. } =
            setting.ok_or_else(|| invalid(format!("a Kore group has no setting {name:.100}")))?;
        let refusal = || invalid(format!("{name} may be {} to {}", allowed.start(), allowed.end()));
        let value = value.trim().parse().ok().filter(|it| allowed.contains(it));
        self.0.insert(name, value.ok_or_else(refusal)?);
        Ok(())
    }

    fn check(&self) -> Result<(), KafkaError> {
        let SessionTiming { session_timeout, heartbeat_interval } = self.timing();
        let why = "a heartbeat's interval must be shorter than the session's timeout";
        (heartbeat_interval < session_timeout).then_some(()).ok_or_else(|| invalid(why))
    }

    /// With security off, any client can write the row. So a setting that is not valid is left out.
    fn decode(row: Option<&Row>) -> Self {
        let mut settings = Self::default();
        let text = row.map(|row| String::from_utf8_lossy(&row.value)).unwrap_or_default();
        for (name, value) in text.lines().filter_map(|line| line.split_once('=')) {
            _ = settings.set(name, Some(value));
        }
        settings
    }

    fn encode(&self) -> String {
        self.0.iter().map(|(name, value)| format!("{name}={value}")).join("\n")
    }
}

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn group_settings(&self, group: &str) -> Result<GroupSettings, KafkaError> {
        Ok(GroupSettings::decode(self.settings_row(group).await?.as_ref()))
    }

    pub(super) async fn readable_group_settings(
        &self,
        group: &str,
    ) -> Result<GroupSettings, KafkaError> {
        self.authorize_group(Right::Read, group)?;
        self.group_settings(group).await
    }

    /// Commits what `alter` makes of the settings. It is asked again if they change meanwhile.
    pub(super) async fn alter_group_settings(
        &self,
        requester: &Requester<'_>,
        group: &str,
        validate_only: bool,
        alter: impl Fn(&mut GroupSettings) -> Result<(), KafkaError>,
    ) -> Result<(), KafkaError> {
        self.authorize_group(Right::Admin, group)?;
        loop {
            let row = self.settings_row(group).await?;
            requester.check_waiting()?;
            let mut settings = GroupSettings::decode(row.as_ref());
            alter(&mut settings)?;
            settings.check()?;
            if validate_only {
                return Ok(());
            }
            let expected = row.map_or(Expect::Absent, |row| Expect::Version(row.version));
            let batch = Batch::new().expect(key(group), expected);
            let batch = match settings.encode() {
                encoded if encoded.is_empty() => batch.delete(key(group)),
                encoded => batch.put(key(group), encoded),
            };
            let needed = Permission::group(Right::Admin, group);
            let action = format!("alter group {group}: {:?}", settings.0);
            match self.backend.commit_as_admin(needed, action, batch, TIMEOUT).await {
                Response::Final(Ok(_)) => return Ok(()),
                Response::Final(Err(AbortReason::ConditionFailed { .. })) => {}
                other => return Err(KafkaError::from_response(other)),
            }
        }
    }

    fn authorize_group(&self, right: Right, group: &str) -> Result<(), Code> {
        let allowed = self.backend.authorize(Permission::group(right, group));
        allowed.map_err(|_| Code::GroupAuthorizationFailed)
    }

    async fn settings_row(&self, group: &str) -> Result<Option<Row>, KafkaError> {
        if !(1..=limits::NAME_BYTES).contains(&group.len()) {
            return Err(Code::InvalidGroupId.into());
        }
        match self.backend.call(Request::Get(key(group)), TIMEOUT).await {
            Response::Row(row) => Ok(row),
            _ => Err(Code::CoordinatorNotAvailable.into()),
        }
    }
}

fn key(group: &str) -> Key {
    Key::new(GROUP_SETTINGS, "settings").routed_by(group.to_owned())
}
