//! Checks that the streams hold every event of each committed batch, in an order that agrees with
//! the table.
//!
//! Two batches that share no key and overlap in time may land in different orders on different
//! stream partitions. So offsets are not part of the serial order, and are checked here.

use std::collections::BTreeMap;

use kore_model::{
    AbortReason, Batch, Condition, EventOffset, FoundState, Key, Name, Offset, Request, Response,
    Row, StreamPartition, Version, WriteResult,
};

use super::history::{Operation, StreamPartitionKey};
use super::{History, Judgement, OperationId, Violation, require};
use crate::Time;

pub fn check(history: &History) -> Judgement {
    let visible = first_sightings(history);
    let mut by_key: BTreeMap<(&Key, StreamPartitionKey), Vec<(Version, Offset)>> = BTreeMap::new();
    for (id, operation) in history.each() {
        for end in ends_seen(operation) {
            check_end(history, &visible, id, end)?;
        }
        let Some(batch) = operation.batch().filter(|_| operation.committed_by().is_some()) else {
            continue;
        };
        let places = check_whole(history, id, operation, batch)?;
        let written = operation.receipt().map_or(&[][..], |receipt| &receipt.writes);
        for (write, written) in batch.writes.iter().zip(written) {
            if let WriteResult::Version(version) = *written {
                for &(stream_partition, offset) in &places {
                    by_key
                        .entry((&write.key, stream_partition))
                        .or_default()
                        .push((version, offset));
                }
            }
        }
    }
    for ((key, stream_partition), mut events) in by_key {
        events.sort_unstable();
        let crossed = events.windows(2).find(|pair| pair[0].1 > pair[1].1);
        require!(
            crossed.is_none(),
            "{stream_partition:?} is not in the order of {key:?}: {crossed:?}"
        );
    }
    check_real_time(history)
}

/// All of a committed batch's events are there, in its order, where its receipt says.
fn check_whole(
    history: &History,
    id: OperationId,
    operation: &Operation,
    batch: &Batch,
) -> Judgement<Vec<(StreamPartitionKey, Offset)>> {
    let mut places: Vec<(StreamPartitionKey, Offset)> = Vec::new();
    for (part, append) in batch.events.iter().enumerate() {
        let Some((stream_partition, (offset, _))) =
            history.stream_partition_of(append).zip(operation.published[part])
        else {
            return Err(Violation(format!("{id} committed without its event {part}")));
        };
        let partition = history.catalog.streams[&append.stream].partition_of(append);
        let told = operation.receipt().map(|receipt| receipt.events.get(part));
        let truthful = told.is_none_or(|told| told == Some(&EventOffset { partition, offset }));
        require!(truthful, "{id} was told {told:?}, but its event {part} is at {offset}");
        let in_order =
            places.iter().all(|&(other, earlier)| other != stream_partition || earlier < offset);
        require!(in_order, "the events of {id} are out of order in {stream_partition:?}");
        places.push((stream_partition, offset));
    }
    for condition in &batch.conditions {
        if let Condition::NextOffset { stream, partition, offset } = condition {
            let stream_partition = stream_partition(history, stream, *partition);
            let first = places.iter().find(|(other, _)| Some(*other) == stream_partition);
            let kept = first.is_none_or(|(_, first)| first == offset);
            require!(kept, "{id} expected offset {offset}, and landed at {first:?}");
        }
    }
    Ok(places)
}

/// A batch that was acknowledged before another began comes first.
fn check_real_time(history: &History) -> Judgement {
    for (stream_partition, events) in &history.stream_partitions {
        let mut latest_start = (Time::ZERO, OperationId(0));
        for event in events {
            let operation = &history.operations[event.by.0];
            let (began, ahead) = latest_start;
            let overtaken = operation.final_outcome.as_ref().is_some_and(|(at, _)| *at < began);
            require!(!overtaken, "{ahead} overtook {} in {stream_partition:?}", event.by);
            latest_start = latest_start.max((operation.began().unwrap_or_default(), event.by));
        }
    }
    Ok(())
}

/// A stream partition's next offset, as it was at some time between `from` and `to`.
struct End<'a> {
    stream: &'a Name,
    partition: StreamPartition,
    offset: Offset,
    from: Time,
    to: Time,
}

fn ends_seen(operation: &Operation) -> Vec<End<'_>> {
    let mut ends = Vec::new();
    if let Request::EndOffset { stream, partition } = &operation.request {
        for copy in &operation.copies {
            if let Some((to, Response::Offset(offset))) = copy.answer {
                ends.push(End { stream, partition: *partition, offset, from: copy.at, to });
            }
        }
    }
    if let (Some(batch), Some(from), Some((to, final_outcome))) =
        (operation.batch(), operation.began(), &operation.final_outcome)
    {
        for (index, condition) in batch.conditions.iter().enumerate() {
            let Condition::NextOffset { stream, partition, offset } = condition else { continue };
            let offset = match final_outcome {
                Ok(_) => *offset,
                Err(AbortReason::ConditionFailed {
                    condition,
                    found: FoundState::NextOffset(found),
                }) if *condition as usize == index => *found,
                Err(_) => continue,
            };
            ends.push(End { stream, partition: *partition, offset, from, to: *to });
        }
    }
    ends
}

/// An end covers every batch of which anything had been seen, and only what was published.
fn check_end(history: &History, visible: &[Time], id: OperationId, end: End) -> Judgement {
    if history.is_drop_requested(end.stream, end.to) {
        return Ok(());
    }
    let stream_partition = stream_partition(history, end.stream, end.partition);
    let events = stream_partition
        .and_then(|stream_partition| history.stream_partitions.get(&stream_partition))
        .map_or(&[][..], Vec::as_slice);
    let offset = end.offset;
    let Some((covered, beyond)) = events.split_at_checked(offset.0 as usize) else {
        return Err(Violation(format!(
            "{id} saw {stream_partition:?} reach {offset}, and it never did"
        )));
    };
    let missed = beyond.iter().find(|event| visible[event.by.0] < end.from).map(|event| event.by);
    require!(missed.is_none(), "{id} saw {stream_partition:?} end at {offset}, without {missed:?}");
    let real = covered.last().is_none_or(|event| event.at <= end.to);
    require!(real, "{id} saw {stream_partition:?} reach {offset} before any replica had");
    Ok(())
}

/// For each operation, when any part of it was first acknowledged, published or read.
fn first_sightings(history: &History) -> Vec<Time> {
    let mut visible: Vec<Time> =
        history.operations.iter().map(|op| op.committed_by().unwrap_or(Time::MAX)).collect();
    let copies = history.operations.iter().flat_map(|operation| &operation.copies);
    for (at, answer) in copies.filter_map(|copy| copy.answer.as_ref()) {
        let rows: &[Option<Row>] = match answer {
            Response::Row(row) => std::slice::from_ref(row),
            Response::Final(Ok(receipt)) => &receipt.reads,
            _ => &[],
        };
        for (by, _) in rows.iter().flatten().filter_map(|row| OperationId::of_label(&row.value)) {
            if let Some(first) = visible.get_mut(by.0) {
                *first = (*first).min(*at);
            }
        }
    }
    visible
}

fn stream_partition(
    history: &History,
    stream: &Name,
    partition: StreamPartition,
) -> Option<StreamPartitionKey> {
    let stream = history.catalog.streams.get(stream)?;
    Some((stream.id, history.catalog.cluster_partition(stream, partition).ok()?))
}
