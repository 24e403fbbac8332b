//! A group's members, whichever protocol they speak, and the rules for its positions.
//!
//! A group has members of one kind at a time. Its positions stay when the kind changes.

use std::mem::take;

use kore_model::group::{
    GroupResponse, MemberIdentity, GroupError, GroupDescription, StreamPartitionRef, GroupRequest,
    GroupState, GroupSummary,
};
use kore_model::limits::at_most;
use kore_model::{Generation, Name, CommittedOffset};
use serde::{Deserialize, Serialize};

use crate::classic::Classic;
use crate::native::Native;
use crate::streams::LaneId;
use crate::turn::{Estate, Turn};
use crate::{Caller, limits};

/// The value of a group's own row.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub name: Name,
    pub estate: Estate,
    pub members: Members,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Members {
    Native(Native),
    Classic(Classic),
}

/// A member's right to move one position.
pub struct Claim<'a> {
    pub lane: LaneId,
    pub member: &'a Name,
    pub generation: Generation,
}

impl Group {
    pub fn claims(&self) -> impl Iterator<Item = Claim<'_>> {
        self.members.claims().filter(|claim| self.estate.streams.has(claim.lane.0))
    }

    pub fn summary(&self) -> GroupSummary {
        let members = self.members.len() as u32;
        let (state, protocol_type) = match &self.members {
            Members::Native(_) if members == 0 => (GroupState::Empty, GroupSummary::NATIVE),
            Members::Native(native) => (native.state(), GroupSummary::NATIVE),
            Members::Classic(classic) => (classic.state, classic.protocol_type.clone()),
        };
        GroupSummary { group: self.name.clone(), state, protocol_type, members }
    }

    pub fn describe(&self) -> GroupDescription {
        let Estate { generation, streams } = &self.estate;
        let (protocol, members) = match &self.members {
            Members::Native(native) => (Name::new_static("sticky"), native.profiles(streams)),
            Members::Classic(classic) => (classic.protocol.clone(), classic.profiles(streams)),
        };
        GroupDescription { summary: self.summary(), generation: *generation, protocol, members }
    }
}

impl Default for Members {
    fn default() -> Self {
        Self::Classic(Classic::default())
    }
}

impl Members {
    /// For the requests that may change something. On an error the caller has not been answered.
    pub fn ask(
        &mut self,
        caller: Caller,
        request: GroupRequest,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        match request {
            GroupRequest::Heartbeat(beat) => return self.native()?.heartbeat(caller, &beat, turn),
            GroupRequest::Join(join) => return self.classic()?.join(caller, &join, turn),
            GroupRequest::Sync(sync) => return self.kafka_members()?.sync(caller, sync, turn),
            GroupRequest::ClassicHeartbeat(identity) => {
                self.kafka_members()?.beat(&identity, turn)?
            }
            GroupRequest::Leave { member, instance } => match self {
                Self::Native(native) => native.leave(&member, turn)?,
                Self::Classic(classic) => classic.leave(&member, instance.as_ref(), turn)?,
            },
            GroupRequest::CommitOffsets { identity, offsets } => {
                self.save(identity, offsets, turn)?
            }
            GroupRequest::DeleteOffsets(lanes) => self.unsave(&lanes, turn)?,
            GroupRequest::Delete => {
                self.require_none()?;
                let streams = take(&mut turn.estate.streams);
                turn.forget(&streams);
                turn.change();
                *self = Self::default();
            }
            GroupRequest::FetchOffsets(_) | GroupRequest::Describe => {
                unreachable!("these change nothing")
            }
        }
        turn.reply(caller, Ok(GroupResponse::Done));
        Ok(())
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        match self {
            Self::Native(native) => native.tick(turn),
            Self::Classic(classic) => classic.tick(turn),
        }
    }

    fn save(
        &mut self,
        by: Option<MemberIdentity>,
        positions: Vec<(StreamPartitionRef, CommittedOffset)>,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        match by {
            Some(by) => self.kafka_members()?.may_save(&by, turn)?,
            None => self.require_none()?,
        }
        let bytes = positions.iter().map(|(_, saved)| saved.metadata.len()).sum();
        at_most("the size in bytes of the notes saved at once", bytes, limits::OPAQUE_BYTES)?;
        let locate = |(lane, saved): (StreamPartitionRef, CommittedOffset)| {
            at_most("a note's size in bytes", saved.metadata.len(), limits::NOTE_BYTES)?;
            Ok((turn.follow_lane(&lane)?, Some(saved)))
        };
        let positions =
            positions.into_iter().map(locate).collect::<Result<Vec<_>, GroupError>>()?;
        turn.upshot.positions.extend(positions);
        Ok(())
    }

    fn unsave(&self, lanes: &[StreamPartitionRef], turn: &mut Turn) -> Result<(), GroupError> {
        let lanes = turn.estate.streams.find(lanes);
        if self.claims().any(|claim| lanes.contains(&claim.lane)) {
            return Err(GroupError::NotEmpty);
        }
        turn.upshot.positions.extend(lanes.into_iter().map(|lane| (lane, None)));
        Ok(())
    }

    fn claims(&self) -> Box<dyn Iterator<Item = Claim<'_>> + '_> {
        match self {
            Self::Native(native) => Box::new(native.claims()),
            Self::Classic(classic) => Box::new(classic.claims()),
        }
    }

    fn len(&self) -> usize {
        match self {
            Self::Native(native) => native.len(),
            Self::Classic(classic) => classic.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn require_none(&self) -> Result<(), GroupError> {
        if self.is_empty() { Ok(()) } else { Err(GroupError::NotEmpty) }
    }

    /// For one who may be joining, as is the next.
    fn native(&mut self) -> Result<&mut Native, GroupError> {
        if self.is_empty() {
            *self = Self::Native(Native::default());
        }
        if let Self::Native(native) = self { Ok(native) } else { Err(GroupError::Incompatible) }
    }

    fn classic(&mut self) -> Result<&mut Classic, GroupError> {
        if matches!(self, Self::Native(native) if native.len() == 0) {
            *self = Self::default();
        }
        self.kafka_members().or(Err(GroupError::Incompatible))
    }

    /// For one who claims to be among them.
    fn kafka_members(&mut self) -> Result<&mut Classic, GroupError> {
        if let Self::Classic(classic) = self { Ok(classic) } else { Err(GroupError::UnknownMember) }
    }
}
