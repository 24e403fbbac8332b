//! The policy's promises, against nodes that answer, fail and change their minds at random.

use std::collections::BTreeSet;

use kore_model::Invalid;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// A story, and the truth about it that the client cannot see.
struct Chaos {
    story: Story,
    rng: SmallRng,
    /// Each call's start, and the key that tells its copies from those of others.
    calls: BTreeMap<u32, (Instant, Key)>,
    /// Copies that have been answered, or whose connection has gone.
    closed: BTreeSet<usize>,
    /// Copies that certainly changed nothing.
    harmless: BTreeSet<usize>,
}

impl Chaos {
    fn run(seed: u64) -> Self {
        let mut chaos = Self {
            story: Story::with_seed(seed),
            rng: SmallRng::seed_from_u64(seed),
            calls: BTreeMap::new(),
            closed: BTreeSet::new(),
            harmless: BTreeSet::new(),
        };
        (0..400).for_each(|turn| chaos.turn(turn));
        chaos.story.wait_ms(20_000);
        chaos
    }

    fn turn(&mut self, turn: u64) {
        let node = NodeId(self.rng.random_range(1..=3));
        match self.rng.random_range(0..20) {
            0..4 => {
                let key = Key::new("orders", turn.to_string());
                let call = self.story.commit(Batch::new().delete(key.clone()));
                self.calls.insert(call, (self.story.now, key));
            }
            4..12 => self.answer(node),
            12..16 => self.story.wait_ms(self.rng.random_range(0..400)),
            16 => self.story.freeze(node),
            17 => {
                self.closed.extend(self.open_copies(node));
                self.story.step(Input::Broken(node));
            }
            _ => {
                let leader = NodeId(self.rng.random_range(1..=3));
                self.story.beliefs.insert(node, (Some(leader), turn / 20));
            }
        }
    }

    fn answer(&mut self, node: NodeId) {
        let Some(&copy) = self.open_copies(node).choose(&mut self.rng) else { return };
        let responses = [
            committed(),
            busy(30),
            not_leader(None),
            not_leader(Some(B)),
            refused(Refusal::Contended),
            refused(Invalid::IdFromFuture),
            refused(Invalid::UnknownTable("orders".into())),
            unknown(Doubt::Interrupted),
            unknown(Doubt::TimedOut),
        ];
        let response = responses.choose(&mut self.rng).unwrap().clone();
        self.closed.insert(copy);
        if matches!(response, Response::Refused(_)) {
            self.harmless.insert(copy);
        }
        self.story.answer_copy(copy, response);
    }

    fn open_copies(&self, node: NodeId) -> Vec<usize> {
        let is_open =
            |&copy: &usize| self.story.sent[copy].0 == node && !self.closed.contains(&copy);
        (0..self.story.sent.len()).filter(is_open).collect()
    }

    fn copies_of(&self, key: &Key) -> Vec<usize> {
        let is_copy = |&copy: &usize| match &self.story.sent[copy].1.request {
            Request::Batch(batch) => batch.writes[0].key == *key,
            _ => false,
        };
        (0..self.story.sent.len()).filter(is_copy).collect()
    }
}

#[test]
fn every_call_ends_in_time_under_one_id_and_is_refused_only_if_it_never_ran() {
    let mut refusals = 0;
    for seed in 0..300 {
        let chaos = Chaos::run(seed);
        assert_eq!(chaos.story.dispatcher.alarm(), None, "seed {seed}");
        for (call, (start, key)) in &chaos.calls {
            let ((end, response), copies) = (&chaos.story.finished[call], chaos.copies_of(key));
            assert!(*end <= *start + TIMEOUT, "seed {seed}: call {call} was late");
            let id = |&copy: &usize| chaos.story.id(copy).unwrap().digest();
            assert!(copies.iter().map(id).collect::<BTreeSet<_>>().len() <= 1, "seed {seed}");
            if matches!(response, Response::Refused(_)) {
                assert!(copies.iter().all(|copy| chaos.harmless.contains(copy)), "seed {seed}");
                refusals += 1;
            }
        }
    }
    assert!(refusals > 1000, "too few refusals to prove anything");
}

#[test]
fn a_seed_replays() {
    assert_eq!(Chaos::run(7).story.sent, Chaos::run(7).story.sent);
}
