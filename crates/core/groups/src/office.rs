//! The groups of one partition, while this node leads it.
//!
//! An office opens with one batch that reads every group and writes the partition's *seal*. Each of
//! its later batches expects that version of the seal. So once another office has opened, here or
//! on any node, nothing that this one still has on its way can commit.
//!
//! An office that cannot tell whether a batch committed closes. The next starts from the rows.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use kore_control::ClusterMap;
use kore_model::group::{GroupResponse, GroupError, GroupResult, GroupRequest};
use kore_model::{
    Batch, Expect, GroupTable, Invalid, Key, Name, PartitionId, Receipt, NotAttempted, Response,
    CommittedOffset, Version, WriteResult,
};
use rand_chacha::ChaCha8Rng;

use crate::desk::Desk;
use crate::group::Group;
use crate::io::Purpose;
use crate::{Caller, Chore, Effect, footprint, limits};

#[derive(Debug)]
pub struct Office {
    pub term: u64,
    pub number: u64,
    partition: PartitionId,
    /// `None` until it has opened.
    seal: Option<Version>,
    early: Vec<(Caller, Business)>,
    early_bytes: usize,
    desks: BTreeMap<Name, Desk>,
    unanswered: BTreeSet<Caller>,
}

#[derive(Debug)]
pub enum Business {
    Ask(Name, Box<GroupRequest>),
    List,
}

pub struct Context<'a> {
    pub map: &'a ClusterMap,
    pub rng: &'a mut ChaCha8Rng,
    pub effects: &'a mut Vec<Effect>,
}

/// The office must close, and tell this to those whose business it had not begun.
pub struct Ousted(pub NotAttempted);

fn seal() -> Key {
    Key::new(GroupTable::Groups.name(), "the seal")
}

fn slots(map: &ClusterMap) -> std::ops::Range<u32> {
    0..limits::groups_per_partition(map.catalog.partitions)
}

impl Office {
    pub fn open(partition: PartitionId, term: u64, number: u64, cx: &mut Context) -> Self {
        let (early, desks, unanswered) = Default::default();
        let office =
            Self { term, number, partition, seal: None, early, early_bytes: 0, desks, unanswered };
        let batch = slots(cx.map).map(Desk::key).fold(Batch::new(), Batch::read);
        office.run(Purpose::TakeOver, batch.put(seal(), ""), cx);
        office
    }

    pub fn close(self, Ousted(why): Ousted, effects: &mut Vec<Effect>) {
        let early = self.early.into_iter().map(|(caller, _)| (caller, why.clone().into()));
        let begun = self.unanswered.into_iter().map(|caller| (caller, GroupError::UnknownOutcome));
        effects.extend(early.chain(begun).map(|(caller, why)| Effect::Reply(caller, Err(why))));
    }

    pub fn group(&self, name: &Name) -> Option<&Group> {
        self.desks.get(name)?.group()
    }

    /// About the memory that its groups take, with the requests that wait for it to open.
    pub fn bytes(&self) -> usize {
        self.early_bytes + self.desks.values().map(|desk| desk.bytes).sum::<usize>()
    }

    pub fn serve(&mut self, caller: Caller, business: Business, cx: &mut Context) {
        if self.seal.is_none() {
            if let Business::Ask(_, request) = &business {
                self.early_bytes += footprint::growth(None, request);
            }
            return self.early.push((caller, business));
        }
        self.unanswered.insert(caller);
        match business {
            Business::List => {
                let groups = self.desks.values().filter_map(Desk::group).map(Group::summary);
                self.reply(caller, Ok(GroupResponse::Listed(groups.collect())), cx);
            }
            Business::Ask(group, request) => self.ask(caller, group, *request, cx),
        }
    }

    fn ask(&mut self, caller: Caller, group: Name, request: GroupRequest, cx: &mut Context) {
        match request {
            // Even with nothing to read, for only the seal can show that there is still nothing.
            GroupRequest::FetchOffsets(of) => {
                let desk = self.desks.get(&group);
                let (lanes, reads) =
                    desk.map(|it| it.position_keys(of, cx.map)).unwrap_or_default();
                self.run(Purpose::Read(caller, lanes), Batch { reads, ..Batch::new() }, cx);
            }
            request => match self.desk(&group, cx.map) {
                Ok(desk) => {
                    desk.ask(caller, request, cx.map, cx.rng);
                    self.attend(&group, cx);
                }
                Err(full) => self.reply(caller, Err(full.into()), cx),
            },
        }
    }

    pub fn ran(
        &mut self,
        why: Purpose,
        response: Response,
        cx: &mut Context,
    ) -> Result<(), Ousted> {
        let lost = Ousted(NotAttempted::Unavailable { partition: Some(self.partition) });
        match (why, response) {
            (Purpose::TakeOver, Response::Final(Ok(receipt))) => self.take_over(receipt, cx),
            (Purpose::TakeOver, Response::NotAttempted(why))
            | (_, Response::NotAttempted(why @ NotAttempted::NotLeader { .. })) => {
                return Err(Ousted(why));
            }
            (Purpose::Save(group), Response::Final(Ok(_))) => self.at(&group, Desk::saved, cx),
            (Purpose::Save(group), Response::NotAttempted(_)) => self.at(&group, Desk::refused, cx),
            (Purpose::Read(caller, lanes), Response::Final(Ok(receipt))) => {
                let rows = lanes.into_iter().zip(receipt.reads);
                let saved = rows
                    .filter_map(|(lane, row)| Some((lane, CommittedOffset::decode(&row?.value))));
                self.reply(caller, Ok(GroupResponse::Offsets(saved.collect())), cx);
            }
            (Purpose::Read(caller, _), Response::NotAttempted(why)) => {
                self.reply(caller, Err(why.into()), cx);
            }
            (Purpose::Read(caller, _), Response::Unknown(_)) => {
                self.reply(caller, Err(lost.0.into()), cx);
            }
            (Purpose::Sweep(group), Response::Final(Ok(receipt))) => {
                if self.desks.contains_key(&group) && receipt.reads.iter().all(Option::is_none) {
                    self.at(&group, Desk::abandon, cx);
                }
            }
            (Purpose::Sweep(_), Response::NotAttempted(_) | Response::Unknown(_)) => {}
            _ => return Err(lost),
        }
        Ok(())
    }

    pub fn tick(&mut self, cx: &mut Context) {
        for group in self.desks.keys().cloned().collect::<Vec<_>>() {
            let desk = self.desks.get_mut(&group).expect("only its own business removes it");
            desk.tick(cx.map, cx.rng);
            if desk.may_be_abandoned() {
                let reads = desk.position_keys(None, cx.map).1;
                self.run(Purpose::Sweep(group.clone()), Batch { reads, ..Batch::new() }, cx);
            }
            self.attend(&group, cx);
        }
    }

    fn take_over(&mut self, receipt: Receipt, cx: &mut Context) {
        let [WriteResult::Version(seal)] = receipt.writes[..] else {
            panic!("it wrote only the seal")
        };
        (self.seal, self.early_bytes) = (Some(seal), 0);
        let rows = (0..).zip(receipt.reads);
        self.desks.extend(rows.filter_map(|(slot, row)| Some(Desk::load(slot, &row?.value))));
        for (caller, business) in take(&mut self.early) {
            self.serve(caller, business, cx);
        }
    }

    /// A group that does not exist gets one too, which goes again if nothing comes of it.
    fn desk(&mut self, group: &Name, map: &ClusterMap) -> Result<&mut Desk, Invalid> {
        if !self.desks.contains_key(group) {
            let taken: BTreeSet<u32> = self.desks.values().map(|desk| desk.slot).collect();
            let slot = slots(map).find(|slot| !taken.contains(slot)).ok_or_else(|| {
                let (what, limit) =
                    ("the number of groups on one partition".into(), taken.len() as u64);
                Invalid::TooLarge { what, size: limit + 1, limit }
            })?;
            self.desks.insert(group.clone(), Desk::new(slot, group.clone()));
        }
        Ok(self.desks.get_mut(group).expect("it has one now"))
    }

    fn at(&mut self, group: &Name, tell: fn(&mut Desk), cx: &mut Context) {
        tell(self.desks.get_mut(group).expect("a desk stays while it saves"));
        self.attend(group, cx);
    }

    /// Does whatever the group's desk has come to need.
    fn attend(&mut self, group: &Name, cx: &mut Context) {
        let desk = self.desks.get_mut(group).expect("it has just been used");
        let (batch, replies) = (desk.take_batch(), desk.take_replies());
        if desk.is_vacant() {
            self.desks.remove(group);
        }
        if let Some(batch) = batch {
            self.run(Purpose::Save(group.clone()), batch, cx);
        }
        replies.into_iter().for_each(|(caller, reply)| self.reply(caller, reply, cx));
    }

    fn run(&self, purpose: Purpose, mut batch: Batch, cx: &mut Context) {
        if let Some(version) = self.seal {
            batch = batch.expect(seal(), Expect::Version(version));
        }
        let chore = Chore { partition: self.partition, office: self.number, purpose };
        cx.effects.push(Effect::Run(chore, batch));
    }

    fn reply(&mut self, caller: Caller, reply: GroupResult, cx: &mut Context) {
        assert!(self.unanswered.remove(&caller), "a caller gets one reply");
        cx.effects.push(Effect::Reply(caller, reply));
    }
}
