//! The distinct subscriptions of a group's members, and the streams that each amounts to.
//!
//! Members nearly always subscribe alike, so a subscription is stored and resolved once.

use std::collections::{BTreeMap, BTreeSet};

use kore_control::ClusterMap;
use kore_model::group::{
    GroupError, IncrementalHeartbeat, MemberEpoch, PatternMatches, StreamPattern,
};
use kore_model::limits::at_most;
use kore_model::{Invalid, Name, StreamId, StreamInfo, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::context::GroupContext;
use crate::footprint::{self, Growth};
use crate::limits;

/// A group's patterns are all matched again whenever the map changes.
const PATTERNS_MAX: usize = 16;

/// What a member has asked for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub names: BTreeSet<Name>,
    pub pattern: Option<StreamPattern>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SubscriptionId(u32);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Subscriptions {
    by_id: BTreeMap<SubscriptionId, Resolved>,
    /// The version of the map in which they were resolved. A new coordinator may have an older map,
    /// and must not take a stream that it has yet to hear of for a dropped one.
    map_version: u64,
    /// Whether that version holds. It does not if a pattern was matched in an older map, or a stream had
    /// no room. In a row that was just loaded, it may be of the cluster from which this one was restored.
    #[serde(skip)]
    is_version_ours: bool,
}

#[derive(Debug, Serialize, Deserialize)]
struct Resolved {
    subscription: Subscription,
    /// The number of partitions of each of its streams.
    partitions: BTreeMap<StreamId, u32>,
}

impl Subscriptions {
    pub fn get(&self, id: SubscriptionId) -> &Subscription {
        &self.by_id[&id].subscription
    }

    /// The streams of each subscription.
    pub fn streams(&self) -> BTreeMap<SubscriptionId, BTreeSet<StreamId>> {
        self.by_id.iter().map(|(&id, it)| (id, it.partitions.keys().copied().collect())).collect()
    }

    /// The number of partitions of every subscribed stream.
    pub fn partitions(&self) -> BTreeMap<StreamId, u32> {
        self.by_id.values().flat_map(|it| it.partitions.clone()).collect()
    }

    pub fn bytes(&self) -> usize {
        let streams = |it: &Resolved| it.partitions.len() * size_of::<(StreamId, u32)>();
        self.by_id.values().map(|it| it.subscription.bytes() + streams(it)).sum()
    }

    /// What a heartbeat asks to add, from a member that has this subscription or is new.
    pub fn growth(
        &self,
        of: Option<SubscriptionId>,
        heartbeat: &IncrementalHeartbeat,
        map: &ClusterMap,
    ) -> Growth {
        let new = |old: &Subscription| match old.after(heartbeat) {
            new if self.by_id.values().any(|it| it.subscription == new) => Growth::default(),
            new => {
                Growth::of_members(new.bytes().saturating_sub(old.bytes()))
                    + self.unassigned([&new], &heartbeat.matches, map)
            }
        };
        match of {
            Some(_) if heartbeat.streams.is_none() && heartbeat.pattern.is_none() => {
                Growth::default()
            }
            Some(id) => new(self.get(id)),
            None if heartbeat.epoch != MemberEpoch::Join => Growth::default(),
            None => Growth::of_members(footprint::MEMBER_BYTES) + new(&Subscription::default()),
        }
    }

    /// What [`Self::refresh`] would add.
    pub fn pending_growth(&self, matches: &PatternMatches, map: &ClusterMap) -> Growth {
        match self.is_behind(map) {
            true => self.unassigned(self.by_id.values().map(|it| &it.subscription), matches, map),
            false => Growth::default(),
        }
    }

    /// The partitions that these subscriptions ask for, and that none has resolved yet.
    fn unassigned<'a>(
        &self,
        of: impl IntoIterator<Item = &'a Subscription>,
        matches: &PatternMatches,
        map: &ClusterMap,
    ) -> Growth {
        let names =
            BTreeSet::from_iter(of.into_iter().flat_map(|it| it.streams(matches, map)).flatten());
        let resolved = self.partitions();
        names.into_iter().fold(Growth::default(), |sum, name| {
            let StreamInfo { id, partitions, .. } = map.catalog.streams[name];
            let count = partitions.saturating_sub(resolved.get(&id).copied().unwrap_or(0));
            sum + Growth::of_stream(name, count as usize)
        })
    }

    /// Returns the subscription of a member that had `id`, after this heartbeat.
    pub fn update(
        &mut self,
        id: SubscriptionId,
        heartbeat: &IncrementalHeartbeat,
        cx: &mut GroupContext,
    ) -> Result<SubscriptionId, GroupError> {
        if heartbeat.streams.is_none() && heartbeat.pattern.is_none() {
            return Ok(id);
        }
        self.add(self.get(id).after(heartbeat), &heartbeat.matches, cx)
    }

    /// Returns the ID of an equal subscription, or else adds this one.
    pub fn add(
        &mut self,
        subscription: Subscription,
        matches: &PatternMatches,
        cx: &mut GroupContext,
    ) -> Result<SubscriptionId, GroupError> {
        if let Some((&id, _)) = self.by_id.iter().find(|(_, it)| it.subscription == subscription) {
            return Ok(id);
        } else if self.is_ahead_of(cx.map) || (!cx.may_grow && self.is_behind(cx.map)) {
            return Err(limits::BUSY);
        }
        let bytes = self.bytes() + subscription.bytes();
        at_most("the size in bytes of a group's subscriptions", bytes, limits::OPAQUE_BYTES)?;
        let all = self.by_id.values().map(|it| &it.subscription).chain([&subscription]);
        let patterns = all.filter(|it| it.pattern.is_some()).count();
        at_most("a group's number of different patterns", patterns, PATTERNS_MAX)?;
        let names = subscription.streams(matches, cx.map)?.into_iter();
        self.is_version_ours &=
            subscription.pattern.is_none() || matches.map_version == cx.map.version;
        let partitions = names.map(|name| track(name, cx)).collect::<Result<_, _>>()?;
        let id = (0..).map(SubscriptionId).find(|id| !self.by_id.contains_key(id));
        let id = id.expect("there are few");
        self.by_id.insert(id, Resolved { subscription, partitions });
        Ok(id)
    }

    pub fn keep_only(&mut self, used: &BTreeSet<SubscriptionId>) {
        self.by_id.retain(|id, _| used.contains(id));
    }

    /// Whether they have a stream or a partition that the map has yet to hear of. A lower version alone
    /// proves nothing, because a restore begins the versions again.
    fn is_ahead_of(&self, map: &ClusterMap) -> bool {
        map.version < self.map_version && {
            let ours = self.partitions();
            let has_more = |it: &StreamInfo| ours.get(&it.id) > Some(&it.partitions);
            ours.keys().any(|id| id.0 > map.last_name_id)
                || map.catalog.streams.values().any(has_more)
        }
    }

    fn is_behind(&self, map: &ClusterMap) -> bool {
        (!self.is_version_ours || map.version > self.map_version) && !self.is_ahead_of(map)
    }

    /// Checks that the heartbeat has the matches of every pattern that it will have resolved. It is from
    /// a member that has this subscription, or that joins.
    pub fn check_matches(
        &self,
        of: Option<SubscriptionId>,
        heartbeat: &IncrementalHeartbeat,
        map: &ClusterMap,
    ) -> Result<(), GroupError> {
        let may_change = heartbeat.streams.is_some() || heartbeat.pattern.is_some();
        let new = may_change
            .then(|| of.map_or(&Subscription::default(), |id| self.get(id)).after(heartbeat));
        let known = self.by_id.values().map(|it| &it.subscription);
        let new = new.filter(|new| !known.clone().any(|it| it == new));
        let resolved = self.is_behind(map).then_some(known).into_iter().flatten().chain(&new);
        let patterns = BTreeSet::from_iter(resolved.flat_map(|it| &it.pattern));
        if patterns.iter().all(|it| heartbeat.matches.streams.contains_key(it)) {
            return Ok(());
        }
        Err(GroupError::Unmatched(patterns.into_iter().cloned().collect()))
    }

    /// Resolves them again if the map is newer. Returns whether any stream came, went or grew. Without
    /// room they only lose streams, and are resolved again the next time.
    pub fn refresh(&mut self, matches: &PatternMatches, cx: &mut GroupContext) -> bool {
        if !self.is_behind(cx.map) {
            return false;
        }
        (self.map_version, self.is_version_ours) = (cx.map.version, true);
        let mut has_changed = false;
        for Resolved { subscription, partitions } in self.by_id.values_mut() {
            // No member is asking, so none can be told of a stream that passes the group's limit.
            let names = subscription.streams(matches, cx.map).into_iter().flatten();
            self.is_version_ours &=
                subscription.pattern.is_none() || matches.map_version == cx.map.version;
            let tracked = names.filter_map(|name| {
                let stream = cx.map.catalog.streams[name];
                let known = partitions.get(&stream.id).map(|&count| (stream.id, count));
                if !cx.may_grow && known.is_none_or(|(_, count)| count < stream.partitions) {
                    self.is_version_ours = false;
                    return known;
                }
                track(name, cx).ok().or(known)
            });
            let now = tracked.collect();
            has_changed |= std::mem::replace(partitions, now) != *partitions;
        }
        has_changed
    }
}

impl Subscription {
    /// Returns it with the parts that the heartbeat changes.
    pub fn after(&self, heartbeat: &IncrementalHeartbeat) -> Self {
        let pattern = heartbeat.pattern.as_ref().or(self.pattern.as_ref());
        Self {
            names: heartbeat.streams.as_ref().unwrap_or(&self.names).clone(),
            pattern: pattern.filter(|it| !it.regex.is_empty()).cloned(),
        }
    }

    pub fn bytes(&self) -> usize {
        let regex = self.pattern.iter().map(|it| &it.regex);
        self.names.iter().chain(regex).map(|it| size_of::<Name>() + it.len()).sum()
    }

    /// The names of the streams in the map that it asks for.
    fn streams<'a>(
        &self,
        matches: &PatternMatches,
        map: &'a ClusterMap,
    ) -> Result<BTreeSet<&'a Name>, GroupError> {
        let matched = self
            .pattern
            .as_ref()
            .map(|it| matches.streams.get(it).ok_or(limits::BUSY)?.as_ref().map_err(Clone::clone));
        let names = self.names.iter().chain(matched.transpose()?.into_iter().flatten());
        Ok(names.filter_map(|name| Some(map.catalog.streams.get_key_value(name)?.0)).collect())
    }
}

fn track(name: &Name, cx: &mut GroupContext) -> Result<(StreamId, u32), Invalid> {
    let StreamInfo { id, partitions, .. } = *cx.map.catalog.stream(name)?;
    cx.track(name, StreamPartition(partitions - 1))?;
    Ok((id, cx.metadata.streams.partitions_of(id)))
}
