//! Keeps a [`FormerCluster`] in the runtime directory, which does not go with a lost disk. An empty
//! node then knows whom to ask besides its seeds. See `journal/bugs/bug-180-all-seeds-emptied.md`.
//!
//! - The file only ever holds up the founding of a cluster, and may be deleted at any time.
//! - It counts only for the same address, seeds and path, under the same parent directory. So a test
//!   cluster that was deleted together with that directory leaves nothing that matters.
//! - There is no file while every member is a seed.
//! - A member that joined later notes where its own directory is. If that is on this machine and has
//!   been deleted, the member could only answer that it is empty, so nobody waits for it.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kore_control::ClusterId;
use kore_storage::identity;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::flags::ServerConfig;
use crate::cluster::node_info::FormerCluster;
use crate::shared::flush_record::{delete_oldest, open_own};
use crate::shared::node::Node;

const PREFIX: &str = "kore-members-";
const DIRECTORY_PREFIX: &str = "kore-directory-";
/// One that is silent, or has the cluster, is enough. The newest are the least likely to be seeds.
const MEMBERS_MAX: usize = 8;

pub struct FormerClusterFile {
    dir: PathBuf,
    path: PathBuf,
    data_dir: PathBuf,
    /// The seeds, and the node itself.
    asked_anyway: Vec<String>,
}

impl FormerClusterFile {
    pub fn new(options: &ServerConfig, address: &str) -> Self {
        let data_dir = std::path::absolute(&options.data_dir).unwrap_or_default();
        let parent = data_dir.parent().and_then(|it| it.metadata().ok());
        let parent = parent.map(|it| (it.dev(), it.ino(), it.created().ok()));
        let asked_anyway = [&options.seeds[..], &[address.into()]].concat();
        let name = xxh3_64(format!("{data_dir:?} {parent:?} {asked_anyway:?}").as_bytes());
        let dir = options.runtime_dir.clone();
        Self { path: dir.join(format!("{PREFIX}{name:016x}")), dir, data_dir, asked_anyway }
    }

    pub fn read(&self) -> Option<FormerCluster> {
        let mut former: FormerCluster = postcard::from_bytes(&read_own(&self.path)?).ok()?;
        former.members.retain(|member| !self.is_deleted(former.cluster, member));
        Some(former)
    }

    /// Notes that the member at `address` has this data directory.
    pub fn note_directory(&self, cluster: ClusterId, address: &str) {
        // A failure only makes a later cluster wait.
        _ = open_own(&self.directory_note(cluster, address), true).and_then(|file| {
            file.set_len(0)?;
            file.write_all_at(self.data_dir.as_os_str().as_bytes(), 0)
        });
        delete_oldest(&self.dir, DIRECTORY_PREFIX);
    }

    /// Containers may share the runtime directory, and mean other directories by one path. So the
    /// name depends on the root, and a member with this node's own path never counts as deleted.
    fn directory_note(&self, cluster: ClusterId, address: &str) -> PathBuf {
        let root = std::fs::metadata("/").ok().map(|it| (it.dev(), it.ino()));
        let name = xxh3_64(format!("{cluster} {address} {root:?}").as_bytes());
        self.dir.join(format!("{DIRECTORY_PREFIX}{name:016x}"))
    }

    fn is_deleted(&self, cluster: ClusterId, member: &str) -> bool {
        read_own(&self.directory_note(cluster, member)).is_some_and(|bytes| {
            let theirs = Path::new(OsStr::from_bytes(&bytes));
            theirs.is_absolute() && theirs != self.data_dir && identity::is_absent(theirs)
        })
    }

    /// Keeps the file in line with the node's map, for ever.
    pub async fn follow(self, node: Arc<Node>) {
        let mut written = None;
        loop {
            let map = node.view.map();
            let members = map.members.values().rev().filter(|member| {
                !member.is_retired()
                    && !member.address.is_empty()
                    && !self.asked_anyway.contains(&member.address)
            });
            let members = members.take(MEMBERS_MAX).map(|it| it.address.clone()).collect();
            let former = FormerCluster { cluster: map.cluster, members };
            if written.as_ref() != Some(&former) {
                if let Err(error) = tokio::task::block_in_place(|| self.write(&former)) {
                    warn!(%error, "cannot note the cluster's members in the runtime directory");
                }
                written = Some(former);
            }
            node.view.map_after(map.version).await;
        }
    }

    fn write(&self, former: &FormerCluster) -> io::Result<()> {
        if former.members.is_empty() {
            _ = std::fs::remove_file(&self.path);
            return Ok(());
        }
        // The file is never truncated, or a crash could leave it empty. What follows is not read.
        let bytes = postcard::to_stdvec(former).expect("addresses can be encoded");
        open_own(&self.path, true)?.write_all_at(&bytes, 0)?;
        delete_oldest(&self.dir, PREFIX);
        Ok(())
    }
}

fn read_own(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    open_own(path, false).ok()?.read_to_end(&mut bytes).ok()?;
    Some(bytes)
}
