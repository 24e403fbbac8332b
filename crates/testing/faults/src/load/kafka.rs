//! Real Kafka clients: idempotent producers, and franz-go as the members of a group.
//!
//! Each is a process that speaks in lines. A call is timed from before its line was written until
//! after its answer was read, which can only widen it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use kore_check::record::{self, Advance, Answer, Grant, Micros, Receipt, Record, Request};
use kore_drivers::lines::{self, Said};
use kore_drivers::{Child, Client, Codec, Drivers, Role};
use kore_model::{Batch, Name, StreamPartition, Timestamp};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::Signal;
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::groups::{Exit, Phase, SESSION};
use crate::clients::Clients;
use crate::{payload, transcribe};

/// Fewer than any library buffers, and their answers fit in a pipe.
const UNANSWERED_MAX: usize = 2000;
const SAVE_PERIOD: Duration = Duration::from_millis(100);
/// A member dozes off with something to save, and wakes once it has a successor. It waits no longer
/// than this for either.
const DOZE_MAX: Duration = Duration::from_secs(10);

/// Sends `rate` events a second, without waiting for answers, until the load is ending.
pub async fn produce(
    clients: Arc<Clients>,
    drivers: Drivers,
    client: Client,
    rate: u32,
    phase: watch::Receiver<Phase>,
) -> Result<()> {
    let codec = *Codec::ALL.choose(&mut rand::rng()).expect("there are codecs");
    let (stream, name) = (&clients.names.payments, clients.label());
    let role = Role::Produce { codec, headers: &[], is_like_java: true };
    let mut child = drivers.start(&name, client, stream, role)?;
    let mut unanswered: HashMap<u64, (Micros, record::Batch)> = HashMap::new();
    let (mut number, mut beats) = (0, interval(Duration::from_secs(1) / rate.max(1)));
    beats.set_missed_tick_behavior(MissedTickBehavior::Skip);

    let is_sending = || *phase.borrow() == Phase::Churn;
    while is_sending() || !unanswered.is_empty() {
        tokio::select! {
            _ = beats.tick() => if is_sending() && unanswered.len() < UNANSWERED_MAX {
                number += 1;
                // Few keys, so that requests queue up for one partition.
                let event = payload::event(&format!("m{}", number % 7), &clients.label());
                let sent = clients.recorder.now();
                let line = lines::send(client, number, Timestamp(sent / 1000), &event);
                let batch = Batch::new().append(stream.clone(), event);
                let batch = transcribe::batch(&batch, &clients.map.catalog);
                unanswered.insert(number, (sent, record::Batch { sequence: Some(number), ..batch }));
                child.tell(&line).await?;
            },
            line = child.hear() => {
                let (number, answer) = match line?.parse()? {
                    Said::Acked { number, partition, offset } => {
                        let events = vec![(partition.0, offset.map_or(Receipt::UNTOLD, |it| it.0))];
                        (number, Answer::Committed(Receipt { events, ..Receipt::default() }.into()))
                    }
                    Said::Failed { number, .. } => (number, Answer::Unknown),
                    other => bail!("the producer said {other:?}"),
                };
                let (sent, batch) = unanswered.remove(&number).expect("it is answered once");
                clients.record(&name, sent, Request::Batch(batch.into()), answer);
            }
        }
    }
    Ok(())
}

/// One life of one member.
pub struct Member {
    clients: Arc<Clients>,
    group: Name,
    /// The latest generation in which any member of the group has been granted anything.
    latest: watch::Sender<u64>,
    name: String,
    child: Child,
    /// When the last line that it has obeyed was written. All that it says next happened later.
    obeyed: Micros,
    /// When the line that it is obeying was written, and what it has said that it is saving.
    saving: Option<(Micros, Vec<Advance>)>,
    /// Whether it has been given records since it was last told to save.
    has_unsaved: bool,
    /// New partitions, each with a time before it asked for the position there.
    starting: HashMap<StreamPartition, Micros>,
}

impl Member {
    pub fn start(
        clients: &Arc<Clients>,
        drivers: &Drivers,
        client: Client,
        group: &Name,
        latest: watch::Sender<u64>,
    ) -> Result<Self> {
        let (name, obeyed) = (clients.label(), clients.recorder.now());
        let child = drivers.start_saver("member", client, &clients.names.payments, group)?;
        let (clients, group, starting) = (clients.clone(), group.clone(), HashMap::new());
        Ok(Self {
            clients,
            group,
            latest,
            name,
            child,
            obeyed,
            saving: None,
            has_unsaved: false,
            starting,
        })
    }

    /// Consumes and saves until its `fate` has come.
    pub async fn live(mut self, fate: impl Future<Output = Exit>) -> Result<()> {
        let exit = tokio::select! {
            exit = fate => exit,
            failed = self.work(|_| false) => return failed,
        };
        if exit == Exit::Doze {
            self.work_for(DOZE_MAX, |it| it.has_unsaved && it.saving.is_none()).await?;
            self.child.signal(Signal::STOP);
            let (mut latest, dozed_in) = (self.latest.subscribe(), *self.latest.borrow());
            sleep(SESSION).await;
            _ = timeout(DOZE_MAX, latest.wait_for(|&latest| latest > dozed_in)).await;
            self.prompt().await?;
            self.child.signal(Signal::CONT);
            self.work_for(SESSION, |_| false).await?;
        }
        // A member that leaves has a session's time to do it in, and may be waiting out an outage.
        if exit == Exit::Leave {
            self.child.close();
            _ = self.work_for(SESSION, |_| false).await;
        }
        self.child.signal(Signal::KILL);
        for line in self.child.drain().await? {
            self.note(line.parse()?)?;
        }
        self.note(Said::Saved(false))
    }

    async fn work_for(&mut self, span: Duration, is_done: fn(&Self) -> bool) -> Result<()> {
        let deadline = Instant::now() + span;
        self.work(|it| is_done(it) || Instant::now() > deadline).await
    }

    async fn work(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let mut beats = interval(SAVE_PERIOD.mul_f64(rand::rng().random_range(0.5..1.5)));
        beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !is_done(self) {
            tokio::select! {
                _ = beats.tick() => self.prompt().await?,
                line = self.child.hear() => self.note(line?.parse()?)?,
            }
        }
        Ok(())
    }

    async fn prompt(&mut self) -> Result<()> {
        if self.saving.is_some() || self.child.is_closed() {
            return Ok(());
        }
        self.saving = Some((self.clients.recorder.now(), Vec::new()));
        self.has_unsaved = false;
        self.child.tell("").await
    }

    fn note(&mut self, said: Said) -> Result<()> {
        let (clients, stream) = (&self.clients, &self.clients.names.payments);
        let seat = |partition| transcribe::seat(&self.group, stream, partition);
        match said {
            Said::Granted(lines::Seat { member, generation, partition }) => {
                self.latest.send_modify(|latest| *latest = generation.max(*latest));
                self.starting.insert(partition, self.obeyed);
                let (seat, member, learned) =
                    (seat(partition), member.into(), clients.recorder.now());
                clients.recorder.write(&Record::Grant(Grant { seat, member, generation, learned }));
            }
            Said::Record(lines::Record { partition, offset, time, event }) => {
                if let Some(asked) = self.starting.remove(&partition) {
                    let (request, answer) = (Request::Position(seat(partition)), offset.0);
                    clients.record(&self.name, asked, request, Answer::Position(answer));
                }
                self.has_unsaved = true;
                let events = [(offset.0, time.0, event)];
                clients.deliver(&self.name, Some(&self.group), (stream, partition), &events);
            }
            Said::Saving(lines::Seat { member, generation, partition }, offset) => {
                let (seat, member) = (seat(partition), member.into());
                let advance = Advance { seat, member, generation, from: None, to: offset.0 };
                self.saving.iter_mut().for_each(|(_, advances)| advances.push(advance.clone()));
            }
            Said::Saved(is_saved) => {
                let Some((sent, advances)) = self.saving.take() else { return Ok(()) };
                self.obeyed = sent;
                // An error may be of a retry, so it does not say that nothing was saved.
                let answer =
                    if is_saved { Answer::Committed(Box::default()) } else { Answer::Unknown };
                if !advances.is_empty() {
                    let batch = record::Batch { advances, ..record::Batch::default() };
                    clients.record(&self.name, sent, Request::Batch(batch.into()), answer);
                }
            }
            other => bail!("a member said {other:?}"),
        }
        Ok(())
    }
}
