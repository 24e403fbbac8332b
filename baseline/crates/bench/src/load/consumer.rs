//! A consumer that reads every event as it commits.

use std::sync::Arc;

use futures::TryStreamExt;
use kore_client::{Client, Delivery, Error, Position, Start, Tail};
use kore_model::{Event, Offset, StreamPartition};
use parking_lot::Mutex;

use super::Shared;
use crate::job::{Label, STREAM, fingerprint};
use crate::measure::Tally;
use crate::verify::{self, Violation};

#[derive(Debug)]
pub struct Consumer {
    pub tally: Mutex<Tally>,
    shared: Arc<Shared>,
    group: usize,
}

pub async fn subscribe(seeds: Vec<String>, starts: Vec<Offset>) -> Result<Tail, Error> {
    let position = |(partition, offset)| Position {
        partition: StreamPartition(partition),
        start: Start::Offset(offset),
    };
    Client::connect(seeds).await?.tail_from(STREAM, (0..).zip(starts).map(position).collect()).await
}

impl Consumer {
    pub fn new(shared: Arc<Shared>, group: usize) -> Self {
        Self { tally: Mutex::new(Tally::new(shared.measured.clone())), shared, group }
    }

    pub async fn follow(self: Arc<Self>, tail: Tail) {
        let read = tail.try_for_each(|delivery| {
            self.take(delivery);
            std::future::ready(Ok(()))
        });
        if let Err(error) = read.await {
            let (group, why) = (self.group, error.to_string());
            self.shared.verifier.flag(Violation::TailFailed { group, why });
        }
    }

    fn take(&self, Delivery { partition, record }: Delivery) {
        let Shared { clock, payloads, verifier, saboteur, struck, .. } = &*self.shared;
        let (now, Event { key, value, .. }) = (clock.now(), &record.event);
        if saboteur.drops_event(now) {
            return;
        }
        let label =
            value.as_deref().and_then(Label::read).filter(|label| label.run == payloads.run);
        if let Some(Label { intended, partitions, .. }) = label {
            let is_bystander =
                struck.get().is_some_and(|struck| !partitions.iter().any(|p| struck.contains(p)));
            self.tally.lock().delivered(intended, is_bystander, now);
        }
        let fingerprint = label.map(|_| fingerprint(key.as_deref(), value.as_deref()));
        let delivery = verify::Delivery { offset: record.offset, fingerprint };
        verifier.delivered(self.group, partition, delivery, now);
    }
}
