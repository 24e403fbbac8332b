//! A request made ready for the worker that will answer it.

use kore_commit::Plan;
use kore_control::{ClusterMap, GroupId, Proposal};
use kore_model::{Invalid, Name, Request, StreamId, limits};
use kore_partition::RowKey;

#[derive(Debug)]
pub struct Job {
    group: GroupId,
    pub(crate) work: Work,
}

#[derive(Debug)]
pub(crate) enum Work {
    Batch { plan: Plan, writes: bool },
    Read(Query),
    Amend(Proposal),
}

/// The name is for the refusal, should it turn out to have been dropped.
#[derive(Debug)]
pub(crate) enum Query {
    Row(Name, RowKey),
    EndOffset(Name, StreamId),
}

impl Job {
    /// Validates the request and resolves its names. It needs no worker, so that this cost falls
    /// on the thread that read the request.
    pub fn new(map: &ClusterMap, request: &Request) -> Result<Self, Invalid> {
        let catalog = &map.catalog;
        let (partition, work) = match request {
            Request::Batch(batch) => {
                let plan = Plan::new(catalog, batch)?;
                (plan.home(), Work::Batch { plan, writes: !batch.is_read_only() })
            }
            Request::Get(key) => {
                limits::check_key(key)?;
                let row = RowKey { table: catalog.table(&key.table)?, bytes: key.bytes.clone() };
                (catalog.route(request)?, Work::Read(Query::Row(key.table.clone(), row)))
            }
            Request::EndOffset { stream, .. } => {
                let query = Query::EndOffset(stream.clone(), catalog.stream(stream)?.id);
                (catalog.route(request)?, Work::Read(query))
            }
        };
        Ok(Self { group: partition.into(), work })
    }

    pub fn amend(proposal: Proposal) -> Self {
        Self { group: GroupId::Control, work: Work::Amend(proposal) }
    }

    /// Only this group's leader will do the job. Any other node refuses it.
    pub fn group(&self) -> GroupId {
        self.group
    }
}
