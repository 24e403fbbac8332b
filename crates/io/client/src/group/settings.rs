//! Reads and changes what a group does with a Kafka transaction whose offsets name no member.

use kore_model::group::{GroupSettings, GroupSettingsRow};
use kore_model::{AbortReason, Invalid, NotAttempted, limits};

use crate::{Client, CommitFailure, Error};

/// What a group does with a Kafka transaction whose offsets name no member.
#[derive(Clone, Debug)]
pub struct UnnamedOffsets {
    /// Whether the group takes such offsets even though it has had members.
    pub are_accepted: bool,
    /// The transactional ID whose offsets were last refused, if that was within a day.
    pub last_refused: Option<String>,
}

impl Client {
    pub async fn unnamed_offsets(&self, group: &str) -> Result<UnnamedOffsets, Error> {
        let settings = self.get(GroupSettingsRow::Settings.key(group)).await?;
        let refusal = self.get(GroupSettingsRow::Refusal.key(group)).await?;
        Ok(UnnamedOffsets {
            are_accepted: GroupSettings::decode(settings.as_ref()).accepts_unnamed_offsets(),
            last_refused: refusal.map(|it| String::from_utf8_lossy(&it.value).into()),
        })
    }

    /// Chooses whether the group takes such offsets, as Kafka does. The group need not exist yet.
    pub async fn accept_unnamed_offsets(&self, group: &str, accepts: bool) -> Result<(), Error> {
        if !(1..=limits::NAME_BYTES).contains(&group.len()) {
            let why = kore_model::group::GroupError::InvalidName.to_string();
            return Err(NotAttempted::from(Invalid::Malformed(why)).into());
        }
        loop {
            let row = self.get(GroupSettingsRow::Settings.key(group)).await?;
            let mut settings = GroupSettings::decode(row.as_ref());
            let set = settings.set(GroupSettings::UNNAMED_OFFSETS, accepts.then_some("accept"));
            set.expect("the setting allows this value");
            match self.commit(settings.save(group, row.as_ref())).await {
                Err(error)
                    if matches!(
                        error.failure,
                        CommitFailure::Aborted(AbortReason::ConditionFailed { .. })
                    ) => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
