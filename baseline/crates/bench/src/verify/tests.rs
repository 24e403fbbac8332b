//! Each test plants one fault in a sound history.

use kore_model::{Catalog, Timestamp};

use super::Violation::*;
use super::*;
use crate::job::{Payloads, RunId};

const GROUPS: usize = 2;
const NOW: Instant = Instant(0);
const ONLY: StreamPartition = StreamPartition(0);

/// One order on a cluster of one partition.
struct Story {
    verifier: Verifier,
    order: Order,
}

impl Story {
    fn new() -> Self {
        let order =
            Order { number: 1, merchant: Merchant::HOT, state: 0, status: None, offset: None };
        Self { verifier: Verifier::new(&[Offset(0)], GROUPS), order }
    }

    fn update(&self) -> Update {
        let catalog = Catalog::new(1);
        let payloads = Payloads { run: RunId(1), catalog, event_bytes: 300, with_balance: true };
        payloads.update(&self.order, NOW, &mut rand::rng())
    }

    /// The status's version is the order's new state.
    fn acknowledge(&mut self, update: &Update, offset: u64) {
        let receipt = Receipt {
            reads: Vec::new(),
            writes: vec![Written::Version(Version(u64::from(self.order.state) + 1)); 2],
            events: vec![Placed { partition: ONLY, offset: Offset(offset) }],
        };
        self.verifier.committed(&mut self.order, update, &receipt, NOW, NOW);
    }

    fn commit(&mut self, offset: u64) -> Update {
        let update = self.update();
        self.acknowledge(&update, offset);
        update
    }

    fn deliver_to(&self, group: usize, update: &Update, offset: u64) {
        let delivery = Delivery { offset: Offset(offset), fingerprint: Some(update.fingerprint()) };
        self.verifier.delivered(group, ONLY, delivery, NOW);
    }

    fn deliver(&self, update: &Update, offset: u64) {
        (0..GROUPS).for_each(|group| self.deliver_to(group, update, offset));
    }

    fn read(&self, found: Option<(&Update, u64)>, now: Instant) {
        let row = found.map(|(update, version)| Row {
            value: update.status.clone(),
            version: Version(version),
            expires: update.status_ttl.map(|ttl| Timestamp(0) + ttl),
        });
        self.verifier.read(b"status", self.order.status, row.as_ref(), now);
    }

    fn violations(&self) -> Vec<Violation> {
        self.verifier.close();
        self.verifier.findings().examples
    }
}

#[test]
fn a_sound_history_passes_whichever_side_comes_first_and_is_forgotten() {
    let mut story = Story::new();
    story.read(None, NOW);
    let first = story.commit(0);
    story.deliver(&first, 0);
    story.read(Some((&first, 1)), NOW);
    let second = story.update();
    story.deliver(&second, 1);
    story.acknowledge(&second, 1);
    assert_eq!(story.verifier.ledger(ONLY).lock().open_lines(), 0);
    assert!(story.verifier.has_read_to(&[Offset(2)]));
    assert_eq!(story.violations(), []);
    assert!(story.verifier.findings().is_verified());
}

#[test]
fn an_event_that_one_group_never_gets_is_lost() {
    let mut story = Story::new();
    let update = story.commit(0);
    story.deliver_to(0, &update, 0);
    assert!(matches!(story.violations()[..], [LostEvent { missed_by: 1, .. }]));
}

#[test]
fn a_second_copy_of_an_event_is_caught() {
    let mut story = Story::new();
    let update = story.commit(0);
    story.deliver(&update, 0);
    story.deliver(&update, 1);
    assert!(matches!(story.violations()[..], [StrayEvent { offset: Offset(1), .. }]));
}

#[test]
fn a_status_without_its_event_is_caught_when_another_takes_the_offset() {
    let mut story = Story::new();
    story.commit(0);
    story.deliver(&story.update(), 0);
    assert!(matches!(story.violations()[..], [WrongEvent { .. }, WrongEvent { .. }]));
}

#[test]
fn an_event_without_its_status_is_caught() {
    let mut story = Story::new();
    let (first, second) = (story.commit(0), story.commit(1));
    story.deliver(&first, 0);
    story.deliver(&second, 1);
    story.read(Some((&first, 1)), NOW);
    assert!(matches!(story.violations()[..], [WrongVersion { found: Some(Version(1)), .. }]));
}

#[test]
fn a_rejected_update_may_leave_neither_status_nor_event() {
    let story = Story::new();
    let rejected = story.update();
    story.deliver(&rejected, 0);
    story.read(Some((&rejected, 1)), NOW);
    let violations = story.violations();
    assert!(matches!(violations[..], [WrongVersion { expected: None, .. }, StrayEvent { .. }]));
}

#[test]
fn an_orders_events_must_be_in_order() {
    let mut story = Story::new();
    let (first, second) = (story.commit(1), story.commit(0));
    story.deliver(&second, 0);
    story.deliver(&first, 1);
    assert!(matches!(story.violations()[..], [Reordered { earlier: Offset(1), .. }]));
}

#[test]
fn a_gap_in_the_offsets_is_caught() {
    let mut story = Story::new();
    let (first, second) = (story.commit(0), story.commit(2));
    story.deliver(&first, 0);
    story.deliver(&second, 2);
    assert!(matches!(story.violations()[..], [NotDense { expected: Offset(1), .. }, _]));
}

#[test]
fn an_offset_that_is_acknowledged_twice_is_caught_even_once_forgotten() {
    let mut story = Story::new();
    let first = story.commit(0);
    story.deliver(&first, 0);
    story.order.offset = None;
    story.commit(0);
    assert!(matches!(story.violations()[..], [OffsetTaken { .. }]));
}

#[test]
fn a_damaged_value_is_caught() {
    let mut story = Story::new();
    let update = story.commit(0);
    story.deliver(&update, 0);
    story.read(Some((&story.update(), 1)), NOW);
    assert!(matches!(story.violations()[..], [WrongValue { .. }]));
}

#[test]
fn a_last_status_may_be_missing_only_after_its_ttl_and_then_proves_nothing() {
    let mut story = Story::new();
    for offset in 0..4 {
        let update = story.commit(offset);
        story.deliver(&update, offset);
    }
    story.read(None, NOW + TTL);
    assert_eq!(story.violations(), []);
    assert!(!story.verifier.findings().is_verified());
    story.read(None, NOW + TTL / 2);
    assert!(matches!(story.violations()[..], [WrongVersion { found: None, .. }]));
}

#[test]
fn an_unsettled_update_may_have_one_event_but_the_run_is_not_verified() {
    let story = Story::new();
    let update = story.update();
    story.verifier.unsettled(&update);
    assert!(!story.verifier.findings().is_verified());
    story.deliver(&update, 0);
    story.deliver(&update, 1);
    assert!(matches!(story.violations()[..], [StrayEvent { .. }]));
}

#[test]
fn a_balance_must_be_the_sum_of_its_payments() {
    let mut story = Story::new();
    let sum: i64 = (0..2).map(|offset| story.commit(offset).payment.unwrap().1).sum();
    for balance in [sum, sum - 1] {
        let row = Row { value: balance.to_string().into(), version: Version(1), expires: None };
        story.verifier.balance(Merchant::HOT, Some(&row));
    }
    assert!(matches!(story.verifier.findings().examples[..], [WrongBalance { .. }]));
}

#[test]
fn what_waits_too_long_is_judged_while_the_run_goes_on() {
    let mut story = Story::new();
    story.commit(0);
    story.verifier.sweep(NOW + PATIENCE / 2);
    assert_eq!(story.verifier.findings().violations, 0);
    story.verifier.sweep(NOW + PATIENCE);
    assert_eq!(story.verifier.findings().violations, 1);
    assert_eq!(story.verifier.ledger(ONLY).lock().open_lines(), 0);
}
