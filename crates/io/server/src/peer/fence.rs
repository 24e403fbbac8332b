//! Fences stale processes: it keeps this node's [`Epochs`] on disk, and says which process of each
//! peer we may talk with. See `journal/identity.md`.
//!
//! A peer's epoch is saved before it takes effect, so a restart cannot let a fenced process back
//! in. The same file ends with the [`DiskLocation`], which earlier releases neither write nor read.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use kore_model::{NodeId, Response, Timestamp};
use kore_node::{DiskLocation, Epoch, EpochOrder, Epochs, FlushRecord, Incarnation, MachineId};
use kore_storage::{Disk, epochs};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::warn;

use super::handshake::HANDSHAKE_TIMEOUT;
use crate::os::restart;
use crate::{Error, halt};

/// The epoch of this process, and the saved epochs of its peers.
pub struct Fence {
    pub epoch: Epoch,
    node: NodeId,
    saved: ArcSwap<Epochs>,
    /// The epochs that callers wait to have saved. A node may meet a thousand peers at once, so one
    /// write saves them all.
    unsaved: parking_lot::Mutex<Epochs>,
    file: Mutex<EpochsFile>,
    /// The peers that have accepted this process.
    accepted_by: parking_lot::Mutex<BTreeSet<NodeId>>,
}

#[derive(Clone)]
struct EpochsFile {
    disk: Arc<dyn Disk>,
    location: Option<DiskLocation>,
}

impl Fence {
    /// Takes and saves an epoch for this process.
    pub fn open(
        disk: Arc<dyn Disk>,
        node: NodeId,
        random: Incarnation,
        wall: Timestamp,
        record: Option<FlushRecord>,
    ) -> Result<Self, Error> {
        let copies = epochs::read(&*disk)?;
        let copies = copies.iter().filter_map(|bytes| postcard::take_from_bytes(bytes).ok());
        let (copies, rests): (Vec<Epochs>, Vec<_>) = copies.unzip();
        // The first copy is written first.
        let location = rests.iter().find_map(|rest| postcard::from_bytes(rest).ok()?);
        let mut saved = copies.into_iter().fold(Epochs::default(), Epochs::merge);
        let (epoch, file) = (
            saved.begin(node, random, wall, record.and_then(FlushRecord::series)),
            EpochsFile { disk, location },
        );
        // Our own epoch need not be durable: a peer that knows a later one will tell us.
        file.save_unless_full(&saved)?;
        let (saved, unsaved) = (ArcSwap::from_pointee(saved), parking_lot::Mutex::default());
        Ok(Self {
            epoch,
            node,
            saved,
            unsaved,
            file: Mutex::new(file),
            accepted_by: Default::default(),
        })
    }

    /// Records that the disk runs on this machine, and returns whether it has moved.
    pub fn locate(&mut self, machine: MachineId) -> Result<bool, Error> {
        let file = self.file.get_mut();
        let location = DiskLocation::at_start(file.location, machine);
        if file.location.replace(location) != Some(location) {
            file.save_unless_full(&self.saved.load())?;
        }
        Ok(location.has_moved)
    }

    /// Records that the peers have met this process, so that no original can go on any longer.
    pub async fn note_proven(&self) {
        let mut file = self.file.lock().await;
        file.location = file.location.map(DiskLocation::once_proven);
        let (copy, saved) = (file.clone(), self.saved.load_full());
        let saved = spawn_blocking(move || copy.save_unless_full(&saved)).await;
        saved.expect("a panic ends the process").unwrap_or_else(|error| halt(error));
    }

    pub fn of(&self, peer: NodeId) -> Option<Epoch> {
        self.saved.load().of(peer)
    }

    pub fn previous(&self, node: NodeId) -> Option<Epoch> {
        self.saved.load().previous(node)
    }

    pub fn compare(&self, peer: NodeId, epoch: Epoch) -> EpochOrder {
        self.saved.load().compare(peer, epoch)
    }

    /// Adds the accepted incarnations to a term report. See [`Epochs::name_processes`].
    pub fn name_processes(&self, response: &mut Response) {
        if response.term_report_mut().is_some() {
            self.saved.load().name_processes(self.epoch, response);
        }
    }

    /// Fails unless this is the process of the peer that we may talk with.
    pub fn check(&self, peer: NodeId, epoch: Epoch) -> io::Result<()> {
        match self.compare(peer, epoch) {
            EpochOrder::Current => Ok(()),
            _ => Err(io::Error::other("another process has taken the peer's place")),
        }
    }

    /// Fences every earlier process of the peer. Fails if this one has been fenced itself.
    pub async fn accept(&self, peer: NodeId, epoch: Epoch) -> io::Result<()> {
        if self.compare(peer, epoch) == EpochOrder::Newer {
            self.unsaved.lock().raise(peer, epoch);
            // The timeout keeps callers from piling up behind a disk that hangs.
            let file = timeout(HANDSHAKE_TIMEOUT, self.file.lock()).await?;
            let mut raised = Epochs::clone(&self.saved.load());
            raised.raise(peer, epoch);
            if raised != **self.saved.load() {
                let raised = raised.merge(std::mem::take(&mut self.unsaved.lock()));
                let file = file.clone();
                match spawn_blocking(move || file.save(&raised).map(|()| raised)).await? {
                    Ok(raised) => self.saved.store(Arc::new(raised)),
                    Err(full @ kore_storage::Error::Full) => return Err(io::Error::other(full)),
                    Err(error) => halt(error),
                }
            }
        }
        self.check(peer, epoch)
    }

    pub fn note_accepted_by(&self, peer: NodeId) {
        self.accepted_by.lock().insert(peer);
    }

    /// Stops the process, because `peer` has accepted a `later` one of this node. That epoch is
    /// saved first, so that the next start takes a higher one whatever the clock says.
    ///
    /// If the peer has never accepted us, the later process may be a clone that has ended, or one
    /// that an old disk has forgotten. So we start again at once. Peers then turn us away if
    /// another copy does run at the node's address.
    pub async fn stop(&self, later: Epoch, peer: NodeId) -> ! {
        let later = later.past_its_series();
        _ = self.accept(self.node, later).await;
        let is_saved = self.of(self.node) >= Some(later);
        if is_saved && !self.accepted_by.lock().contains(&peer) {
            warn!(%peer, "a peer knows a later epoch of this node, so it starts again with a higher one");
            if let Err(error) = restart::in_place() {
                warn!(%error, "cannot start again");
            }
        }
        halt(Error::Fenced)
    }
}

impl EpochsFile {
    fn save(&self, epochs: &Epochs) -> kore_storage::Result<()> {
        let bytes = postcard::to_stdvec(&(epochs, self.location)).expect("numbers can be encoded");
        epochs::write(&*self.disk, &bytes)
    }

    /// For what may wait until the next save, which comes before any new peer is accepted.
    fn save_unless_full(&self, epochs: &Epochs) -> kore_storage::Result<()> {
        match self.save(epochs) {
            Err(kore_storage::Error::Full) => Ok(()),
            saved => saved,
        }
    }
}
