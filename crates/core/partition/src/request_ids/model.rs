//! A model of dated IDs. Callers, an operator and the clocks act at random on one group's real
//! [`RequestIds`], and each answer is checked against all the earlier ones.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{AbortReason, FinalOutcome, Receipt, Timestamp, Version, WriteResult, limits};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use super::{Duplicate, RequestIds, pack};
use crate::{IdLifetime, RequestIdPart, TimeBounds};

const SECOND: i64 = 1000;
const HOUR: i64 = 3600 * SECOND;
const DAY: i64 = 24 * HOUR;
const UNSTATED: i64 = limits::KEEP_UNSTATED.as_millis() as i64;
const HISTORIES: usize = 20_000;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// A batch with a new date. If its name is in use, it is a replay or a later use.
    Send {
        name: u8,
        clock: CallerClock,
        keep: i64,
        kind: Kind,
    },
    /// A batch that an earlier release stores with no date. Its retries have the true one.
    SendUndated {
        name: u8,
        keep: i64,
    },
    /// An earlier request is sent again, perhaps with another time to keep.
    Retry {
        of: Index,
        keep: Option<i64>,
        kind: Kind,
    },
    Pass(i64),
    /// Time passes in a stop of all machines, which ages no row.
    Stop(i64),
    /// The operator accepts clocks that are so far ahead of the true time.
    AcceptClocks(i64),
    GiveUp {
        over: i64,
    },
    ForgetValues,
    Upgrade,
}

#[derive(Clone, Copy, Debug)]
enum CallerClock {
    True,
    AheadOfCluster(i64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Batch,
    Cancel,
    Inspect,
}

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// An ID ran, or was said to have no outcome, after it had been answered.
    RanAgain,
    /// The same, for a retry that left its time to keep out.
    RanAgainWithoutKeep,
    /// The same, for an ID that was stored with no date.
    InheritedRanAgain,
    /// An ID ran past its time.
    RanLate,
    /// An ID got two different outcomes.
    AnothersOutcome,
    /// An ID was refused within its time, though no operator had done anything.
    RefusedInItsTime,
    /// A new ID with the right date was refused, though the time was never set back.
    NewIdRefused,
    /// It was refused after a set-back, though no wrong date is near its own.
    RefusedForLong,
}

/// A request ID, and what has been said of it.
#[derive(Clone, Debug, Default)]
struct Sent {
    name: u8,
    first_sent: Timestamp,
    keep: i64,
    is_answered: bool,
    outcome: Option<FinalOutcome>,
    has_run: bool,
    is_undated: bool,
    is_inherited: bool,
    /// An order or a set-back has come since it was first sent.
    may_be_given_up: bool,
}

struct World {
    ids: RequestIds,
    now: Timestamp,
    ahead: i64,
    sent: Vec<Sent>,
    runs: u64,
    was_set_back: bool,
    was_given_up: bool,
    /// An earlier release has had wrong dates, and has not recorded which.
    inherits_wrong_dates: bool,
}

fn span(millis: i64) -> Duration {
    Duration::from_millis(millis.unsigned_abs())
}

fn step() -> impl Strategy<Value = Step> {
    let keep = || select(&[10 * SECOND, HOUR, UNSTATED, 30 * DAY][..]);
    let kind = || select(&[Kind::Batch, Kind::Batch, Kind::Batch, Kind::Cancel, Kind::Inspect][..]);
    let errors = select(&[0, 0, 0, -60 * SECOND, 8 * HOUR][..]);
    let clock = prop_oneof![1 => Just(CallerClock::True), 3 => errors.prop_map(CallerClock::AheadOfCluster)];
    let time = || select(&[SECOND, 20 * SECOND, 200 * SECOND, 2 * HOUR, 2 * DAY, 40 * DAY][..]);
    prop_oneof![
        8 => (0..4u8, clock, keep(), kind())
            .prop_map(|(name, clock, keep, kind)| Step::Send { name, clock, keep, kind }),
        1 => (0..4u8, keep()).prop_map(|(name, keep)| Step::SendUndated { name, keep }),
        10 => (any::<Index>(), prop::option::weighted(0.25, keep()), kind())
            .prop_map(|(of, keep, kind)| Step::Retry { of, keep, kind }),
        6 => time().prop_map(Step::Pass),
        1 => time().prop_map(Step::Stop),
        3 => select(&[0, 0, HOUR, -2 * HOUR, 365 * DAY][..]).prop_map(Step::AcceptClocks),
        2 => select(&[0, HOUR + HOUR / 2, 7 * DAY][..]).prop_map(|over| Step::GiveUp { over }),
        1 => Just(Step::ForgetValues),
        1 => Just(Step::Upgrade),
    ]
}

impl World {
    fn new() -> Self {
        Self {
            ids: RequestIds::new(Duration::from_secs(60)),
            now: Timestamp(1 << 40),
            ahead: 0,
            sent: Vec::new(),
            runs: 0,
            was_set_back: false,
            was_given_up: false,
            inherits_wrong_dates: false,
        }
    }

    fn is_legacy(&self) -> bool {
        self.ids.legacy().is_some()
    }

    fn take(&mut self, step: Step) -> Result<(), Fault> {
        // No two steps have the same date.
        self.now = self.now.moved(1);
        self.ids.expire(self.now, usize::MAX);
        match step {
            Step::Send { name, clock, keep, kind } => {
                let first_sent = self.now.moved(match clock {
                    CallerClock::True => -self.ahead,
                    CallerClock::AheadOfCluster(error) => error,
                });
                let is_right = first_sent == self.now && self.ahead == 0;
                let is_refused =
                    self.send(Sent { name, first_sent, keep, ..Sent::default() }, kind)?;
                if is_right && is_refused {
                    return self.check_refusal_of_new_id();
                }
            }
            Step::SendUndated { name, keep } => self.send_undated(name, keep),
            Step::Retry { of, keep, kind } if !self.sent.is_empty() => {
                let Sent { name, first_sent, keep: own, .. } = *of.get(&self.sent);
                let keep = keep.unwrap_or(own);
                self.send(Sent { name, first_sent, keep, ..Sent::default() }, kind)?;
            }
            Step::Retry { .. } => {}
            Step::Pass(time) => self.now = self.now.moved(time),
            Step::Stop(time) => self.leap(time),
            Step::AcceptClocks(ahead) => {
                let by = ahead - std::mem::replace(&mut self.ahead, ahead);
                self.leap(by);
            }
            Step::GiveUp { over } => {
                self.order(Forget::Ids, over);
                self.was_given_up = true;
                self.note_early_ends();
            }
            Step::ForgetValues => self.order(Forget::Values, 0),
            Step::Upgrade => {
                if self.is_legacy() && !self.sent.is_empty() {
                    let is_ahead = self.sent.iter().any(|it| it.first_sent > self.now);
                    self.inherits_wrong_dates = is_ahead || self.ahead > 0;
                }
                self.forget_ended_undated();
                self.ids.leave_legacy_rule(self.now);
            }
        }
        Ok(())
    }

    fn order(&mut self, what: Forget, over: i64) {
        self.ids.forget(ForgetOrder { what, kept_longer_than: span(over) }, self.now);
    }

    fn leap(&mut self, by: i64) {
        if by < 0 {
            self.ids.legacy_mut().into_iter().for_each(|it| it.set_back(span(by)));
            self.was_set_back = true;
            self.note_early_ends();
        }
        self.ids.move_all(by);
        self.now = self.now.moved(by);
    }

    fn note_early_ends(&mut self) {
        let is_legacy = self.is_legacy();
        for sent in &mut self.sent {
            sent.may_be_given_up = true;
            // What an earlier release did to an undated ID cannot be made up for.
            sent.is_inherited &= !(is_legacy && sent.is_undated);
        }
    }

    /// An undated ID that an earlier release has forgotten is new again, as that release promised.
    fn forget_ended_undated(&mut self) {
        let (now, is_legacy) = (self.now, self.is_legacy());
        self.sent.retain(|it| {
            let is_gone = !it.is_inherited || it.first_sent.moved(it.keep) < now;
            !(is_legacy && it.is_undated && is_gone)
        });
    }

    fn send_undated(&mut self, name: u8, keep: i64) {
        let lifetime = IdLifetime::Chosen { keep: span(keep) };
        let id = RequestIdPart { digest: [name; 16], fingerprint: [0; 8], lifetime };
        if self.ids.judge(&id, self.now, self.now).is_none() {
            let outcome = Some(self.run(&id));
            self.sent.extend(self.is_legacy().then_some(Sent {
                name,
                first_sent: self.now,
                keep,
                is_answered: true,
                outcome,
                has_run: true,
                is_undated: true,
                is_inherited: true,
                may_be_given_up: false,
            }));
        }
    }

    fn run(&mut self, id: &RequestIdPart) -> FinalOutcome {
        self.runs += 1;
        let writes = vec![WriteResult::Version(Version(self.runs))];
        let outcome = match id.is_cancellation() {
            true => Err(AbortReason::Cancelled),
            false => Ok(Receipt { writes, ..Receipt::default() }),
        };
        self.ids.remember(id, &pack(&outcome), TimeBounds { earliest: self.now, latest: self.now });
        outcome
    }

    /// Answers as a leader does: from its state if that answer lasts, and otherwise through the log.
    fn answer(&mut self, id: &RequestIdPart, kind: Kind) -> Option<Duplicate> {
        match self.ids.duplicate(id, self.now, self.now) {
            stored if kind == Kind::Inspect => stored,
            Some(stored) if self.ids.lasts(id, &stored) => Some(stored),
            _ => self.ids.judge(id, self.now, self.now),
        }
    }

    /// Returns whether it was refused.
    fn send(&mut self, new: Sent, kind: Kind) -> Result<bool, Fault> {
        let Sent { name, first_sent, keep, .. } = new;
        let lifetime = IdLifetime::FirstSent { first_sent, keep: span(keep) };
        let fingerprint = if kind == Kind::Batch { [0; 8] } else { RequestIdPart::CANCELLATION };
        let id = RequestIdPart { digest: [name; 16], fingerprint, lifetime };
        let (answer, is_from_future) = (self.answer(&id, kind), lifetime.is_from_future(self.now));
        let is_refused = matches!(answer, Some(Duplicate::TooOld | Duplicate::KeepUnstated));
        let is_alike = |it: &&Sent| (it.name, it.first_sent) == (name, first_sent);
        let alike = Vec::from_iter(self.sent.iter().filter(is_alike).cloned());
        let known = alike.iter().find(|it| it.keep == keep).unwrap_or(&new);

        let verdict = match &answer {
            None if is_from_future => Ok(()),
            None if known.is_undated => Err(Fault::InheritedRanAgain),
            None if known.is_answered => Err(Fault::RanAgain),
            None if first_sent.moved(keep) < self.now => Err(Fault::RanLate),
            None if keep == UNSTATED && alike.iter().any(|it| it.has_run) => {
                Err(Fault::RanAgainWithoutKeep)
            }
            // A name with a longer time to keep may run again, and an old row has no dates.
            Some(Duplicate::Final(outcome)) if alike.len() == 1 && !known.is_inherited => {
                let is_same = known.outcome.as_ref().is_none_or(|it| it == outcome);
                if is_same { Ok(()) } else { Err(Fault::AnothersOutcome) }
            }
            Some(Duplicate::TooOld) if first_sent.moved(keep) >= self.now => {
                let is_kept = known.outcome.is_some() && !known.may_be_given_up;
                let may_be_forgotten = self.was_set_back || self.was_given_up;
                let is_sound = may_be_forgotten && !(is_kept && known.has_run);
                if is_sound { Ok(()) } else { Err(Fault::RefusedInItsTime) }
            }
            _ => Ok(()),
        };
        if kind == Kind::Inspect || is_from_future {
            return verdict.map(|()| is_refused);
        }

        let mut sent = known.clone();
        sent.is_answered |= answer != Some(Duplicate::KeepUnstated);
        match answer {
            None => (sent.outcome, sent.has_run) = (Some(self.run(&id)), true),
            Some(Duplicate::Final(outcome)) => sent.outcome = Some(outcome),
            Some(_) => {}
        }
        sent.is_inherited |= self.is_legacy() && !sent.is_undated;
        self.sent.retain(|it| (it.name, it.first_sent, it.keep) != (name, first_sent, keep));
        self.sent.push(sent);
        verdict.map(|()| is_refused)
    }

    fn check_refusal_of_new_id(&self) -> Result<(), Fault> {
        let (last, earlier) = (self.sent.last(), self.sent.iter());
        let is_near = |it: &Sent| {
            let is_itself =
                last.is_some_and(|last| std::ptr::eq(last, it) && it.first_sent == self.now);
            !is_itself && (self.now..self.now.moved(45 * DAY)).contains(&it.first_sent)
        };
        match self.was_set_back {
            _ if self.inherits_wrong_dates => Ok(()),
            false => Err(Fault::NewIdRefused),
            true if earlier.clone().any(is_near) => Ok(()),
            true => Err(Fault::RefusedForLong),
        }
    }
}

/// The first fault after the upgrade. The old rule's own are known.
fn first_fault(steps: &[Step]) -> Result<(), Fault> {
    let mut world = World::new();
    steps.iter().try_for_each(|&step| {
        world.take(step).or_else(|fault| match world.is_legacy() {
            true => Ok(()),
            false => Err(fault),
        })
    })
}

fn history() -> impl Strategy<Value = Vec<Step>> {
    prop::collection::vec(step(), 0..100)
}

fn check(steps: impl Strategy<Value = Vec<Step>>) {
    let config = ProptestConfig { cases: HISTORIES as u32, ..ProptestConfig::default() };
    let config = ProptestConfig { failure_persistence: None, ..config };
    let mut runner = TestRunner::new_with_rng(config, TestRunner::deterministic().new_rng());
    let result = runner.run(&steps, |steps| {
        prop_assert_eq!(first_fault(&steps), Ok(()));
        Ok(())
    });
    result.unwrap_or_else(|why| panic!("{why:?}"));
}

#[test]
fn no_id_runs_again_or_is_refused_without_cause() {
    check(history().prop_map(|steps| [&[Step::Upgrade], &steps[..]].concat()));
}

#[test]
fn no_id_of_an_earlier_release_runs_again() {
    check(history());
}

#[test]
fn the_rule_of_earlier_releases_has_every_known_fault() {
    let (mut runner, mut found) = (TestRunner::deterministic(), BTreeSet::new());
    for _ in 0..HISTORIES / 10 {
        let (mut world, steps) = (World::new(), history().new_tree(&mut runner).unwrap().current());
        for step in steps.into_iter().filter(|it| !matches!(it, Step::Upgrade)) {
            // Any outcome of another use is a fault, where no row can have dates.
            world.sent.iter_mut().for_each(|it| it.is_inherited = false);
            found.extend(world.take(step).err());
        }
    }
    use Fault::*;
    let known = [RanAgain, RanAgainWithoutKeep, InheritedRanAgain, AnothersOutcome, NewIdRefused];
    assert!(known.iter().chain([&RefusedForLong]).all(|it| found.contains(it)), "{found:?}");
}

fn batch(name: u8, ahead: i64, keep: i64) -> Step {
    Step::Send { name, clock: CallerClock::AheadOfCluster(ahead), keep, kind: Kind::Batch }
}

/// Whether a new ID with this time to keep, which was first sent a second ago, runs after these steps.
fn runs_after(steps: &[Step], keep: i64) -> bool {
    let mut world = World::new();
    for &step in steps.iter().chain(&[Step::Pass(2 * SECOND), batch(u8::MAX, -SECOND, keep)]) {
        assert_eq!(world.take(step), Ok(()));
    }
    world.sent.last().is_some_and(|it| it.has_run)
}

#[test]
fn a_fast_client_of_an_earlier_release_refuses_no_new_id() {
    let fast = [batch(0, 8 * HOUR, HOUR), batch(1, 0, HOUR), Step::Upgrade];
    // The new ID comes just as a row ends, or would have.
    for time in [HOUR, 9 * HOUR, 17 * HOUR] {
        assert!(runs_after(&[&fast[..], &[Step::Pass(time - SECOND)]].concat(), UNSTATED));
    }
}

fn set_back_and_upgrade() -> [Step; 4] {
    [Step::AcceptClocks(HOUR), batch(0, 0, HOUR), Step::AcceptClocks(0), Step::Upgrade]
}

#[test]
fn a_set_back_under_an_earlier_release_refuses_no_id_that_is_kept_for_longer() {
    assert!(runs_after(&set_back_and_upgrade(), DAY));
}

#[test]
#[should_panic(expected = "known issue 9922")]
fn a_set_back_under_an_earlier_release_refuses_no_id_without_a_time_to_keep() {
    assert!(runs_after(&set_back_and_upgrade(), UNSTATED), "known issue 9922");
}

#[test]
#[should_panic(expected = "known issue 9922")]
fn an_order_beside_a_fast_client_of_an_earlier_release_refuses_no_new_id() {
    let steps = [batch(0, 8 * HOUR, HOUR), Step::GiveUp { over: 7 * DAY }, Step::Upgrade];
    assert!(runs_after(&steps, DAY), "known issue 9922");
}

/// Few other histories have a small set-back just before the upgrade, and no order that covers it.
#[test]
fn no_id_that_an_earlier_release_has_set_back_runs_again() {
    let is_plain = |it: &Step| matches!(it, Step::Send { .. } | Step::Retry { .. } | Step::Pass(_));
    let plain = |most| {
        let steps = prop::collection::vec(step(), 0..most);
        steps.prop_map(move |it| Vec::from_iter(it.into_iter().filter(is_plain)))
    };
    check((plain(8), plain(4), history()).prop_map(|(ahead, corrected, later)| {
        let [wrong, right] = [2 * HOUR, 0].map(|it| vec![Step::AcceptClocks(it)]);
        [wrong, ahead, right, corrected, vec![Step::Upgrade], later].concat()
    }));
}
