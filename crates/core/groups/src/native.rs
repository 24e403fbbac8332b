//! Members that speak Kore's own protocol, among which the coordinator shares partitions out.
//!
//! There is no barrier. A partition moves in two steps: its holder is told to release it, and once
//! that has obeyed or gone, another is given it. No other partition's claim changes, so its holder
//! goes on committing throughout.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::group::{
    GroupResponse, Assignment, GroupError, GroupHeartbeat, ClientInfo, MemberDescription,
    GroupState,
};
use kore_model::{Generation, Name, StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::group::Claim;
use crate::streams::Streams;
use crate::turn::Turn;
use crate::{Caller, TICK, limits};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Native {
    teams: BTreeMap<StreamId, Team>,
}

/// The members that follow one stream. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
struct Team {
    partitions: BTreeSet<StreamPartition>,
    members: BTreeMap<Name, Member>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Member {
    origin: ClientInfo,
    session_timeout: Duration,
    release_timeout: Duration,
    assignment: Assignment,
    /// Still its own, so that it can save how far it got.
    releasing: BTreeMap<StreamPartition, Generation>,
    /// When it was last told to release any.
    revoked_in: Generation,
    #[serde(skip)]
    silence: Duration,
    #[serde(skip)]
    releasing_for: Duration,
    /// Its heartbeat, which waits for news.
    #[serde(skip)]
    parked: Option<Caller>,
}

impl Native {
    pub fn len(&self) -> usize {
        self.teams.values().map(|team| team.members.len()).sum()
    }

    pub fn heartbeat(
        &mut self,
        caller: Caller,
        beat: &GroupHeartbeat,
        turn: &mut Turn,
    ) -> Result<(), GroupError> {
        let stream = turn.map.catalog.stream(&beat.subscription.stream)?.id;
        if !self.teams.get(&stream).is_some_and(|team| team.members.contains_key(&beat.member)) {
            self.admit(beat, turn)?;
        }
        let team = self.teams.get_mut(&stream).expect("it has this member");
        let member = team.members.get_mut(&beat.member).expect("it was there, or was admitted");
        member.answer(turn);
        (member.silence, member.parked) = (Duration::ZERO, Some(caller));
        if beat.known_generation != member.assignment.generation {
            member.answer(turn);
        }
        if !member.releasing.is_empty() && beat.acked_generation >= member.revoked_in {
            member.releasing.clear();
            member.releasing_for = Duration::ZERO;
            team.balance(turn);
        }
        Ok(())
    }

    pub fn leave(&mut self, member: &Name, turn: &mut Turn) -> Result<(), GroupError> {
        let before = self.len();
        self.expel(turn, |name, _| name == member);
        (self.len() < before).then_some(()).ok_or(GroupError::UnknownMember)
    }

    pub fn tick(&mut self, turn: &mut Turn) {
        for member in self.teams.values_mut().flat_map(|team| team.members.values_mut()) {
            member.silence += TICK;
            if !member.releasing.is_empty() {
                member.releasing_for += TICK;
            }
            if member.silence >= GroupHeartbeat::max_wait(member.session_timeout) {
                member.answer(turn);
            }
        }
        self.expel(turn, |_, member| {
            member.silence > member.session_timeout || member.releasing_for > member.release_timeout
        });
    }

    pub fn claims(&self) -> impl Iterator<Item = Claim<'_>> {
        self.members().flat_map(|(stream, member, it)| {
            it.held().map(move |(&p, &generation)| Claim { lane: (stream, p), member, generation })
        })
    }

    pub fn state(&self) -> GroupState {
        let is_settled = self.members().all(|(.., member)| member.releasing.is_empty());
        if is_settled { GroupState::Stable } else { GroupState::Assigning }
    }

    pub fn profiles(&self, streams: &Streams) -> Vec<MemberDescription> {
        let profile = |(stream, name, member): (_, &Name, &Member)| MemberDescription {
            member: name.clone(),
            client: member.origin.clone(),
            partitions: member.held().filter_map(|(&p, _)| streams.name((stream, p))).collect(),
            ..MemberDescription::default()
        };
        self.members().map(profile).collect()
    }

    fn members(&self) -> impl Iterator<Item = (StreamId, &Name, &Member)> {
        let teams = self.teams.iter();
        teams.flat_map(|(&id, team)| team.members.iter().map(move |(name, it)| (id, name, it)))
    }

    fn admit(&mut self, beat: &GroupHeartbeat, turn: &mut Turn) -> Result<(), GroupError> {
        if beat.known_generation != Generation(0) {
            return Err(GroupError::UnknownMember);
        }
        limits::check_session(beat.session_timeout)?;
        limits::check_newcomer(&beat.member, self.len())?;
        let stream = turn.map.catalog.stream(&beat.subscription.stream)?;
        let mut partitions = BTreeSet::new();
        for &partition in &beat.subscription.partitions {
            turn.map.catalog.raft_partition(stream, partition)?;
            partitions.insert(partition);
        }
        if partitions.is_empty() {
            partitions.extend((0..stream.partitions).map(StreamPartition));
        }
        if self.teams.get(&stream.id).is_some_and(|team| team.partitions != partitions) {
            return Err(GroupError::Incompatible);
        }
        turn.follow(&beat.subscription.stream)?;
        let member = Member {
            origin: limits::clip_origin(&beat.client),
            session_timeout: beat.session_timeout,
            release_timeout: beat.release_timeout,
            ..Member::default()
        };
        let team = self.teams.entry(stream.id);
        let team = team.or_insert(Team { partitions, members: BTreeMap::new() });
        team.members.insert(beat.member.clone(), member);
        team.balance(turn);
        Ok(())
    }

    fn expel(&mut self, turn: &mut Turn, is_out: impl Fn(&Name, &Member) -> bool) {
        self.teams.retain(|_, team| {
            let before = team.members.len();
            team.members.retain(|name, member| {
                let stays = !is_out(name, member);
                turn.reply(member.parked.take_if(|_| !stays), Err(GroupError::UnknownMember));
                stays
            });
            if team.members.len() < before {
                team.balance(turn);
            }
            !team.members.is_empty()
        });
    }
}

impl Team {
    /// Takes every member as near to its share as it can get now. Those that hold most get the
    /// larger shares, so that as few partitions move as can be.
    fn balance(&mut self, turn: &mut Turn) {
        let generation = turn.next_generation();
        let taken: BTreeSet<_> =
            self.members.values().flat_map(Member::held).map(|(&p, _)| p).collect();
        let mut free = self.partitions.difference(&taken);
        let mut members: Vec<_> = self.members.values_mut().collect();
        members.sort_by_key(|member| Reverse(member.assignment.partitions.len()));
        let (partitions, sharers) = (self.partitions.len(), members.len());
        for (rank, member) in members.into_iter().enumerate() {
            let share = partitions / sharers + usize::from(rank < partitions % sharers);
            let held = &mut member.assignment.partitions;
            let before = held.len();
            while held.len() > share {
                member.releasing.extend(held.pop_last());
                member.revoked_in = generation;
            }
            held.extend(free.by_ref().take(share - held.len()).map(|&p| (p, generation)));
            if held.len() != before || member.assignment.generation == Generation(0) {
                member.assignment.generation = generation;
                member.answer(turn);
            }
        }
    }
}

impl Member {
    fn held(&self) -> impl Iterator<Item = (&StreamPartition, &Generation)> {
        self.assignment.partitions.iter().chain(&self.releasing)
    }

    fn answer(&mut self, turn: &mut Turn) {
        if let Some(caller) = self.parked.take() {
            turn.reply(caller, Ok(GroupResponse::Assigned(self.assignment.clone())));
        }
    }
}
