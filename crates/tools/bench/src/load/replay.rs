//! One more group, which reads the whole stream from its start as fast as it can.
//!
//! When it has caught up, a new one begins. So every measured update has a replay beside it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashMap;
use kore_client::{Consumer, Error};
use kore_model::{Offset, StreamPartition};

use super::consumer::{examine, is_overtaken, joining, new_name};
use super::{Shared, audit};
use crate::seeds::Seeds;
use crate::verify::Violation;

pub async fn replay(shared: Arc<Shared>, seeds: Seeds, group: usize) {
    let Shared { clock, measured, verifier, stopped, .. } = &*shared;
    clock.sleep_until(measured.start).await;
    while clock.now() < measured.end && !stopped.load(Relaxed) {
        match pass(&shared, &seeds, group).await {
            // The oldest event is the next that retention drops.
            Err(error) if !is_overtaken(&error) && !error.is_retryable() => {
                return verifier.flag(Violation::TailFailed { group, why: error.to_string() });
            }
            _ => {}
        }
    }
}

async fn pass(shared: &Shared, seeds: &Seeds, group: usize) -> Result<(), Error> {
    let (client, name) = (seeds.connect().await?, new_name(group));
    let ends = audit::end_offsets(&client).await?;
    let mut consumer = joining(&client, &name).join().await?;
    let read = tokio::select! {
        read = read_to(ends, &mut consumer, shared, group) => read,
        () = shared.clock.sleep_until(shared.measured.end) => Ok(()),
    };
    _ = consumer.leave().await;
    _ = client.delete_group(name).await;
    read
}

async fn read_to(
    ends: Vec<Offset>,
    consumer: &mut Consumer,
    shared: &Shared,
    group: usize,
) -> Result<(), Error> {
    let ends = (0..).map(StreamPartition).zip(ends);
    let mut unread: HashMap<_, _> = ends.filter(|&(_, end)| end > Offset(0)).collect();
    let (member, mut next, mut deliveries) =
        (consumer.member().clone(), HashMap::new(), Vec::new());
    while !unread.is_empty() && *consumer.member() == member {
        for page in consumer.poll_pages().await? {
            let mut records = page.records();
            deliveries.clear();
            while let Some(record) = records.next_ref().transpose()? {
                deliveries.push(examine(shared, record).1);
            }
            let next = next.entry(page.partition).or_insert(page.first);
            shared.verifier.replayed(group, page.partition, next, &deliveries);
            shared.replayed.fetch_add(deliveries.len() as u64, Relaxed);
            if unread.get(&page.partition).is_some_and(|end| *next >= *end) {
                unread.remove(&page.partition);
            }
        }
    }
    shared.replays.fetch_add(u64::from(unread.is_empty()), Relaxed);
    Ok(())
}
