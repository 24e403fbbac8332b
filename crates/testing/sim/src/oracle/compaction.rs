//! Checks that a replica of a compacted stream partition has only events that were published, at
//! their offsets, and that it replays to the same table as all of them would.

use std::collections::BTreeMap;

use bytes::Bytes;
use kore_model::Event;

use super::history::StreamPartitionKey;
use super::{History, Judgement, Violation, require};

impl History {
    /// `stored` is the replica's record batches, from the first offset to the last.
    pub fn check_compacted(
        &self,
        stream_partition: StreamPartitionKey,
        stored: Vec<u8>,
    ) -> Judgement {
        let published = &self.stream_partitions[&stream_partition];
        let kept = kore_records::decode(stored.into()).collect::<Result<Vec<_>, _>>();
        let kept = kept.map_err(|why| Violation(format!("{stream_partition:?}: {why}")))?;
        require!(
            kept.is_sorted_by(|a, b| a.offset < b.offset),
            "{stream_partition:?} is out of order"
        );
        for record in &kept {
            let is_same = self.has_published(stream_partition, record);
            require!(is_same, "compaction has changed {record:?} of {stream_partition:?}");
        }
        let (is, was) =
            (table(kept.iter().map(|it| &it.event)), table(published.iter().map(|it| &it.event)));
        require!(is == was, "{stream_partition:?} replays to {is:?}, and not to {was:?}");
        Ok(())
    }
}

fn table<'a>(events: impl Iterator<Item = &'a Event>) -> BTreeMap<&'a Option<Bytes>, &'a Bytes> {
    let latest: BTreeMap<_, _> = events.map(|event| (&event.key, &event.value)).collect();
    latest.into_iter().filter_map(|(key, value)| Some((key, value.as_ref()?))).collect()
}
