//! Resolves the names in a batch, and finds each part's Raft group.

use bytes::Bytes;
use kore_model::{
    Batch, Catalog, Condition, EventLogId, GroupTable, Invalid, Key, Layout, Name, PartitionCommit,
    RaftGroupId, StreamInfo, TableId,
};
use kore_partition::{AddLocking, BatchPart, ChangeRef, KeyRef};

use super::split::Parts;

/// The bytes that a batch's parts borrow, and that the batch does not have itself.
#[derive(Default)]
pub(super) struct StoredKeys {
    /// The stored forms of the keys that [have one](Key::qualified), in the order of [`Batch::keys`].
    qualified: Vec<u8>,
    offset_commits: Vec<OffsetCommitRows>,
}

/// The offset commit for one stream partition.
struct OffsetCommitRows {
    group: RaftGroupId,
    key: Bytes,
    owner: Bytes,
    commit: PartitionCommit,
}

/// One pass over a batch.
pub(super) struct Locator<'a> {
    catalog: &'a Catalog,
    layout: Layout,
    escrow: AddLocking,
    /// Those of the keys that are yet to come.
    qualified: &'a [u8],
    offset_commits: &'a [OffsetCommitRows],
    /// Consecutive keys are mostly in one table.
    last_table: Option<(&'a Name, TableId)>,
}

impl StoredKeys {
    #[inline]
    pub fn of(catalog: &Catalog, batch: &Batch) -> Result<Self, Invalid> {
        let mut all = Self::default();
        batch.keys().for_each(
            #[inline(always)]
            |key| key.write_qualified(&mut all.qualified),
        );
        for commit in &batch.offset_commits {
            let stream = catalog.stream(&commit.stream)?;
            let group = catalog.layout().group_of(catalog.partition_of_group(&commit.group));
            for &it in &commit.partitions {
                catalog.cluster_partition(stream, it.partition)?;
                let key = GroupTable::key(&commit.group, stream.id, it.partition);
                let owner = GroupTable::owner(&commit.member, it.generation);
                all.offset_commits.push(OffsetCommitRows { group, key, owner, commit: it });
            }
        }
        Ok(all)
    }
}

impl<'a> Locator<'a> {
    #[inline]
    pub fn new(catalog: &'a Catalog, stored: &'a StoredKeys, escrow: AddLocking) -> Self {
        let StoredKeys { qualified, offset_commits } = stored;
        let layout = catalog.layout();
        Self { catalog, layout, escrow, qualified, offset_commits, last_table: None }
    }

    /// Adds the batch's parts in the order of their evaluation, and returns the log of its first event.
    pub fn locate(
        mut self,
        batch: &'a Batch,
        parts: &mut Parts<'a>,
    ) -> Result<Option<EventLogId>, Invalid> {
        let (catalog, layout) = (self.catalog, self.layout);
        for (number, condition) in (0..).zip(&batch.conditions) {
            match condition {
                Condition::Key { key, expect } => {
                    let part = BatchPart::Expect(self.row(key)?, expect.into());
                    parts.push(self.group_of(key), number, part);
                }
                Condition::NextOffset { stream, partition, offset } => {
                    let log = catalog.event_log(writable_stream(catalog, stream)?, *partition)?;
                    let part = BatchPart::next_offset(log, *offset, layout);
                    parts.push(layout.group_of(log.partition), number, part);
                }
            }
        }
        for (number, key) in (0..).zip(&batch.reads) {
            parts.push(self.group_of(key), number, BatchPart::Read(self.row(key)?));
        }
        for (number, write) in (0..).zip(&batch.writes) {
            let change = match (&write.mutation).into() {
                ChangeRef::Escrow(add) if self.escrow == AddLocking::Shared => {
                    ChangeRef::ExactEscrow(add)
                }
                change => change,
            };
            // A write mostly has the key of the condition with its number, which saves a hash.
            let group = match batch.conditions.get(number as usize) {
                Some(Condition::Key { key, .. }) if is_routed_alike(key, &write.key) => {
                    parts.group_of(number)
                }
                _ => self.group_of(&write.key),
            };
            parts.push(group, number, BatchPart::Write(self.row(&write.key)?, change));
        }
        let mut first_log = None;
        for (number, append) in (0..).zip(&batch.events) {
            let stream = writable_stream(catalog, &append.stream)?;
            let partition = stream.partition_of(append);
            let log = catalog.event_log(stream, partition)?;
            let event = BatchPart::event(log, partition, (&append.event).into(), layout);
            parts.push(layout.group_of(log.partition), number, event);
            first_log.get_or_insert(log);
        }
        if let Some(append) = &batch.bundle {
            let stream = writable_stream(catalog, &append.stream)?;
            let log = catalog.event_log(stream, append.partition)?;
            let part = BatchPart::bundle(log, append, layout);
            parts.push(layout.group_of(log.partition), batch.events.len() as u32, part);
        }
        for (number, rows) in (0..).zip(self.offset_commits) {
            rows.add(number, parts);
        }
        Ok(first_log)
    }

    #[inline(never)]
    fn group_of(&self, key: &Key) -> RaftGroupId {
        self.layout.group_of(self.catalog.partition_of_row(key))
    }

    #[inline(always)]
    fn row(&mut self, key: &'a Key) -> Result<KeyRef<'a>, Invalid> {
        let table = match self.last_table {
            Some((name, table)) if *name == key.table => table,
            _ => self.last_table.insert((&key.table, self.catalog.table(&key.table)?)).1,
        };
        let stored = key.qualified_len().and_then(|len| self.qualified.split_off(..len));
        Ok(KeyRef { table, bytes: stored.unwrap_or(&key.bytes) })
    }
}

fn is_routed_alike(a: &Key, b: &Key) -> bool {
    a.routing_key.as_ref().unwrap_or(&a.bytes) == b.routing_key.as_ref().unwrap_or(&b.bytes)
}

impl OffsetCommitRows {
    fn add<'a>(&'a self, number: u32, parts: &mut Parts<'a>) {
        let row = |table: GroupTable| KeyRef { table: table.id(), bytes: &self.key };
        let PartitionCommit { expected, offset, .. } = self.commit;
        let owner = BatchPart::CheckOwner(row(GroupTable::Owners), &self.owner);
        for part in [owner, BatchPart::CommitOffset(row(GroupTable::Offsets), expected, offset)] {
            parts.push(self.group, number, part);
        }
    }
}

/// Finds a stream that a batch may append to, or hold at an offset. A change stream is neither: it
/// must have only its table's changes, and those take no lock on it.
pub(super) fn writable_stream<'a>(
    catalog: &'a Catalog,
    name: &Name,
) -> Result<&'a StreamInfo, Invalid> {
    let stream = catalog.stream(name)?;
    if stream.id.changed_table().is_some() {
        return Err(Invalid::Malformed(format!("`{name}` is a change stream, and is read-only")));
    }
    Ok(stream)
}
