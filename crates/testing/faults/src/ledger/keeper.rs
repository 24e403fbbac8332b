//! Runs the ledger's consumer processes, and kills and pauses them.

use std::fmt;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::select_all;
use kore_client::Client;
use kore_drivers::Child;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::process::Signal;
use tokio::process::Command;
use tokio::time::sleep;

use super::{BALANCES, GROUP, PAYMENTS, POSTINGS, span};
use crate::wait;

const KEEPERS: usize = 3;
const SESSION: Duration = Duration::from_secs(2);

/// The ledger example's processes, which are the members of its group.
pub struct Keepers {
    pub tally: Tally,
    client: Client,
    program: PathBuf,
    flags: String,
    log: PathBuf,
    all: Vec<Keeper>,
}

struct Keeper {
    child: Child,
    /// As of the last assignment that it printed.
    member: Option<String>,
    /// It was replaced in its sleep, and has not yet shown that it knows.
    is_replaced: bool,
}

#[derive(Default)]
pub struct Tally {
    kills: u32,
    pauses: u32,
    replaced: u32,
    pub fenced_on_waking: u32,
    overtaken: u32,
    unknown: u32,
}

impl Keepers {
    pub fn start(
        client: &Client,
        program: PathBuf,
        servers: &[String],
        log: PathBuf,
    ) -> Result<Self> {
        let flags = format!(
            "--servers {} --group {GROUP} --stream {PAYMENTS} --table {BALANCES} \
             --postings {POSTINGS} --session-timeout {SESSION:?}",
            servers.join(",")
        );
        let (tally, client, all) = (Tally::default(), client.clone(), Vec::new());
        let mut keepers = Self { tally, client, program, flags, log, all };
        keepers.all = (0..KEEPERS).map(|_| keepers.spawn()).collect::<Result<_>>()?;
        Ok(keepers)
    }

    /// Waits a little, and then kills or pauses one of them.
    pub async fn inject_faults(&mut self, rng: &mut StdRng) -> Result<()> {
        self.attend(sleep(span(rng, 2000))).await?;
        let victim = rng.random_range(0..KEEPERS);
        if rng.random_ratio(1, 3) {
            self.tally.kills += 1;
            self.all[victim] = self.spawn()?;
            return Ok(());
        }
        self.tally.pauses += 1;
        self.all[victim].child.signal(Signal::STOP);
        // Some wake before their session ends, and some just as it does.
        self.attend(sleep(SESSION.mul_f64(rng.random_range(0.2..1.2)))).await?;
        if let Some(member) = self.all[victim].member.clone().filter(|_| rng.random_ratio(2, 3)) {
            self.attend(await_replacement(self.client.clone(), member)).await??;
            self.all[victim].is_replaced = true;
            self.tally.replaced += 1;
        }
        self.all[victim].child.signal(Signal::CONT);
        Ok(())
    }

    /// Listens to them while `work` is done. One that has ever joined must never end by itself.
    pub async fn attend<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        loop {
            let lines = self.all.iter_mut().map(|keeper| Box::pin(keeper.child.hear()));
            let (line, speaker) = tokio::select! {
                done = &mut work => return Ok(done),
                (line, speaker, _) = select_all(lines) => (line, speaker),
            };
            match line {
                Err(_) if self.all[speaker].member.is_none() => self.all[speaker] = self.spawn()?,
                line => self.all[speaker].note(&line?, &mut self.tally),
            }
        }
    }

    fn spawn(&self) -> Result<Keeper> {
        let mut command = Command::new(&self.program);
        command.args(self.flags.split(' '));
        Ok(Keeper { child: Child::spawn(command, &self.log)?, member: None, is_replaced: false })
    }
}

impl Keeper {
    fn note(&mut self, line: &str, tally: &mut Tally) {
        let mut words = line.split(' ');
        match words.next() {
            Some("assigned:") => {
                (self.member, self.is_replaced) = (words.next().map(Into::into), false);
            }
            Some("fenced:") if std::mem::take(&mut self.is_replaced) => {
                eprintln!("{} woke, {line}", self.member.as_deref().unwrap_or_default());
                tally.fenced_on_waking += 1;
            }
            Some("overtaken:") => tally.overtaken += 1,
            Some("unknown:") => tally.unknown += 1,
            _ => {}
        }
    }
}

/// Until every partition is held by some other member.
async fn await_replacement(client: Client, member: String) -> Result<()> {
    wait::until(&format!("{member} is replaced"), || async {
        let partitions = client.describe_group(GROUP).await?.partitions;
        let kept = partitions
            .iter()
            .find(|(_, status)| status.member.as_ref().is_none_or(|it| *it == member));
        ensure!(kept.is_none(), "{kept:?}");
        Ok(())
    })
    .await
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kills, pauses, replaced, fenced_on_waking, overtaken, unknown } = self;
        writeln!(f, "members    {kills} kills, {pauses} pauses ({replaced} until replaced)")?;
        write!(f, "commits    {fenced_on_waking} fenced on waking, ")?;
        write!(f, "{overtaken} overtaken, {unknown} unknown")
    }
}
