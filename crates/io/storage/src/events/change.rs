//! Applies what a replica's state machine tells the store. The server and the simulator share this.

use kore_model::{EventsChange, Timestamp, prefetch};
use smallvec::SmallVec;

use super::EventStore;
use super::logs::log_id;
use super::tail::PREFETCHED_BYTES;
use crate::Result;

/// The memory of more logs than this would not stay in the core's own cache.
const PREFETCHED_LOGS_MAX: usize = 128;

impl EventStore {
    /// Asks for the memory that applying these changes will touch first. It changes nothing.
    pub fn prefetch_for<'a>(&self, changes: impl Iterator<Item = &'a EventsChange>) {
        let ids = changes.filter_map(|change| {
            let EventsChange::Publish { stream, partition, ref events, .. } = *change else {
                return None;
            };
            let value = events.first().and_then(|it| it.value.as_deref()).unwrap_or_default();
            prefetch(&value[..value.len().min(PREFETCHED_BYTES)]);
            Some(log_id(stream, partition))
        });
        let ids: SmallVec<[_; PREFETCHED_LOGS_MAX]> = ids.take(PREFETCHED_LOGS_MAX).collect();
        self.logs.prefetch(&ids);
    }

    /// `now` gives cluster time. Only a `Publish` may fail with [`crate::Error::Full`] and leave the
    /// store usable: its events then stay in memory.
    pub fn apply(&self, change: &EventsChange, now: impl FnOnce() -> Timestamp) -> Result<()> {
        match *change {
            EventsChange::Publish { stream, partition, first, time, ref events } => {
                self.append(stream, partition, first, time, events)?;
            }
            EventsChange::PublishBundle { log, first, time, ref bundle } => {
                self.append_bundle(log, first, time, bundle)?;
            }
            EventsChange::Resume { partition, ref next_offsets } => {
                for (&stream, &next) in next_offsets {
                    self.extend_to(stream, partition, next);
                }
            }
            EventsChange::Truncate { partition, ref next_offsets } => {
                self.truncate(partition, next_offsets)?
            }
            EventsChange::KeepShared { partition, ref ends } => {
                self.keep_shared(partition, ends)?
            }
            EventsChange::Epoch { partition, epoch } => self.set_epoch(partition, epoch),
            EventsChange::Tier { partition, ref update } => self.update_tier(partition, update),
            EventsChange::Ages { partition, ref ages, ref early } => {
                self.early_dates.lock().insert(partition, early.clone());
                self.set_ages(partition, ages.clone())
            }
            EventsChange::Unpublish { stream, partition } => self.remove(stream, partition),
            EventsChange::DeleteBefore { stream, partition, offset } => {
                self.delete_before(stream, partition, offset)
            }
            EventsChange::Cut { id, partition, ref next_offsets } => {
                let now = now();
                for (&stream, &end) in next_offsets {
                    self.hold_events(stream, partition, id, end, now);
                }
            }
            EventsChange::Discard { partition } => {
                self.set_epoch(partition, 0);
                self.remove_partition(partition);
            }
        }
        Ok(())
    }
}
