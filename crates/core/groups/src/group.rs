//! A consumer group: its members, of any protocol, and the rules for committing offsets.
//!
//! A group's members all use the same protocol. Its committed offsets stay when the protocol
//! changes.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use kore_model::group::{
    GroupDescription, GroupError, GroupHeartbeat, GroupRequest, GroupResponse, GroupState,
    GroupSummary, IncrementalHeartbeat, JoinGroup, MemberEpoch, MemberIdentity, StreamPartitionRef,
};
use kore_model::limits::at_most;
use kore_model::{CommittedOffset, Generation, Name, Timestamp};
use serde::{Deserialize, Serialize};

use crate::classic::ClassicMembers;
use crate::context::{GroupContext, GroupMetadata};
use crate::incremental::IncrementalMembers;
use crate::native::NativeMembers;
use crate::streams::StreamPartitionId;
use crate::{GroupCaller, limits};

/// The length of an empty list. Before cluster version 8, a row could end in a list of handlers' crashes,
/// which was never empty, and is ignored.
const NO_CRASHES: u8 = 0;

/// A consumer group. It is stored as the value of the group's row.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub name: Name,
    pub metadata: GroupMetadata,
    pub members: Members,
    /// When the coordinator first saw a Kafka group with no members, and no commit since. A member
    /// or a commit clears it in its own batch. It is saved apart from the rest.
    #[serde(skip)]
    pub unused_since: Option<Timestamp>,
}

/// A group's members, by the protocol that they use.
#[derive(Debug, Serialize, Deserialize)]
pub enum Members {
    Native(NativeMembers),
    Classic(ClassicMembers),
    Incremental(IncrementalMembers),
}

/// A member's ownership of a stream partition, which lets it commit that partition's offset.
pub struct Ownership<'a> {
    pub stream_partition: StreamPartitionId,
    pub member: &'a Name,
    pub generation: Generation,
}

impl Group {
    /// Returns the value of the group's row. The instance names of native members and the partitions
    /// that they have begun, or a Kafka group's `unused_since`, follow the rest, if there are any.
    pub fn encode(&self) -> Vec<u8> {
        let row = postcard::to_stdvec(self).expect("memory has no limit");
        let extended = match (&self.members, self.unused_since) {
            (Members::Native(native), _) => match native.instances() {
                instances if !native.begun.is_empty() => {
                    postcard::to_extend(&(instances, NO_CRASHES, &native.begun), row)
                }
                instances if instances.is_empty() => Ok(row),
                instances => postcard::to_extend(&instances, row),
            },
            (_, Some(since)) => postcard::to_extend(&since, row),
            (_, None) => Ok(row),
        };
        extended.expect("memory has no limit")
    }

    pub fn decode(row: &[u8]) -> Self {
        const VALID: &str = "a coordinator wrote it";
        let (mut group, rest): (Self, _) = postcard::take_from_bytes(row).expect(VALID);
        match &mut group.members {
            _ if rest.is_empty() => {}
            Members::Native(native) => {
                let (instances, rest) = postcard::take_from_bytes(rest).expect(VALID);
                native.restore_instances(instances);
                if let [NO_CRASHES, begun @ ..] = rest {
                    native.begun = postcard::from_bytes(begun).expect(VALID);
                }
            }
            _ => group.unused_since = Some(postcard::from_bytes(rest).expect(VALID)),
        }
        group
    }

    pub fn owners(&self) -> impl Iterator<Item = Ownership<'_>> {
        self.members.owners().filter(|owner| self.metadata.streams.has(owner.stream_partition.0))
    }

    pub fn summary(&self) -> GroupSummary {
        let members = self.members.len() as u32;
        let (state, protocol_type) = match &self.members {
            Members::Native(_) if members == 0 => (GroupState::Empty, GroupSummary::NATIVE),
            Members::Native(native) => (native.state(), GroupSummary::NATIVE),
            Members::Classic(classic) => (classic.state, classic.protocol_type.clone()),
            Members::Incremental(incremental) => {
                (incremental.state(self.metadata.generation), GroupSummary::INCREMENTAL)
            }
        };
        GroupSummary { group: self.name.clone(), state, protocol_type, members }
    }

    pub fn describe(&self) -> GroupDescription {
        let GroupMetadata { generation, streams } = &self.metadata;
        let (protocol, members) = match &self.members {
            Members::Native(native) => {
                (Name::new_static("sticky"), native.describe_members(streams))
            }
            Members::Classic(classic) => {
                (classic.protocol.clone(), classic.describe_members(streams))
            }
            Members::Incremental(incremental) => {
                (incremental.assignor().name().into(), incremental.describe_members(streams))
            }
        };
        let streams = streams.partition_counts();
        GroupDescription {
            summary: self.summary(),
            generation: *generation,
            protocol,
            members,
            streams,
        }
    }
}

impl Default for Members {
    fn default() -> Self {
        Self::Classic(ClassicMembers::default())
    }
}

impl Members {
    /// Handles a request that may change the group. On an error, the caller has not been answered.
    pub fn handle_request(
        &mut self,
        caller: GroupCaller,
        request: GroupRequest,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        match request {
            GroupRequest::Heartbeat(heartbeat) => return self.heartbeat(caller, &heartbeat, cx),
            GroupRequest::IncrementalHeartbeat(heartbeat) => {
                let response = self.incremental_heartbeat(&heartbeat, cx)?;
                cx.reply(caller, Ok(response));
                return Ok(());
            }
            GroupRequest::Join(join) => return self.join(caller, join, cx),
            GroupRequest::Sync(sync) => return self.classic_mut()?.sync(caller, sync, cx),
            GroupRequest::ClassicHeartbeat(identity) => {
                self.classic_mut()?.heartbeat(&identity, cx)?
            }
            GroupRequest::Leave { member, instance } => match self {
                Self::Native(native) => native.leave(&member, cx)?,
                Self::Classic(classic) => classic.leave(&member, instance.as_ref(), cx)?,
                Self::Incremental(members) => members.leave(&member, instance.as_ref(), cx)?,
            },
            GroupRequest::CommitOffsets { identity, offsets, .. } => {
                // A member that has left keeps its ID too, and must not reset its successor's offsets.
                let identity =
                    identity.filter(|it| it.claims_membership() || self.has_had_members(cx));
                let refused = self.commit_offsets(identity, offsets, cx)?;
                if !refused.is_empty() {
                    cx.reply(
                        caller,
                        Ok(GroupResponse::CommittedExcept(refused, self.not_the_owner())),
                    );
                    return Ok(());
                }
            }
            GroupRequest::PrepareOffsets { identity, partitions, accepts_unnamed } => {
                self.prepare_offsets(self.named(identity), &partitions, accepts_unnamed, cx)?
            }
            GroupRequest::DeleteOffsets(stream_partitions) => {
                self.delete_offsets(&stream_partitions, cx)?
            }
            GroupRequest::Delete => {
                self.require_empty()?;
                self.delete(cx);
            }
            GroupRequest::FetchOffsets(_) | GroupRequest::Describe => {
                unreachable!("these change nothing")
            }
        }
        if let Self::Native(native) = self {
            // A partition whose offset is deleted, or made negative, takes the next first member's start.
            for &partition in &cx.changes.resets {
                cx.changes.is_changed |= native.begun.remove(partition);
            }
        }
        cx.reply(caller, Ok(GroupResponse::Done));
        Ok(())
    }

    /// Deletes an empty group's committed offsets, and all else that it remembers.
    pub fn delete(&mut self, cx: &mut GroupContext) {
        let streams = take(&mut cx.metadata.streams);
        cx.delete_offsets_of(&streams);
        cx.changes.resets.extend(streams.stream_partitions());
        cx.mark_changed();
        *self = Self::default();
    }

    /// Sets for how long each member has sent no heartbeat.
    pub fn set_silence(&mut self, silence: Duration) {
        match self {
            Self::Native(native) => native.set_silence(silence),
            Self::Classic(classic) => classic.set_silence(silence),
            Self::Incremental(incremental) => incremental.set_silence(silence),
        }
    }

    pub fn tick(&mut self, cx: &mut GroupContext) {
        match self {
            Self::Native(native) => native.tick(cx),
            Self::Classic(classic) => classic.tick(cx),
            Self::Incremental(incremental) => incremental.tick(cx),
        }
    }

    /// The last member to go starts a generation, and the group's row keeps that.
    fn has_had_members(&self, cx: &GroupContext) -> bool {
        !self.is_empty() || cx.metadata.generation > Generation(0)
    }

    /// In a transaction, a negative generation names no member if the group is empty. Otherwise it may be a
    /// member's that has lost its partitions.
    fn named(&self, identity: Option<MemberIdentity>) -> Option<MemberIdentity> {
        identity.filter(|it| it.claims_membership() || !self.is_empty())
    }

    /// Returns the partitions that are another member's, whose offsets stay as they are. The rest are
    /// committed all the same, because kafka-go sends a refused offset again with every later commit.
    fn commit_offsets(
        &mut self,
        identity: Option<MemberIdentity>,
        mut offsets: Vec<(StreamPartitionRef, CommittedOffset)>,
        cx: &mut GroupContext,
    ) -> Result<Vec<StreamPartitionRef>, GroupError> {
        let mut refused = BTreeSet::new();
        let is_reset = identity.is_none();
        match identity {
            Some(identity) => {
                let named = Vec::from_iter(offsets.iter().map(|(it, _)| it.clone()));
                let foreign = self.check_offset_commit(&identity, &named, cx)?;
                refused.extend(foreign.into_iter().filter_map(|it| cx.metadata.streams.name(it)));
            }
            None => self.require_empty()?,
        }
        offsets.retain(|(it, _)| !refused.contains(it));
        if offsets.is_empty() && !refused.is_empty() {
            return Err(self.not_the_owner());
        }
        let bytes = offsets.iter().map(|(_, offset)| offset.metadata.len()).sum();
        at_most("the size in bytes of one commit's offset metadata", bytes, limits::OPAQUE_BYTES)?;
        let locate = |(stream_partition, offset): (StreamPartitionRef, CommittedOffset)| {
            at_most(
                "the size in bytes of an offset's metadata",
                offset.metadata.len(),
                limits::OFFSET_METADATA_BYTES,
            )?;
            Ok((cx.track_partition(&stream_partition)?, Some(offset)))
        };
        let offsets = offsets.into_iter().map(locate).collect::<Result<Vec<_>, GroupError>>()?;
        cx.changes.resets.extend(offsets.iter().map(|it| it.0).filter(|_| is_reset));
        cx.changes.offsets.extend(offsets);
        Ok(refused.into_iter().collect())
    }

    /// Checks that a Kafka member may commit offsets. Returns those of the partitions that are another's.
    fn check_offset_commit(
        &mut self,
        identity: &MemberIdentity,
        partitions: &[StreamPartitionRef],
        cx: &mut GroupContext,
    ) -> Result<BTreeSet<StreamPartitionId>, GroupError> {
        if let Self::Incremental(members) = self {
            return members.check_offset_commit(identity, partitions, cx);
        }
        let partitions = cx.metadata.streams.find(partitions);
        self.classic_mut()?.check_offset_commit(identity, partitions, cx)
    }

    /// The error that tells a Kafka member that a partition is another's.
    fn not_the_owner(&self) -> GroupError {
        match self {
            Self::Incremental(_) => GroupError::StaleMemberEpoch,
            _ => GroupError::Rebalancing,
        }
    }

    /// As in Kafka, a transaction may have offsets during any phase of a rebalance. Offsets that name no
    /// member may be those of one that has lost its partition, if the group has ever had a member. They
    /// would also move a native member's offsets under it, which no setting allows.
    fn prepare_offsets(
        &mut self,
        identity: Option<MemberIdentity>,
        partitions: &[StreamPartitionRef],
        accepts_unnamed: bool,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let has_had_members = self.has_had_members(cx);
        let has_native_members = matches!(self, Self::Native(_)) && !self.is_empty();
        match identity.map(|it| self.check_offset_commit(&it, partitions, cx)) {
            None if has_native_members || (has_had_members && !accepts_unnamed) => {
                return Err(GroupError::UnknownMember);
            }
            Some(Ok(foreign)) if !foreign.is_empty() => return Err(GroupError::StaleGeneration),
            None | Some(Ok(_) | Err(GroupError::Rebalancing)) => {}
            Some(Err(error)) => return Err(error),
        }
        // The coordinator does not see the commit, and would expire an empty group as unused.
        if self.is_empty() {
            cx.mark_changed();
        }
        Ok(partitions.iter().try_for_each(|it| cx.track_partition(it).map(drop))?)
    }

    fn delete_offsets(
        &self,
        stream_partitions: &[StreamPartitionRef],
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        let stream_partitions = cx.metadata.streams.find(stream_partitions);
        let streams = BTreeSet::from_iter(stream_partitions.iter().map(|it| it.0));
        if self.owners().any(|owner| streams.contains(&owner.stream_partition.0)) {
            return Err(GroupError::NotEmpty);
        }
        cx.changes.resets.extend(&stream_partitions);
        cx.changes
            .offsets
            .extend(stream_partitions.into_iter().map(|stream_partition| (stream_partition, None)));
        Ok(())
    }

    fn owners(&self) -> Box<dyn Iterator<Item = Ownership<'_>> + '_> {
        match self {
            Self::Native(native) => Box::new(native.owners()),
            Self::Classic(classic) => Box::new(classic.owners()),
            Self::Incremental(incremental) => Box::new(incremental.owners()),
        }
    }

    fn len(&self) -> usize {
        match self {
            Self::Native(native) => native.len(),
            Self::Classic(classic) => classic.len(),
            Self::Incremental(incremental) => incremental.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn require_empty(&self) -> Result<(), GroupError> {
        if self.is_empty() { Ok(()) } else { Err(GroupError::NotEmpty) }
    }

    /// Handles a native heartbeat. An empty group switches protocol only if it admits the member.
    fn heartbeat(
        &mut self,
        caller: GroupCaller,
        heartbeat: &GroupHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        match self {
            Self::Native(native) => return native.heartbeat(caller, heartbeat, cx),
            _ => self.require_empty().or(Err(GroupError::Incompatible))?,
        }
        let mut native = NativeMembers::default();
        native.heartbeat(caller, heartbeat, cx)?;
        *self = Self::Native(native);
        Ok(())
    }

    /// Handles a ConsumerGroupHeartbeat. An empty group switches protocol only if it admits the member.
    fn incremental_heartbeat(
        &mut self,
        heartbeat: &IncrementalHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<GroupResponse, GroupError> {
        match self {
            Self::Incremental(members) => return members.heartbeat(heartbeat, cx),
            _ if heartbeat.epoch != MemberEpoch::Join => return Err(GroupError::UnknownMember),
            _ => self.require_empty().or(Err(GroupError::Incompatible))?,
        }
        let mut members = IncrementalMembers::default();
        let response = members.heartbeat(heartbeat, cx)?;
        *self = Self::Incremental(members);
        Ok(response)
    }

    /// Handles a JoinGroup. An empty group switches protocol only if it admits the member, because
    /// its offsets can then expire. So that member is not first sent away with an ID.
    fn join(
        &mut self,
        caller: GroupCaller,
        join: JoinGroup,
        cx: &mut GroupContext,
    ) -> Result<(), GroupError> {
        match self {
            Self::Classic(classic) => return classic.join(caller, &join, cx),
            _ => self.require_empty().or(Err(GroupError::Incompatible))?,
        }
        let mut classic = ClassicMembers::default();
        classic.join(caller, &JoinGroup { needs_id: false, ..join }, cx)?;
        *self = Self::Classic(classic);
        Ok(())
    }

    /// The classic members, for a request from a client that claims to be one.
    fn classic_mut(&mut self) -> Result<&mut ClassicMembers, GroupError> {
        if let Self::Classic(classic) = self { Ok(classic) } else { Err(GroupError::UnknownMember) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_row_from_before_cluster_version_8_opens_without_its_crashes() {
        let members = Members::Native(NativeMembers::default());
        let row = Group { name: "ledger".into(), members, ..Group::default() }.encode();
        let instances = Vec::<(u32, Name, Name)>::new();
        let crashed_calls =
            vec![("member", 1_u32, BTreeMap::from([(0_u32, (5_u64, 5_u64))]), true)];
        let old = postcard::to_extend(&(instances, crashed_calls), row.clone()).unwrap();
        assert_eq!(Group::decode(&old).encode(), row);
    }
}
