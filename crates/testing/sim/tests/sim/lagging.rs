//! What the stories of catching up share. A follower falls behind the log, and needs a snapshot.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{
    Batch, Catalog, GeneratedId, Key, NodeId, PartitionId, RaftGroupId, Request, RequestId,
    Resource, Response,
};
use kore_node::{CheckpointCursor, LocalReplicaStatus, MemoryRoom};
use kore_sim::{
    CALL_TIMEOUT, Delivery, FOR_EVER, HostId, Judgement, Packet, Shape, TABLE, World, wall_clock,
};

pub const GROUP: GroupId = GroupId::Data(RaftGroupId(0));
pub const LOG_BYTES: u64 = 64 << 10;
pub const ROW_BYTES: usize = 1000;
/// Several times what the log holds. Later writes go round them again.
pub const ROWS: usize = 300;
/// Several heartbeats.
pub const A_MOMENT: Duration = Duration::from_millis(300);

pub struct Story {
    pub world: World,
    pub partitions: u32,
    pub leader: HostId,
    pub b: HostId,
    pub c: HostId,
    /// How many writes there have been.
    pub writes: usize,
    /// Who sent each snapshot chunk, and where it ended.
    pub chunks: Rc<RefCell<Vec<(NodeId, CheckpointCursor)>>>,
}

impl Story {
    pub fn new() -> Judgement<Self> {
        Self::of(1, 0)
    }

    pub fn of(partitions: u32, seed: u64) -> Judgement<Self> {
        Self::shaped(Self::shape(partitions), seed)
    }

    pub fn shape(partitions: u32) -> Shape {
        let plain = Shape::plain(3, partitions);
        Shape { log_bytes: LOG_BYTES, segment_bytes: 4096, slice_bytes: 500, ..plain }
    }

    pub fn shaped(shape: Shape, seed: u64) -> Judgement<Self> {
        let partitions = shape.settings.partitions;
        let mut world = World::new(shape, seed)?;
        world.run_for(10 * A_MOMENT)?;
        let leader = world.cluster.leaders(GROUP)[0];
        let [b, c] = [1, 2].map(|next| HostId((leader.0 + next) % 3));
        Ok(Self { world, partitions, leader, b, c, writes: 0, chunks: Rc::default() })
    }

    pub fn with_b_far_behind() -> Judgement<Self> {
        Self::new()?.leave_b_behind()
    }

    pub fn leave_b_behind(self) -> Judgement<Self> {
        let mut story = self;
        story.world.cluster.kill(story.b);
        story.write(ROWS)?;
        let chunks = story.chunks.clone();
        story.world.cluster.network.intercept(move |Packet { from, envelope, .. }| {
            chunks.borrow_mut().extend(envelope.snapshot_chunk_end().map(|end| (*from, end)));
            Delivery::Pass
        });
        Ok(story)
    }

    /// B has every row in an old version, no room for a second copy, and hears nothing.
    pub fn with_b_short_of_memory(seed: u64) -> Judgement<Self> {
        let mut story = Self::of(1, seed)?;
        story.write(ROWS)?;
        story.world.run_for(A_MOMENT)?;
        story.keep_entries_from(story.b);
        story.write(ROWS)?;
        story.run_with_room(room_for_rows(ROWS / 2), A_MOMENT)?;
        Ok(story)
    }

    /// Nothing commits until one of them is whole.
    pub fn with_c_far_behind_and_b_restoring() -> Judgement<Self> {
        let mut story = Self::new()?;
        let Self { b, c, .. } = story;
        story.keep_entries_from(c);
        story.write(ROWS)?;
        story.world.cluster.kill(b);
        story.world.cluster[b].disk.delete("checkpoints/00000.checkpoint");
        story.world.cluster.start(b);
        story.world.run_for(10 * A_MOMENT)?;
        assert!(story.replica(b).restoring);
        Ok(story)
    }

    /// The host hears nothing of the partition, and no transfer gets anywhere.
    pub fn keep_entries_from(&mut self, host: HostId) {
        let node = self.world.cluster[host].node();
        self.world.cluster.network.intercept(move |Packet { from, to, envelope }| {
            let is_cut = envelope.group() == GROUP && [Some(*from), Some(*to)].contains(&node);
            if is_cut || envelope.snapshot_chunk_end().is_some() {
                Delivery::Drop
            } else {
                Delivery::Pass
            }
        });
    }

    /// A trickle of chunks keeps each transfer going.
    pub fn slow_transfers(&mut self) {
        let count = RefCell::new(0);
        self.world.cluster.network.intercept(move |Packet { envelope, .. }| {
            let is_chunk = envelope.snapshot_chunk_end().is_some();
            let is_lost = is_chunk && count.replace_with(|count| *count + 1) % 2 == 0;
            if is_lost { Delivery::Drop } else { Delivery::Pass }
        });
    }

    pub fn hold_chunks(&mut self) {
        self.world.cluster.network.intercept(|Packet { envelope, .. }| {
            if envelope.snapshot_chunk_end().is_some() { Delivery::Hold } else { Delivery::Pass }
        });
    }

    /// Lets the held chunks pass, and tries a put at each third step. So the link carries three rows for
    /// each that is written. A sender is near its disk limit while its file is a fifth waste.
    /// A put that is refused keeps the chunks waiting with its retries, for `timeout` at most.
    pub fn step_with_tight_senders(
        &mut self,
        step: usize,
        timeout: Duration,
    ) -> Judgement<Option<Response>> {
        for host in [self.leader, self.c] {
            let (bytes, state) = (self.checkpoint_bytes(host), self.replica(host).bytes);
            assert!(bytes < state * 3 / 2, "the file has {bytes} bytes, and the state {state}");
            let is_near = bytes > state * 6 / 5;
            self.world.cluster.set_near_limit(host, is_near.then_some(Resource::Disk));
        }
        let put = step.is_multiple_of(3).then(|| self.put_within(self.key(self.writes), timeout));
        self.writes += usize::from(put.is_some());
        for packet in std::mem::take(&mut self.world.cluster.network.held) {
            self.world.cluster.deliver(packet);
        }
        self.world.run_for(Duration::from_millis(40))?;
        put.transpose()
    }

    /// B has all the rows, and has missed one write.
    pub fn with_b_behind_at_its_disk_limit() -> Judgement<Self> {
        Self::new()?.leave_b_at_its_disk_limit()
    }

    pub fn leave_b_at_its_disk_limit(self) -> Judgement<Self> {
        let mut story = self;
        story.write(ROWS)?;
        story.world.run_for(A_MOMENT)?;
        story.world.cluster.set_near_limit(story.b, Some(Resource::Disk));
        story.world.cluster.set_at_disk_limit(story.b, true);
        story.world.run_for(A_MOMENT)?;
        story.write(1)?;
        story.world.run_for(A_MOMENT)?;
        Ok(story)
    }

    /// Deletes these rows with one batch.
    pub fn try_to_delete(&mut self, rows: Range<usize>) -> Judgement<Response> {
        self.try_to_commit(rows.map(|row| self.key(row)).fold(Batch::new(), Batch::delete))
    }

    pub fn try_to_commit(&mut self, batch: Batch) -> Judgement<Response> {
        let id = GeneratedId::new(wall_clock(self.world.now()), PartitionId(0), 0);
        self.world.call(Request::Batch(batch.with_id(RequestId::Generated(id))), CALL_TIMEOUT)
    }

    /// Restarts the host and has an operator trust its disk, because it cannot hear from all its
    /// peers.
    pub fn restart(&mut self, host: HostId) {
        self.world.cluster.kill(host);
        self.world.cluster.start(host);
        self.world.cluster.trust_disk(host);
    }

    pub fn try_to_put(&mut self, key: Key) -> Judgement<Response> {
        self.put_within(key, CALL_TIMEOUT)
    }

    pub fn put_within(&mut self, key: Key, timeout: Duration) -> Judgement<Response> {
        let name = self.world.history.next_id().label(0);
        let batch = Batch::new().with_id(RequestId::undated(name, FOR_EVER));
        self.world.call(Request::Batch(batch.put(key, value(self.writes))), timeout)
    }

    pub fn write(&mut self, count: usize) -> Judgement {
        for _ in 0..count {
            let response = self.try_to_put(self.key(self.writes))?;
            assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
            self.writes += 1;
        }
        Ok(())
    }

    pub fn write_until(&mut self, is_done: fn(&mut Self) -> bool) -> Judgement {
        let deadline = self.world.now() + 6 * CALL_TIMEOUT;
        while !is_done(self) {
            assert!(self.world.now() < deadline, "B does not catch up");
            self.write(1)?;
            self.world.run_for(Duration::from_millis(3))?;
        }
        Ok(())
    }

    pub fn write_hot_row_until(&mut self, is_done: fn(&mut Self) -> bool) -> Judgement {
        let deadline = self.world.now() + 6 * CALL_TIMEOUT;
        while !is_done(self) {
            assert!(self.world.now() < deadline, "B does not catch up");
            let response = self.try_to_put(self.key(0))?;
            assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
            self.writes += 1;
            self.world.run_for(Duration::from_millis(3))?;
        }
        Ok(())
    }

    pub fn run_until(&mut self, what: &str, holds: impl Fn(&mut Self) -> bool) -> Judgement {
        let deadline = self.world.now() + 6 * CALL_TIMEOUT;
        while !holds(self) {
            assert!(self.world.now() < deadline, "it never happened that {what}");
            self.world.run_for(Duration::from_millis(10))?;
        }
        Ok(())
    }

    /// B finds this much memory left at each reading.
    pub fn run_with_room(&mut self, room: MemoryRoom, span: Duration) -> Judgement {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.world.cluster.set_memory_room(self.b, room);
            self.world.run_for(Duration::from_millis(100))?;
        }
        Ok(())
    }

    /// B's machine holds the table once and a half.
    pub fn run_on_small_machine(&mut self, span: Duration) -> Judgement {
        let end = self.world.now() + span;
        while self.world.now() < end {
            let room = room_for_rows(ROWS * 3 / 2 - self.replica(self.b).keys as usize);
            self.world.cluster.set_memory_room(self.b, room);
            self.world.run_for(Duration::from_millis(10))?;
        }
        Ok(())
    }

    pub fn run_on_small_machine_until(&mut self, holds: impl Fn(&mut Self) -> bool) -> Judgement {
        let deadline = self.world.now() + 6 * CALL_TIMEOUT;
        while !holds(self) {
            assert!(self.world.now() < deadline, "{:?}", self.replica(self.b));
            self.run_on_small_machine(Duration::from_millis(10))?;
        }
        Ok(())
    }

    pub fn read_all(&mut self) -> Judgement {
        for row in self.writes - ROWS..self.writes {
            match self.world.call(Request::Get(self.key(row)), 6 * CALL_TIMEOUT)? {
                Response::Row(Some(found)) => assert_eq!(found.value, value(row)),
                response => panic!("row {row} is lost: {response:?}"),
            }
        }
        Ok(())
    }

    /// With the leader gone and C behind, only B can lead.
    pub fn b_can_stand_in(mut self) -> Judgement {
        self.keep_entries_from(self.c);
        self.write(1)?;
        self.world.cluster.kill(self.leader);
        self.world.cluster.network.heal();
        self.read_all()?;
        self.world.recover_and_judge()
    }

    pub fn has_half(&mut self) -> bool {
        let half = (ROWS * ROW_BYTES / 2) as u64;
        self.chunks.borrow().last().is_some_and(|(_, end)| end.offset > half)
    }

    pub fn b_is_whole(&mut self) -> bool {
        let b = self.replica(self.b);
        !b.restoring && b.keys as usize == ROWS
    }

    pub fn b_has_draft(&mut self) -> bool {
        let files = self.world.cluster[self.b].disk.files();
        files.iter().any(|(path, bytes)| path.ends_with(".draft") && *bytes > 20_000)
    }

    /// How many times a checkpoint has been sent from its start.
    pub fn passes(&self) -> usize {
        let chunks = self.chunks.borrow();
        // A sender that was given up may still answer an old request, amid the next one's chunks.
        let mut ends = BTreeMap::new();
        let starts = chunks
            .iter()
            .filter(|(from, end)| ends.insert(*from, end.offset).is_none_or(|it| end.offset < it));
        starts.count()
    }

    pub fn replica(&mut self, host: HostId) -> LocalReplicaStatus {
        while self.world.cluster.status(host).len() <= self.partitions as usize {
            self.world.step().expect("a node starts");
        }
        let mut replicas = self.world.cluster.status(host).into_iter();
        replicas.find(|replica| replica.group == GROUP).expect("every node has one")
    }

    pub fn log_bytes(&self, host: HostId) -> u64 {
        self.bytes_under("wal/", host)
    }

    /// The size of the first group's base and segments.
    pub fn checkpoint_bytes(&self, host: HostId) -> u64 {
        self.bytes_under("checkpoints/00000.", host)
            - self.bytes_under("checkpoints/00000.draft", host)
    }

    pub fn bytes_under(&self, prefix: &str, host: HostId) -> u64 {
        let files = self.world.cluster[host].disk.files().into_iter();
        files.filter(|(path, _)| path.starts_with(prefix)).map(|(_, bytes)| bytes).sum()
    }

    pub fn key(&self, row: usize) -> Key {
        self.keys_on(PartitionId(0)).nth(row % ROWS).expect("there is no end of them")
    }

    pub fn keys_on(&self, partition: PartitionId) -> impl Iterator<Item = Key> + use<> {
        let catalog = Catalog::new(self.partitions);
        let keys = (0..).map(|row| Key::new(TABLE, format!("row/{row}")));
        keys.filter(move |key| catalog.partition_of_key(&key.bytes) == partition)
    }
}

pub fn room_for_rows(rows: usize) -> MemoryRoom {
    let bytes = (rows * ROW_BYTES) as u64;
    MemoryRoom { below_limit: bytes as i64, in_machine: bytes, ..MemoryRoom::NONE }
}

pub fn value(row: usize) -> Bytes {
    format!("{row:ROW_BYTES$}").into()
}
