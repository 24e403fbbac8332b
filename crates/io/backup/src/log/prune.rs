//! Deletes what a continuous backup no longer needs.
//!
//! - The newest base from before the cutoff stays, so every time from the cutoff on can be restored.
//! - An older base loses its manifest first, so a prune that is cut short leaves none damaged. Its
//!   directory keeps the objects that later bases use.

use std::collections::BTreeSet;

use kore_model::Timestamp;

use super::point::{hour_directory, split_name};
use crate::{Error, Repository};

impl Repository {
    pub(super) async fn prune(&self, cutoff: Timestamp) -> Result<(), Error> {
        let names = self.base_names().await?;
        let Some(oldest) = self.newest_of(names.clone(), cutoff).await? else { return Ok(()) };
        let (expired, kept) = names.split_at(names.partition_point(|it| *it < oldest.name));
        let (mut used, mut log_from) = (BTreeSet::new(), cutoff);
        for name in kept {
            let Some(base) = self.complete(name).await? else { continue };
            used.extend(base.objects().filter(|it| it.backup < oldest.name).map(|it| it.path()));
            log_from = base.log_start.map_or(log_from, |it| it.from.min(log_from));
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
