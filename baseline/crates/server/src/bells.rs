//! Tells consumers which of their partitions have new events.
//!
//! A bell carries no events and holds one mark for each partition, so a consumer that stalls
//! costs nothing more than one that keeps up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kore_model::{PartitionId, StreamId};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// For each partition of the cluster, who waits for it.
pub struct Bells(Box<[Mutex<Vec<Pull>>]>);

struct Pull {
    clapper: Arc<Clapper>,
    mark: usize,
}

struct Clapper {
    stream: StreamId,
    marks: Box<[AtomicBool]>,
    rung: Notify,
}

/// One consumer's bell, for as long as it is kept.
pub struct Bell {
    bells: Arc<Bells>,
    partitions: Vec<PartitionId>,
    clapper: Arc<Clapper>,
}

impl Bells {
    pub fn new(partitions: u32) -> Self {
        Self((0..partitions).map(|_| Mutex::default()).collect())
    }

    /// Every partition starts out marked.
    pub fn hang(self: &Arc<Self>, stream: StreamId, partitions: Vec<PartitionId>) -> Bell {
        let marks = partitions.iter().map(|_| AtomicBool::new(true)).collect();
        let clapper = Arc::new(Clapper { stream, marks, rung: Notify::new() });
        for (mark, partition) in partitions.iter().enumerate() {
            self.0[partition.0 as usize].lock().push(Pull { clapper: clapper.clone(), mark });
        }
        Bell { bells: self.clone(), partitions, clapper }
    }

    pub fn ring(&self, stream: StreamId, partition: PartitionId) {
        for Pull { clapper, mark } in self.0[partition.0 as usize].lock().iter() {
            if clapper.stream == stream {
                clapper.ring(*mark);
            }
        }
    }
}

impl Clapper {
    fn ring(&self, mark: usize) {
        if !self.marks[mark].swap(true, Ordering::AcqRel) {
            self.rung.notify_one();
        }
    }
}

impl Bell {
    pub async fn rung(&self) {
        self.clapper.rung.notified().await;
    }

    /// For a consumer that has left some of the `nth` partition's events unread.
    pub fn ring(&self, nth: usize) {
        self.clapper.ring(nth);
    }

    /// Clears the mark of the `nth` partition. Read the partition afterwards, not before.
    pub fn take_mark(&self, nth: usize) -> bool {
        self.clapper.marks[nth].swap(false, Ordering::AcqRel)
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        for partition in &self.partitions {
            let mut pulls = self.bells.0[partition.0 as usize].lock();
            pulls.retain(|pull| !Arc::ptr_eq(&pull.clapper, &self.clapper));
        }
    }
}
