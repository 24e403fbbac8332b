//! The threads that serve framed pipelines, each with connections of its own.
//!
//! Thousands of clients send a call at a time, so whatever belongs to one connection is out of the
//! cache by its next call. A connection therefore has no task and, while all is well, no buffer.
//! A front works in rounds, as a worker does, and hands over once to each worker in a round.
//!
//! - A connection gets one read and one write's worth in a round, so none can starve the rest.
//! - Nothing here waits for a client, a worker or the disk.

mod connection;
mod mailbox;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kore_wire::pb;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};
use slotmap::{Key, KeyData, SlotMap};
use tracing::debug;

use self::connection::{Connection, State};
use self::mailbox::Mail;
pub use self::mailbox::{ConnectionId, Mailbox};
use super::Api;
use super::replies::{Due, Outlet};
use crate::clock;
use crate::pace::{Pace, Pacer};
use crate::threads::{Charge, Offer};

/// A few hundred small calls, or a millisecond or two of work.
const READ_BYTES: usize = 32 << 10;
const EVENTS_PER_ROUND: usize = 256;
/// No connection's ID is zero.
const WAKER: Token = Token(0);

pub struct Front {
    api: Arc<Api>,
    poll: Poll,
    mailbox: &'static Mailbox,
    connections: SlotMap<ConnectionId, Connection>,
    /// Those that can go on with no word from their sockets.
    ready: Vec<ConnectionId>,
    /// By worker.
    offers: Vec<Vec<Offer>>,
    incoming: Box<[u8]>,
    outgoing: Vec<u8>,
}

impl Front {
    /// The thread runs until the process ends, so its mailbox needs no count of references.
    pub(super) fn start(number: usize, api: Arc<Api>) -> io::Result<&'static Mailbox> {
        let poll = Poll::new()?;
        let mailbox = &*Box::leak(Mailbox::new(number, Waker::new(poll.registry(), WAKER)?).into());
        let front = Self {
            offers: api.node.inboxes.iter().map(|_| Vec::new()).collect(),
            api,
            poll,
            mailbox,
            connections: SlotMap::with_key(),
            ready: Vec::new(),
            incoming: vec![0; READ_BYTES].into(),
            outgoing: Vec::new(),
        };
        std::thread::Builder::new().name(format!("kore-front-{number}")).spawn(|| front.run())?;
        Ok(mailbox)
    }

    fn run(mut self) {
        let (mut events, mut mail) = (Events::with_capacity(EVENTS_PER_ROUND), Mail::default());
        let mut pace = Pace::start(Pacer::Front);
        loop {
            self.wait(&mut events);
            self.mailbox.take(&mut mail);
            mail.sockets.drain(..).for_each(|socket| self.admit(socket));
            let inputs = self.ready.len() + mail.dues.len();
            self.take_calls();
            self.answer(&mut mail.dues);
            if self.ready.is_empty() && events.iter().count() < EVENTS_PER_ROUND {
                pace.end_round(inputs);
            }
        }
    }

    fn wait(&mut self, events: &mut Events) {
        let may_sleep = self.ready.is_empty() && self.mailbox.ask_to_be_woken();
        if let Err(error) = self.poll.poll(events, (!may_sleep).then_some(Duration::ZERO)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
        for event in &*events {
            let id = KeyData::from_ffi(event.token().0 as u64).into();
            if let Some(connection) = self.connections.get_mut(id) {
                connection.note(event);
                self.ready.push(id);
            }
        }
    }

    fn admit(&mut self, socket: std::net::TcpStream) {
        let id = self.connections.insert(Connection::new(TcpStream::from_std(socket)));
        let (socket, token) = (self.connections[id].socket(), Token(id.data().as_ffi() as usize));
        let both_ways = Interest::READABLE | Interest::WRITABLE;
        let registered = self.poll.registry().register(socket, token, both_ways);
        self.review(id, registered);
    }

    fn take_calls(&mut self) {
        self.ready.sort_unstable();
        self.ready.dedup();
        let (count, now) = (self.ready.len(), clock::instant());
        for nth in 0..count {
            let Self { api, mailbox, offers, incoming, outgoing, .. } = self;
            let id = self.ready[nth];
            let Some(connection) = self.connections.get_mut(id) else { continue };
            let begin = |call: pb::Call, charge: Charge, unanswered| {
                let outlet = Outlet::Front(mailbox, id);
                if let Some(offer) = api.begin(call, charge, unanswered, now, outlet) {
                    offers[api.node.worker_of(offer.job.group()).0].push(offer);
                }
            };
            let served = connection.write(std::iter::empty(), api, outgoing);
            let served = served.and_then(|()| connection.read(incoming, begin));
            self.review(id, served);
        }
        self.ready.drain(..count);
        for (inbox, offers) in self.api.node.inboxes.iter().zip(&mut self.offers) {
            if !offers.is_empty() {
                inbox.offer(offers.drain(..));
            }
        }
    }

    /// A connection's answers leave in one write.
    fn answer(&mut self, dues: &mut Vec<(ConnectionId, Due)>) {
        dues.sort_by_cached_key(|&(id, _)| id);
        let mut dues = dues.drain(..).peekable();
        while let Some(&(id, _)) = dues.peek() {
            let mut own = std::iter::from_fn(|| Some(dues.next_if(|(to, _)| *to == id)?.1));
            if let Some(connection) = self.connections.get_mut(id) {
                let written = connection.write(&mut own, &self.api, &mut self.outgoing);
                self.review(id, written);
            }
            own.for_each(drop);
        }
    }

    fn review(&mut self, id: ConnectionId, served: io::Result<()>) {
        let served = served.inspect_err(|error| debug!(%error, "lost a client's connection"));
        match served.map_or(State::Over, |()| self.connections[id].state()) {
            State::Waiting => {}
            State::Ready => self.ready.push(id),
            State::Over => drop(self.connections.remove(id)),
        }
    }
}
