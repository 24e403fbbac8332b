//! Keeps one group's rows up with the group.
//!
//! - No reply leaves before all that happened ahead of it is saved.
//! - One batch is in flight at a time, and the next takes all that has gathered meanwhile. So
//!   changes are saved in order, and a thousand members that join or save at once cost few batches.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::group::{GroupResponse, GroupError, StreamPartitionRef, GroupResult, GroupRequest};
use kore_model::{Batch, GroupTable, Key, Name, CommittedOffset};
use rand_chacha::ChaCha8Rng;

use crate::group::{Group, Members};
use crate::streams::{LaneId, Streams};
use crate::turn::{Turn, Upshot};
use crate::{Caller, TICK, footprint, limits};

/// For how long replies wait for a batch that does not get through.
const PATIENCE: Duration = Duration::from_secs(5);

/// A group that has no members and no positions goes after this long. Tools make one for each run.
const ABANDONED: Duration = Duration::from_secs(60);

type Replies = Vec<(Caller, GroupResult)>;

#[derive(Debug)]
pub struct Desk {
    /// Which of its partition's rows for groups is this one's.
    pub slot: u32,
    group: Group,
    /// The group's footprint at its last change.
    pub bytes: usize,
    /// It does not before its first change, or after it has been deleted.
    exists: bool,
    /// As of the last batch.
    claims: BTreeMap<LaneId, Bytes>,
    /// As of the last batch that committed.
    streams: Streams,
    /// For how long it has had no members, and no change.
    idle: Duration,
    unsaved: Unsaved,
    saving: Option<Saving>,
    /// Those that wait for nothing any more.
    ready: Replies,
}

#[derive(Debug, Default)]
struct Unsaved {
    is_changed: bool,
    positions: BTreeMap<LaneId, Option<CommittedOffset>>,
    note_bytes: usize,
    replies: Replies,
}

#[derive(Debug)]
struct Saving {
    batch: Batch,
    streams: Streams,
    stage: Stage,
    waited: Duration,
    replies: Replies,
}

#[derive(Debug, PartialEq, Eq)]
enum Stage {
    Due,
    Running,
    /// It is due again at the next tick.
    Refused,
}

impl Desk {
    pub fn new(slot: u32, name: Name) -> Self {
        let (claims, streams, idle, unsaved, saving, ready) = Default::default();
        let group = Group { name, ..Group::default() };
        Self { slot, group, bytes: 0, exists: false, claims, streams, idle, unsaved, saving, ready }
    }

    /// Every member's session begins afresh.
    pub fn load(slot: u32, row: &[u8]) -> (Name, Self) {
        let group: Group = postcard::from_bytes(row).expect("a coordinator wrote it");
        let (name, claims, streams) =
            (group.name.clone(), claims(&group), group.estate.streams.clone());
        let bytes = footprint::of_group(&group);
        (
            name.clone(),
            Self { group, bytes, exists: true, claims, streams, ..Self::new(slot, name) },
        )
    }

    pub fn key(slot: u32) -> Key {
        Key::new(GroupTable::Groups.name(), slot.to_be_bytes().to_vec())
    }

    pub fn group(&self) -> Option<&Group> {
        self.exists.then_some(&self.group)
    }

    /// Whether its slot can be given to another group.
    pub fn is_vacant(&self) -> bool {
        !self.exists && self.saving.is_none()
    }

    pub fn ask(
        &mut self,
        caller: Caller,
        request: GroupRequest,
        map: &ClusterMap,
        rng: &mut ChaCha8Rng,
    ) {
        let reply = match request {
            GroupRequest::Describe | GroupRequest::Delete | GroupRequest::DeleteOffsets(_)
                if !self.exists =>
            {
                Err(GroupError::UnknownGroup)
            }
            GroupRequest::Describe => Ok(GroupResponse::Described(self.group.describe())),
            GroupRequest::CommitOffsets { .. }
                if self.unsaved.note_bytes > limits::OPAQUE_BYTES =>
            {
                Err(limits::BUSY)
            }
            request => {
                let mut is_deleted = request == GroupRequest::Delete;
                let upshot = self.turn(map, rng, |members, turn| {
                    if let Err(denial) = members.ask(caller, request, turn) {
                        is_deleted = false;
                        turn.reply(caller, Err(denial));
                    }
                });
                self.exists = (self.exists || upshot.is_changed) && !is_deleted;
                return self.note(upshot);
            }
        };
        self.note(Upshot { replies: vec![(caller, reply)], ..Upshot::default() });
    }

    pub fn tick(&mut self, map: &ClusterMap, rng: &mut ChaCha8Rng) {
        let upshot = self.turn(map, rng, Members::tick);
        self.note(upshot);
        let Some(saving) = &mut self.saving else {
            return self.idle += if self.group.members.is_empty() { TICK } else { Duration::ZERO };
        };
        if saving.stage == Stage::Refused {
            saving.stage = Stage::Due;
        }
        saving.waited += TICK;
        if saving.waited > PATIENCE {
            saving.waited = Duration::ZERO;
            let held = saving.replies.drain(..).chain(self.unsaved.replies.drain(..));
            self.ready.extend(held.map(|(caller, _)| (caller, Err(GroupError::UnknownOutcome))));
        }
    }

    /// True for one tick: it is time to look whether the group has any position.
    pub fn may_be_abandoned(&self) -> bool {
        self.idle == ABANDONED
    }

    /// It had none when that was looked into, and only a change since can have given it one.
    pub fn abandon(&mut self) {
        if self.idle >= ABANDONED {
            (self.group.estate.streams, self.exists) = Default::default();
            self.note(Upshot { is_changed: true, ..Upshot::default() });
        }
    }

    /// Where the positions of these lanes, or of all, may be found.
    pub fn position_keys(
        &self,
        of: Option<Vec<StreamPartitionRef>>,
        map: &ClusterMap,
    ) -> (Vec<StreamPartitionRef>, Vec<Key>) {
        let mut streams = self.streams.clone();
        streams.take_dropped(map);
        let lanes = of.map_or_else(|| streams.lanes().collect(), |lanes| streams.find(&lanes));
        let locate = |lane| Some((streams.name(lane)?, self.row(GroupTable::Offsets, lane)));
        lanes.into_iter().filter_map(locate).unzip()
    }

    /// The batch to run now, if there is one.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let saving = self.saving.as_mut().filter(|saving| saving.stage == Stage::Due)?;
        saving.stage = Stage::Running;
        Some(saving.batch.clone())
    }

    pub fn take_replies(&mut self) -> Replies {
        take(&mut self.ready)
    }

    pub fn saved(&mut self) {
        let Saving { streams, replies, .. } = self.saving.take().expect("a batch was running");
        self.streams = streams;
        self.ready.extend(replies);
        self.note(Upshot::default());
    }

    pub fn refused(&mut self) {
        self.saving.iter_mut().for_each(|saving| saving.stage = Stage::Refused);
    }

    fn turn(
        &mut self,
        map: &ClusterMap,
        rng: &mut ChaCha8Rng,
        act: impl FnOnce(&mut Members, &mut Turn),
    ) -> Upshot {
        let Group { estate, members, .. } = &mut self.group;
        let dropped = estate.streams.take_dropped(map);
        let mut turn = Turn { map, rng, estate, upshot: Upshot::default() };
        turn.forget(&dropped);
        act(members, &mut turn);
        turn.upshot
    }

    fn note(&mut self, Upshot { is_changed, positions, replies }: Upshot) {
        if is_changed {
            self.bytes = footprint::of_group(&self.group);
        }
        let unsaved = &mut self.unsaved;
        unsaved.is_changed |= is_changed;
        unsaved.note_bytes +=
            positions.iter().flat_map(|it| &it.1).map(|it| it.metadata.len()).sum::<usize>();
        unsaved.positions.extend(positions);
        unsaved.replies.extend(replies);
        match (&mut self.saving, unsaved.is_changed || !unsaved.positions.is_empty()) {
            (None, false) => self.ready.append(&mut unsaved.replies),
            (Some(saving), false) => saving.replies.append(&mut unsaved.replies),
            (None, true) => self.begin_saving(),
            (Some(_), true) => {}
        }
    }

    fn begin_saving(&mut self) {
        let Unsaved { is_changed, positions, replies, .. } = take(&mut self.unsaved);
        let mut rows: Vec<(Key, Option<Bytes>)> = Vec::new();
        if is_changed {
            let row = self.group().map(|it| postcard::to_stdvec(it).expect("memory has no limit"));
            rows.push((Self::key(self.slot), row.map(Bytes::from)));
            let before = std::mem::replace(&mut self.claims, claims(&self.group));
            let lost = before.keys().filter(|lane| !self.claims.contains_key(lane));
            let won = self.claims.iter().filter(|(lane, claim)| before.get(lane) != Some(claim));
            let changed = lost.chain(won.map(|(lane, _)| lane));
            rows.extend(
                changed.map(|it| (self.row(GroupTable::Owners, *it), self.claims.get(it).cloned())),
            );
        }
        for (lane, saved) in positions {
            rows.push((self.row(GroupTable::Offsets, lane), saved.map(|it| it.encode().into())));
        }
        let batch = rows.into_iter().fold(Batch::new(), |batch, (key, value)| match value {
            Some(value) => batch.put(key, value),
            None => batch.delete(key),
        });
        let streams = self.group.estate.streams.clone();
        self.idle = Duration::ZERO;
        self.saving =
            Some(Saving { batch, streams, stage: Stage::Due, waited: Duration::ZERO, replies });
    }

    fn row(&self, table: GroupTable, (stream, partition): LaneId) -> Key {
        Key::new(table.name(), GroupTable::key(&self.group.name, stream, partition))
    }
}

fn claims(group: &Group) -> BTreeMap<LaneId, Bytes> {
    group.claims().map(|it| (it.lane, GroupTable::owner(it.member, it.generation))).collect()
}
