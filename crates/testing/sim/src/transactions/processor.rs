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
    ProducerEpoch, SequencedEvents, StagingTarget, TransactionCoordinator, TransactionError,
    TransactionHost, TransactionOffset, unstable_offsets,
};

use super::GROUP;
use super::check::{Offsets, Restore, Told};
use super::host::SimHost;
use crate::workload::STREAM;

const SESSION_TIMEOUT: Duration = Duration::from_millis(800);
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(4);
/// The group follows only this many partitions, so that members often swap the same ones.
const INPUTS_MAX: u32 = 3;

type Result<T = ()> = std::result::Result<T, TransactionError>;

#[derive(Clone)]
pub struct Processor {
    host: SimHost,
    transactional_id: String,
    input: StreamInfo,
    targets: Vec<StagingTarget>,
    /// Whether it takes a new epoch for each transaction, and adds partitions as it produces.
    is_new: bool,
    producer: Option<ProducerEpoch>,
    sequences: BTreeMap<StreamPartition, u32>,
    identity: MemberIdentity,
    positions: Offsets,
}

impl Processor {
    pub fn new(host: SimHost, number: u32, input: StreamInfo, targets: Vec<StagingTarget>) -> Self {
        let identity =
            MemberIdentity { member: Name::default(), instance: None, generation: Generation(0) };
        Self {
            is_new: host.percent(50),
            host,
            transactional_id: format!("processor-{number}"),
            input,
            targets,
            producer: None,
            sequences: BTreeMap::new(),
            identity,
            positions: Offsets::new(),
        }
    }

    /// Runs transactions for ever. After any error it takes a new epoch, and reads its offsets again.
    pub async fn live(mut self) {
        loop {
            match self.work().await {
                Err(TransactionError::Fenced | TransactionError::UnknownId) => self.producer = None,
                Err(TransactionError::Group(GroupError::UnknownMember)) => {
                    self.identity.member = Name::default();
                }
                _ => {}
            }
            self.host.sleep(10..200).await;
        }
    }

    async fn work(&mut self) -> Result {
        let init = self.coordinator().init(self.producer, TRANSACTION_TIMEOUT).await?;
        (self.producer, self.sequences) = (Some(init), BTreeMap::new());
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
        (self.producer, self.identity.member) = (None, Name::default());
    }

    async fn transact(&mut self) -> Result {
        let producer = self.producer.ok_or(TransactionError::Fenced)?;
        if self.positions.is_empty() {
            // The last assignment may have given nobody anything, so ask for another in time.
            return if self.host.percent(5) { Err(GroupError::Rebalancing.into()) } else { Ok(()) };
        }
        let number = self.host.shared().history.begin(self.positions.clone());
        for _ in 0..3 {
            self.produce(producer, number).await?;
            self.maybe_pause().await;
        }
        self.send_offsets(producer).await?;
        self.maybe_pause().await;
        // A consumer may go through a rebalance with its transaction open, and read its offsets again.
        let has_rejoined = self.host.percent(5);
        if has_rejoined {
            let held = self.join().await?;
            self.restore(&held).await?;
        }
        if self.end(producer, number).await? && !has_rejoined {
            self.positions.values_mut().for_each(|it| *it += 1);
        }
        Ok(())
    }

    async fn produce(&mut self, producer: ProducerEpoch, number: usize) -> Result {
        let target = self.host.shared().rng.pick(&self.targets);
        // This many events end a step of publishing.
        let count = match self.host.percent(2) {
            true => kore_model::limits::BATCH_PARTS as u32,
            false => self.host.shared().rng.within(1..=3),
        };
        let events: Vec<Event> =
            self.host.shared().history.produce(number, target.partition, count);
        let sequence = self.sequences.entry(target.partition).or_default();
        let events = SequencedEvents { first_sequence: *sequence, digest: number as u64, events };
        *sequence += count;
        if !self.is_new {
            let (coordinator, targets) = (self.coordinator(), [target.clone()]);
            self.retry(|| coordinator.add_partitions(producer, &targets)).await.1?;
        }
        let copy = (target.clone(), events.clone());
        self.maybe_repeat_late(async move |late| _ = late.stage(producer, &copy.0, &copy.1).await);
        self.retry(|| self.stage(producer, &target, &events)).await.1
    }

    async fn send_offsets(&self, producer: ProducerEpoch) -> Result {
        // In the old protocol a late copy would join the next transaction, as it does in Kafka.
        if self.is_new {
            self.maybe_repeat_late(async move |late| _ = late.add_offsets(producer).await);
        }
        self.retry(|| self.add_offsets(producer)).await.1
    }

    async fn add_offsets(&self, producer: ProducerEpoch) -> Result {
        let offset = |(&partition, offset): (_, &u64)| TransactionOffset {
            partition: input(partition),
            stream_id: self.input.id,
            offset: CommittedOffset::at(Offset(offset + 1)),
        };
        let (offsets, identity) =
            (Vec::from_iter(self.positions.iter().map(offset)), Some(self.identity.clone()));
        self.coordinator()
            .add_offsets(producer, self.is_new, GROUP.into(), identity, &offsets)
            .await
    }

    /// Sometimes has a copy of a request arrive later, and returns whether it did.
    fn maybe_repeat_late<F: Future<Output = ()> + Send>(
        &self,
        send: impl FnOnce(Self) -> F + Send + 'static,
    ) -> bool {
        let is_repeated = self.host.is_unlucky();
        if is_repeated {
            let late = self.clone();
            self.host.spawn(async move {
                late.host.sleep(1..300).await;
                send(late).await;
            });
        }
        is_repeated
    }

    /// Does what a broker does for a Produce request.
    async fn stage(
        &self,
        producer: ProducerEpoch,
        to: &StagingTarget,
        events: &SequencedEvents,
    ) -> Result {
        let open = match self.is_new {
            true => self.coordinator().add_partitions(producer, std::slice::from_ref(to)).await?,
            false => self.coordinator().open_transaction(producer).await?,
        };
        self.maybe_pause().await;
        open.stage(&self.host, to, events.clone(), |_, _| Ok(())).await.map(drop)
    }

    /// Returns whether it committed.
    async fn end(&mut self, producer: ProducerEpoch, number: usize) -> Result<bool> {
        let (commits, bumps) = (self.host.percent(85), self.is_new);
        self.host
            .shared()
            .history
            .tell(number, if commits { Told::Nothing } else { Told::Aborted });
        // In the old protocol a late copy would end the next transaction, as it does in Kafka.
        let copy =
            async move |late: Self| _ = late.coordinator().end(producer, commits, bumps).await;
        if bumps && self.maybe_repeat_late(copy) {
            self.host.shared().history.note_copy(number);
            // A producer that tires of waiting for its commit aborts, and either may come first.
            if commits && self.host.percent(50) {
                self.host.sleep(1..300).await;
                self.producer = Some(self.coordinator().end(producer, false, bumps).await?);
                self.host.shared().history.tell(number, Told::Aborted);
                self.sequences.clear();
                return Ok(false);
            }
        }
        let coordinator = self.coordinator();
        let (tries, ended) = self.retry(|| coordinator.end(producer, commits, bumps)).await;
        match ended {
            Ok(_) if commits => self.host.shared().history.tell(number, Told::Committed),
            // An earlier try may have committed before the producer was replaced.
            Err(TransactionError::Fenced) if tries == 1 => {
                self.host.shared().history.refuse(number)
            }
            _ => {}
        }
        self.producer = Some(ended?);
        if bumps {
            self.sequences.clear();
        }
        Ok(commits)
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
        self.host.shared().history.restores.push(Restore { offsets, ends });
        Ok(())
    }

    /// Joins the group, and returns its partitions. An assignment has one byte for each.
    async fn join(&mut self) -> Result<Vec<StreamPartition>> {
        let join = JoinGroup {
            member: self.identity.member.clone(),
            instance: None,
            client: ClientInfo::default(),
            session_timeout: SESSION_TIMEOUT,
            rebalance_timeout: SESSION_TIMEOUT,
            protocol_type: "consumer".into(),
            protocols: vec![GroupProtocol { name: "shuffle".into(), metadata: Default::default() }],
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

    /// Repeats a request whose outcome is unknown a few times. Returns how often it was sent.
    async fn retry<T, F: Future<Output = Result<T>>>(
        &self,
        send: impl Fn() -> F,
    ) -> (u32, Result<T>) {
        for tries in 1..5 {
            match send().await {
                Err(TransactionError::Unavailable(_)) => {}
                result => return (tries, result),
            }
            self.host.sleep(1..100).await;
        }
        (5, send().await)
    }

    /// The pause may be longer than the session, or than the transaction's timeout.
    async fn maybe_pause(&self) {
        if self.host.is_unlucky() && self.host.percent(50) {
            self.host.sleep(if self.host.percent(80) { 1..2500 } else { 2500..5000 }).await;
        }
    }

    async fn call_group(&self, request: GroupRequest) -> Result<GroupResponse> {
        Ok(self.host.call_group(GROUP.into(), request).await?)
    }

    fn coordinator(&self) -> TransactionCoordinator<'_, SimHost> {
        TransactionCoordinator::new(&self.host, &self.transactional_id).expect("it is short")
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
