//! Describes and alters a group's settings.

use std::time::Duration;

use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kore_control::{Permission, Right};
use kore_model::group::{GroupSettings, GroupSettingsRow};
use kore_model::transaction::{TransactionKey, TransactionRequest};
use kore_model::{AbortReason, Name, Response, Row, limits};

use super::topic::invalid;
use super::{DEFAULT, Described, config};
use crate::error::KafkaError;
use crate::requester::Requester;
use crate::{Broker, BrokerBackend};

/// Kafka's code for a value that was set for this group.
const SET_FOR_GROUP: i8 = 8;
const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn describe(settings: &GroupSettings) -> Described {
    let describe = |(name, set, default): (_, Option<&Name>, &str)| {
        let set = set.map(|it| (name, it.clone(), SET_FOR_GROUP));
        config(&set.into_iter().chain([(name, default.into(), DEFAULT)]).collect_vec())
    };
    settings.all().map(describe).collect()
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
            settings.check().map_err(invalid)?;
            if validate_only {
                return Ok(());
            }
            let batch = settings.save(group, row.as_ref());
            let needed = Permission::group(Right::Admin, group);
            let action = format!("alter group {group}: {settings}");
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
        // This read needs no right to the group, because a member may have only the right to write.
        let key = TransactionKey::of_settings(group, GroupSettingsRow::Settings);
        match self.backend.call(TransactionRequest::Get(key).into(), TIMEOUT).await {
            Response::Row(row) => Ok(row),
            _ => Err(Code::CoordinatorNotAvailable.into()),
        }
    }
}
