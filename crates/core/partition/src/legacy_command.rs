//! Converts the Prepares, Decides, Resolves and Forgets of a [`RaftGroupCommand`] into [flat](crate::flat) ones.
//!
//! Releases before 0.3.0 logged them in postcard. A replica converts each as it meets it, and applies only
//! the flat form. The conversion loses nothing that applying depends on, so such a log replays as it did.

use itertools::Itertools;
use kore_model::{AbortReason, RaftGroupId};
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, DecideCommand, ForgetCommand, PartResults, Participants, PrepareCommand, Priority,
    RaftGroupCommand, ResolveCommand, SubBatch, Voter,
};

/// A [`DecideCommand`], as earlier releases logged it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decide {
    pub attempt: Attempt,
    pub priority: Priority,
    pub sub_batch: SubBatch,
    /// The participants' votes combined: all their results, or the first reason to abort.
    pub votes: Result<PartResults, AbortReason>,
    /// The Raft groups that hold an intent for the attempt.
    pub participants: Participants,
}

impl RaftGroupCommand {
    /// Appends the command's flat form, and returns whether it has one.
    pub(crate) fn write_flat(&self, out: &mut Vec<u8>) -> bool {
        let mut prepare = |attempt, priority, sub_batch: &SubBatch, is_checked, begins_ttl| {
            let sub_batch = sub_batch.bytes();
            PrepareCommand { attempt, priority, is_checked, begins_ttl, sub_batch }.write(out)
        };
        match *self {
            Self::Prepare { attempt, priority, ref sub_batch } => {
                prepare(attempt, priority, sub_batch, true, false)
            }
            Self::UncheckedPrepare { attempt, priority, ref sub_batch } => {
                prepare(attempt, priority, sub_batch, false, false)
            }
            Self::TtlPrepare { attempt, priority, ref sub_batch, is_checked } => {
                prepare(attempt, priority, sub_batch, is_checked, true)
            }
            Self::Decide(ref decide) => decide.write_flat(out),
            Self::Resolve { attempt, position, ref decision } => {
                ResolveCommand::write(attempt, position, decision, None, out)
            }
            Self::TtlResolve { attempt, position, ref decision, committed } => {
                ResolveCommand::write(attempt, position, decision, Some(committed), out)
            }
            Self::Forget(ref attempts) => {
                let runs = attempts.iter().copied().map(ForgetCommand::only).coalesce(|run, it| {
                    let follows = it.first == Attempt { sequence: run.below, ..run.first };
                    if follows {
                        Ok(ForgetCommand { below: it.below, ..run })
                    } else {
                        Err((run, it))
                    }
                });
                runs.for_each(|run| run.write(out));
            }
            _ => return false,
        }
        true
    }

    /// Whether every group that it names can exist. No sound log has a command that fails this.
    pub(crate) fn names_real_groups(&self) -> bool {
        let is_real = |group: RaftGroupId| u16::try_from(group.0).is_ok();
        let are_real =
            |it: Attempt, priority: Priority| is_real(it.home) && is_real(priority.first.home);
        match *self {
            Self::Prepare { attempt, priority, .. }
            | Self::UncheckedPrepare { attempt, priority, .. }
            | Self::TtlPrepare { attempt, priority, .. } => are_real(attempt, priority),
            Self::Decide(Decide { attempt, priority, ref participants, .. }) => {
                are_real(attempt, priority)
                    && u16::try_from(participants.len()).is_ok()
                    && participants.iter().all(|it| is_real(it.group))
            }
            Self::Resolve { attempt, .. } | Self::TtlResolve { attempt, .. } => {
                is_real(attempt.home)
            }
            Self::Forget(ref attempts) => attempts.iter().all(|it| is_real(it.home)),
            _ => true,
        }
    }
}

impl Decide {
    fn write_flat(&self, out: &mut Vec<u8>) {
        let plain = match (&self.votes, &self.participants[..]) {
            (Ok(results), [only]) => results.as_plain(only.position),
            _ => None,
        };
        let voters = self.participants.iter().map(|&it| Voter::new(it, plain.unwrap_or_default()));
        let (voters, none) = (Vec::from_iter(voters), PartResults::default());
        let votes = if plain.is_some() { Ok(&none) } else { self.votes.as_ref() };
        let sub_batch = self.sub_batch.bytes();
        DecideCommand::write(self.attempt, &self.priority, sub_batch, &voters, votes, out);
    }
}
