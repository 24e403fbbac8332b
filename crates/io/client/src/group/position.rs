//! Pauses a consumer's partitions, and moves its position in them.

use kore_model::{Invalid, Offset, StreamPartition};
use kore_wire::{ReadPosition, Start};

use super::Consumer;
use crate::Error;

impl Consumer {
    /// Stops delivering these partitions' events, and keeps the partitions. Go on polling, so that
    /// rebalances can proceed. A pause ends when the partition moves to another member, and has no
    /// effect on a partition that this member does not own.
    pub fn pause(&mut self, partitions: impl IntoIterator<Item = StreamPartition>) {
        partitions.into_iter().for_each(|partition| self.owned.set_paused(partition, true));
    }

    /// Continues each partition from the event after the last one that a poll returned.
    pub fn resume(&mut self, partitions: impl IntoIterator<Item = StreamPartition>) {
        let mut are_tailed = true;
        for partition in partitions {
            self.owned.set_paused(partition, false);
            are_tailed &= self.tailed.contains(&partition);
        }
        if !are_tailed {
            self.restart_reading();
        }
    }

    pub fn is_paused(&self, partition: StreamPartition) -> bool {
        self.owned.is_paused(partition)
    }

    /// Makes the next poll read the partition from `start`, and returns that offset. The events
    /// before it count as processed at the next commit, and those after it do not.
    ///
    /// A member cannot move its group's committed offset back. So a seek to an earlier offset lasts
    /// only until a commit fails or the partition moves. For a lasting one, use
    /// [`crate::Client::reset_group`].
    pub async fn seek(
        &mut self,
        partition: StreamPartition,
        start: Start,
    ) -> Result<Offset, Error> {
        let (client, stream) = (&self.config.client, &self.config.subscription.stream);
        let offsets =
            client.resolve_offsets(stream, vec![ReadPosition { partition, start }]).await?;
        if self.owned.uninitialized().any(|(it, _)| it == partition) {
            self.await_start_offsets().await?;
        }
        if !self.owned.seek(partition, offsets[&partition]) {
            let why = format!("this member does not own partition {partition}");
            return Err(Invalid::Malformed(why).into());
        }
        self.restart_reading();
        Ok(offsets[&partition])
    }
}
