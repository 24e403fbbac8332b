//! What transactions know of the client at the other end of a connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use kore_transactions::{DeferredRequest, ProducerConnection, TransactionHost};
use parking_lot::Mutex;

use crate::UnknownOffset;

/// How many deferred InitProducerId requests a node remembers. One that is forgotten is deferred again.
const DEFERRED_INITS_MAX: usize = 1024;

/// A connection on which a transactional producer may send its requests.
pub struct Sender {
    pub connection: Arc<ProducerConnection>,
    /// Whether the client has named its software, which KafkaJS never does.
    pub is_named: bool,
    /// The client sent no such request before this, because it was waiting for its handshake.
    since: Instant,
}

/// The InitProducerId requests that this node has deferred, each with its time. Sarama repeats that
/// request on a new connection.
#[derive(Default)]
pub struct DeferredInits(Mutex<VecDeque<(Instant, DeferredRequest)>>);

impl Sender {
    pub fn new(host: &impl TransactionHost, client: UnknownOffset) -> Self {
        let connection = ProducerConnection::new(host).into();
        Self { connection, is_named: client.is_named(), since: Instant::now() }
    }
}

impl DeferredInits {
    /// Notes the request that has just been deferred on the connection.
    pub fn note(&self, sender: &Sender) {
        let mut all = self.0.lock();
        if all.len() == DEFERRED_INITS_MAX {
            all.pop_front();
        }
        all.extend(sender.connection.last_deferred().map(|it| (Instant::now(), it)));
    }

    /// Lets the connection repeat the ID's last request that was deferred before it was made.
    pub fn pass_on(&self, id: &str, to: &Sender) {
        let mut all = self.0.lock();
        let nth = all.iter().rposition(|(at, it)| *at < to.since && it.transactional_id() == id);
        if let Some((_, request)) = nth.and_then(|it| all.remove(it)) {
            to.connection.expect_repeat(request);
        }
    }
}
