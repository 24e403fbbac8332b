//! Checks the scans and end offsets that were read during a run, against the final stream.

use std::time::Duration;

use bytes::Bytes;
use kore_model::changes::ChangeKind;
use kore_model::{Request, Response, Scan, ScanPage, unqualify};

use crate::check::{Entries, Entry, RowKey, require};
use crate::{History, Violation};

/// Returns how many pages it checked.
pub(crate) fn check(history: &History, partitions: &[Entries]) -> Result<usize, Violation> {
    let (earliest, mut pages) = (Vec::from_iter(partitions.iter().map(earliest_acknowledged)), 0);
    for call in &history.calls {
        for answer in &call.answers {
            match (&call.request, answer) {
                (Request::Scan(scan), Response::Scanned(page)) => {
                    check_page(scan, page, call.sent, &partitions[scan.partition.0 as usize])?;
                    pages += 1;
                }
                (Request::EndOffset { partition, .. }, Response::Offset(end)) => {
                    let beyond = earliest[partition.0 as usize].get(end.0 as usize);
                    require!(
                        beyond.is_some_and(|acknowledged| *acknowledged > call.sent),
                        "partition {partition} did not end at {end} when that was read"
                    );
                }
                _ => {}
            }
        }
    }
    Ok(pages)
}

/// For each offset up to the end, when the first change at or after it was acknowledged.
fn earliest_acknowledged(entries: &Entries) -> Vec<Duration> {
    let mut times = vec![Duration::MAX; entries.values().map(Vec::len).sum::<usize>() + 1];
    for entry in entries.values().flatten() {
        times[entry.offset as usize] = entry.acknowledged.unwrap_or(Duration::MAX);
    }
    for offset in (1..times.len()).rev() {
        times[offset - 1] = times[offset - 1].min(times[offset]);
    }
    times
}

/// A page covers the keys after its request's cursor, up to its own. Each must show a state that it
/// had, and that is no older than its last write that was acknowledged before the request.
fn check_page(
    scan: &Scan,
    page: &ScanPage,
    sent: Duration,
    entries: &Entries,
) -> Result<(), Violation> {
    let (after, through) = (row_key(&scan.cursor), row_key(&page.cursor));
    let first = after.clone().max((scan.prefix.clone(), None));
    let covered = entries.range(first..).skip_while(|(key, _)| **key == after);
    let covered = covered.take_while(|(key, _)| {
        key.0.starts_with(&scan.prefix) && (page.is_done || **key <= through)
    });
    let mut rows = page.rows.iter().peekable();
    for (key, changes) in covered {
        let shown = rows.next_if(|it| (&it.key, &it.routing_key) == (&key.0, &key.1));
        let is_known = |it: &Entry| it.acknowledged.is_some_and(|at| at <= sent);
        let known = changes.iter().rposition(is_known);
        let shows = |it: &Entry| match (&it.change.kind, shown) {
            (ChangeKind::Put { value, .. }, Some(shown)) => {
                (it.change.version, value) == (shown.row.version, &shown.row.value)
            }
            (kind, shown) => shown.is_none() && !matches!(kind, ChangeKind::Put { .. }),
        };
        let is_possible =
            (known.is_none() && shown.is_none()) || changes[known.unwrap_or(0)..].iter().any(shows);
        require!(is_possible, "{scan:?} showed {key:?} as {shown:?}, which is stale or invented");
    }
    let stray = rows.next();
    require!(stray.is_none(), "{scan:?} returned {stray:?} out of order, twice or unasked");
    Ok(())
}

fn row_key(cursor: &Bytes) -> RowKey {
    let (key, routing_key) = unqualify(cursor);
    (Bytes::copy_from_slice(key), routing_key.map(Bytes::copy_from_slice))
}
