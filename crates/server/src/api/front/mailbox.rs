//! What waits for a front. Only a front that sleeps is woken, and only once.

use std::net::TcpStream;

use mio::Waker;
use parking_lot::Mutex;

use crate::api::replies::Due;

slotmap::new_key_type! {
    /// Among one front's connections. An answer that comes too late finds no other in its place.
    pub struct ConnectionId;
}

pub struct Mailbox {
    /// Among the node's fronts, from 0.
    pub number: usize,
    waiting: Mutex<Waiting>,
    waker: Waker,
}

/// It needs no bound of its own: each part is a descriptor, or answers a call that was admitted.
#[derive(Default)]
pub struct Mail {
    pub sockets: Vec<TcpStream>,
    pub dues: Vec<(ConnectionId, Due)>,
}

#[derive(Default)]
struct Waiting {
    mail: Mail,
    is_asleep: bool,
}

impl Mailbox {
    pub fn new(number: usize, waker: Waker) -> Self {
        Self { number, waiting: Mutex::default(), waker }
    }

    pub fn admit(&self, socket: TcpStream) {
        self.post(|mail| mail.sockets.push(socket));
    }

    pub fn deliver(&self, dues: impl IntoIterator<Item = (ConnectionId, Due)>) {
        self.post(|mail| mail.dues.extend(dues));
    }

    /// Says no if there is mail already.
    pub(super) fn ask_to_be_woken(&self) -> bool {
        let Waiting { mail, is_asleep } = &mut *self.waiting.lock();
        *is_asleep = mail.sockets.is_empty() && mail.dues.is_empty();
        *is_asleep
    }

    /// Swaps all the mail into `empty`.
    pub(super) fn take(&self, empty: &mut Mail) {
        let mut waiting = self.waiting.lock();
        waiting.is_asleep = false;
        std::mem::swap(&mut waiting.mail, empty);
    }

    fn post(&self, add: impl FnOnce(&mut Mail)) {
        let was_asleep = {
            let mut waiting = self.waiting.lock();
            add(&mut waiting.mail);
            std::mem::take(&mut waiting.is_asleep)
        };
        if was_asleep {
            self.waker.wake().expect("a front's poll is never closed");
        }
    }
}
