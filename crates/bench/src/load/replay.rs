//! One more group, which reads the whole stream from its start as fast as it can.
//!
//! When it has caught up, a new one begins. So every measured update has a replay beside it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use hashbrown::HashMap;
use kore_client::{Client, Error, Position, Start};
use kore_model::StreamPartition;

use super::consumer::{examine, is_overtaken};
use super::{Shared, audit};
use crate::job::STREAM;
use crate::verify::Violation;

pub async fn replay(shared: Arc<Shared>, seeds: Vec<String>, group: usize) {
    let Shared { clock, measured, verifier, .. } = &*shared;
    clock.sleep_until(measured.start).await;
    while is_wanted(&shared) {
        match pass(&shared, &seeds, group).await {
            // The oldest event is the next that retention drops.
            Err(error) if !is_overtaken(&error) => {
                return verifier.flag(Violation::TailFailed { group, why: error.to_string() });
            }
            _ => {}
        }
    }
}

/// Up to the ends that the partitions had when it began.
async fn pass(shared: &Shared, seeds: &[String], group: usize) -> Result<(), Error> {
    let client = audit::patiently(|| Client::connect(seeds)).await?;
    let ends = audit::end_offsets(&client).await?;
    let mut unread: HashMap<_, _> = (0..).map(StreamPartition).zip(ends).collect();
    let from = unread.keys().map(|&partition| Position { partition, start: Start::OLDEST });
    let mut pages = client.tail_pages(STREAM, from.collect()).await?;
    let (mut next, mut deliveries) = (HashMap::new(), Vec::new());
    while !unread.is_empty()
        && let Some(page) = pages.try_next().await?
        && is_wanted(shared)
    {
        let mut records = page.records();
        deliveries.clear();
        while let Some(record) = records.glimpse().transpose()? {
            deliveries.push(examine(shared, record).1);
        }
        let next = next.entry(page.partition).or_insert(page.first);
        shared.verifier.replayed(group, page.partition, next, &deliveries);
        shared.replayed.fetch_add(deliveries.len() as u64, Relaxed);
        if unread.get(&page.partition).is_some_and(|end| *next >= *end) {
            unread.remove(&page.partition);
        }
    }
    shared.replays.fetch_add(u64::from(unread.is_empty()), Relaxed);
    Ok(())
}

fn is_wanted(shared: &Shared) -> bool {
    shared.clock.now() < shared.measured.end && !shared.stopped.load(Relaxed)
}
