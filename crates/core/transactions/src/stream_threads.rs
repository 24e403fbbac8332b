//! Lets a thread of Kafka Streams commit only while it is a member of its group.
//!
//! A task's next owner restores its state up to the changelog's end, and waits for no open
//! transaction. So the last owner's must fail, even if it has no offset and so no fencing token.

use kore_model::transaction::{ThreadRow, TransactionBatch};
use kore_model::{Expect, Name};

use crate::host::{Result, get};
use crate::{TransactionCoordinator, TransactionHost};

/// The length of a UUID as text.
const PROCESS_ID_BYTES: usize = 36;

/// A thread's group, and its row there.
pub(crate) struct StreamThread(Name, ThreadRow);

impl StreamThread {
    /// Streams' transactional ID has its group, its process ID and its thread's number.
    fn of(transactional_id: &str) -> Option<Self> {
        let (rest, thread) = transactional_id.rsplit_once('-')?;
        let (group, process) = rest.split_at_checked(rest.len().checked_sub(PROCESS_ID_BYTES)?)?;
        let process = u128::from_str_radix(&process.replace('-', ""), 16).ok()?;
        let row = ThreadRow::Member { process, thread: thread.parse().ok()? };
        Some(Self(group.strip_suffix('-')?.into(), row))
    }
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Serves a producer that says it is Kafka Streams'.
    pub fn for_kafka_streams(self) -> Self {
        Self { thread: StreamThread::of(self.id), ..self }
    }

    /// Adds to a commit the condition that its thread is a member, or returns `None` if it is not. If
    /// the condition fails, try again with `rereads`.
    pub(crate) async fn expect_member(
        &self,
        batch: TransactionBatch,
        rereads: bool,
    ) -> Result<Option<TransactionBatch>> {
        let Some(StreamThread(group, row)) = &self.thread else { return Ok(Some(batch)) };
        let (member, listed) = (row.key(group), ThreadRow::AllListed.key(group));
        Ok(if rereads && get(self.host, listed.clone()).await?.is_none() {
            Some(batch.expect(listed, Expect::Absent))
        } else if rereads && get(self.host, member.clone()).await?.is_none() {
            None
        } else {
            Some(batch.expect(member, Expect::Present))
        })
    }
}
