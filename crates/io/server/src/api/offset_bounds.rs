//! Refuses a committed offset that is past its partition's end. The group would skip the events that
//! later get the offsets below it.
//!
//! The group's partition does not know the ends, so each takes a round trip to its leader. A `direct`
//! batch is spared that unless it asks, because a library's consumer commits only offsets that it has read.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kore_model::group::StreamPartitionRef;
use kore_model::{Invalid, NotAttempted, Offset, Request, Response};

use super::Api;
use crate::os::clock;

const LOOKUPS_IN_FLIGHT: usize = 256;

/// The highest offset that a request commits in each partition.
#[derive(Default)]
pub(super) struct HighestOffsets(BTreeMap<StreamPartitionRef, Offset>);

impl HighestOffsets {
    pub fn of(request: &Request) -> Self {
        let mut highest = Self::default();
        let Request::Batch(batch) = request else { return highest };
        for commit in &batch.offset_commits {
            for it in &commit.partitions {
                let of =
                    StreamPartitionRef { stream: commit.stream.clone(), partition: it.partition };
                highest.add(of, it.offset);
            }
        }
        highest
    }

    pub fn add(&mut self, of: StreamPartitionRef, offset: Offset) {
        if offset > self.0.get(&of).copied().unwrap_or_default() {
            self.0.insert(of, offset);
        }
    }
}

impl Api {
    pub(super) async fn check_ends(
        &self,
        offsets: HighestOffsets,
        timeout: Duration,
    ) -> Result<(), NotAttempted> {
        if offsets.0.is_empty() {
            return Ok(());
        }
        let deadline = clock::instant() + timeout;
        let check = |(StreamPartitionRef { stream, partition }, offset): (_, Offset)| async move {
            let request = Request::EndOffset { stream: stream.clone(), partition };
            match self.forwarder.forward(request, deadline - clock::instant()).await {
                Response::Offset(end) if offset <= end => Ok(()),
                Response::Offset(end) => Err(NotAttempted::from(Invalid::Malformed(format!(
                    "offset {offset} is past the end of partition {partition} of {stream}, which is {end}"
                )))),
                Response::NotAttempted(invalid @ NotAttempted::Invalid(_)) => Err(invalid),
                _ => Err(NotAttempted::Unavailable { partition: None }),
            }
        };
        stream::iter(offsets.0).map(check).buffer_unordered(LOOKUPS_IN_FLIGHT).try_collect().await
    }
}
