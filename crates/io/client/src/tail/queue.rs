//! The pushes that wait for a tail's reader. When it is full, flow control stops the nodes from sending.
//!
//! A poll gets only what is here. So there is room for a push of each subscription, or a member that
//! commits after each poll would serve its subscriptions in turns, one commit apart.

use std::sync::Arc;
use std::task::{Context, Poll};

use kore_wire::Page;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Error;

/// A push takes one slot for each [`SLOT_BYTES`] or part of it, but never more than a quarter of all.
const SLOTS: usize = 64;
const SLOT_BYTES: usize = 16 << 10;

type Pushed = Result<Vec<Page>, Error>;

/// The tail's task has this end.
pub struct Sender {
    pushes: mpsc::UnboundedSender<(Pushed, OwnedSemaphorePermit)>,
    slots: Arc<Semaphore>,
}

/// The reader has this end.
#[derive(Debug)]
pub struct Receiver(mpsc::UnboundedReceiver<(Pushed, OwnedSemaphorePermit)>);

pub fn new() -> (Sender, Receiver) {
    let (pushes, receiver) = mpsc::unbounded_channel();
    (Sender { pushes, slots: Arc::new(Semaphore::new(SLOTS)) }, Receiver(receiver))
}

impl Sender {
    /// Dropping the reader aborts the sender's task, so a failure to send needs no handling.
    pub async fn send(&self, pushed: Pushed) {
        let bytes: usize =
            pushed.iter().flatten().map(|page| size_of::<Page>() + page.batches.len()).sum();
        let slots = bytes.div_ceil(SLOT_BYTES).clamp(1, SLOTS / 4) as u32;
        let permit = self.slots.clone().acquire_many_owned(slots).await;
        _ = self.pushes.send((pushed, permit.expect("it is never closed")));
    }
}

impl Receiver {
    pub fn poll_recv(&mut self, context: &mut Context<'_>) -> Poll<Option<Pushed>> {
        self.0.poll_recv(context).map(|next| next.map(|(pushed, _slots)| pushed))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use kore_model::{Offset, StreamPartition};

    use super::*;

    #[test]
    fn the_queue_holds_many_small_pushes_or_a_few_large_ones() {
        for (bytes, count) in [(100, 64), (1 << 20, 4)] {
            let (sender, _receiver) = new();
            let (first, next, batches) = (Offset(0), Offset(1), vec![0; bytes].into());
            let page = Page { partition: StreamPartition(0), first, next, end: next, batches };
            let sends = std::iter::from_fn(|| sender.send(Ok(vec![page.clone()])).now_or_never());
            assert_eq!(sends.count(), count);
        }
    }
}
