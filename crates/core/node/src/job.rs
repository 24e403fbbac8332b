//! A client's request, in the form that a worker takes.

use kore_commit::BatchPlan;
use kore_control::{ClusterMap, GroupId, MetadataProposal};
use kore_model::forgetting::ForgetOrder;
use kore_model::transaction::{TransactionRequest, TransactionTable};
use kore_model::{
    Batch, Catalog, CutRequest, EventLogId, Invalid, Layout, NotAttempted, PartitionId,
    RaftGroupId, Request, RequestId, Scan, ScanView, TableId, limits,
};
use kore_partition::{RequestIdPart, RowKey};

use crate::snapshot_job::SnapshotJob;

/// A connection with this many unanswered calls has a backlog of its own making.
const BULK_DEPTH: usize = 100;

/// A request that has been validated, with its names resolved and its Raft group chosen.
#[derive(Debug)]
pub struct Job {
    pub(crate) group: GroupId,
    /// The partition by which its client routed it to that group.
    pub(crate) partition: PartitionId,
    pub(crate) body: JobBody,
    /// Whether a consumer-group coordinator sent it. Only metrics read this, when the job first
    /// reaches a worker.
    pub(crate) is_from_coordinator: bool,
    /// Whether it is part of a bulk load: its client sent it behind many calls that are still unanswered.
    pub(crate) is_bulk: bool,
}

/// What a [`Job`] asks for, by which metrics tell requests apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    Batch,
    Get,
    EndOffset,
    Admin,
    /// A consumer-group coordinator loads or stores its groups.
    Coordinator,
    /// A client that confirms a get asks for a replica's term.
    Term,
    Inspect,
    Scan,
}

/// The request inside a [`Job`].
#[derive(Debug)]
pub(crate) enum JobBody {
    Batch(Box<BatchPlan>),
    Read(ReadQuery),
    /// A get that its client will confirm.
    UnconfirmedRead(ReadQuery),
    /// A page of a snapshot that the leader lacks. Any replica that holds the snapshot answers it.
    FollowerPage(TableId, Box<Scan>),
    /// Asks for the replica's term. A follower answers it too.
    Term,
    AlterCluster(MetadataProposal),
    /// A step of a backup. Any replica answers it.
    Cut(CutRequest),
    /// A step of a table snapshot.
    Snapshot(Box<SnapshotJob>),
}

/// What a read looks up.
#[derive(Debug)]
pub(crate) enum ReadQuery {
    Row(RowKey),
    EndOffset(EventLogId),
    /// The end of the events that have been published. It does not wait for undecided batches.
    PublishedEnd(EventLogId),
    /// The offset before which events have been deleted on request.
    StartOffset(EventLogId),
    Outcome(RequestIdPart),
    /// The epoch of the Raft term.
    TermEpoch,
    Scan(TableId, Box<Scan>),
}

impl JobBody {
    fn of_transaction(catalog: &Catalog, step: &TransactionRequest) -> Result<Self, Invalid> {
        Ok(Self::Read(match step {
            TransactionRequest::Batch(batch) => {
                return BatchPlan::of_transaction(catalog, batch).map(|it| Self::Batch(it.into()));
            }
            TransactionRequest::Get(key) => {
                key.check()?;
                ReadQuery::Row(RowKey { table: key.table.id(), bytes: key.stored() })
            }
            TransactionRequest::TermEpoch(_) => ReadQuery::TermEpoch,
            &TransactionRequest::List { partition, ref cursor } => {
                let scan = Scan { partition, cursor: cursor.clone(), ..Scan::new("").live() };
                limits::check_scan(&scan)?;
                ReadQuery::Scan(TransactionTable::Ids.id(), scan.into())
            }
        }))
    }

    /// Roughly the memory that the job takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Batch(plan) => plan.bytes(),
                Self::Read(ReadQuery::Row(key)) | Self::UnconfirmedRead(ReadQuery::Row(key)) => {
                    key.bytes.len()
                }
                Self::Read(ReadQuery::Scan(_, scan)) | Self::FollowerPage(_, scan) => {
                    let keys = [&scan.prefix, &scan.cursor, &scan.from].into_iter().chain(&scan.to);
                    keys.map(|it| it.len()).sum::<usize>() + scan.query.bytes()
                }
                Self::Snapshot(job) => job.bytes(),
                Self::Read(_)
                | Self::UnconfirmedRead(_)
                | Self::Term
                | Self::AlterCluster(_)
                | Self::Cut(_) => 0,
            }
    }
}

impl Job {
    /// Validates the request and resolves its names. It needs no worker, so that this cost falls
    /// on the thread that read the request.
    pub fn new(map: &ClusterMap, request: &Request) -> Result<Self, Invalid> {
        let catalog = &map.catalog;
        let (partition, body) = match request {
            Request::Batch(batch) => {
                ForgetOrder::of(request)?;
                let plan = Box::new(BatchPlan::new(catalog, batch)?);
                (plan.home_partition(), JobBody::Batch(plan))
            }
            Request::Get(key) => {
                limits::check_key(key)?;
                let bytes = key.qualified().unwrap_or_else(|| key.bytes.clone());
                let row = RowKey { table: catalog.table(&key.table)?, bytes };
                (catalog.partition_of_row(key), JobBody::Read(ReadQuery::Row(row)))
            }
            Request::EndOffset { stream, partition } => {
                let log = catalog.event_log(catalog.stream(stream)?, *partition)?;
                (log.partition, JobBody::Read(ReadQuery::EndOffset(log)))
            }
            Request::Inspect(id) => {
                limits::check_inspected_id(id)?;
                let query = ReadQuery::Outcome(RequestIdPart::cancellation(catalog, id));
                (catalog.route(request)?, JobBody::Read(query))
            }
            Request::Cancel(id) => {
                let plan = Box::new(BatchPlan::cancel(catalog, id)?);
                (plan.home_partition(), JobBody::Batch(plan))
            }
            Request::Scan(scan) => {
                limits::check_scan(scan)?;
                let query = ReadQuery::Scan(catalog.table(&scan.table)?, scan.clone());
                (catalog.route(request)?, JobBody::Read(query))
            }
            Request::Transaction(step) => {
                (catalog.route(request)?, JobBody::of_transaction(catalog, &step.request)?)
            }
            Request::Snapshot(step) => {
                (catalog.route(request)?, JobBody::Snapshot(SnapshotJob::new(map, step).into()))
            }
        };
        Ok(Self::for_partition(map.layout(), partition, body))
    }

    /// Fetches the outcome that is known to be stored under `id`, for a batch that cannot run any
    /// more. A deposed leader may lack that outcome, so its absence is only worth a retry. `given` is
    /// the ID by which the caller routed the batch, before it was made private.
    pub fn replay(
        map: &ClusterMap,
        batch: &Batch,
        id: &RequestId,
        given: &RequestId,
    ) -> Result<Self, Invalid> {
        let partition = Some(map.catalog.partition_of_id(id)?);
        let absent = NotAttempted::Unavailable { partition };
        let sent_to = map.catalog.partition_of_id(given)?;
        let plan = BatchPlan::unresolved(&map.catalog, batch, id, sent_to, absent)?;
        Ok(Self::for_partition(map.layout(), plan.home_partition(), JobBody::Batch(plan.into())))
    }

    /// Has the leader of `partition` coordinate a batch in place of its home's, if the batch suits
    /// that. Any other job stays as it is.
    pub fn coordinated_by(mut self, partition: Option<PartitionId>, layout: Layout) -> Self {
        let partition = partition.filter(|it| it.0 < layout.partition_count());
        if let (JobBody::Batch(plan), Some(partition)) = (&self.body, partition) {
            let group = layout.group_of(partition);
            if group == plan.home() || plan.can_be_coordinated_by(group) {
                (self.group, self.partition) = (group.into(), partition);
            }
        }
        self
    }

    /// Makes a consumer-group coordinator's batch. No other batch may name the groups' tables.
    pub fn for_group_coordinator(
        group: RaftGroupId,
        partition: PartitionId,
        batch: &Batch,
    ) -> Self {
        let body = JobBody::Batch(BatchPlan::of_groups(group, partition, batch).into());
        Self { group: group.into(), partition, body, is_from_coordinator: true, is_bulk: false }
    }

    /// Reads a page of the rows of consumer groups, which no client may name.
    pub fn scan_of_groups(layout: Layout, group: RaftGroupId, mut scan: Scan) -> Self {
        // These rows are not placed by their keys, so a key may have any rank of the largest Raft group.
        let largest = layout.groups().max_by_key(|&it| layout.partitions_of(it).count());
        scan.partition = largest.unwrap_or(group).first_partition();
        let (partition, table) = (group.first_partition(), kore_model::GroupTable::Groups.id());
        Self::for_partition(layout, partition, JobBody::Read(ReadQuery::Scan(table, scan.into())))
    }

    /// If `is_wanted` and the job is a get, the leader skips ReadIndex, and the client confirms the
    /// leadership itself. See `journal/one-round-trip-reads.md`.
    pub fn unconfirmed(self, is_wanted: bool) -> Self {
        let body = match self.body {
            JobBody::Read(query @ ReadQuery::Row(..)) if is_wanted => {
                JobBody::UnconfirmedRead(query)
            }
            other => other,
        };
        Self { body, ..self }
    }

    /// If `is_wanted` and the job is a page of a snapshot, any replica that holds that serves it.
    pub fn at_any_replica(mut self, is_wanted: bool) -> Self {
        self.body = match self.body {
            JobBody::Read(ReadQuery::Scan(table, scan))
                if is_wanted && matches!(scan.view, ScanView::Snapshot(_)) =>
            {
                JobBody::FollowerPage(table, scan)
            }
            other => other,
        };
        self
    }

    /// Notes how many calls on the job's connection were unanswered when it came.
    pub fn behind(mut self, unanswered: usize) -> Self {
        self.is_bulk = unanswered >= BULK_DEPTH;
        self
    }

    /// Asks the leader how far a replica must have come to serve readers. The read is linearizable,
    /// and fails if the stream with this ID has been dropped.
    pub fn published_end(layout: Layout, log: EventLogId) -> Self {
        Self::for_partition(layout, log.partition, JobBody::Read(ReadQuery::PublishedEnd(log)))
    }

    /// Asks the leader, linearizably, before which offset events have been deleted on request.
    pub fn start_offset(layout: Layout, log: EventLogId) -> Self {
        Self::for_partition(layout, log.partition, JobBody::Read(ReadQuery::StartOffset(log)))
    }

    /// Asks for the term of this node's replica.
    pub fn term(map: &ClusterMap, partition: PartitionId) -> Result<Self, Invalid> {
        Self::for_replica(map, partition, JobBody::Term)
    }

    /// Asks this node's replica for one step of a backup.
    pub fn cut(map: &ClusterMap, group: RaftGroupId, step: CutRequest) -> Result<Self, Invalid> {
        Self::for_replica(map, group.first_partition(), JobBody::Cut(step))
    }

    fn for_replica(
        map: &ClusterMap,
        partition: PartitionId,
        body: JobBody,
    ) -> Result<Self, Invalid> {
        if partition.0 >= map.settings.partitions {
            return Err(Invalid::Malformed(format!("there is no partition {}", partition.0)));
        }
        Ok(Self::for_partition(map.layout(), partition, body))
    }

    pub(crate) fn for_partition(layout: Layout, partition: PartitionId, body: JobBody) -> Self {
        let group = layout.group_of(partition).into();
        Self { group, partition, body, is_from_coordinator: false, is_bulk: false }
    }

    /// Proposes a change of cluster metadata to the control group.
    pub fn alter_cluster(proposal: MetadataProposal) -> Self {
        Self {
            group: GroupId::Control,
            partition: PartitionId::default(),
            body: JobBody::AlterCluster(proposal),
            is_from_coordinator: false,
            is_bulk: false,
        }
    }

    pub fn kind(&self) -> JobKind {
        match self.body {
            JobBody::Batch(_) if self.is_from_coordinator => JobKind::Coordinator,
            JobBody::Batch(_) => JobKind::Batch,
            JobBody::Read(ReadQuery::Row(..)) | JobBody::UnconfirmedRead(_) => JobKind::Get,
            JobBody::Term | JobBody::Read(ReadQuery::TermEpoch) => JobKind::Term,
            JobBody::Read(
                ReadQuery::EndOffset(..) | ReadQuery::PublishedEnd(..) | ReadQuery::StartOffset(_),
            ) => JobKind::EndOffset,
            JobBody::Read(ReadQuery::Outcome(_)) => JobKind::Inspect,
            JobBody::Read(ReadQuery::Scan(..)) | JobBody::FollowerPage(..) => JobKind::Scan,
            JobBody::AlterCluster(_) | JobBody::Cut(_) | JobBody::Snapshot(_) => JobKind::Admin,
        }
    }

    /// The partition that a refusal must [name](NotAttempted::name_partition).
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// The Raft group whose leader must do the job. Any other node refuses it.
    pub fn group(&self) -> GroupId {
        self.group
    }
}
