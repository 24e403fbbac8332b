//! Checks that consumer groups keep their committed offsets, fence their old members and process
//! each event once.
//!
//! It relies on a rule that the members keep: they only ever move a committed offset forward from
//! what they read. So the order of two offset commits follows from their offsets.

use std::collections::BTreeMap;
use std::ops::Range;

use kore_groups::GroupCaller;
use kore_model::group::{GroupError, GroupRequest, GroupResponse, GroupResult, MemberIdentity};
use kore_model::{AbortReason, Generation, Name, Offset, StreamPartition};

use super::{History, Judgement, OperationId, require};
use crate::{Time, transactions};

/// All that passed between members and coordinators.
#[derive(Default)]
pub struct GroupHistory {
    exchanges: Vec<Exchange>,
    /// The events whose effects each batch has.
    consumed: Vec<(OperationId, StreamPartition, Range<u64>)>,
}

struct Exchange {
    group: Name,
    request: GroupRequest,
    arrived: Time,
    reply: Option<(Time, GroupResult)>,
}

/// What happened to one group's committed offset in one partition.
#[derive(Default)]
struct OffsetHistory<'a> {
    grants: Vec<Grant<'a>>,
    moves: Vec<OffsetMove>,
    reads: Vec<Read>,
    consumed: Vec<Range<u64>>,
    /// Whether an owner may commit in an earlier generation of its own, as KIP-848's members may.
    keeps_old_epochs: bool,
    /// The Kafka members whose commits were acknowledged, and when each commit arrived.
    committers: Vec<(&'a MemberIdentity, Time)>,
}

#[derive(Debug)]
struct Grant<'a> {
    /// A static member goes by its instance.
    owner: &'a Name,
    generation: Generation,
    told: Time,
}

/// An offset commit that may have taken effect.
#[derive(Debug)]
struct OffsetMove {
    generation: Generation,
    to: Offset,
    began: Time,
    acknowledged: Option<Time>,
}

#[derive(Debug)]
struct Read {
    found: Offset,
    during: Range<Time>,
}

type OffsetHistories<'a> = BTreeMap<(&'a Name, StreamPartition), OffsetHistory<'a>>;

impl GroupHistory {
    pub fn begin(&mut self, group: Name, request: GroupRequest) -> GroupCaller {
        self.exchanges.push(Exchange { group, request, arrived: Time::MAX, reply: None });
        GroupCaller(self.exchanges.len() as u64 - 1)
    }

    pub fn arrived(&mut self, caller: GroupCaller, at: Time) {
        self.exchanges[caller.0 as usize].arrived = at;
    }

    pub fn replied(&mut self, caller: GroupCaller, at: Time, reply: GroupResult) {
        self.exchanges[caller.0 as usize].reply = Some((at, reply));
    }

    pub fn reply(&self, caller: GroupCaller) -> Option<&GroupResult> {
        self.exchanges[caller.0 as usize].reply.as_ref().map(|(_, reply)| reply)
    }

    pub fn consumed(&mut self, by: OperationId, partition: StreamPartition, offsets: Range<u64>) {
        self.consumed.push((by, partition, offsets));
    }
}

pub fn check(history: &History) -> Judgement {
    let mut histories = OffsetHistories::new();
    // Those groups' offsets are committed by transactions, which have a check of their own.
    let exchanges =
        history.groups.exchanges.iter().filter(|it| !it.group.starts_with(transactions::GROUP));
    exchanges.for_each(|exchange| exchange.record_in(&mut histories));
    record_batches(history, &mut histories);
    for ((group, partition), offset_history) in histories {
        offset_history
            .check()
            .map_err(|why| super::Violation(format!("{group} in {partition}: {why}")))?;
    }
    Ok(())
}

impl Exchange {
    fn record_in<'a>(&'a self, histories: &mut OffsetHistories<'a>) {
        let (told, reply) = self
            .reply
            .as_ref()
            .map_or((Time::MAX, &Err(GroupError::UnknownOutcome)), |it| (it.0, &it.1));
        let mut add = |partition, to: &dyn Fn(&mut OffsetHistory<'a>)| {
            to(histories.entry((&self.group, partition)).or_default())
        };
        match (&self.request, reply) {
            (GroupRequest::Heartbeat(beat), Ok(GroupResponse::Assigned(assignment))) => {
                for (&partition, &generation) in &assignment.partitions {
                    add(partition, &|it| {
                        it.grants.push(Grant { owner: &beat.member, generation, told })
                    });
                }
            }
            (GroupRequest::IncrementalHeartbeat(beat), Ok(GroupResponse::Reconciled(result))) => {
                for &(_, partition) in result.assignment.iter().flatten() {
                    add(partition, &|it| {
                        it.keeps_old_epochs = true;
                        it.grants.push(Grant {
                            owner: &beat.member,
                            generation: result.epoch,
                            told,
                        })
                    });
                }
            }
            // The members write a partition as one byte.
            (GroupRequest::Sync(sync), Ok(GroupResponse::Synced(synced))) => {
                let (owner, generation) = (
                    sync.identity.instance.as_ref().unwrap_or(&sync.identity.member),
                    sync.identity.generation,
                );
                for &partition in &synced.assignment {
                    add(StreamPartition(partition.into()), &|it| {
                        it.grants.push(Grant { owner, generation, told })
                    });
                }
            }
            (
                GroupRequest::CommitOffsets { identity: Some(by), offsets, .. },
                Ok(_) | Err(GroupError::UnknownOutcome),
            ) => {
                let (generation, began, acknowledged) =
                    (by.generation, self.arrived, reply.is_ok().then_some(told));
                let refused = match reply {
                    Ok(GroupResponse::CommittedExcept(refused, _)) => &refused[..],
                    _ => &[],
                };
                for (stream_partition, committed) in
                    offsets.iter().filter(|it| !refused.contains(&it.0))
                {
                    add(stream_partition.partition, &|it| {
                        it.committers.extend(acknowledged.map(|_| (by, began)));
                        it.moves.push(OffsetMove {
                            generation,
                            to: committed.offset,
                            began,
                            acknowledged,
                        })
                    });
                }
            }
            (
                GroupRequest::FetchOffsets(Some(stream_partitions)),
                Ok(GroupResponse::Offsets(committed)),
            ) => {
                for stream_partition in stream_partitions {
                    let found = committed
                        .iter()
                        .find(|it| it.0 == *stream_partition)
                        .map_or(Offset(0), |it| it.1.offset);
                    add(stream_partition.partition, &|it| {
                        it.reads.push(Read { found, during: self.arrived..told })
                    });
                }
            }
            _ => {}
        }
    }
}

/// Each has an event, so by now it is known whether it committed.
fn record_batches<'a>(history: &'a History, histories: &mut OffsetHistories<'a>) {
    for (id, operation) in history.each() {
        let Some(progress) = operation.batch().and_then(|it| it.offset_commits.first()) else {
            continue;
        };
        let (group, began) = (&progress.group, operation.began().unwrap_or_default());
        if let acknowledged @ Some(_) = operation.committed_by() {
            for advance in &progress.partitions {
                let moved = OffsetMove {
                    generation: advance.generation,
                    to: advance.offset,
                    began,
                    acknowledged,
                };
                histories.entry((group, advance.partition)).or_default().moves.push(moved);
            }
            for (_, partition, offsets) in history.groups.consumed.iter().filter(|it| it.0 == id) {
                histories.entry((group, *partition)).or_default().consumed.push(offsets.clone());
            }
        } else if let Some((at, Err(AbortReason::OffsetMoved { index, found }))) =
            operation.final_outcome
        {
            let offset_history =
                histories.entry((group, progress.partitions[index as usize].partition));
            offset_history.or_default().reads.push(Read { found, during: began..at });
        }
    }
}

impl OffsetHistory<'_> {
    fn check(mut self) -> Judgement {
        self.grants.sort_by_key(|grant| (grant.generation, grant.told));
        self.grants.dedup_by_key(|grant| (grant.generation, grant.owner));
        let shared = self.grants.windows(2).find(|pair| pair[0].generation == pair[1].generation);
        require!(shared.is_none(), "two held it in one generation: {shared:?}");
        if self.keeps_old_epochs {
            for &(by, began) in &self.committers {
                let owner = self.grants.iter().find(|it| {
                    *it.owner != by.member && it.generation >= by.generation && it.told < began
                });
                require!(owner.is_none(), "{by:?} committed it after {owner:?}");
            }
            self.grants.dedup_by_key(|grant| grant.owner);
        }
        self.reads.iter().try_for_each(|read| self.check_read(read))?;
        for moved in self.moves.iter().filter(|moved| moved.acknowledged.is_some()) {
            let new_owner = self
                .grants
                .iter()
                .find(|it| it.generation > moved.generation && it.told < moved.began);
            require!(new_owner.is_none(), "a replaced member made {moved:?} after {new_owner:?}");
        }
        self.consumed.sort_by_key(|offsets| offsets.start);
        let mut next = 0;
        for offsets in &self.consumed {
            require!(offsets.start >= next, "the event at {} took effect twice", offsets.start);
            require!(offsets.start <= next, "the event at {next} was skipped");
            next = offsets.end;
        }
        let beyond = self.moves.iter().find(|moved| next > 0 && moved.to.0 > next);
        require!(beyond.is_none(), "the event at {next} was skipped by {beyond:?}");
        Ok(())
    }

    fn check_read(&self, read: &Read) -> Judgement {
        let Read { found, during } = read;
        let is_source = |moved: &OffsetMove| moved.to == *found && moved.began < during.end;
        require!(
            *found == Offset(0) || self.moves.iter().any(is_source),
            "nobody committed {read:?}"
        );
        let earlier =
            self.reads.iter().find(|it| it.during.end < during.start && it.found > *found);
        require!(earlier.is_none(), "it went back from {earlier:?} to {read:?}");
        let told = self.grants.iter().filter(|grant| grant.told < during.start);
        let latest = told.map(|grant| grant.generation).max().unwrap_or_default();
        for moved in self.moves.iter().filter(|moved| moved.to > *found) {
            let Some(acknowledged) = moved.acknowledged else { continue };
            require!(acknowledged > during.start, "{moved:?} was lost before {read:?}");
            require!(moved.generation >= latest, "a replaced member made {moved:?} after {read:?}");
        }
        Ok(())
    }
}
