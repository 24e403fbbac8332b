//! The output of one worker, gathered over an iteration.
//!
//! An iteration dispatches once to each peer, each worker and the flusher, however much it
//! produced. So the longer the iterations, the less each request costs.

use std::sync::Arc;

use bytes::Bytes;
use kore_model::{NodeId, PartitionId, Response, StreamId};
use kore_node::{Envelope, EnvelopeRun, Input, WorkerId, WorkerStatus};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::disk::flush_queue::FlushQueue;
use crate::fanout::notifier::Notifier;
use crate::os::threads::Runtimes;
use crate::peer::{PeerOutbox, Peers};
use crate::shared::node::Node;
use crate::shared::responses::{ReplyTo, ResponseBatch};

/// The most bytes of envelopes that are encoded for one local worker in an iteration. Further ones
/// are posted unencoded and so share their values, because small reads can ask for gigabytes.
const ENCODED_BYTES_MAX: usize = 256 << 10;

/// One worker's buffers for peers, other workers, clients and consumers.
pub struct OutputBuffers {
    node: Arc<Node>,
    notifier: Arc<Notifier>,
    clients: Handle,
    flush_queue: Arc<FlushQueue>,
    has_written: bool,
    outbox: PeerOutbox,
    /// Encoded envelopes for this node, by worker.
    local: Vec<Vec<u8>>,
    replies: ResponseBatch,
    statuses: Vec<(oneshot::Sender<WorkerStatus>, WorkerStatus)>,
    published: Vec<(StreamId, PartitionId)>,
}

impl OutputBuffers {
    pub fn new(
        id: WorkerId,
        peers: &Arc<Peers>,
        notifier: Arc<Notifier>,
        flush_queue: Arc<FlushQueue>,
        runtimes: &Runtimes,
    ) -> Self {
        let node = &peers.node;
        Self {
            node: node.clone(),
            notifier,
            clients: runtimes.clients.clone(),
            flush_queue,
            has_written: false,
            outbox: PeerOutbox::new(peers.clone(), id, runtimes.peers.clone()),
            local: node.inboxes.iter().map(|_| Vec::new()).collect(),
            replies: ResponseBatch::default(),
            statuses: Vec::new(),
            published: Vec::new(),
        }
    }

    pub fn send(&mut self, to: NodeId, envelope: Envelope) {
        if to != self.node.id {
            return self.outbox.put(to, &envelope);
        }
        let worker = self.node.worker_of(envelope.group());
        match &mut self.local[worker.0] {
            encoded if encoded.len() < ENCODED_BYTES_MAX => envelope.encode(encoded),
            _ => self.node.inbox(worker).post([Input::Peer { from: to, envelope }]),
        }
    }

    pub fn send_run(&mut self, to: NodeId, run: &EnvelopeRun) {
        if to != self.node.id {
            return self.outbox.put_run(to, run);
        }
        for (group, encoded) in run.encoded() {
            self.local[self.node.worker_of(group).0].extend_from_slice(encoded);
        }
    }

    /// Queues a chunk at once, so that it precedes in the log whatever the worker causes later.
    pub fn write(&mut self, writer: WorkerId, chunk: Bytes) {
        self.flush_queue.write(writer, chunk);
        self.has_written = true;
    }

    pub fn reply(&mut self, to: ReplyTo, response: Response) {
        self.replies.put(to, response);
    }

    pub fn report(&mut self, to: oneshot::Sender<WorkerStatus>, status: WorkerStatus) {
        self.statuses.push((to, status));
    }

    pub fn publish(&mut self, stream: StreamId, partition: PartitionId) {
        self.published.push((stream, partition));
    }

    /// The same for events that have been deleted, which no cache may serve from now on.
    pub fn publish_deletion(&mut self, stream: StreamId, partition: PartitionId) {
        self.notifier.mark_stale(stream, partition);
        self.publish(stream, partition);
    }

    pub fn forget_published(&mut self) {
        self.published.clear();
    }

    /// When envelopes that are held back must be dispatched.
    pub fn next_due(&self) -> Option<std::time::Instant> {
        self.outbox.next_due()
    }

    pub fn dispatch(&mut self) {
        if std::mem::take(&mut self.has_written) {
            self.flush_queue.submit();
        }
        for (inbox, envelopes) in self.node.inboxes.iter().zip(&mut self.local) {
            if !envelopes.is_empty() {
                inbox.try_post_envelopes(self.node.id, envelopes);
            }
        }
        self.outbox.send();
        self.statuses.drain(..).for_each(|(to, status)| _ = to.send(status));
        self.replies.send(&self.clients);
        self.published.drain(..).for_each(|(stream, cluster_partition)| {
            self.notifier.notify(stream, cluster_partition)
        });
    }
}
