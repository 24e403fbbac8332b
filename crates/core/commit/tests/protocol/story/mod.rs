//! Runs the stories in `tests/stories`, each on a fresh cluster of four Raft groups.
//!
//! Every step prints what clients see: replies and events. `deliver`, `drop` and `commit` also
//! print the messages or commands that they handled.

mod format;
mod reads;
mod step;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::path::Path;
use std::time::Duration;

use kore_commit::BatchPlan;
use kore_model::{Batch, GeneratedId, RaftGroupId, RequestId};
use kore_partition::{Collection, RaftGroupCommand, RaftGroupState};

use self::reads::Read;
use self::step::{LeaderName, Step};
use crate::cluster::{Caller, Cluster, ClusterOutput, Envelope, LeaderId, partitions};
use crate::notation::{self, Result, STREAM, TABLE};

const TICK: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(5);
const SETTLING_STEPS_MAX: usize = 1000;

pub fn run_story(path: &Path) {
    goldenscript::run(&mut Story::new(), path).expect("the story is well formed");
}

struct Story {
    cluster: Cluster,
    in_flight: Vec<Envelope>,
    ever_sent: Vec<Envelope>,
    held: Vec<String>,
    stalled: BTreeSet<RaftGroupId>,
    batches: BTreeMap<String, Batch>,
    /// The name under which each caller's reply is printed.
    callers: Vec<String>,
    reads: Vec<Read>,
    disks: Option<RaftGroupState>,
    lines: Vec<String>,
}

impl goldenscript::Runner for Story {
    type Command = Step;

    fn run(&mut self, step: &Step, _: &goldenscript::Context) -> Result<String> {
        self.step(step)?;
        self.drain_outputs();
        Ok(take(&mut self.lines).join("\n"))
    }
}

impl Story {
    fn new() -> Self {
        Self {
            cluster: Cluster::new(),
            in_flight: Vec::new(),
            ever_sent: Vec::new(),
            held: Vec::new(),
            stalled: BTreeSet::new(),
            batches: BTreeMap::new(),
            callers: Vec::new(),
            reads: Vec::new(),
            disks: None,
            lines: Vec::new(),
        }
    }

    fn step(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Send { name, to, parts, id, chosen, keep, timeout, via } => {
                let id = match (chosen, self.batches.get(name)) {
                    (Some(name), _) => {
                        let keep = keep.ok_or("a chosen ID needs `keep`")?.into();
                        RequestId::undated(notation::routed(name)?, keep)
                    }
                    (None, Some(earlier)) => earlier.id.clone().expect("it was given one"),
                    (None, None) => self.generate_id(id.unwrap_or(*to).partition()),
                };
                self.batches.insert(name.clone(), notation::batch(parts)?.with_id(id));
                self.submit(name, *to, *via, timeout.map_or(TIMEOUT, Into::into))?;
            }
            Step::Retry { name, to, timeout, via } => {
                self.submit(name, *to, *via, timeout.map_or(TIMEOUT, Into::into))?;
            }
            Step::Cancel(name) => {
                let id = self.batches.get(name).and_then(|it| it.id.as_ref());
                let plan = BatchPlan::cancel(&notation::CATALOG, id.ok_or("no such batch")?)?;
                let caller = self.caller(format!("cancel {name}"));
                self.cluster.submit(LeaderId::Leader(plan.home()), caller, plan, TIMEOUT);
            }
            Step::Get(words) => words.iter().try_for_each(|word| self.read(word))?,
            Step::Deliver { pattern, to } => {
                for envelope in self.pick(pattern)? {
                    self.lines.push(envelope.to_string());
                    self.cluster
                        .deliver(to.map_or(LeaderId::Leader(envelope.to), |to| to.0), envelope);
                    self.drain_outputs();
                }
            }
            Step::Drop(pattern) => {
                let lost = self.pick(pattern)?;
                self.lines.extend(lost.iter().map(|envelope| format!("{envelope} is lost")));
            }
            Step::Repeat(pattern) => {
                let first = self.ever_sent.iter().find(|envelope| envelope.matches(pattern));
                self.in_flight.push(first.ok_or("no such message was ever sent")?.clone());
            }
            Step::Hold(patterns) => self.held.extend_from_slice(patterns),
            Step::Stall(leader) => drop(self.stalled.insert(leader.partition())),
            Step::Heal => {
                self.held.clear();
                self.stalled.clear();
            }
            Step::Commit(leader) => {
                while let Some(command) = self.cluster.commit(leader.partition()) {
                    self.lines.push(format!("{leader} logs {}", format::command(&command)));
                    self.drain_outputs();
                }
            }
            Step::Elect { leader, keep } => self.cluster.elect(leader.partition(), *keep),
            Step::CopyDisks(leader) => {
                self.disks = Some(self.cluster.leader(leader.partition()).state.clone())
            }
            Step::RestoreDisks => {
                self.cluster.open_term(self.disks.take().ok_or("no disks were copied")?)
            }
            Step::Resign(leader) => self.cluster.resign(leader.partition()),
            Step::Kill(leader) => {
                drop(self.cluster.leaders.remove(&LeaderId::Deposed(leader.partition())))
            }
            Step::Forward(leader) => {
                for command in self.cluster.leaders[&leader.0].tail.clone() {
                    self.cluster.propose(leader.partition(), command);
                }
            }
            Step::DropTable(leader) => self.drop_collection(*leader, Collection::Table(TABLE)),
            Step::DropStream(leader) => self.drop_collection(*leader, Collection::Stream(STREAM)),
            Step::Settle => self.settle(),
            Step::Wait(span) => self.wait((*span).into()),
            Step::Stats => self.lines.push(format::stats(&self.cluster)),
        }
        Ok(())
    }

    fn generate_id(&self, group: RaftGroupId) -> RequestId {
        RequestId::Generated(GeneratedId::new(
            self.cluster.time(),
            group.first_partition(),
            self.batches.len() as u64,
        ))
    }

    fn submit(
        &mut self,
        name: &str,
        to: LeaderName,
        via: Option<LeaderName>,
        timeout: Duration,
    ) -> Result<()> {
        let batch = self.batches.get(name).ok_or("no such batch")?;
        let batch = Batch { home: Some(to.partition().first_partition()), ..batch.clone() };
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

    fn drop_collection(&mut self, leader: LeaderName, collection: Collection) {
        self.cluster.propose(leader.partition(), RaftGroupCommand::Drop(collection));
    }

    /// Takes the matching messages out of the network, held or not.
    fn pick(&mut self, pattern: &str) -> Result<Vec<Envelope>> {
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
            self.drain_outputs();
        }
        panic!("the cluster never becomes quiescent");
    }

    fn commit_one(&mut self) -> bool {
        let mut able = partitions().filter(|it| !self.stalled.contains(it));
        able.any(|group| self.cluster.commit(group).is_some())
    }

    fn deliver_one(&mut self) -> bool {
        let is_free =
            |envelope: &Envelope| !self.held.iter().any(|pattern| envelope.matches(pattern));
        let Some(first) = self.in_flight.iter().position(is_free) else { return false };
        let envelope = self.in_flight.remove(first);
        self.cluster.deliver(LeaderId::Leader(envelope.to), envelope);
        true
    }

    fn wait(&mut self, span: Duration) {
        let until = self.cluster.now + span;
        self.settle();
        while self.cluster.now < until {
            self.cluster.now += TICK;
            for leader_id in self.cluster.leaders.keys().copied().collect::<Vec<_>>() {
                self.cluster.tick(leader_id);
            }
            for group in partitions() {
                if self.cluster.leader(group).state.has_expired(self.cluster.time()) {
                    self.cluster.propose(group, RaftGroupCommand::Sweep);
                }
            }
            self.drain_outputs();
            self.settle();
        }
    }

    /// Puts the leaders' messages in the network, and prints replies and events.
    fn drain_outputs(&mut self) {
        for output in take(&mut self.cluster.outputs) {
            match output {
                ClusterOutput::Sent(envelope) => {
                    self.ever_sent.push(envelope.clone());
                    self.in_flight.push(envelope);
                }
                ClusterOutput::Replied(caller, response) => {
                    let name = &self.callers[caller];
                    self.lines.push(format!("{name} {}", format::response(&response)));
                }
                ClusterOutput::Published(group, offset, event) => {
                    let value = event.value.unwrap_or_default();
                    self.lines.push(format!("p{group} offset {offset}: {}", value.escape_ascii()));
                }
            }
        }
        self.serve_reads();
    }
}
