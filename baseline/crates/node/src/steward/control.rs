//! The node's replica of the control group, if it has one.

use std::collections::VecDeque;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId, Proposal};
use kore_model::{Doubt, Instant, Invalid, Refusal, Response};

use crate::replica::{Log, LogEntry, Replica};
use crate::turn::Turn;
use crate::wal::{Location, Record};
use crate::{Caller, Corrupt};

/// Room for a whole fleet to join at once.
const WAITING_MAX: usize = 4096;
const BUSY: Refusal = Refusal::Busy { retry_after: Duration::from_millis(100) };

pub(super) struct Control {
    /// What the log has come to so far. The node may have had a newer one from a neighbour.
    pub map: ClusterMap,
    pub replica: Option<Replica>,
    /// Until there is a replica.
    replayed: Log,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    token: u64,
    caller: Caller,
    deadline: Instant,
}

impl Control {
    pub fn new(first: ClusterMap) -> Self {
        Self { map: first, replica: None, replayed: Log::default(), waiting: VecDeque::new() }
    }

    pub fn replay(&mut self, record: Record, location: Location) -> Result<(), Corrupt> {
        for entry in self.replayed.replay(record, location)? {
            self.apply(&entry)?;
        }
        Ok(())
    }

    pub fn follow_map(&mut self, turn: &Turn) {
        if self.replica.is_none() && turn.replicas(GroupId::Control).contains(&turn.id()) {
            let log = std::mem::take(&mut self.replayed);
            self.replica = Some(Replica::new(GroupId::Control, log, turn));
        }
    }

    pub fn submit(
        &mut self,
        caller: Caller,
        proposal: Proposal,
        deadline: Instant,
        turn: &mut Turn,
    ) {
        match &mut self.replica {
            Some(replica) if replica.can_propose() && self.waiting.len() < WAITING_MAX => {
                replica.propose(postcard::to_stdvec(&proposal).expect("memory has no limit"));
                self.waiting.push_back(Waiting { token: proposal.token, caller, deadline });
            }
            Some(replica) if replica.is_leader() => turn.refuse(caller, BUSY),
            other => {
                let leader = other.as_ref().and_then(Replica::leader);
                turn.refuse(caller, Refusal::NotLeader { partition: None, leader });
            }
        }
    }

    /// Returns replies, to be sent once the node has taken up the map that they speak of.
    pub fn settle(&mut self, turn: &mut Turn) -> Vec<(Caller, Response)> {
        let mut replies = Vec::new();
        while let Some(harvest) = self.replica.as_mut().and_then(|replica| replica.advance(turn)) {
            for entry in &harvest.committed {
                let Some((token, result)) = self.apply(entry).expect("a leader wrote it") else {
                    continue;
                };
                let response = match result {
                    Ok(()) => Response::Changed { map_version: self.map.version },
                    Err(invalid) => Response::Refused(invalid.into()),
                };
                self.answer(|waiting| waiting.token == token, &response, &mut replies);
            }
        }
        let (now, leads) =
            (turn.now.instant, self.replica.as_ref().is_some_and(Replica::is_leader));
        self.answer(|_| !leads, &Response::Unknown(Doubt::Interrupted), &mut replies);
        self.answer(|it| it.deadline <= now, &Response::Unknown(Doubt::TimedOut), &mut replies);
        replies
    }

    fn apply(&mut self, entry: &LogEntry) -> Result<Option<Applied>, Corrupt> {
        if entry.payload.is_empty() {
            return Ok(None);
        }
        let proposal: Proposal = postcard::from_bytes(&entry.payload)?;
        Ok(Some((proposal.token, self.map.amend(proposal))))
    }

    fn answer(
        &mut self,
        chosen: impl Fn(&Waiting) -> bool,
        response: &Response,
        replies: &mut Vec<(Caller, Response)>,
    ) {
        let answered = self.waiting.iter().filter(|waiting| chosen(waiting));
        replies.extend(answered.map(|waiting| (waiting.caller, response.clone())));
        self.waiting.retain(|waiting| !chosen(waiting));
    }
}

/// A proposal's token, and what came of it.
type Applied = (u64, Result<(), Invalid>);
