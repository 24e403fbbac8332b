//! Finds out that events have returned into a gap of a base. No log entry has them, so only a new base does.

use std::ops::Range;

use futures::future::try_join_all;
use kore_model::{EventLogId, Offset};

use crate::protocol::{NodeRequest, NodeResponse, StoredOffsets};
use crate::session::{STEP_TIMEOUT, Session};
use crate::{Error, Manifest, Source};

/// The accepted gaps that a base has passed.
#[derive(Clone, Debug, Default)]
pub(super) struct BaseGaps(Vec<(EventLogId, Range<Offset>)>);

impl BaseGaps {
    pub fn of(base: &Manifest) -> Self {
        let layout = base.settings.layout();
        let copies = layout.groups().flat_map(|group| base.streams_of(group, layout));
        Self(
            copies
                .flat_map(|(log, it)| it.gaps.iter().map(move |gap| (log, gap.clone())))
                .collect(),
        )
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a later base has some of those events.
    pub fn are_filled_by(&self, later: &Manifest) -> bool {
        let layout = later.settings.layout();
        self.0.iter().any(|(log, gap)| {
            let mut copies = later.streams_of(layout.group_of(log.partition), layout);
            copies.any(|(of, it)| {
                of == *log && it.past_gap(gap.start.max(it.start)) < gap.end.min(it.end)
            })
        })
    }

    /// Whether the cluster has some of those events. It is `None` unless most replicas agree, as for a base.
    pub async fn have_closed<S: Source>(
        &self,
        session: &Session<'_, S>,
    ) -> Result<Option<bool>, Error> {
        let (map, mut verdict) = (session.map(), Some(false));
        for (EventLogId { stream, partition }, gap) in &self.0 {
            let has_closed = |it: &StoredOffsets| {
                let (from, end) = (gap.start.max(it.retained.0), gap.end.min(it.retained.1));
                let is_accepted = it.accepted.iter().any(|it| it.0 <= from && end <= it.1);
                it.stream == *stream && from < end && !is_accepted
            };
            let holders = map.placement_of(*partition).holders();
            let ask = |node| session.ask(node, NodeRequest::Stored(*partition), STEP_TIMEOUT);
            let answers = try_join_all(holders.map(ask)).await?;
            let is_majority = |wanted| {
                let says = |it: &&_| matches!(it, NodeResponse::Stored(all) if all.iter().any(has_closed) == wanted);
                2 * answers.iter().filter(says).count() > answers.len()
            };
            if is_majority(true) {
                return Ok(Some(true));
            }
            verdict = verdict.filter(|_| is_majority(false));
        }
        Ok(verdict)
    }
}
