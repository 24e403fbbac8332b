//! Deletes what a continuous backup no longer needs.
//!
//! - The newest base from before the cutoff stays, so every time from the cutoff on can be restored.
//! - An older base loses its manifest first, so a prune that is cut short leaves none damaged. Its
//!   directory keeps the objects that later bases use.
//! - Nothing goes once a promotion has been asked for, because a standby may need its cut at any later time.

use std::collections::BTreeSet;

use kore_model::Timestamp;

use super::follow::Claim;
use super::point::{hour_directory, split_name};
use crate::{Error, Promotion, Repository};

impl Repository {
    pub(super) async fn prune(&self, cutoff: Timestamp) -> Result<(), Error> {
        let names = self.base_names().await?;
        let Some(oldest) = self.newest_of(names.clone(), cutoff).await? else { return Ok(()) };
        // An earlier base may be the only way to its points.
        self.check_listing(&oldest).await?;
        // A promotion that is asked for after this chooses a cut that `oldest` or a later base leads to.
        if let Some(Promotion::Requested(_) | Promotion::Decided(..)) = self.promotion().await? {
            return Ok(());
        }
        let (expired, kept) = names.split_at(names.partition_point(|it| *it < oldest.name));
        let (mut used, mut log_from, mut incomplete) = (BTreeSet::new(), cutoff, Vec::new());
        for name in kept {
            let Some(base) = self.complete(name).await? else {
                incomplete.push(name);
                continue;
            };
            used.extend(base.objects().filter(|it| it.backup < oldest.name).map(|it| it.path()));
            log_from = base.log_start.map_or(log_from, |it| it.from.min(log_from));
        }
        // A manifest that an unmounted volume has hidden must not pass for that of a failed base.
        self.confirm(&Claim::path()).await?;
        for name in incomplete {
            if self.complete(name).await?.is_some() {
                return Ok(());
            }
        }
        for name in expired {
            self.unlist(name).await?;
        }
        for name in expired {
            let paths = self.paths_in(&name.as_str().into()).await?;
            self.delete_all(paths.into_iter().filter(|it| !used.contains(it))).await?;
        }
        for hour in self.hours().await?.into_iter().take_while(|&hour| hour < log_from) {
            let mut paths = self.paths_in(&hour_directory(hour)).await?;
            paths.retain(|it| split_name(it).is_some_and(|(taken, _)| taken < log_from));
            self.delete_all(paths).await?;
        }
        Ok(())
    }
}
