//! A group's one member, which reads every event of its partitions as it commits, and saves its
//! positions every second.
//!
//! It is never rebalanced, so it must get each event exactly once, though a group promises only at
//! least once. If the cluster replaces it, the run is not verified.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_client::{Client, Consumer, ConsumerBuilder, Error, Page, RecordRef};
use kore_model::{Invalid, Name, NotAttempted, Offset};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Shared, audit};
use crate::job::{GroupLayout, Label, STREAM, fingerprint};
use crate::measure::Tally;
use crate::seeds::Seeds;
use crate::verify::{Delivery, Violation};

/// Five times as often as Kafka's consumers do by default.
const SAVE_PERIOD: Duration = Duration::from_secs(1);

/// A group that has been made for this run.
pub struct Group {
    number: usize,
    name: Name,
    client: Client,
    consumer: Consumer,
}

/// Times and checks what one group is given.
struct Examiner {
    shared: Arc<Shared>,
    /// Its executor's.
    tally: Arc<Mutex<Tally>>,
    group: usize,
    /// Of one page.
    deliveries: Vec<Delivery>,
}

impl Group {
    /// Returns once its member has been given all its partitions.
    pub async fn join(
        seeds: Seeds,
        group_layout: GroupLayout,
        number: usize,
        starts: Vec<Offset>,
    ) -> Result<Self, Error> {
        let (client, name) = (audit::retrying(|| seeds.connect()).await?, new_name(number));
        let starts: BTreeMap<_, _> =
            group_layout.partitions_of(number).map(|it| (it, starts[it.0 as usize])).collect();
        audit::retrying(|| client.set_committed_offsets(name.clone(), STREAM.into(), &starts))
            .await?;
        let mut consumer =
            joining(&client, &name).partitions(starts.keys().copied()).join().await?;
        while consumer.partitions().len() < starts.len() {
            // A poll that changes its partitions has no events.
            consumer.poll_pages().await?;
        }
        Ok(Self { number, name, client, consumer })
    }

    /// Reads until the run `is_over`, and then checks the positions that were saved.
    pub async fn follow(
        mut self,
        shared: Arc<Shared>,
        tally: Arc<Mutex<Tally>>,
        mut is_over: watch::Receiver<()>,
    ) {
        let (group, verifier) = (self.number, &shared.verifier);
        let examiner = Examiner { shared: shared.clone(), tally, group, deliveries: Vec::new() };
        tokio::select! {
            biased;
            _ = is_over.changed() => {}
            result = self.read(examiner) => return match result {
                Err(error) if !is_overtaken(&error) => {
                    verifier.flag(Violation::TailFailed { group, why: error.to_string() });
                }
                _ => verifier.leave_behind(),
            },
        }
        if self.close(&shared).await.is_err() {
            verifier.unchecked();
        }
    }

    /// Until its member is replaced.
    async fn read(&mut self, mut examiner: Examiner) -> Result<(), Error> {
        let member = self.consumer.member().clone();
        while *self.consumer.member() == member {
            self.consumer.poll_pages().await?.iter().try_for_each(|page| examiner.take(page))?;
        }
        Ok(())
    }

    async fn close(self, shared: &Shared) -> Result<(), Error> {
        let Self { number, name, client, consumer } = self;
        consumer.leave().await?;
        let saved = audit::retrying(|| client.committed_offsets(name.clone())).await?;
        shared
            .verifier
            .saved(number, &saved.into_iter().map(|(at, to)| (at.partition, to)).collect());
        _ = client.delete_group(name).await;
        Ok(())
    }
}

impl Examiner {
    fn take(&mut self, page: &Page) -> Result<(), Error> {
        let Shared { clock, verifier, saboteur, struck, leaders, pauses, .. } = &*self.shared;
        let leaders = pauses.as_ref().map(|_| leaders.lock().clone()).filter(|it| !it.is_empty());
        let (mut records, mut tally, now) = (page.records(), self.tally.lock(), clock.now());
        self.deliveries.clear();
        while let Some(record) = records.next_ref().transpose()? {
            if saboteur.drops_event(now) {
                continue;
            }
            let (label, delivery) = examine(&self.shared, record);
            if let Some(label @ Label { partitions, .. }) = label {
                let intended = self.shared.intended(&label);
                let is_bystander =
                    struck.get().is_some_and(|it| !partitions.iter().any(|p| it.contains(p)));
                tally.delivered(intended, is_bystander, now);
                if let Some(leaders) = &leaders {
                    let touched = partitions.map(|it| *leaders.get(it.0 as usize)?);
                    tally.bystanders.record(touched, now - intended);
                }
            }
            self.deliveries.push(delivery);
        }
        verifier.delivered(self.group, page.partition, &self.deliveries, now);
        Ok(())
    }
}

/// So that several generators can share a cluster.
pub fn new_name(number: usize) -> Name {
    format!("bench-{number}-{:08x}", rand::random::<u32>()).into()
}

pub fn joining(client: &Client, group: &Name) -> ConsumerBuilder {
    client.consumer(group.clone(), STREAM).name("kore-bench").auto_commit_interval(SAVE_PERIOD)
}

/// It has a label only if this run wrote it.
pub fn examine(
    shared: &Shared,
    RecordRef { offset, key, value, .. }: RecordRef,
) -> (Option<Label>, Delivery) {
    let label =
        value.and_then(Label::read).filter(|label| label.run.is_same_run(shared.payloads.run));
    (label, Delivery { offset, fingerprint: label.map(|_| fingerprint(key, value)) })
}

/// By the stream's retention.
pub fn is_overtaken(error: &Error) -> bool {
    matches!(error, Error::NotAttempted(NotAttempted::Invalid(Invalid::OffsetDropped { .. })))
}
