//! A remote coordinator's session with one home. See `journal/hot-home.md`.
//!
//! - A session belongs to one term of the home and one term of the coordinator's Raft group.
//! - Each Decide is sent only once. If no result comes, the attempt is in doubt, and only home may
//!   abort it.
//! - Home's window limits the batches in flight. The rest wait here, before any Prepare is sent, so
//!   an overloaded home costs its participants nothing.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use kore_model::{Instant, NotAttempted, RaftGroupId, Response, Term};
use kore_partition::{Attempt, SessionId, rare};

use crate::congestion::CongestionWindow;
use crate::coordinator::{BUSY, Submission};
use crate::{Message, TxnContext};

/// While batches wait for a home that does not answer, the Open is resent this often to find its
/// leader.
const PROBE_PERIOD: Duration = Duration::from_millis(50);
/// Congestion that lasts longer than this is overload, and not a backlog from a failover.
const BACKLOG_DURATION_MAX: Duration = Duration::from_secs(3);
/// Under overload, a batch that has waited this long is refused. A waiting batch holds no lock, so
/// this can be long enough that a slow network alone does not look like overload.
const OVERLOAD_WAIT_MAX: Duration = Duration::from_millis(500);
/// Overload is over when, for this long, no batch has waited for [`OVERLOAD_WAIT_MAX`].
const OVERLOAD_COOLDOWN: Duration = Duration::from_secs(1);

/// The coordinator's side of a session, with the batches that wait for its window.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Session<C> {
    home: RaftGroupId,
    /// Home's term, and its ID for this session. `None` until home has first answered.
    opened: Option<(Term, SessionId)>,
    /// How many batches home lets us run at once. `congestion` may allow fewer.
    window: u32,
    pub congestion: CongestionWindow,
    pub running: u32,
    /// The serial number of the last Decide sent.
    serial: u64,
    waiting: VecDeque<(Instant, Submission<C>)>,
    next_probe: Instant,
    /// When the current congestion was first and last seen.
    congested: Option<(Instant, Instant)>,
}

impl<C> Session<C> {
    pub fn new(home: RaftGroupId, now: Instant) -> Self {
        Self {
            home,
            opened: None,
            window: 0,
            congestion: CongestionWindow::default(),
            running: 0,
            serial: 0,
            waiting: VecDeque::new(),
            next_probe: now,
            congested: None,
        }
    }

    pub fn attempt(&self, sequence: u64) -> Attempt {
        let (term, session) = self.opened.expect("no batch runs until its session is open");
        Attempt { home: self.home, term, session, sequence }
    }

    pub fn is_idle(&self) -> bool {
        self.running == 0 && self.waiting.is_empty()
    }

    /// Queues a batch. `term` is the coordinator's term in its own Raft group.
    pub fn enqueue(&mut self, submission: Submission<C>, term: Term, cx: &mut TxnContext<C>) {
        if self.is_idle() {
            self.next_probe = cx.now + 2 * PROBE_PERIOD;
            if self.opened.is_none() {
                self.probe(term, false, cx);
            }
        }
        self.waiting.push_back((cx.now, submission));
    }

    /// Takes the next waiting batch, if the window has room for it.
    pub fn admit(&mut self, now: Instant) -> Option<Submission<C>> {
        let has_room = self.running < self.window.min(self.congestion.size(now));
        has_room.then(|| self.waiting.pop_front())?.map(|(_, it)| it)
    }

    /// Handles home's answer to an Open. Returns whether that ends an earlier session.
    pub fn open(&mut self, term: Term, session: SessionId, window: u32, now: Instant) -> bool {
        let (old, new) = (self.opened, Some((term, session)));
        if new >= old {
            self.opened = new;
            self.on_home_reply(window, now);
        }
        if new > old {
            self.serial = 0;
        }
        old.is_some() && new > old
    }

    pub fn on_home_reply(&mut self, window: u32, now: Instant) {
        (self.window, self.next_probe) = (window, now + 2 * PROBE_PERIOD);
    }

    /// Numbers the attempt's Decide, which is about to be sent.
    pub fn next_serial(&mut self, attempt: Attempt) -> u64 {
        assert_eq!(attempt, self.attempt(attempt.sequence), "its session has ended");
        self.serial += 1;
        self.serial
    }

    /// Sends an Open. If the session is already open, home only confirms it.
    pub fn probe(&self, term: Term, is_resend: bool, cx: &mut TxnContext<C>) {
        cx.host.send(self.home, Message::Open { term }, is_resend);
    }

    /// Refuses the batches that cannot wait any longer. Returns how many there were, and their bytes.
    pub fn tick(&mut self, term: Term, cx: &mut TxnContext<C>) -> (usize, usize) {
        let now = cx.now;
        if !self.is_idle() && now >= self.next_probe {
            rare!("a remote coordinator probed a silent home");
            self.next_probe = now + PROBE_PERIOD;
            self.probe(term, true, cx);
        }
        let has_waited = |since: Instant| now - since > OVERLOAD_WAIT_MAX;
        self.congested.take_if(|(_, last)| now - *last > OVERLOAD_COOLDOWN);
        if self.waiting.front().is_some_and(|(since, _)| has_waited(*since)) {
            self.congested.get_or_insert((now, now)).1 = now;
        }
        let is_overloaded =
            self.congested.is_some_and(|(first, last)| last - first > BACKLOG_DURATION_MAX);
        let must_refuse = |(since, it): &(Instant, Submission<C>)| {
            it.deadline <= now || (is_overloaded && has_waited(*since))
        };
        if !self.waiting.iter().any(must_refuse) {
            return (0, 0);
        }
        let refused;
        (refused, self.waiting) = self.waiting.drain(..).partition(must_refuse);
        let unavailable = Response::NotAttempted(NotAttempted::unavailable(self.home));
        refuse(refused, |it| if it.deadline <= now { unavailable.clone() } else { BUSY }, cx)
    }

    /// Refuses all waiting batches. Returns how many there were, and their bytes.
    pub fn refuse_all(&mut self, reason: &Response, cx: &mut TxnContext<C>) -> (usize, usize) {
        refuse(take(&mut self.waiting), |_| reason.clone(), cx)
    }
}

fn refuse<C>(
    refused: VecDeque<(Instant, Submission<C>)>,
    reason: impl Fn(&Submission<C>) -> Response,
    cx: &mut TxnContext<C>,
) -> (usize, usize) {
    let (count, mut bytes) = (refused.len(), 0);
    for (_, submission) in refused {
        bytes += submission.plan.bytes;
        let response = reason(&submission);
        cx.reply(submission.caller, response);
    }
    (count, bytes)
}
