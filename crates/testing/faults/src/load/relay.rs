//! Kafka's transactions: a group of franz-go processes that copy `payments` exactly once.
//!
//! They are killed and frozen with transactions open, whatever is being done to the nodes. The output
//! names each input event twice, in different partitions. In the end it must have both copies of
//! every event, once, and one copy in the input's order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kore_client::{Fetch, Start};
use kore_drivers::{Child, Drivers};
use kore_model::{Event, Name, Offset, StreamPartition};
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::groups::SESSION;
use crate::clients::Clients;
use crate::{audit, wait};

/// The suffixes of the transactional IDs. The driver speaks Kafka's first protocol for `old`.
const MEMBERS: [&str; 2] = ["new", "old"];

pub struct Relay {
    clients: Arc<Clients>,
    counts: watch::Sender<RelayCounts>,
    is_ending: watch::Sender<bool>,
    members: JoinSet<Result<()>>,
}

/// What happened to the members and their transactions.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelayCounts {
    committed: u32,
    aborted: u32,
    killed: u32,
    frozen: u32,
    /// It ended on an error, such as being fenced.
    failed: u32,
}

impl Relay {
    pub fn start(clients: &Arc<Clients>, drivers: &Drivers) -> Self {
        let (counts, is_ending) = (watch::Sender::default(), watch::Sender::new(false));
        let mut members = JoinSet::new();
        for suffix in MEMBERS {
            let (names, drivers) = (&clients.names, drivers.clone());
            let (input, output) = (names.payments.clone(), names.relayed.clone());
            let start = move || drivers.start_relay(&input, &output, &format!("{output}-{suffix}"));
            members.spawn(keep_running(start, counts.clone(), is_ending.subscribe()));
        }
        Self { clients: clients.clone(), counts, is_ending, members }
    }

    /// Waits until all of the input has been copied, and checks the output. Nothing else may write to
    /// the input any more.
    pub async fn judge(&mut self) -> Result<RelayCounts> {
        self.is_ending.send_replace(true);
        let clients = &self.clients;
        let (input, output) = (&clients.names.payments, &clients.names.relayed);
        let ends = wait::until("the relay has no lag", || async {
            let (mut ends, mut saved) = (BTreeMap::new(), BTreeMap::new());
            for (it, offset) in clients.libraries[0].committed_offsets(output.clone()).await? {
                saved.insert(it.partition.0, offset.0);
            }
            for partition in clients.partitions(input) {
                let end = audit::end(clients, input, partition).await?;
                ends.extend((end > 0).then_some((partition.0, end)));
            }
            ensure!(saved == ends, "it is at {saved:?} of {ends:?}");
            Ok(ends)
        });
        let ends = ends.await;
        let ended = self.members.try_join_next();
        self.members.shutdown().await;
        ended.transpose()?.transpose()?;
        let events = wait::until("the relay's output is replayed", || replay(clients, output));
        check(&events.await?, &ends?)?;
        Ok(*self.counts.borrow())
    }
}

/// Runs one process after another under the same transactional ID.
async fn keep_running(
    start: impl Fn() -> Result<Child>,
    counts: watch::Sender<RelayCounts>,
    is_ending: watch::Receiver<bool>,
) -> Result<()> {
    let listen = async |child: &mut Child| {
        while let Ok(line) = child.hear().await {
            counts.send_modify(|it| {
                *if line == "true" { &mut it.committed } else { &mut it.aborted } += 1
            });
        }
        counts.send_modify(|it| it.failed += 1);
    };
    let mut child = start()?;
    loop {
        let life = SESSION.mul_f64(rand::random_range(1.0..5.0));
        if timeout(life, listen(&mut child)).await.is_ok() {
            sleep(Duration::from_millis(200)).await;
            child = start()?;
        } else if *is_ending.borrow() {
            continue;
        } else if rand::random() {
            counts.send_modify(|it| it.killed += 1);
            child = start()?;
        } else {
            // It wakes as a zombie. Its partitions have moved, and perhaps its ID has a new owner.
            counts.send_modify(|it| it.frozen += 1);
            child.signal(Signal::STOP);
            let successor = rand::random::<bool>().then(&start).transpose()?;
            sleep(2 * SESSION).await;
            child.signal(Signal::CONT);
            if let Some(successor) = successor {
                _ = timeout(SESSION, listen(&mut child)).await;
                child = successor;
            }
        }
    }
}

async fn replay(clients: &Clients, stream: &Name) -> Result<Vec<Event>> {
    let (client, mut events) = (&clients.libraries[0], Vec::new());
    for partition in (0..client.stream(stream).await?.partitions).map(StreamPartition) {
        let (mut next, end) = (Offset(0), client.end_offset(stream.clone(), partition).await?);
        while next < end {
            let page =
                client.fetch(Fetch::new(stream.clone(), partition, Start::Offset(next))).await?;
            ensure!(!page.is_empty(), "a replica is behind");
            for record in page.records() {
                events.push(record?.event);
            }
            next = page.next;
        }
    }
    Ok(events)
}

/// `ends` has the end offset of each partition of the input that has any events.
fn check(output: &[Event], ends: &BTreeMap<u32, u64>) -> Result<()> {
    let mut copies = BTreeMap::<(u32, bool), Vec<u64>>::new();
    for Event { key, value, .. } in output {
        let text = str::from_utf8(value.as_deref().unwrap_or_default())?;
        let (partition, offset) = text.split_once(' ').context("the output has a stray event")?;
        let is_ordered = key.as_ref().is_some_and(|it| it.starts_with(b"ordered"));
        copies.entry((partition.parse()?, is_ordered)).or_default().push(offset.parse()?);
    }
    for (&partition, &end) in ends {
        for is_ordered in [true, false] {
            let mut offsets = copies.remove(&(partition, is_ordered)).unwrap_or_default();
            if !is_ordered {
                offsets.sort_unstable();
            }
            let wrong = (0..).zip(&offsets).find(|&(due, &found)| due != found);
            ensure!(
                wrong.is_none() && offsets.len() as u64 == end,
                "the relay made {} copies of partition {partition}'s {end} events, and {wrong:?} are \
                 the first offset that is due and the one in its place",
                offsets.len()
            );
        }
    }
    ensure!(copies.is_empty(), "the relay copied events that do not exist: {:?}", copies.keys());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_is_lost_repeated_or_out_of_order_is_noticed() {
        let passes = |ordered: &[u64], spread: &[u64]| {
            let copies = [("ordered", ordered), ("spread", spread)].into_iter();
            let events = copies.flat_map(|(key, all)| {
                all.iter().map(move |it| Event::new(key, format!("3 {it}")))
            });
            check(&Vec::from_iter(events), &[(3, 2)].into()).is_ok()
        };
        assert!(passes(&[0, 1], &[1, 0]));
        assert!(
            !passes(&[1, 0], &[1, 0]) && !passes(&[0, 1], &[0]) && !passes(&[0, 1, 1], &[0, 1])
        );
    }
}
