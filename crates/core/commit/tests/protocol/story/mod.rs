//! Tells the stories in `tests/stories`, each on a fresh cluster of four partitions.
//!
//! Every step prints what the world sees: replies and events. `deliver`, `drop` and `commit`
//! also print what they moved.

mod prose;
mod reads;
mod step;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::path::Path;
use std::time::Duration;

use kore_commit::BatchPlan;
use kore_model::{Batch, GeneratedId, PartitionId, RequestId};
use kore_partition::{Collection, PartitionCommand};

use self::reads::Read;
use self::step::{Step, Who};
use crate::cluster::{Caller, Cluster, Letter, News, Seat, partitions};
use crate::notation::{self, Result, STREAM, TABLE};

const TICK: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(5);
const SETTLING_STEPS_MAX: usize = 1000;

pub fn tell(path: &Path) {
    goldenscript::run(&mut Story::new(), path).expect("the story is well formed");
}

struct Story {
    cluster: Cluster,
    in_flight: Vec<Letter>,
    ever_sent: Vec<Letter>,
    held: Vec<String>,
    stalled: BTreeSet<PartitionId>,
    batches: BTreeMap<String, Batch>,
    /// The name under which each caller's reply is printed.
    callers: Vec<String>,
    reads: Vec<Read>,
    lines: Vec<String>,
}

impl goldenscript::Runner for Story {
    type Command = Step;

    fn run(&mut self, step: &Step, _: &goldenscript::Context) -> Result<String> {
        self.step(step)?;
        self.listen();
        Ok(take(&mut self.lines).join("\n"))
    }
}

impl Story {
    fn new() -> Self {
        let (in_flight, ever_sent, held, stalled, batches, callers, reads, lines) =
            Default::default();
        let cluster = Cluster::new();
        Self { cluster, in_flight, ever_sent, held, stalled, batches, callers, reads, lines }
    }

    fn step(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Send { name, to, parts, id, chosen, keep, timeout, via } => {
                let id = match (chosen, self.batches.get(name)) {
                    (Some(name), _) => {
                        let keep = keep.ok_or("a chosen ID needs `keep`")?.into();
                        RequestId::chosen(notation::routed(name)?, keep)
                    }
                    (None, Some(earlier)) => earlier.id.clone().expect("it was given one"),
                    (None, None) => self.mint(id.unwrap_or(*to).partition()),
                };
                self.batches.insert(name.clone(), notation::batch(parts)?.with_id(id));
                self.submit(name, *to, *via, timeout.map_or(TIMEOUT, Into::into))?;
            }
            Step::Retry { name, to, timeout, via } => {
                self.submit(name, *to, *via, timeout.map_or(TIMEOUT, Into::into))?;
            }
            Step::Get(words) => words.iter().try_for_each(|word| self.read(word))?,
            Step::Deliver { pattern, to } => {
                for letter in self.pick(pattern)? {
                    self.lines.push(letter.to_string());
                    self.cluster.deliver(to.map_or(Seat::Leader(letter.to), |to| to.0), letter);
                    self.listen();
                }
            }
            Step::Drop(pattern) => {
                let lost = self.pick(pattern)?;
                self.lines.extend(lost.iter().map(|letter| format!("{letter} is lost")));
            }
            Step::Repeat(pattern) => {
                let first = self.ever_sent.iter().find(|letter| letter.matches(pattern));
                self.in_flight.push(first.ok_or("no such message was ever sent")?.clone());
            }
            Step::Hold(patterns) => self.held.extend_from_slice(patterns),
            Step::Stall(who) => drop(self.stalled.insert(who.partition())),
            Step::Heal => (self.held, self.stalled) = Default::default(),
            Step::Commit(who) => {
                while let Some(command) = self.cluster.commit(who.partition()) {
                    self.lines.push(format!("{who} logs {}", prose::command(&command)));
                    self.listen();
                }
            }
            Step::Elect { who, keep } => self.cluster.elect(who.partition(), *keep),
            Step::Resign(who) => self.cluster.resign(who.partition()),
            Step::Kill(who) => drop(self.cluster.seats.remove(&Seat::Deposed(who.partition()))),
            Step::Forward(who) => {
                for command in self.cluster.seats[&who.0].tail.clone() {
                    self.cluster.propose(who.partition(), command);
                }
            }
            Step::DropTable(who) => self.drop_collection(*who, Collection::Table(TABLE)),
            Step::DropStream(who) => self.drop_collection(*who, Collection::Stream(STREAM)),
            Step::Settle => self.settle(),
            Step::Wait(span) => self.wait((*span).into()),
            Step::Census => self.lines.push(prose::census(&self.cluster)),
        }
        Ok(())
    }

    fn mint(&self, partition: PartitionId) -> RequestId {
        RequestId::Generated(GeneratedId::new(
            self.cluster.time(),
            partition,
            self.batches.len() as u64,
        ))
    }

    fn submit(&mut self, name: &str, to: Who, via: Option<Who>, timeout: Duration) -> Result<()> {
        let batch = self.batches.get(name).ok_or("no such batch")?;
        let batch = Batch { home: Some(to.partition()), ..batch.clone() };
        let plan = BatchPlan::new(&notation::CATALOG, &batch)?;
        let copies = self.callers.iter().filter(|it| it.trim_end_matches('\'') == name).count();
        let caller = self.caller(format!("{name}{}", "'".repeat(copies)));
        self.cluster.submit(via.unwrap_or(to).0, caller, plan, timeout);
        Ok(())
    }

    fn caller(&mut self, name: String) -> Caller {
        self.callers.push(name);
        self.callers.len() - 1
    }

    fn drop_collection(&mut self, who: Who, collection: Collection) {
        self.cluster.propose(who.partition(), PartitionCommand::Drop(collection));
    }

    /// Takes the matching messages out of the network, held or not.
    fn pick(&mut self, pattern: &str) -> Result<Vec<Letter>> {
        let picked: Vec<_> = self.in_flight.extract_if(.., |it| it.matches(pattern)).collect();
        if picked.is_empty() {
            return Err(format!("no `{pattern}` is in flight").into());
        }
        Ok(picked)
    }

    fn settle(&mut self) {
        for _ in 0..SETTLING_STEPS_MAX {
            if !(self.commit_one() || self.deliver_one()) {
                return;
            }
            self.listen();
        }
        panic!("the cluster never comes to rest");
    }

    fn commit_one(&mut self) -> bool {
        let mut able = partitions().filter(|it| !self.stalled.contains(it));
        able.any(|partition| self.cluster.commit(partition).is_some())
    }

    fn deliver_one(&mut self) -> bool {
        let is_free = |letter: &Letter| !self.held.iter().any(|pattern| letter.matches(pattern));
        let Some(first) = self.in_flight.iter().position(is_free) else { return false };
        let letter = self.in_flight.remove(first);
        self.cluster.deliver(Seat::Leader(letter.to), letter);
        true
    }

    fn wait(&mut self, span: Duration) {
        let until = self.cluster.now + span;
        self.settle();
        while self.cluster.now < until {
            self.cluster.now += TICK;
            for seat in self.cluster.seats.keys().copied().collect::<Vec<_>>() {
                self.cluster.tick(seat);
            }
            for partition in partitions() {
                if self.cluster.leader(partition).partition.has_expired(self.cluster.time()) {
                    self.cluster.propose(partition, PartitionCommand::Expire);
                }
            }
            self.listen();
            self.settle();
        }
    }

    /// Posts what the leaders have sent, and prints what the world has seen.
    fn listen(&mut self) {
        for news in take(&mut self.cluster.news) {
            match news {
                News::Sent(letter) => {
                    self.ever_sent.push(letter.clone());
                    self.in_flight.push(letter);
                }
                News::Replied(caller, response) => {
                    let name = &self.callers[caller];
                    self.lines.push(format!("{name} {}", prose::response(&response)));
                }
                News::Published(partition, offset, event) => {
                    let value = event.value.unwrap_or_default();
                    self.lines
                        .push(format!("p{partition} offset {offset}: {}", value.escape_ascii()));
                }
            }
        }
        self.serve_reads();
    }
}
