//! A host with real partitions and leaders, whose every command commits at once. Two partitions share
//! each state machine.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use kore_commit::{BatchPlan, Message, TxnAction, TxnContext, TxnLeader};
use kore_model::group::{GroupError, GroupRequest, GroupResponse, GroupResult};
use kore_model::transaction::{TransactionBatch, TransactionRequest};
use kore_model::*;
use kore_partition::{
    ApplyOutput, EntryBuilder, LocalRead, RaftGroupCommand, RaftGroupState, ReadTime, RowKey,
    TimeBounds,
};
use kore_transactions::{StagingTarget, Transaction, TransactionHost};

pub const STREAM: StreamId = StreamId(1);
pub const PARTITIONS: u32 = 4;

pub struct Host(Mutex<Rig>);

pub struct Rig {
    pub now: Timestamp,
    pub cluster_id: u64,
    /// How far ahead of the logs' time the host's is.
    pub lead: Duration,
    /// Whether batches that add to a node are refused.
    pub is_full: bool,
    /// Whether another node coordinates the consumer groups.
    pub is_away_from_groups: bool,
    /// Whether the consumer group has had members.
    pub has_had_members: bool,
    /// The term epoch of every partition.
    pub term_epoch: u64,
    /// If set, this much time passes after each unfinished step, and its leader is replaced.
    pub outage: Option<Duration>,
    /// If set, Resolves wait here.
    pub delayed: Option<Vec<(RaftGroupId, TxnAction<()>)>>,
    /// The events of each command that published any.
    pub steps: Vec<Vec<Event>>,
    /// The request that was last about to run.
    next: Option<TransactionRequest>,
    catalog: Catalog,
    groups: Vec<(RaftGroupState, Option<TxnLeader<()>>)>,
    actions: VecDeque<(RaftGroupId, TxnAction<()>)>,
    last_id: u64,
}

impl Host {
    pub fn new() -> Self {
        let mut catalog = Catalog { raft_groups: Some(2), ..Catalog::new(PARTITIONS) };
        let (first, retention) = (PartitionId(0), Retention::default());
        let stream =
            StreamInfo { id: STREAM, first, partitions: PARTITIONS, retention, revision: 0 };
        catalog.streams.insert("out".into(), stream);
        let (layout, ids) = (catalog.layout(), catalog.layout().groups());
        let mut rig = Rig {
            now: Timestamp(1),
            cluster_id: 1,
            lead: Duration::ZERO,
            is_full: false,
            is_away_from_groups: false,
            has_had_members: false,
            term_epoch: 0,
            outage: None,
            delayed: None,
            steps: Vec::new(),
            next: None,
            groups: ids
                .clone()
                .map(|id| (RaftGroupState::new(id, layout, Duration::from_secs(1)), None))
                .collect(),
            catalog,
            actions: VecDeque::new(),
            last_id: 0,
        };
        ids.for_each(|id| rig.elect(id));
        Self(rig.into())
    }

    pub fn rig(&self) -> MutexGuard<'_, Rig> {
        self.0.lock().unwrap()
    }

    pub fn target(&self, partition: u32) -> StagingTarget {
        let is_there =
            |key: &String| self.rig().catalog.partition_of_key(key.as_bytes()).0 == partition;
        let routing_key = (0..).map(|it: u32| it.to_string()).find(is_there).unwrap().into();
        let partition = StreamPartition(partition);
        StagingTarget {
            stream: "out".into(),
            stream_id: self.rig().catalog.streams["out"].id,
            partition,
            routing_key,
        }
    }

    /// Runs a request until it has done its reads, and is about to send its first batch.
    pub fn run_until_write(&self, request: Pin<&mut impl Future>) {
        self.run_until(request, |it| matches!(it, TransactionRequest::Batch(_)));
    }

    /// Runs a request until it is about to take such a step.
    pub fn run_until(
        &self,
        mut request: Pin<&mut impl Future>,
        step: fn(&TransactionRequest) -> bool,
    ) {
        self.rig().next = None;
        while !self.rig().next.as_ref().is_some_and(step) {
            assert!(poll(request.as_mut()).is_pending(), "it took no such step");
        }
    }
}

pub fn run<F: Future>(request: F) -> F::Output {
    let mut request = std::pin::pin!(request);
    loop {
        if let Poll::Ready(output) = poll(request.as_mut()) {
            return output;
        }
    }
}

fn poll<F: Future>(request: Pin<&mut F>) -> Poll<F::Output> {
    request.poll(&mut Context::from_waker(Waker::noop()))
}

impl TransactionHost for Host {
    fn now(&self) -> Timestamp {
        let rig = self.rig();
        rig.now + rig.lead
    }

    fn cluster_id(&self) -> u64 {
        self.rig().cluster_id
    }

    fn new_producer_id(&self) -> i64 {
        self.rig().new_id() as i64
    }

    fn has_dropped(&self, stream: StreamId) -> bool {
        self.rig().catalog.streams.values().any(|it| it.id > stream)
    }

    fn authorize_commit(&self, _: &Transaction) -> Result<(), Invalid> {
        Ok(())
    }

    async fn call(&self, request: TransactionRequest) -> Response {
        self.rig().next = Some(request.clone());
        futures::pending!();
        self.rig().run(request).unwrap_or_else(Response::NotAttempted)
    }

    async fn call_group(&self, _: Name, request: GroupRequest) -> GroupResult {
        if self.rig().is_away_from_groups {
            return Err(NotAttempted::Unavailable { partition: None }.into());
        }
        assert_ne!(request, GroupRequest::Describe, "a producer may lack the right");
        let is_unnamed = matches!(
            request,
            GroupRequest::PrepareOffsets { identity: None, accepts_unnamed: false, .. }
        );
        if is_unnamed && self.rig().has_had_members {
            return Err(GroupError::UnknownMember);
        }
        Ok(GroupResponse::Done)
    }
}

impl Rig {
    /// Lets time pass, and deletes the rows that expire.
    pub fn pass(&mut self, span: Duration) {
        self.now = self.now + span;
        for nth in 0..self.groups.len() {
            self.apply(self.groups[nth].0.id(), EntryBuilder::new(&RaftGroupCommand::Sweep));
        }
    }

    pub fn bytes(&self) -> usize {
        self.groups.iter().map(|(it, _)| it.bytes() - it.request_id_bytes()).sum()
    }

    /// Exchanges the streams that this node knows of.
    pub fn swap_streams(&mut self, with: &mut Catalog) {
        std::mem::swap(&mut self.catalog.streams, &mut with.streams);
    }

    /// Drops the stream, and makes another with its name.
    pub fn make_stream_again(&mut self) {
        let id = &mut self.catalog.streams.get_mut("out").unwrap().id;
        let old = Collection::Stream(std::mem::replace(id, StreamId(id.0 + 1)));
        for nth in 0..self.groups.len() {
            self.apply(self.groups[nth].0.id(), EntryBuilder::new(&RaftGroupCommand::Drop(old)));
        }
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn run(&mut self, request: TransactionRequest) -> Result<Response, NotAttempted> {
        let home = self.catalog.route_transaction(&request)?;
        let group = self.catalog.layout().group_of(home);
        match request {
            TransactionRequest::Batch(batch) => {
                let id = Some(GeneratedId::new(self.now, home, self.new_id()));
                self.commit(BatchPlan::of_transaction(
                    &self.catalog,
                    &TransactionBatch { id, ..batch },
                )?)
            }
            TransactionRequest::Get(key) => {
                let (state, key) = (
                    &self.groups[group.0 as usize].0,
                    RowKey { table: key.table.id(), bytes: key.stored() },
                );
                match state.get(&key, state.position(), ReadTime::default()) {
                    LocalRead::Found(row) => Ok(Response::Row(row)),
                    LocalRead::Dropped(_) => Err(NotAttempted::Contended),
                    other => panic!("{other:?}"),
                }
            }
            _ => Ok(Response::Offset(Offset(self.term_epoch))),
        }
    }

    fn commit(&mut self, plan: BatchPlan) -> Result<Response, NotAttempted> {
        if self.is_full && plan.adds_to().next().is_some() {
            return Err(NotAttempted::DiskFull);
        }
        if plan.first_dropped(&self.groups[plan.home().0 as usize].0).is_some() {
            return Err(NotAttempted::Contended);
        }
        let now = self.now;
        self.act(plan.home(), |leader, cx| leader.submit((), plan, now, Instant(1), cx));
        Ok(self.settle().unwrap_or(Response::Unknown(UnknownOutcome::Interrupted)))
    }

    /// Delivers the delayed Resolves, and returns how many batches were then reported as torn.
    pub fn end_delay(&mut self) -> usize {
        self.actions.extend(self.delayed.take().unwrap());
        self.settle();
        self.groups.iter().map(|(it, _)| it.stats().torn_batches).sum()
    }

    /// Carries out every action, and returns the last reply.
    fn settle(&mut self) -> Option<Response> {
        let mut reply = None;
        while let Some((from, action)) = self.actions.pop_front() {
            match action {
                TxnAction::Propose(command) => {
                    let mut entry = EntryBuilder::empty(0);
                    entry.commands().extend(command);
                    self.apply(from, entry);
                }
                TxnAction::Send { message: Message::Resolve { .. }, .. }
                    if self.delayed.is_some() =>
                {
                    self.delayed.as_mut().unwrap().push((from, action))
                }
                TxnAction::Send { to, message } => {
                    self.act(to, |leader, cx| leader.receive(from, &message.letter(), cx).unwrap())
                }
                TxnAction::Reply { response, .. } => reply = Some(response),
                other => panic!("{other:?}"),
            }
        }
        reply
    }

    fn apply(&mut self, at: RaftGroupId, entry: EntryBuilder) {
        let entry = entry.finish(TimeBounds { earliest: self.now, latest: self.now });
        let (state, mut outputs, mut events) =
            (&mut self.groups[at.0 as usize].0, Vec::new(), Vec::new());
        state.apply(state.term(), &entry.into(), |output, _| outputs.push(output)).unwrap();
        for output in outputs {
            match (output, self.outage) {
                (ApplyOutput::Published { event, .. }, _) => events.push(event),
                (ApplyOutput::Unfinished(_), Some(span)) => {
                    self.pass(span);
                    self.elect(at);
                }
                (output, _) => self.act(at, |leader, cx| leader.observe(output, cx)),
            }
        }
        self.steps.extend(Some(events).filter(|it| !it.is_empty()));
    }

    fn elect(&mut self, at: RaftGroupId) {
        self.actions.retain(|(from, _)| *from != at);
        let (state, leader) = &mut self.groups[at.0 as usize];
        state.apply_empty(Term(state.term().0 + 1));
        *leader = None;
        for nth in 0..self.groups.len() {
            self.act(self.groups[nth].0.id(), |leader, cx| {
                leader.on_leader_changes(&[at].into(), cx)
            });
        }
    }

    fn act(&mut self, at: RaftGroupId, act: impl FnOnce(&mut TxnLeader<()>, &mut TxnContext<()>)) {
        let ((state, leader), mut actions) = (&mut self.groups[at.0 as usize], Vec::new());
        let cx = &mut TxnContext { now: Instant(0), state, host: &mut actions };
        act(leader.get_or_insert_with(|| TxnLeader::new(state.term(), cx)), cx);
        self.actions.extend(actions.into_iter().map(|action| (at, action)));
    }
}
