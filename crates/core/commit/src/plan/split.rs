//! Writes a batch's parts as one sub-batch for each Raft group.

use kore_model::{PartitionId, RaftGroupId};
use kore_partition::{
    AddLocking, BatchPart, Kinds, NumberedPart, RequestIdPart, SubBatchHeader, SubBatchWriter,
};
use smallvec::SmallVec;

use super::{BatchPlan, PART_BYTES, SubBatchMeta};

/// A batch's parts, each with its Raft group and its number.
#[derive(Default)]
pub(super) struct Parts<'a> {
    parts: SmallVec<[NumberedPart<'a>; 8]>,
    /// Each is a group and an index into `parts`. Sorting these moves no part, and keeps each group's
    /// parts in the batch's order.
    places: SmallVec<[u64; 10]>,
}

/// The index of a place that has no part, and only makes sure that its group has a sub-batch.
const NO_PART: u32 = u32::MAX;

/// What a plan is made from, beside its parts.
pub(super) struct Split {
    pub home: RaftGroupId,
    pub home_partition: PartitionId,
    pub id_at: Option<RaftGroupId>,
    pub header: SubBatchHeader,
    pub adds: AddLocking,
    pub bytes: usize,
}

fn place(group: RaftGroupId, index: u32) -> u64 {
    u64::from(group.0) << 32 | u64::from(index)
}

fn group_of(place: u64) -> RaftGroupId {
    RaftGroupId((place >> 32) as u32)
}

impl<'a> Parts<'a> {
    #[inline(always)]
    pub fn push(&mut self, group: RaftGroupId, number: u32, part: BatchPart<'a>) {
        self.places.push(place(group, self.parts.len() as u32));
        self.parts.push((number, part));
    }

    /// The group of the part that was pushed at this index.
    pub fn group_of(&self, index: u32) -> RaftGroupId {
        group_of(self.places[index as usize])
    }

    pub fn move_all_to(&mut self, group: RaftGroupId) {
        self.places.iter_mut().for_each(|it| *it = place(group, *it as u32));
    }

    pub fn has_events_outside(&self, group: RaftGroupId) -> bool {
        let mut all = self.parts.iter().zip(&self.places);
        all.any(|((_, part), &place)| group_of(place) != group && part.is_event())
    }
}

impl Split {
    /// For a small plan with no request ID.
    pub fn at(home: RaftGroupId, home_partition: PartitionId) -> Self {
        let (header, adds) = (SubBatchHeader::default(), AddLocking::Shared);
        Self { home, home_partition, id_at: None, header, adds, bytes: PART_BYTES }
    }

    /// A plan with nothing but a request ID.
    pub fn write_id(self, id: RequestIdPart, at: RaftGroupId) -> BatchPlan {
        let header = SubBatchHeader { id: Some(id), read_limit: None };
        Self { header, id_at: Some(at), ..self }.write(&mut Parts::default(), Vec::new())
    }

    /// Writes the sub-batches into `buffer`, which is empty.
    pub fn write(&self, Parts { parts, places }: &mut Parts, mut buffer: Vec<u8>) -> BatchPlan {
        let &Self { home, home_partition, id_at, ref header, adds: locking, bytes } = self;
        places.push(place(home, NO_PART));
        if let Some(group) = id_at.filter(|&it| it != home) {
            places.push(place(group, NO_PART));
        }
        places.sort_unstable();
        let without_id = &SubBatchHeader { id: None, read_limit: header.read_limit };
        let (parts, mut own, mut away) = (&parts[..], None, SmallVec::new());
        for places in places.chunk_by(|&a, &b| group_of(a) == group_of(b)) {
            let group = group_of(places[0]);
            let has_id = id_at == Some(group);
            let header = if has_id { header } else { without_id };
            let mut writer = SubBatchWriter::new(header, locking, &mut buffer);
            writer.extend(places.iter().map_while(|&it| parts.get(it as u32 as usize)));
            let (has_events, at) = (writer.kinds().intersects(Kinds::EVENTS), writer.finish());
            let at = at.start as u32..at.end as u32;
            let (begins_ttl, adds) = (writer.begins_ttl(), writer.adds());
            let meta = SubBatchMeta { group, at, has_id, has_events, begins_ttl, adds };
            if group == home {
                own = Some(meta);
            } else {
                away.push(meta);
            }
        }
        BatchPlan {
            sub_batches: buffer.into(),
            home_partition,
            own: own.expect("home has a sub-batch"),
            away,
            id: header.id,
            refusal: None,
            has_reads: false,
            read_bytes_max: header.read_bytes_max(),
            bytes,
        }
    }
}
