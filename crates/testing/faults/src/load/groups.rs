//! Three consumer groups on `payments`, whose members come and go: a native one, and one for each
//! of Kafka's protocols.
//!
//! They do so all the time, whatever is being done to the nodes, until the load is ending. Each
//! group must then catch up, and its positions are read for the last time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use kore_check::record::{Answer, Request};
use kore_drivers::{Client, Drivers};
use kore_model::Name;
use rand::seq::IndexedRandom;
use smol_str::format_smolstr;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{kafka, native_member};
use crate::clients::Clients;
use crate::wait::{self, WAIT_TIMEOUT};
use crate::{audit, transcribe};

/// As franz-go's driver has it too.
pub const SESSION: Duration = Duration::from_secs(3);
const LOOK_PERIOD: Duration = Duration::from_millis(250);

/// How a member's life ends.
#[derive(Clone, Copy, PartialEq)]
pub enum Exit {
    Leave,
    Crash,
    /// It falls silent for longer than its session, and then tries to save.
    Doze,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Phase {
    Churn,
    CatchUp,
    Over,
}

/// How the lives of one member after another end.
#[derive(Clone)]
struct Fate {
    exits: &'static [Exit],
    phase: watch::Receiver<Phase>,
}

pub struct Groups {
    clients: Arc<Clients>,
    names: Vec<Name>,
    phase: watch::Sender<Phase>,
    producers: JoinSet<Result<()>>,
    tasks: JoinSet<Result<()>>,
}

impl Groups {
    /// `rate` is of each Kafka producer's events. With no `drivers` there is only the native group.
    pub fn start(clients: &Arc<Clients>, drivers: Option<Drivers>, rate: u32) -> Self {
        let (phase, mut producers, mut tasks) =
            (watch::Sender::new(Phase::Churn), JoinSet::new(), JoinSet::new());
        // Each recorder has groups of its own, since it must see them to their end.
        let name = |kind| format_smolstr!("{}-{kind}-{}", clients.names.payments, clients.label());
        let mut names = vec![name("native")];
        for fate in fates(&phase) {
            tasks.spawn(fold(clients.clone(), names[0].clone(), fate));
        }
        if let Some(drivers) = drivers {
            for (kind, client) in [("kafka", Client::FranzGo), ("kip848", Client::FranzGoKip848)] {
                let (group, latest) = (name(kind), watch::Sender::new(0));
                for fate in fates(&phase) {
                    let (clients, drivers, group) =
                        (clients.clone(), drivers.clone(), group.clone());
                    tasks.spawn(consume(clients, drivers, client, group, latest.clone(), fate));
                }
                names.push(group);
            }
            for client in [Client::Java, Client::Python, Client::FranzGo] {
                let (clients, drivers) = (clients.clone(), drivers.clone());
                producers.spawn(kafka::produce(clients, drivers, client, rate, phase.subscribe()));
            }
        }
        for group in &names {
            tasks.spawn(watch_positions(clients.clone(), group.clone(), phase.subscribe()));
        }
        Self { clients: clients.clone(), names, phase, producers, tasks }
    }

    /// For when nothing else writes to `payments` any more.
    pub async fn end(&mut self) -> Result<()> {
        self.phase.send_replace(Phase::CatchUp);
        let caught_up = self.catch_up().await;
        self.phase.send_replace(Phase::Over);
        finish(&mut self.tasks, "the groups' members end").await?;
        for group in &self.names {
            let what = format!("the positions of {group} are read");
            wait::until(&what, || positions(&self.clients, group)).await?;
        }
        caught_up
    }

    async fn catch_up(&mut self) -> Result<()> {
        finish(&mut self.producers, "the Kafka producers have all their answers").await?;
        let clients = &self.clients;
        for group in &self.names {
            wait::until(&format!("{group} has no lag"), || async {
                let positions = positions(clients, group).await?;
                // Read anew each time: a batch whose outcome was unknown may yet commit.
                let mut ends = Vec::new();
                for partition in clients.partitions(&clients.names.payments) {
                    ends.push(audit::end(clients, &clients.names.payments, partition).await?);
                }
                ensure!(positions == ends, "it is at {positions:?} of {ends:?}");
                Ok(())
            })
            .await?;
        }
        Ok(())
    }
}

async fn finish(tasks: &mut JoinSet<Result<()>>, what: &str) -> Result<()> {
    loop {
        let ended = timeout(WAIT_TIMEOUT, tasks.join_next()).await;
        ensure!(ended.is_ok(), "waited {WAIT_TIMEOUT:?} until {what}");
        let Some(outcome) = ended? else { return Ok(()) };
        outcome??;
    }
}

async fn fold(clients: Arc<Clients>, group: Name, fate: Fate) -> Result<()> {
    while *fate.phase.borrow() < Phase::Over {
        native_member::live(&clients, &group, fate.clone().come()).await?;
    }
    Ok(())
}

async fn consume(
    clients: Arc<Clients>,
    drivers: Drivers,
    client: Client,
    group: Name,
    latest: watch::Sender<u64>,
    fate: Fate,
) -> Result<()> {
    while *fate.phase.borrow() < Phase::Over {
        let member = kafka::Member::start(&clients, &drivers, client, &group, latest.clone())?;
        member.live(fate.clone().come()).await?;
    }
    Ok(())
}

/// One for each member of a group. The first stays, so that the others have a successor.
fn fates(phase: &watch::Sender<Phase>) -> [Fate; 3] {
    let exits: [&[Exit]; 3] = [&[], &[Exit::Doze], &[Exit::Leave, Exit::Crash, Exit::Doze]];
    exits.map(|exits| Fate { exits, phase: phase.subscribe() })
}

impl Fate {
    /// Waits out one life.
    async fn come(mut self) -> Exit {
        let span = SESSION.mul_f64(rand::random_range(0.5..4.0));
        _ = timeout(span, self.phase.wait_for(|&phase| phase == Phase::Over)).await;
        let exit = self.exits.choose(&mut rand::rng());
        if let Some(&exit) = exit.filter(|_| *self.phase.borrow() == Phase::Churn) {
            return exit;
        }
        _ = self.phase.wait_for(|&phase| phase == Phase::Over).await;
        Exit::Leave
    }
}

async fn watch_positions(
    clients: Arc<Clients>,
    group: Name,
    phase: watch::Receiver<Phase>,
) -> Result<()> {
    while *phase.borrow() < Phase::Over {
        _ = positions(&clients, &group).await;
        sleep(LOOK_PERIOD).await;
    }
    Ok(())
}

/// By partition. A read that fails tells nothing, and is not recorded.
async fn positions(clients: &Clients, group: &Name) -> Result<Vec<u64>> {
    let (stream, sent) = (&clients.names.payments, clients.recorder.now());
    let library = rand::random_range(0..clients.libraries.len());
    let saved = clients.libraries[library].committed_offsets(group.clone()).await?;
    let read = |partition| {
        let position = saved.iter().find(|(partition_ref, _)| partition_ref.partition == partition);
        let offset = position.map_or(0, |(_, offset)| offset.0);
        let request = Request::Position(transcribe::seat(group, stream, partition));
        clients.record("positions", sent, request, Answer::Position(offset));
        offset
    };
    Ok(clients.partitions(stream).map(read).collect())
}
