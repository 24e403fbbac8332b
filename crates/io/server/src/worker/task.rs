//! A worker with its sockets, as a task that any thread can run, and give to another between rounds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_node::{Input, Now};
use mio::Events;

use super::balance::Balance;
use super::driver::Driver;
use super::outgoing::Outgoing;
use crate::api::{Api, Front};
use crate::os::clock;
use crate::peer::{Inbound, Peers};
use crate::shared::batching_delay::Pace;
use crate::shared::client_connection::ConnectionId;
use crate::shared::inbox::{Bag, Inbox, Mail};
use crate::shared::responses::Due;

const EVENTS_PER_ROUND: usize = 256;

/// One worker, and the connections of clients and peers that it serves.
pub struct WorkerTask {
    pub inbox: &'static Inbox,
    /// Its thread's time that it has used and that is not yet reported to the pool.
    pub spent: Duration,
    /// Whether its epoll instance may have events.
    pub is_readable: bool,
    /// It has had an input that an idle node would not.
    pub was_active: bool,
    driver: Driver,
    front: Front,
    inbound: Inbound,
    balance: Balance,
    events: Events,
    bag: Bag,
    dues: Vec<(ConnectionId, Due)>,
}

impl WorkerTask {
    pub fn start(
        mut driver: Driver,
        inbox: &'static Inbox,
        peers: &Arc<Peers>,
        api: Arc<Api>,
    ) -> Box<Self> {
        driver.step(clock::now(), Input::Start);
        Box::new(Self {
            inbox,
            spent: Duration::ZERO,
            is_readable: true,
            was_active: true,
            driver,
            front: Front::new(api, inbox),
            inbound: Inbound::new(peers.clone(), inbox),
            balance: Balance::new(inbox, peers.node.shards()),
            events: Events::with_capacity(EVENTS_PER_ROUND),
            bag: Bag::default(),
            dues: Vec::new(),
        })
    }

    pub fn can_read(&self) -> bool {
        self.is_readable || self.front.has_more() || self.inbound.has_more()
    }

    /// When it must next read or answer, whatever its sockets and its inbox say.
    pub fn next_due(&self) -> Option<Instant> {
        self.front.next_due().into_iter().chain(self.inbound.next_due()).min()
    }

    /// Reads the sockets, and posts what came to whichever workers it is for. Returns how many
    /// clients it visited.
    pub fn read(&mut self) -> usize {
        if self.is_readable {
            self.inbox.poll(&mut self.events);
            for event in self.events.iter().filter(|event| !self.inbound.note(event)) {
                self.front.note(event);
            }
            self.is_readable = self.events.iter().count() == EVENTS_PER_ROUND;
        }
        self.inbound.read();
        self.front.take_calls()
    }

    /// Gives the worker all its mail. Returns the time at which it did, and how many inputs there were.
    pub fn take_mail(&mut self, out: &mut Outgoing) -> (Now, usize) {
        let Self { driver, bag, .. } = self;
        self.inbox.take(bag);
        // After the mail is taken, so that no input seems to arrive before it was sent.
        let now = clock::now();
        let (mut inputs, mut envelopes) = (bag.mail.len(), &bag.envelopes[..]);
        for mail in bag.mail.drain(..) {
            // Envelopes are mostly heartbeats. The others lead to a write, and `Written` counts.
            self.was_active |= matches!(mail, Mail::Input(_) | Mail::Job { .. });
            match mail {
                Mail::Input(input) | Mail::Routine(input) => driver.step(now, input),
                Mail::Job { job, queued, deadline, reply_to } => {
                    let caller = driver.name(reply_to, job.kind(), queued);
                    driver.step(now, Input::Job { caller, job, deadline });
                }
                Mail::Reply(caller, response) => driver.reply(caller, response, out),
                Mail::Status(to) => driver.report(now, to),
                Mail::Envelopes { from, len } => {
                    let theirs = envelopes.split_off(..len).expect("they were posted together");
                    inputs += driver.open(now, from, theirs);
                }
                Mail::Client(connection) => self.front.admit(connection),
                Mail::Peer(incoming) => self.inbound.admit(incoming),
            }
        }
        (now, inputs)
    }

    /// `pace` is that of the thread, which runs `tasks` workers in all.
    pub fn tick(&mut self, now: Now, pace: &Pace, tasks: usize) {
        self.driver.step(now, Input::Tick);
        let relief = self.balance.weigh(pace, tasks);
        self.front.shed_to(relief.connections);
        relief.connections.into_iter().for_each(|(idler, _)| self.inbound.shed_to(idler));
        relief.partition.into_iter().for_each(|cede| self.driver.step(now, cede));
    }

    pub fn finish(&mut self, now: Now, out: &mut Outgoing) {
        self.driver.finish(now, out);
    }

    /// Writes the answers that wait for its clients.
    pub fn answer(&mut self) {
        self.inbox.take_dues(&mut self.dues);
        self.front.answer(&mut self.dues);
    }
}
