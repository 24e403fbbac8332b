//! A semaphore for each name that is in use, such as a group's or a user's.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use kore_model::Name;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Those who wait under one name hold up no other.
pub(super) struct NamedQueues {
    permits_each: usize,
    queues: Mutex<HashMap<Name, Weak<Semaphore>>>,
}

impl NamedQueues {
    pub fn new(permits_each: usize) -> Self {
        Self { permits_each, queues: Mutex::default() }
    }

    pub async fn acquire(&self, name: &Name, permits: u32) -> OwnedSemaphorePermit {
        self.queue_of(name).acquire_many_owned(permits).await.expect("it is never closed")
    }

    fn queue_of(&self, name: &Name) -> Arc<Semaphore> {
        let mut queues = self.queues.lock();
        if let Some(queue) = queues.get(name).and_then(Weak::upgrade) {
            return queue;
        }
        if queues.len() == queues.capacity() {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let in_use = queues.len();
            queues.reserve(in_use);
        }
        let queue = Arc::new(Semaphore::new(self.permits_each));
        queues.insert(name.clone(), Arc::downgrade(&queue));
        queue
    }
}
