//! A consumer that reads every event of its partitions as it commits.

use std::sync::Arc;

use futures::TryStreamExt;
use kore_client::{Client, Error, Glimpse, Page, Pages, Position, Start};
use kore_model::{Invalid, Offset, Refusal};
use parking_lot::Mutex;

use super::Shared;
use crate::job::{Audience, Label, STREAM, fingerprint};
use crate::measure::Tally;
use crate::verify::{Delivery, Violation};

#[derive(Debug)]
pub struct Consumer {
    shared: Arc<Shared>,
    /// Its lane's.
    tally: Arc<Mutex<Tally>>,
    group: usize,
    /// Of one page.
    deliveries: Vec<Delivery>,
}

pub async fn subscribe(
    seeds: Vec<String>,
    audience: Audience,
    group: usize,
    starts: Vec<Offset>,
) -> Result<Pages, Error> {
    let from = audience.partitions_of(group).map(|partition| Position {
        partition,
        start: Start::Offset(starts[partition.0 as usize]),
    });
    let from = from.collect();
    Client::connect(seeds).await?.tail_pages(STREAM, from).await
}

impl Consumer {
    pub fn new(shared: Arc<Shared>, tally: Arc<Mutex<Tally>>, group: usize) -> Self {
        Self { shared, tally, group, deliveries: Vec::new() }
    }

    pub async fn follow(mut self, pages: Pages) {
        let read = pages.try_for_each(|page| std::future::ready(self.take(&page))).await;
        let (group, verifier) = (self.group, &self.shared.verifier);
        match read {
            Ok(()) => {}
            Err(error) if is_overtaken(&error) => verifier.leave_behind(),
            Err(error) => verifier.flag(Violation::TailFailed { group, why: error.to_string() }),
        }
    }

    fn take(&mut self, page: &Page) -> Result<(), Error> {
        let Shared { clock, verifier, saboteur, struck, .. } = &*self.shared;
        let (mut records, mut tally, now) = (page.records(), self.tally.lock(), clock.now());
        self.deliveries.clear();
        while let Some(record) = records.glimpse().transpose()? {
            if saboteur.drops_event(now) {
                continue;
            }
            let (label, delivery) = examine(&self.shared, record);
            if let Some(Label { intended, partitions, .. }) = label {
                let is_bystander =
                    struck.get().is_some_and(|it| !partitions.iter().any(|p| it.contains(p)));
                tally.delivered(intended, is_bystander, now);
            }
            self.deliveries.push(delivery);
        }
        verifier.delivered(self.group, page.partition, &self.deliveries, now);
        Ok(())
    }
}

/// It has a label only if this run wrote it.
pub fn examine(
    shared: &Shared,
    Glimpse { offset, key, value, .. }: Glimpse,
) -> (Option<Label>, Delivery) {
    let label = value.and_then(Label::read).filter(|label| label.run == shared.payloads.run);
    (label, Delivery { offset, fingerprint: label.map(|_| fingerprint(key, value)) })
}

/// By the stream's retention.
pub fn is_overtaken(error: &Error) -> bool {
    matches!(error, Error::Refused(Refusal::Invalid(Invalid::OffsetDropped { .. })))
}
