//! All the groups of one node.
//!
//! A partition's office opens when it is first needed, so a cluster with no groups does nothing.

use std::collections::BTreeMap;

use kore_model::group::{GroupRequest};
use kore_model::{Name, PartitionId, NotAttempted};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::office::{Business, Context, Office, Ousted};
use crate::{Caller, Chore, Effect, Input, Outlook, footprint, limits};

#[derive(Debug)]
pub struct Coordinator {
    offices: Offices,
    rng: ChaCha8Rng,
}

#[derive(Debug, Default)]
struct Offices {
    open: BTreeMap<PartitionId, Office>,
    last_number: u64,
    /// For all the groups together.
    bytes_max: Option<usize>,
}

impl Coordinator {
    pub fn new(seed: u64) -> Self {
        Self { offices: Offices::default(), rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    /// Members that would take its groups beyond this much memory are refused as busy.
    pub fn with_bytes_max(mut self, bytes: usize) -> Self {
        self.offices.bytes_max = Some(bytes);
        self
    }

    /// Whether it has no use for ticks.
    pub fn is_idle(&self) -> bool {
        self.offices.open.is_empty()
    }

    pub fn step(&mut self, outlook: &Outlook, input: Input, effects: &mut Vec<Effect>) {
        let (offices, cx) =
            (&mut self.offices, &mut Context { map: outlook.map, rng: &mut self.rng, effects });
        match input {
            Input::Ask { caller, group, request } => match limits::check_group(&group) {
                Ok(()) => {
                    let partition = outlook.map.catalog.partition_of_group(&group);
                    offices.serve(
                        outlook,
                        partition,
                        caller,
                        Business::Ask(group, request.into()),
                        cx,
                    );
                }
                Err(denial) => cx.effects.push(Effect::Reply(caller, Err(denial))),
            },
            Input::List { caller, partition } => {
                offices.serve(outlook, partition, caller, Business::List, cx);
            }
            Input::Ran(Chore { partition, office, purpose }, response) => {
                let office = offices.open.get_mut(&partition).filter(|it| it.number == office);
                if let Some(Err(ousted)) = office.map(|it| it.ran(purpose, response, cx)) {
                    offices.close(partition, ousted, cx);
                }
            }
            Input::Tick => {
                for partition in offices.open.keys().copied().collect::<Vec<_>>() {
                    _ = offices.review(outlook, partition, cx);
                }
                offices.open.values_mut().for_each(|office| office.tick(cx));
            }
        }
    }
}

impl Offices {
    fn serve(
        &mut self,
        outlook: &Outlook,
        partition: PartitionId,
        caller: Caller,
        business: Business,
        cx: &mut Context,
    ) {
        let term = match self.review(outlook, partition, cx) {
            Ok(term) => term,
            Err(refusal) => return cx.effects.push(Effect::Reply(caller, Err(refusal.into()))),
        };
        if let Business::Ask(group, request) = &business
            && !self.has_room(partition, group, request)
        {
            return cx.effects.push(Effect::Reply(caller, Err(limits::BUSY)));
        }
        let office = self.open.entry(partition).or_insert_with(|| {
            self.last_number += 1;
            Office::open(partition, term, self.last_number, cx)
        });
        office.serve(caller, business, cx);
    }

    fn has_room(&self, partition: PartitionId, group: &Name, request: &GroupRequest) -> bool {
        let group = self.open.get(&partition).and_then(|office| office.group(group));
        let growth = footprint::growth(group, request);
        let Some(bytes_max) = self.bytes_max.filter(|_| growth > 0) else { return true };
        let bytes: usize = self.open.values().map(Office::bytes).sum();
        bytes + growth <= footprint::ceiling(group, growth, bytes_max)
    }

    /// Closes an office whose term is over, and returns the term that this node leads in now.
    fn review(
        &mut self,
        outlook: &Outlook,
        partition: PartitionId,
        cx: &mut Context,
    ) -> Result<u64, NotAttempted> {
        let led = (outlook.term_led)(partition);
        if self.open.get(&partition).is_some_and(|office| Ok(office.term) != led) {
            let why = led
                .clone()
                .err()
                .unwrap_or(NotAttempted::Unavailable { partition: Some(partition) });
            self.close(partition, Ousted(why), cx);
        }
        led
    }

    fn close(&mut self, partition: PartitionId, why: Ousted, cx: &mut Context) {
        self.open.remove(&partition).expect("it is open").close(why, cx.effects);
    }
}
