//! Remembers which peers keep their data on volumes, so that the empty directory beneath a volume that
//! is not mounted does not replace its member. See `journal/bug-031-two-late-volumes.md`.
//!
//! This guards availability alone, since a replacement loses nothing. So no connection waits for the
//! file, and one that is lost or unreadable counts as empty.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_model::NodeId;
use kore_storage::{Disk, Error, identity};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Duration, sleep};

use crate::halt;
use crate::os::mounts::DirectoryPaths;

const PAUSE_WHEN_FULL: Duration = Duration::from_secs(5);

/// Where this node's directory lies, and what each peer has last said of its own.
#[derive(Debug, Default)]
pub struct Volumes {
    /// `None` unless the directory is on a volume.
    pub own: Option<DirectoryPaths>,
    peers: Mutex<BTreeMap<NodeId, DirectoryPaths>>,
    changed: Notify,
}

impl Volumes {
    pub fn load(disk: &dyn Disk, own: Option<DirectoryPaths>) -> Self {
        let saved = identity::read_volumes(disk).ok().flatten();
        let peers = saved.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
        let own = own.filter(DirectoryPaths::is_on_volume);
        Self { own, peers: Mutex::new(peers), changed: Notify::new() }
    }

    pub fn of(&self, peer: NodeId) -> Option<DirectoryPaths> {
        self.peers.lock().get(&peer).cloned()
    }

    pub fn note(&self, peer: NodeId, volume: &Option<DirectoryPaths>) {
        let before = match volume {
            Some(volume) => self.peers.lock().insert(peer, volume.clone()),
            None => self.peers.lock().remove(&peer),
        };
        if before != *volume {
            self.changed.notify_one();
        }
    }

    /// Saves each change, for ever.
    pub async fn keep_saved(&self, disk: Arc<dyn Disk>) {
        loop {
            self.changed.notified().await;
            let bytes = postcard::to_stdvec(&*self.peers.lock()).expect("memory has no limit");
            let disk = disk.clone();
            let saving = spawn_blocking(move || identity::write_volumes(&*disk, &bytes));
            match saving.await.expect("a panic ends the process") {
                Ok(()) => {}
                Err(Error::Full) => {
                    sleep(PAUSE_WHEN_FULL).await;
                    self.changed.notify_one();
                }
                Err(error) => halt(error),
            }
        }
    }
}
