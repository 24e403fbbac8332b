//! Finds the spans of time that a continuous backup can be restored to.
//!
//! A week has 300,000 points, which are too many to read. A missing one leaves a long interval between
//! two that are listed, so we read the points after those, and the newest.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use kore_model::{SeriesId, Timestamp};

use super::find::READ_AHEAD;
use super::point::{LogStart, hour_directory, point_name, split_name};
use crate::{Error, Repository};

/// So many of a series' newest points are always read.
const NEWEST_READ: usize = 100;

/// A span in which one series has a restore point every few seconds, and a base leads to each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub from: Timestamp,
    pub to: Timestamp,
}

/// For each listed point of a series, the one before it. That is `None` if no entries lead to the point.
type Links = BTreeMap<Timestamp, Option<Timestamp>>;

impl Repository {
    /// The windows that these sound bases open, in order.
    pub async fn windows(
        &self,
        bases: impl IntoIterator<Item = (Timestamp, LogStart)>,
    ) -> Result<Vec<Window>, Error> {
        let (mut points, mut with_data) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        let list = async |hour| self.paths_in(&hour_directory(hour)).await;
        let hours = stream::iter(self.hours().await?).map(list).buffered(READ_AHEAD);
        for path in hours.try_concat().await? {
            match point_name(&path) {
                Some((taken, series)) => _ = points.entry(series).or_default().insert(taken),
                None => with_data.extend(split_name(&path).map(|(taken, _)| taken)),
            }
        }
        let mut by_series = BTreeMap::<_, BTreeSet<_>>::new();
        for (taken, start) in bases {
            by_series.entry(start.series).or_default().insert(taken);
        }
        let mut windows = Vec::new();
        for (series, bases) in by_series {
            let times = Vec::from_iter(points.remove(&series).unwrap_or_default());
            let mut links = self.links(series, &times).await?;
            links.iter_mut().filter(|it| !with_data.contains(it.0)).for_each(|it| *it.1 = None);
            windows.extend(windows_of(bases, &links));
        }
        windows.sort_by_key(|it| it.from);
        Ok(windows)
    }

    async fn links(&self, series: SeriesId, times: &[Timestamp]) -> Result<Links, Error> {
        let interval = |at: usize| times[at] - times[at.saturating_sub(1)];
        let link = async |(at, &taken): (usize, &Timestamp)| {
            if (1..times.len().saturating_sub(NEWEST_READ)).contains(&at)
                && interval(at) <= interval(at - 1).min(interval(at + 1)) * 3 / 2
            {
                return Ok(Some((taken, Some(times[at - 1]))));
            }
            let point = self.unless_damaged(self.point((taken, series)).await)?;
            Ok::<_, Error>(point.map(|it| (taken, it.previous)))
        };
        let links = stream::iter(times.iter().enumerate()).map(link).buffered(READ_AHEAD);
        Ok(links.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}

fn windows_of(bases: BTreeSet<Timestamp>, links: &Links) -> Vec<Window> {
    let mut windows = Vec::<Window>::new();
    for from in bases {
        let newest = links.keys().next_back().map_or(from, |&it| it.min(from));
        if windows.last().is_some_and(|it| newest <= it.to) {
            continue;
        }
        let mut reached = BTreeSet::new();
        for (&taken, &previous) in links.range(from..) {
            let leads_on = |it| reached.contains(&it) || it <= from && links.contains_key(&it);
            if previous.is_some_and(leads_on) {
                reached.insert(taken);
            }
        }
        let to = reached.pop_last().unwrap_or(from);
        windows.push(Window { from, to });
    }
    windows
}
