//! A request made ready for the worker that will answer it.

use kore_commit::BatchPlan;
use kore_control::{ClusterMap, GroupId, MetadataProposal};
use kore_model::{Batch, Invalid, Name, PartitionId, Request, StreamId, limits};
use kore_partition::RowKey;

#[derive(Debug)]
pub struct Job {
    pub(crate) group: GroupId,
    pub(crate) body: JobBody,
    /// For metrics alone, which read it when the job first reaches a worker.
    pub(crate) is_from_coordinator: bool,
}

/// What a [`Job`] asks for, by which metrics tell requests apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    Batch,
    Get,
    EndOffset,
    Admin,
    /// A group coordinator loads or saves its groups.
    Coordinator,
    /// A client that confirms a get asks for a replica's term.
    Term,
}

#[derive(Debug)]
pub(crate) enum JobBody {
    Batch(BatchPlan),
    Read(ReadQuery),
    /// A get that its client will confirm.
    UnconfirmedRead(ReadQuery),
    /// Any replica answers it.
    Term,
    AlterCluster(MetadataProposal),
}

/// The name is for the refusal, should it turn out to have been dropped.
#[derive(Debug)]
pub(crate) enum ReadQuery {
    Row(Name, RowKey),
    EndOffset(Name, StreamId),
}

impl JobBody {
    /// Roughly what it takes to hold.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Batch(plan) => plan.bytes(),
                Self::Read(ReadQuery::Row(_, key))
                | Self::UnconfirmedRead(ReadQuery::Row(_, key)) => key.bytes.len(),
                Self::Read(_) | Self::UnconfirmedRead(_) | Self::Term | Self::AlterCluster(_) => 0,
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
                let plan = BatchPlan::new(catalog, batch)?;
                (plan.home(), JobBody::Batch(plan))
            }
            Request::Get(key) => {
                limits::check_key(key)?;
                let bytes = key.qualified().unwrap_or_else(|| key.bytes.clone());
                let row = RowKey { table: catalog.table(&key.table)?, bytes };
                (catalog.route(request)?, JobBody::Read(ReadQuery::Row(key.table.clone(), row)))
            }
            Request::EndOffset { stream, .. } => {
                let query = ReadQuery::EndOffset(stream.clone(), catalog.stream(stream)?.id);
                (catalog.route(request)?, JobBody::Read(query))
            }
        };
        Ok(Self { group: partition.into(), body, is_from_coordinator: false })
    }

    /// Has the leader of `partition` coordinate a batch in place of its home's, if the batch suits
    /// that. Any other job stays as it is.
    pub fn coordinated_by(mut self, partition: Option<PartitionId>) -> Self {
        if let (JobBody::Batch(plan), Some(partition)) = (&self.body, partition)
            && plan.can_be_coordinated_by(partition)
        {
            self.group = partition.into();
        }
        self
    }

    /// For a group coordinator, which alone may name the groups' tables.
    pub fn for_group_coordinator(partition: PartitionId, batch: &Batch) -> Self {
        let body = JobBody::Batch(BatchPlan::of_groups(partition, batch));
        Self { group: partition.into(), body, is_from_coordinator: true }
    }

    /// If so, and it is a get, the leader leaves it to the client to find out whether it still leads.
    pub fn unconfirmed(self, is_wanted: bool) -> Self {
        let body = match self.body {
            JobBody::Read(query @ ReadQuery::Row(..)) if is_wanted => {
                JobBody::UnconfirmedRead(query)
            }
            other => other,
        };
        Self { body, ..self }
    }

    /// Asks for the term of this node's replica.
    pub fn term(map: &ClusterMap, partition: PartitionId) -> Result<Self, Invalid> {
        if partition.0 >= map.settings.partitions {
            return Err(Invalid::Malformed(format!("there is no partition {}", partition.0)));
        }
        Ok(Self { group: partition.into(), body: JobBody::Term, is_from_coordinator: false })
    }

    pub fn alter_cluster(proposal: MetadataProposal) -> Self {
        Self {
            group: GroupId::Control,
            body: JobBody::AlterCluster(proposal),
            is_from_coordinator: false,
        }
    }

    pub fn kind(&self) -> JobKind {
        match self.body {
            JobBody::Batch(_) if self.is_from_coordinator => JobKind::Coordinator,
            JobBody::Batch(_) => JobKind::Batch,
            JobBody::Read(ReadQuery::Row(..)) | JobBody::UnconfirmedRead(_) => JobKind::Get,
            JobBody::Term => JobKind::Term,
            JobBody::Read(ReadQuery::EndOffset(..)) => JobKind::EndOffset,
            JobBody::AlterCluster(_) => JobKind::Admin,
        }
    }

    /// Only this group's leader will do the job. Any other node refuses it.
    pub fn group(&self) -> GroupId {
        self.group
    }
}
