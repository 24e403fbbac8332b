//! A consumer and a transactional producer, used as Kafka Streams uses them.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::group::{
    ClientInfo, GroupError, GroupProtocol, GroupRequest, GroupResponse, JoinGroup,
    MemberAssignment, MemberIdentity, StreamPartitionRef, SyncGroup,
};
use kore_model::{
    CommittedOffset, Event, Generation, Name, Offset, Request, Response, StreamInfo,
    StreamPartition,
};
use kore_transactions::{
    ClientKind, StagingTarget, TransactionError, TransactionHost, TransactionOffset,
    unstable_offsets,
};

use super::GROUP;
use super::check::{Offsets, Restore, Told};
use super::host::SimHost;
use super::producer::{Ask, Producer, Result};
use crate::workload::STREAM;

const SESSION_TIMEOUT: Duration = Duration::from_millis(800);
/// The group follows only this many partitions, so that members often swap the same ones.
const INPUTS_MAX: u32 = 3;

#[derive(Clone)]
pub struct Processor {
    host: SimHost,
    input: StreamInfo,
    targets: Vec<StagingTarget>,
    /// Its process ID, if it joins as a thread of Kafka Streams. It may then commit with no offsets.
    process: Option<u128>,
    producer: Producer,
    /// Another producer of the same pool.
    spare: Producer,
    sequences: BTreeMap<StreamPartition, u32>,
    identity: MemberIdentity,
    positions: Offsets,
}

impl Processor {
    pub fn new(
        host: SimHost,
        number: u32,
        is_thread: bool,
        input: StreamInfo,
        targets: Vec<StagingTarget>,
    ) -> Self {
        let id = if is_thread {
            format!("{GROUP}-{number:036x}-1")
        } else {
            format!("processor-{number}")
        };
        let identity =
            MemberIdentity { member: Name::default(), instance: None, generation: Generation(0) };
        Self {
            process: is_thread.then_some(number.into()),
            producer: Producer::new(host.clone(), id),
            spare: Producer::new(host.clone(), format!("spare-{number}")),
            host,
            input,
            targets,
            sequences: BTreeMap::new(),
            identity,
            positions: Offsets::new(),
        }
    }

    /// Runs transactions for ever. After any error it takes a new epoch, and reads its offsets again.
    pub async fn live(mut self) {
        loop {
            match self.work().await {
                Err(
                    TransactionError::Fenced
                    | TransactionError::UnknownId
                    | TransactionError::OutcomeLost,
                ) => self.producer.epoch = None,
                Err(TransactionError::Group(GroupError::UnknownMember)) => {
                    self.identity.member = Name::default();
                }
                _ => {}
            }
            self.host.sleep(10..200).await;
        }
    }

    async fn work(&mut self) -> Result {
        self.producer.send(Ask::Init).await?;
        self.sequences.clear();
        let held = self.join().await?;
        self.restore(&held).await?;
        loop {
            self.call_group(GroupRequest::ClassicHeartbeat(self.identity.clone())).await?;
            if self.host.is_unlucky() && self.host.percent(30) {
                self.be_replaced();
            }
            self.transact().await?;
            self.host.sleep(1..100).await;
        }
    }

    /// Leaves a zombie to run one more transaction, as a process would that was wrongly taken for
    /// dead. Its successor has the same transactional ID, and is a new member.
    fn be_replaced(&mut self) {
        let mut zombie = self.clone();
        self.host.spawn(async move { _ = zombie.transact().await });
        (self.producer, self.spare) = (self.producer.successor(), self.spare.successor());
        self.identity.member = Name::default();
    }

    async fn transact(&mut self) -> Result {
        self.producer.epoch.ok_or(TransactionError::Fenced)?;
        if self.positions.is_empty() {
            // The last assignment may have given nobody anything, so ask for another in time.
            return if self.host.percent(5) { Err(GroupError::Rebalancing.into()) } else { Ok(()) };
        }
        let has_offsets = self.process.is_none() || self.host.percent(50);
        let processed = if has_offsets { self.positions.clone() } else { Offsets::new() };
        let number = self.host.shared().history.begin(processed, self.identity.generation);
        let has_spare = self.host.percent(10) && self.begin_spare().await.is_ok();
        for _ in 0..3 {
            if !self.produce(number).await? {
                return self.send_end(false).await;
            }
            self.host.maybe_pause().await;
        }
        if !has_offsets {
            return self.end(number).await.map(drop);
        } else if self.host.is_unlucky() {
            self.producer.abandon(self.offsets(1));
            return self.send_end(false).await;
        }
        self.producer.send(self.offsets(1)).await?;
        self.host.maybe_pause().await;
        // A consumer may go through a rebalance with its transaction open, and read its offsets again.
        let has_rejoined = self.host.percent(5);
        if has_rejoined {
            let held = self.join().await?;
            self.restore(&held).await?;
        }
        if self.end(number).await? && !has_rejoined {
            self.positions.values_mut().for_each(|it| *it += 1);
        }
        if has_spare {
            _ = self.spare.send(Ask::End { commits: true }).await;
        }
        Ok(())
    }

    /// Has the spare producer send the offsets that are already committed. It commits them after the
    /// next ones.
    async fn begin_spare(&mut self) -> Result {
        for ask in [Ask::Init, Ask::Add(Vec::new()), self.offsets(0)] {
            self.spare.send(ask).await.inspect_err(|_| self.spare.epoch = None)?;
        }
        Ok(())
    }

    /// Returns false if it gave up on the record batch, and so must abort.
    async fn produce(&mut self, number: usize) -> Result<bool> {
        let target = self.host.shared().rng.pick(&self.targets);
        // This many events end a step of publishing.
        let count = match self.host.percent(2) {
            true => kore_model::limits::BATCH_PARTS as u32,
            false => self.host.shared().rng.within(1..=3),
        };
        let events: Vec<Event> =
            self.host.shared().history.produce(number, target.partition, count);
        if !self.producer.is_new {
            self.producer.send(Ask::Add(vec![target.clone()])).await?;
        }
        let sequence = self.sequences.entry(target.partition).or_default();
        let produce = Ask::produce(target, *sequence, number as u64, events);
        if self.host.is_unlucky() {
            // Some clients use its sequence numbers again, and some skip them.
            let skips = self.producer.client == ClientKind::OldSarama || self.host.percent(50);
            *sequence += if skips { count } else { 0 };
            self.producer.abandon(produce);
            return Ok(false);
        }
        *sequence += count;
        self.producer.send(produce).await.and(Ok(true))
    }

    /// The request to commit offsets this far past its positions.
    fn offsets(&self, ahead: u64) -> Ask {
        let offset = |(&partition, offset): (_, &u64)| TransactionOffset {
            partition: input(partition),
            stream_id: self.input.id,
            offset: CommittedOffset::at(Offset(offset + ahead)),
        };
        let positions = self.positions.iter().filter(|(_, it)| *it + ahead > 0);
        Ask::Offsets(GROUP.into(), Some(self.identity.clone()), positions.map(offset).collect())
    }

    /// Returns whether it committed.
    async fn end(&mut self, number: usize) -> Result<bool> {
        if self.host.percent(15) {
            return self.send_end(false).await.and(Ok(false));
        }
        self.host.shared().history.tell(number, Told::Nothing);
        // A producer that tires of waiting for its commit aborts, and either may come first.
        let commits = !(self.host.is_unlucky() && self.host.percent(50));
        if !commits {
            self.producer.abandon(Ask::End { commits: true });
            self.host.sleep(1..300).await;
        }
        let ended = self.send_end(commits).await;
        let told = match ended {
            Ok(()) if commits => Told::Committed,
            Ok(()) => Told::Aborted,
            // Another copy may have committed before the producer was replaced.
            Err(TransactionError::Fenced) if commits && !self.producer.is_unsure => Told::Aborted,
            Err(_) => Told::Nothing,
        };
        self.host.shared().history.tell(number, told);
        ended.and(Ok(commits))
    }

    async fn send_end(&mut self, commits: bool) -> Result {
        self.producer.send(Ask::End { commits }).await?;
        if self.producer.is_new {
            self.sequences.clear();
        }
        Ok(())
    }

    /// Reads the committed offsets, and then the ends of the output, which must cover them.
    async fn restore(&mut self, held: &[StreamPartition]) -> Result {
        // As a broker does for an OffsetFetch with `require_stable`, which real consumers set.
        let asked: Vec<_> = held.iter().map(|&it| (self.input.id, it)).collect();
        if !unstable_offsets(&self.host, &GROUP.into(), &asked).await?.is_empty() {
            return Err(TransactionError::Contended);
        }
        let offsets = fetch_offsets(&self.host).await?;
        self.positions =
            held.iter().map(|it| (*it, offsets.get(it).copied().unwrap_or(0))).collect();
        let mut ends = Vec::new();
        for StagingTarget { stream, partition, .. } in self.targets.clone() {
            match self.host.run(Request::EndOffset { stream, partition }).await {
                Response::Offset(end) => ends.push(end.0),
                other => return Err(other.into()),
            }
        }
        self.host.shared().history.restores.push(Restore {
            generation: self.identity.generation,
            offsets,
            ends,
        });
        Ok(())
    }

    /// Joins the group, and returns its partitions. An assignment has one byte for each.
    async fn join(&mut self) -> Result<Vec<StreamPartition>> {
        let subscription = self.process.map(|it| [&[0; 18][..], &it.to_be_bytes()].concat());
        let join = JoinGroup {
            member: self.identity.member.clone(),
            instance: None,
            client: ClientInfo { id: "it-StreamThread-1-consumer".into(), ..ClientInfo::default() },
            session_timeout: SESSION_TIMEOUT,
            rebalance_timeout: SESSION_TIMEOUT,
            protocol_type: "consumer".into(),
            protocols: vec![GroupProtocol {
                name: "stream".into(),
                metadata: subscription.unwrap_or_default().into(),
            }],
            needs_id: false,
            can_skip_assignment: false,
        };
        let GroupResponse::Joined(joined) = self.call_group(GroupRequest::Join(join)).await? else {
            panic!("a join has one kind of response")
        };
        (self.identity.member, self.identity.generation) = (joined.member, joined.generation);
        let share = |it: &kore_model::group::JoinedMember| MemberAssignment {
            member: it.member.clone(),
            assignment: Default::default(),
            partitions: Vec::new(),
        };
        let mut assignments: Vec<_> = joined.members.iter().map(share).collect();
        for partition in 0..self.input.partitions.min(INPUTS_MAX) {
            // Sometimes nobody gets it.
            if !assignments.is_empty() && !self.host.is_unlucky() {
                let nth = self.host.shared().rng.within(0..assignments.len());
                let it = &mut assignments[nth];
                it.assignment = [&it.assignment[..], &[partition as u8]].concat().into();
                it.partitions.push(input(StreamPartition(partition)));
            }
        }
        let identity = self.identity.clone();
        let sync = SyncGroup { identity, protocol_type: None, protocol: None, assignments };
        let GroupResponse::Synced(synced) = self.call_group(GroupRequest::Sync(sync)).await? else {
            panic!("a sync has one kind of response")
        };
        Ok(synced.assignment.iter().map(|&it| StreamPartition(it.into())).collect())
    }

    async fn call_group(&self, request: GroupRequest) -> Result<GroupResponse> {
        Ok(self.host.call_group(GROUP.into(), request).await?)
    }
}

pub async fn fetch_offsets_until_answered(host: &SimHost) -> Offsets {
    loop {
        if let Ok(offsets) = fetch_offsets(host).await {
            return offsets;
        }
        host.sleep(50..100).await;
    }
}

async fn fetch_offsets(host: &SimHost) -> Result<Offsets> {
    let fetched = host.call_group(GROUP.into(), GroupRequest::FetchOffsets(None)).await?;
    let GroupResponse::Offsets(offsets) = fetched else {
        panic!("a fetch has one kind of response")
    };
    let valid = |(it, offset): (StreamPartitionRef, CommittedOffset)| {
        Some((it.partition, offset.valid_offset()?.0))
    };
    Ok(offsets.into_iter().filter_map(valid).collect())
}

fn input(partition: StreamPartition) -> StreamPartitionRef {
    StreamPartitionRef { stream: STREAM.into(), partition }
}
