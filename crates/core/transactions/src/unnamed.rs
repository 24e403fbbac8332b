//! Refuses a transaction whose offsets name no member, in a group that has had members.
//!
//! Nothing in such a request tells the partition's owner from a member that has lost the partition.
//! The group's coordinator decides, by the group's setting. See `journal/unnamed-offsets.md`.
//!
//! - The transaction can then only abort, so its records never commit without their offsets.
//! - A group that has had no member takes such offsets. Its first owner fences them, like any others.

use std::time::Duration;

use kore_model::Name;
use kore_model::group::{GroupSettings, GroupSettingsRow};
use kore_model::transaction::{TransactionBatch, TransactionKey};

use crate::coordinator::Loaded;
use crate::host::{Result, get, try_batch};
use crate::{
    ProducerConnection, Transaction, TransactionCoordinator, TransactionError, TransactionHost,
    TransactionState,
};

/// For how long `kore group describe` shows a refusal.
const REFUSAL_SHOWN: Duration = Duration::from_secs(24 * 3600);

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    pub(crate) async fn accepts_unnamed(&self, group: &str) -> Result<bool> {
        let key = TransactionKey::of_settings(group, GroupSettingsRow::Settings);
        Ok(GroupSettings::decode(get(self.host, key).await?.as_ref()).accepts_unnamed_offsets())
    }

    /// Whether a group of this name has been deleted after it had had members. Ask only once the group's
    /// coordinator has answered, because any deletion that it made before that has then been saved.
    pub(crate) async fn has_former_members(&self, group: &str) -> Result<bool> {
        Ok(get(self.host, TransactionKey::of_former_members(group)).await?.is_some())
    }

    /// Makes the `open` transaction abort-only, and only then returns the refusal.
    pub(crate) async fn refuse_unnamed(
        &self,
        from: &ProducerConnection,
        open: &Transaction,
        group: Name,
    ) -> Result<()> {
        let doom = |old: &Loaded, new: &mut Transaction| {
            // A late copy of the request must not stop a later transaction.
            (new.serial == open.serial).then_some(()).ok_or(TransactionError::WrongState)?;
            new.state = TransactionState::AbortOnly;
            self.check_offsets(from, old, &group).map(drop)
        };
        self.update(open.producer, &[], doom).await?;
        let key = TransactionKey::of_settings(&group, GroupSettingsRow::Refusal);
        let note = TransactionBatch::default().put_with_ttl(key, self.id.to_owned(), REFUSAL_SHOWN);
        // The note only informs operators, so a node that has no room for it still refuses.
        _ = try_batch(self.host, note).await;
        Err(TransactionError::UnnamedOffsets(group))
    }
}
