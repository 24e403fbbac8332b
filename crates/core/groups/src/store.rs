//! Saves one group's changes to its rows.
//!
//! - No reply is sent until every earlier change is saved.
//! - One batch is in flight at a time, and the next takes all the changes made meanwhile. So
//!   changes are saved in order, and a thousand members that join or commit at once need only a few
//!   batches.
//! - A start never replaces a committed offset. The rows are read before the batch that has starts, and
//!   the batch commits only if those that it writes are still absent.
//! - A group is in its slot's row or in its *dormant row*, which is keyed by its name, and one batch
//!   moves it from either to the other. Its committed offsets stay where they are.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::group::{GroupError, GroupRequest, GroupResponse, GroupResult, StreamPartitionRef};
use kore_model::{Batch, CommittedOffset, Expect, GroupTable, Key, Name, Offset, Row};
use rand_chacha::ChaCha8Rng;

use crate::context::{Changes, GroupContext};
use crate::fencing::Fencing;
use crate::generations::RetiredGenerations;
use crate::group::{Group, Members};
use crate::io::OffsetRead;
use crate::streams::{StreamPartitionId, TrackedStreams};
use crate::{GroupCaller, OffsetExpiry, TICK, UnusedGroup, footprint, limits};

/// How long replies wait for a batch that does not commit. They then fail with an unknown outcome.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// A group with no members and no committed offsets is deleted after this long. Tools create one
/// for each run.
const IDLE_GROUP_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_CHECK: Option<(Duration, usize)> = Some((IDLE_GROUP_TIMEOUT, 0));

/// A group counts as unused only after this long, so that a consumer that commits offsets without
/// joining does not rewrite the group's row twice for each commit.
const UNUSED_AFTER: Duration = Duration::from_secs(10);

/// The longest wait before an unused group that had events left to read is checked again.
const LAG_CHECK_PERIOD_MAX: Duration = Duration::from_secs(3600);

/// How many rows one batch reads, to find out whether an idle group has a committed offset.
const CHECKED_ROWS_MAX: usize = 1024;

/// The key of a dormant row is this, and then its group's name.
pub const DORMANT_PREFIX: &str = "dormant/";

type Replies = Vec<(GroupCaller, GroupResult)>;

/// One group, with its unsaved changes and the replies that wait for them.
#[derive(Debug)]
pub struct GroupStore {
    /// The number of the group's row on its Raft group.
    pub slot: u32,
    group: Group,
    /// The group's footprint at its last change.
    pub bytes: usize,
    /// Whose share it counts against: the first user to write to it since it was loaded.
    pub user: Option<Name>,
    /// Its first native member gets a later generation than these.
    pub retired: RetiredGenerations,
    /// False before the group's first change, and after it is deleted.
    exists: bool,
    /// The values of the owner rows, as of the last batch that was built.
    owners: BTreeMap<StreamPartitionId, Bytes>,
    fencing: Fencing,
    /// The group's streams, as of the last batch that committed.
    streams: TrackedStreams,
    /// The dropped streams whose offsets have yet to be deleted. The group's row lists them until then.
    dropped: TrackedStreams,
    /// The `idle` at which it is next checked for committed offsets, and how many partitions are known
    /// to have none. It is `None` once one has been found.
    offset_check: Option<(Duration, usize)>,
    /// For how long it has had no members, and no change.
    idle: Duration,
    /// The `idle` at which its lag may be checked next.
    lag_check_due: Duration,
    /// Whether it is giving up its slot.
    is_dormant: bool,
    /// Whether it has a dormant row, as of the last batch that was built.
    has_dormant_row: bool,
    unsaved: Unsaved,
    saving: Option<Saving>,
    /// The replies that may be sent now.
    ready: Replies,
}

/// The changes for the next batch, and the replies that wait for them.
#[derive(Debug, Default)]
struct Unsaved {
    is_changed: bool,
    offsets: BTreeMap<StreamPartitionId, Option<CommittedOffset>>,
    /// The offsets for those partitions that have none. No partition is also in `offsets`.
    starts: BTreeMap<StreamPartitionId, Offset>,
    metadata_bytes: usize,
    replies: Replies,
}

/// The batch in flight, and the replies that wait for it.
#[derive(Debug)]
struct Saving {
    batch: Batch,
    /// The starts whose rows must be read before `batch` runs.
    starts: Vec<(Key, Offset)>,
    streams: TrackedStreams,
    stage: SaveStage,
    waited: Duration,
    replies: Replies,
}

#[derive(Debug, PartialEq, Eq)]
enum SaveStage {
    Due,
    Running,
    /// It was not attempted, and is due again at the next tick.
    RetryAtNextTick,
}

impl GroupStore {
    pub fn new(slot: u32, name: Name) -> Self {
        let group = Group { name, ..Group::default() };
        Self {
            slot,
            group,
            bytes: 0,
            user: None,
            retired: RetiredGenerations::default(),
            exists: false,
            owners: BTreeMap::new(),
            fencing: Fencing::default(),
            streams: TrackedStreams::default(),
            dropped: TrackedStreams::default(),
            offset_check: FIRST_CHECK,
            idle: Duration::ZERO,
            lag_check_due: Duration::ZERO,
            is_dormant: false,
            has_dormant_row: false,
            unsaved: Unsaved::default(),
            saving: None,
            ready: Vec::new(),
        }
    }

    /// Loads a group from its row.
    pub fn load(slot: u32, row: &[u8]) -> (Name, Self) {
        let group = Group::decode(row);
        let (name, owners, streams) =
            (group.name.clone(), owners(&group), group.metadata.streams.clone());
        let (bytes, fencing) = (footprint::of_group(&group), Fencing::of_loaded(&group));
        (
            name.clone(),
            Self { group, bytes, exists: true, owners, fencing, streams, ..Self::new(slot, name) },
        )
    }

    /// Counts the silence before the load against every session, and removes the members whose
    /// sessions that has ended.
    pub fn begin_sessions(&mut self, silence: Duration, map: &ClusterMap, rng: &mut ChaCha8Rng) {
        if silence > TICK && !self.group.members.is_empty() {
            self.group.members.set_silence(silence - TICK);
            self.tick(map, rng);
        }
    }

    pub fn key(slot: u32) -> Key {
        Key::new(GroupTable::Groups.name(), slot.to_be_bytes().to_vec())
    }

    /// Gives a slot to a group that was found in its dormant row.
    pub fn wake(slot: u32, row: &[u8]) -> Self {
        let mut store = Self { has_dormant_row: true, ..Self::load(slot, row).1 };
        store.queue_changes(Changes { is_changed: true, ..Changes::default() });
        store
    }

    pub fn dormant_key(group: &str) -> Key {
        Key::new(GroupTable::Groups.name(), format!("{DORMANT_PREFIX}{group}"))
    }

    /// The row that a Raft group has once any of its groups has been dormant.
    pub fn any_dormant_key() -> Key {
        Key::new(GroupTable::Groups.name(), "dormant")
    }

    /// For how long it has had no member and no change, if it could give up its slot now.
    pub fn idle_time(&self) -> Option<Duration> {
        let is_idle = self.exists && self.group.members.is_empty() && self.saving.is_none();
        (is_idle && self.dropped.is_empty()).then_some(self.idle)
    }

    pub fn is_dormant(&self) -> bool {
        self.is_dormant
    }

    pub fn make_dormant(&mut self) {
        self.is_dormant = true;
        self.queue_changes(Changes { is_changed: true, ..Changes::default() });
    }

    pub fn group(&self) -> Option<&Group> {
        self.exists.then_some(&self.group)
    }

    /// Whether its slot can be given to another group.
    pub fn is_vacant(&self) -> bool {
        (!self.exists || self.is_dormant) && self.saving.is_none()
    }

    pub fn handle_request(
        &mut self,
        caller: GroupCaller,
        request: GroupRequest,
        may_grow: bool,
        map: &ClusterMap,
        rng: &mut ChaCha8Rng,
    ) {
        let is_changed = take(&mut self.is_dormant);
        self.queue_changes(Changes { is_changed, ..Changes::default() });
        self.note_dropped(map);
        // No row would list them afterwards, or one batch could soon not hold them.
        if request == GroupRequest::Delete
            || self.dropped.partition_count() > limits::STREAM_PARTITIONS
        {
            self.delete_dropped(map, rng);
        }
        let may_add_rows =
            !matches!(request, GroupRequest::ClassicHeartbeat(_) | GroupRequest::Leave { .. });
        let reply = match request {
            GroupRequest::Describe | GroupRequest::Delete | GroupRequest::DeleteOffsets(_)
                if !self.exists =>
            {
                Err(GroupError::UnknownGroup)
            }
            GroupRequest::Describe => Ok(GroupResponse::Described(self.group.describe())),
            GroupRequest::CommitOffsets { .. }
                if self.unsaved.metadata_bytes > limits::OPAQUE_BYTES =>
            {
                Err(limits::BUSY)
            }
            _ if may_add_rows && self.unsaved_key_bytes() > limits::OPAQUE_BYTES => {
                Err(limits::BUSY)
            }
            GroupRequest::Heartbeat(ref beat)
                if let Err(invalid) =
                    limits::check_starts(&self.group.name, beat.start_offsets.len()) =>
            {
                Err(invalid.into())
            }
            request => {
                if matches!(request, GroupRequest::Heartbeat(_)) && self.group.members.is_empty() {
                    let generation = &mut self.group.metadata.generation;
                    *generation = self.retired.0.max(*generation);
                }
                let mut is_deleted = request == GroupRequest::Delete;
                let is_new_and_native = !self.exists
                    && matches!(request, GroupRequest::CommitOffsets { is_native: true, .. });
                let mut changes = self.with_context(map, rng, |members, cx| {
                    cx.may_grow = may_grow;
                    if let Err(error) = members.handle_request(caller, request, cx) {
                        is_deleted = false;
                        cx.reply(caller, Err(error));
                    }
                });
                if changes.is_changed || !changes.offsets.is_empty() {
                    changes.is_changed |= self.group.unused_since.take().is_some();
                }
                if is_deleted {
                    self.fencing.on_delete(&self.group);
                }
                self.exists = (self.exists || changes.is_changed) && !is_deleted;
                if is_new_and_native && self.exists {
                    self.group.members = Members::Native(Default::default());
                }
                return self.queue_changes(changes);
            }
        };
        self.queue_changes(Changes { replies: vec![(caller, reply)], ..Changes::default() });
    }

    pub fn tick(&mut self, map: &ClusterMap, rng: &mut ChaCha8Rng) {
        let changes = self.with_context(map, rng, Members::tick);
        self.queue_changes(changes);
        let Some(saving) = &mut self.saving else {
            if self.group.members.is_empty() {
                self.idle += TICK;
            }
            return;
        };
        if saving.stage == SaveStage::RetryAtNextTick {
            saving.stage = SaveStage::Due;
        }
        saving.waited += TICK;
        if saving.waited > REPLY_TIMEOUT {
            saving.waited = Duration::ZERO;
            let held = saving.replies.drain(..).chain(self.unsaved.replies.drain(..));
            self.ready.extend(held.map(|(caller, _)| (caller, Err(GroupError::UnknownOutcome))));
        }
    }

    /// Records since when a Kafka group has been unused. Once that is longer than the retention, it
    /// returns the group now and then, for its lag to be checked. A native group never expires: its
    /// consumers may commit offsets with their effects, and would repeat those.
    pub fn check_expiry(&mut self, expiry: OffsetExpiry) -> Option<UnusedGroup> {
        let idle =
            self.idle_time().filter(|_| !matches!(self.group.members, Members::Native(_)))?;
        match self.group.unused_since {
            None if idle >= UNUSED_AFTER.min(expiry.retention) => {
                self.group.unused_since = Some(expiry.now);
                self.queue_changes(Changes { is_changed: true, ..Changes::default() });
                self.idle = idle;
                None
            }
            Some(since) if since + expiry.retention < expiry.now && idle >= self.lag_check_due => {
                self.lag_check_due = idle + expiry.retention.min(LAG_CHECK_PERIOD_MAX);
                Some(UnusedGroup { name: self.group.name.clone(), since })
            }
            _ => None,
        }
    }

    /// Deletes the group, which has no event left to read, unless it has been used since the check.
    pub fn expire(&mut self, unused: &UnusedGroup, map: &ClusterMap, rng: &mut ChaCha8Rng) {
        self.note_dropped(map);
        if self.idle_time().is_some() && self.group.unused_since == Some(unused.since) {
            self.mark_expired();
            let changes = self.with_context(map, rng, Members::delete);
            self.queue_changes(changes);
        }
    }

    fn mark_expired(&mut self) {
        (self.group.unused_since, self.exists) = (None, false);
        self.fencing.on_delete(&self.group);
    }

    /// Whether it has offsets of dropped streams to delete, and could start on that now.
    pub fn may_delete_dropped(&self) -> bool {
        // Behind a batch that is stuck, the rows would pile up uncounted.
        !self.dropped.is_empty() && self.saving.as_ref().is_none_or(|it| it.waited <= TICK)
    }

    /// Deletes the offsets of dropped streams. Returns how many rows that takes.
    pub fn delete_dropped(&mut self, map: &ClusterMap, rng: &mut ChaCha8Rng) -> usize {
        let dropped = take(&mut self.dropped);
        let changes = self.with_context(map, rng, |_, cx| cx.delete_offsets_of(&dropped));
        self.queue_changes(changes);
        dropped.partition_count()
    }

    /// The next rows to read, if it is time to check whether the group has any committed offset. A check
    /// that gets no answer is repeated.
    pub fn begin_offset_check(&mut self) -> Option<Vec<Key>> {
        let (due, checked) = self.offset_check?;
        if self.idle_time()? < due {
            return None;
        }
        self.offset_check = Some((self.idle + IDLE_GROUP_TIMEOUT, checked));
        let page = self.streams.stream_partitions().skip(checked).take(CHECKED_ROWS_MAX);
        Some(page.map(|it| self.row(GroupTable::Offsets, it)).collect())
    }

    /// Deletes the group once no page has had a committed offset. Only a change since could have given
    /// it one, and that would have reset `idle`.
    pub fn on_offset_check(&mut self, rows: &[Option<Row>]) {
        let Some((_, checked)) = self.offset_check else { return };
        if self.idle_time() < Some(IDLE_GROUP_TIMEOUT) {
            return;
        }
        let checked = checked + rows.len();
        if rows.iter().any(Option::is_some) {
            self.offset_check = None;
        } else if checked < self.streams.partition_count() {
            self.offset_check = Some((IDLE_GROUP_TIMEOUT, checked));
        } else {
            self.group.metadata.streams = TrackedStreams::default();
            self.mark_expired();
            self.queue_changes(Changes { is_changed: true, ..Changes::default() });
        }
    }

    /// The keys of the committed offsets of these stream partitions, or of all the group's.
    pub fn offset_keys(
        &self,
        of: Option<Vec<StreamPartitionRef>>,
        map: &ClusterMap,
    ) -> (Vec<OffsetRead>, Vec<Key>) {
        let mut streams = self.streams.clone();
        streams.take_dropped(map);
        streams.add_later_partitions(map);
        let stream_partitions = of.map_or_else(
            || streams.stream_partitions().collect(),
            |stream_partitions| streams.find(&stream_partitions),
        );
        let locate = |id @ (stream, partition): StreamPartitionId| {
            let is_added = partition.0 >= self.streams.partitions_of(stream);
            Some((
                OffsetRead { of: streams.name(id)?, is_added },
                self.row(GroupTable::Offsets, id),
            ))
        };
        stream_partitions.into_iter().filter_map(locate).unzip()
    }

    /// The batch to run now, if there is one.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let saving = self.saving.as_mut().filter(|saving| saving.stage == SaveStage::Due)?;
        saving.stage = SaveStage::Running;
        let reads = Vec::from_iter(saving.starts.iter().map(|(key, _)| key.clone()));
        Some(if reads.is_empty() { saving.batch.clone() } else { Batch { reads, ..Batch::new() } })
    }

    pub fn take_replies(&mut self) -> Replies {
        take(&mut self.ready)
    }

    /// The last batch of [`Self::take_batch`] has committed, and has read these rows.
    pub fn on_committed(&mut self, rows: &[Option<Row>]) {
        let mut saving = self.saving.take().expect("a batch was running");
        if !saving.starts.is_empty() {
            let is_valid = |it: &Row| CommittedOffset::decode(&it.value).valid_offset().is_some();
            let starts = saving.starts.drain(..).zip(rows);
            let lacking = starts.filter(|(_, row)| !row.as_ref().is_some_and(is_valid));
            saving.batch = lacking.fold(saving.batch, |batch, ((key, start), row)| {
                let unchanged =
                    row.as_ref().map_or(Expect::Absent, |it| Expect::Version(it.version));
                batch.expect(key.clone(), unchanged).put(key, CommittedOffset::at(start).encode())
            });
            self.saving = Some(Saving { stage: SaveStage::Due, ..saving });
            return;
        }
        self.streams = saving.streams;
        self.ready.extend(saving.replies);
        self.queue_changes(Changes::default());
    }

    /// Whether its batch has been refused, and waits to be tried again.
    pub fn is_refused(&self) -> bool {
        self.saving.as_ref().is_some_and(|it| it.stage == SaveStage::RetryAtNextTick)
    }

    pub fn on_not_attempted(&mut self) {
        if let Some(saving) = &mut self.saving {
            saving.stage = SaveStage::RetryAtNextTick;
        }
    }

    /// About the size of the offset rows in the next batch, without their metadata.
    fn unsaved_key_bytes(&self) -> usize {
        (self.unsaved.offsets.len() + self.unsaved.starts.len())
            * (self.group.name.len() + limits::ROW_BYTES)
    }

    fn with_context(
        &mut self,
        map: &ClusterMap,
        rng: &mut ChaCha8Rng,
        act: impl FnOnce(&mut Members, &mut GroupContext),
    ) -> Changes {
        self.note_dropped(map);
        let Group { metadata, members, .. } = &mut self.group;
        let mut cx =
            GroupContext { map, rng, metadata, may_grow: false, changes: Changes::default() };
        act(members, &mut cx);
        cx.changes
    }

    fn note_dropped(&mut self, map: &ClusterMap) {
        self.dropped.append(self.group.metadata.streams.take_dropped(map));
    }

    /// The value of the group's row.
    fn encode(&mut self) -> Bytes {
        let live = self.group.metadata.streams.clone();
        self.group.metadata.streams.append(self.dropped.clone());
        let row = self.group.encode();
        self.group.metadata.streams = live;
        row.into()
    }

    /// Adds the changes to the next batch, and holds their replies until everything before them is
    /// saved.
    fn queue_changes(
        &mut self,
        Changes { is_changed, offsets, starts, resets, threads, replies }: Changes,
    ) {
        self.fencing.on_threads(threads);
        self.fencing.on_reset(resets);
        if is_changed {
            self.bytes = footprint::of_group(&self.group);
        }
        let unsaved = &mut self.unsaved;
        unsaved.is_changed |= is_changed;
        unsaved.metadata_bytes +=
            offsets.iter().flat_map(|it| &it.1).map(|it| it.metadata.len()).sum::<usize>();
        for (partition, offset) in offsets {
            unsaved.starts.remove(&partition);
            unsaved.offsets.insert(partition, offset);
        }
        for (partition, start) in starts {
            match unsaved.offsets.get_mut(&partition) {
                Some(Some(offset)) if offset.valid_offset().is_some() => {}
                Some(offset) => *offset = Some(CommittedOffset::at(start)),
                None => _ = unsaved.starts.entry(partition).or_insert(start),
            }
        }
        unsaved.replies.extend(replies);
        match (&mut self.saving, unsaved.is_changed || !unsaved.offsets.is_empty()) {
            (None, false) => self.ready.append(&mut unsaved.replies),
            (Some(saving), false) => saving.replies.append(&mut unsaved.replies),
            (None, true) => self.begin_saving(),
            (Some(_), true) => {}
        }
    }

    fn begin_saving(&mut self) {
        let Unsaved { is_changed, offsets, starts, replies, .. } = take(&mut self.unsaved);
        let mut rows: Vec<(Key, Option<Bytes>)> = Vec::new();
        if is_changed {
            let row = self.exists.then(|| self.encode());
            let (in_slot, dormant) = if self.is_dormant { (None, row) } else { (row, None) };
            rows.push((Self::key(self.slot), in_slot));
            if std::mem::replace(&mut self.has_dormant_row, self.is_dormant) || self.is_dormant {
                rows.push((Self::dormant_key(&self.group.name), dormant));
                rows.push((Self::any_dormant_key(), Some(Bytes::new())));
            }
            let before = std::mem::replace(&mut self.owners, owners(&self.group));
            let lost = before
                .keys()
                .filter(|stream_partition| !self.owners.contains_key(stream_partition));
            let won = self
                .owners
                .iter()
                .filter(|(stream_partition, owner)| before.get(stream_partition) != Some(owner));
            let changed = lost.chain(won.map(|(stream_partition, _)| stream_partition));
            rows.extend(
                changed.map(|it| (self.row(GroupTable::Owners, *it), self.owners.get(it).cloned())),
            );
            self.fencing.on_change(&self.group);
        }
        for (stream_partition, offset) in offsets {
            rows.push((
                self.row(GroupTable::Offsets, stream_partition),
                offset.map(|it| it.encode().into()),
            ));
        }
        let mut batch = rows.into_iter().fold(Batch::new(), |batch, (key, value)| match value {
            Some(value) => batch.put(key, value),
            None => batch.delete(key),
        });
        batch = self.fencing.write(&self.group.name, self.exists, batch);
        if !self.exists {
            batch = self.retired.retire(self.group.metadata.generation, batch);
        }
        let streams = self.group.metadata.streams.clone();
        (self.idle, self.lag_check_due) = (Duration::ZERO, Duration::ZERO);
        self.offset_check = FIRST_CHECK;
        let starts = starts.into_iter().map(|(it, at)| (self.row(GroupTable::Offsets, it), at));
        let (starts, stage, waited) = (starts.collect(), SaveStage::Due, Duration::ZERO);
        self.saving = Some(Saving { batch, starts, streams, stage, waited, replies });
    }

    fn row(&self, table: GroupTable, (stream, partition): StreamPartitionId) -> Key {
        Key::new(table.name(), GroupTable::key(&self.group.name, stream, partition))
    }
}

fn owners(group: &Group) -> BTreeMap<StreamPartitionId, Bytes> {
    group
        .owners()
        .map(|it| (it.stream_partition, GroupTable::owner(it.member, it.generation)))
        .collect()
}

#[cfg(test)]
mod tests {
    use kore_control::{
        ClusterId, ClusterMember, ClusterSettings, DiskId, MetadataChange, MetadataProposal,
    };
    use kore_model::{Retention, StreamPartition};
    use rand::SeedableRng;

    use super::*;

    /// Each deletion is of all the partitions of other streams, while the first save is in flight.
    #[test]
    fn deletions_do_not_pile_up_into_one_huge_batch() {
        let founders = vec![ClusterMember::new(DiskId(1), "a:1", "")];
        let settings = ClusterSettings { partitions: 32_768, nodes: 2, ..Default::default() };
        let mut map = ClusterMap::bootstrap(ClusterId(1), settings, founders);
        let mut store = GroupStore::new(0, "g".repeat(249).into());
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        for token in 0..5 {
            let (name, retention) = (Name::from(format!("s{token}")), Retention::default());
            let first = StreamPartitionRef { stream: name.clone(), partition: StreamPartition(0) };
            let change = MetadataChange::CreateStream { name, partitions: None, retention };
            map.apply(MetadataProposal::new(token, change)).unwrap();
            let offsets = vec![(first, CommittedOffset { offset: Offset(1), metadata: "".into() })];
            let commit = GroupRequest::CommitOffsets { is_native: false, identity: None, offsets };
            store.handle_request(GroupCaller(2 * token), commit, true, &map, rng);
            store.handle_request(GroupCaller(2 * token + 1), GroupRequest::Delete, true, &map, rng);
        }
        store.take_batch().unwrap();
        store.on_committed(&[]);
        let mut tables = BTreeMap::<Name, usize>::new();
        for write in store.take_batch().unwrap().writes {
            *tables.entry(write.key.table).or_default() += 1;
        }
        // One deletion's offsets and fencing tokens, the row of its threads, and the group.
        let (all, tokens) =
            (limits::STREAM_PARTITIONS, kore_model::transaction::TransactionTable::TOKENS);
        let expected =
            [(GroupTable::Offsets.name(), all), (tokens, all + 1), (GroupTable::Groups.name(), 1)];
        assert_eq!(tables, expected.into());
    }
}
