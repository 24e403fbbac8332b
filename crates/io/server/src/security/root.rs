//! Root's token, whose hash each node reads from a file of its own.
//!
//! - No file, or a malformed one, turns root off.
//! - A hash that came with a certificate from `kore certs issue` keeps root on, and never turns it on again.
//!   A mark in the data directory carries that over a restart. See `journal/root-stays-off.md`.

use std::io::ErrorKind::{IsADirectory, NotFound};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwapOption;
use kore_control::{Permission, ROOT_HASH_FILE, Right, TokenHash};
use kore_storage::{Disk, identity};
use kore_tls::{ISSUED_ROOT, NODE_CERTIFICATE};
use parking_lot::Mutex;

use crate::cluster::view::LocalView;

/// What the file says.
#[derive(Clone, Copy)]
pub enum RootFile {
    Off,
    On(TokenHash),
    OnUnlessOff(TokenHash),
}

pub struct Root {
    certs: PathBuf,
    disk: Arc<dyn Disk>,
    view: OnceLock<Arc<LocalView>>,
    token: ArcSwapOption<TokenHash>,
    /// Whether the file has a hash that may count, once the node knows the users.
    is_undecided: AtomicBool,
    /// Whether root was on when the file could last be read, and whether the disk has the mark.
    was_on: Mutex<(bool, bool)>,
}

impl RootFile {
    pub fn read(certs: &Path) -> Result<Self, kore_tls::Error> {
        let path = certs.join(ROOT_HASH_FILE);
        let text = match std::fs::read_to_string(&path) {
            // The kubelet mounts a directory in the place of a file that its secret lacks.
            Err(error) if matches!(error.kind(), NotFound | IsADirectory) => return Ok(Self::Off),
            read => read.map_err(|error| kore_tls::Error::new(&path, error))?,
        };
        let file = match text.trim_end().strip_suffix(ISSUED_ROOT) {
            Some(hash) => TokenHash::from_hex(hash).map(Self::OnUnlessOff),
            None => TokenHash::from_hex(&text).map(Self::On),
        };
        file.ok_or_else(|| kore_tls::Error::new(&path, "it does not hold 64 hex digits"))
    }
}

impl Root {
    pub fn open(certs: &Path, disk: Arc<dyn Disk>) -> Result<Self, crate::Error> {
        RootFile::read(certs)?;
        let is_marked = identity::has_root(&*disk)?;
        let (view, token, is_undecided) = Default::default();
        let root = Self {
            certs: certs.into(),
            disk,
            view,
            token,
            is_undecided,
            was_on: (is_marked, is_marked).into(),
        };
        _ = root.reload();
        Ok(root)
    }

    pub fn token(&self) -> Option<TokenHash> {
        self.token.load().as_deref().copied()
    }

    pub fn is_undecided(&self) -> bool {
        self.is_undecided.load(Relaxed)
    }

    pub fn set_view(&self, view: Arc<LocalView>) {
        self.view.get_or_init(|| view);
    }

    /// Reads the file again. If it fails, root is off, because whoever changed the file meant the old token to
    /// stop working. It also fails if the file has a hash that does not count.
    pub fn reload(&self) -> Result<(), String> {
        let (was_on, is_marked) = &mut *self.was_on.lock();
        let file = RootFile::read(&self.certs).inspect_err(|_| self.token.store(None));
        let is_only_admin = self.is_only_admin();
        let is_issued = matches!(file, Ok(RootFile::OnUnlessOff(_)));
        let (token, refusal) = match file.map_err(|error| error.to_string())? {
            // The whole directory is away, which is no word about root.
            RootFile::Off if !self.certs.join(NODE_CERTIFICATE).exists() => return Ok(()),
            RootFile::Off => (None, None),
            RootFile::On(token) => (Some(token), None),
            RootFile::OnUnlessOff(token) if *was_on || is_only_admin == Some(true) => {
                (Some(token), None)
            }
            RootFile::OnUnlessOff(_) => (None, is_only_admin.and(Some(STAYS_OFF.to_owned()))),
        };
        *was_on = token.is_some();
        // A node must run on a full disk. The next call tries again.
        if is_marked != was_on && identity::mark_root(&*self.disk, *was_on).is_ok() {
            *is_marked = *was_on;
        }
        self.token.store(token.map(Arc::new));
        self.is_undecided.store(is_issued && token.is_none() && is_only_admin.is_none(), Relaxed);
        refusal.map_or(Ok(()), Err)
    }

    /// Root cannot have been turned off, if nobody else could then run the cluster.
    /// Only a map that the control group has confirmed can tell, since the node may have lost its log.
    fn is_only_admin(&self) -> Option<bool> {
        let map = self.view.get().filter(|it| it.map_current_as_of().is_some())?.map();
        Some(!map.users.iter().any(|(_, user)| user.allows(Permission::cluster(Right::Admin))))
    }
}

const STAYS_OFF: &str = "root stays off at this node, since its root.hash is from `kore certs issue`. \
                         To turn root on, copy the authority's own root.hash here";
