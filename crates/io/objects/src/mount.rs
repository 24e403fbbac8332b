//! A [`MountPoint`] in this machine's file system. A directory is held by a descriptor, and reached through `/proc`.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::{ffi, fmt};

use async_trait::async_trait;
use object_store::path::Path;
use object_store::{Error, ObjectStore, Result};

use crate::files_in;
use crate::volume::{HeldDirectory, MountPoint, failure};

/// The absolute path of a directory.
#[derive(Clone, Debug)]
pub(crate) struct LocalMount(pub PathBuf);

struct OpenDirectory {
    mount: LocalMount,
    /// It is `None` if the directory does not exist. No marker is then found at its path.
    descriptor: Arc<Option<File>>,
    objects: Arc<dyn ObjectStore>,
}

impl LocalMount {
    fn path_of(&self, descriptor: &Option<File>) -> PathBuf {
        let held = descriptor.as_ref().map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
        held.map_or_else(|| self.0.clone(), PathBuf::from)
    }

    async fn unblock<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let result = tokio::task::spawn_blocking(work).await?;
        result.map_err(|why| failure(format!("cannot read {self}: {why}. Is its volume mounted?")))
    }
}

#[async_trait]
impl MountPoint for LocalMount {
    async fn hold(&self) -> Result<Arc<dyn HeldDirectory>> {
        let mount = self.clone();
        let open = move || match File::open(&mount.0).map(Some) {
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
            // With no `/proc`, the directory would read as empty.
            opened => opened.and_then(|it| fs::metadata(mount.path_of(&it)).map(|_| it)),
        };
        let descriptor = Arc::new(self.unblock(open).await?);
        let objects = files_in(&self.path_of(&descriptor))?;
        Ok(Arc::new(OpenDirectory { mount: self.clone(), descriptor, objects }))
    }
}

#[async_trait]
impl HeldDirectory for OpenDirectory {
    fn objects(&self) -> &dyn ObjectStore {
        &self.objects
    }

    /// NFS asks its server whenever a directory is opened, as it does for a file.
    async fn lists(&self, path: &Path) -> Result<bool> {
        let (descriptor, path) = (self.descriptor.clone(), path.clone());
        let mut parent = self.mount.path_of(&descriptor);
        let list = move || {
            if descriptor.is_none() {
                return Ok(false);
            }
            for part in path.parts() {
                if !has_entry(&parent, part.as_ref().as_ref())? {
                    return Ok(false);
                }
                // No directory can be linked, but the kernel first looks the new name up afresh.
                _ = fs::hard_link(parent.join("."), parent.join(part.as_ref()));
                parent.push(part.as_ref());
            }
            Ok(!parent.is_dir())
        };
        self.mount.unblock(list).await
    }

    fn explain(&self, error: Error) -> Error {
        let Error::Generic { store, source } = error else { return error };
        let held = self.mount.path_of(&self.descriptor).display().to_string();
        Error::Generic {
            store,
            source: source.to_string().replace(&held, &self.mount.to_string()).into(),
        }
    }
}

fn has_entry(directory: &std::path::Path, name: &ffi::OsStr) -> io::Result<bool> {
    let entries = match fs::read_dir(directory) {
        Err(why) if why.kind() == ErrorKind::NotADirectory => return Ok(false),
        entries => entries?,
    };
    let names = entries.map(|it| it.map(|entry| entry.file_name()));
    Ok(names.collect::<io::Result<Vec<_>>>()?.iter().any(|it| it == name))
}

impl fmt::Display for LocalMount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.display())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use futures::TryStreamExt;
    use object_store::ObjectStoreExt;

    use super::*;
    use crate::Volume;

    /// A link stands for the mount: it leads to the volume, or to the bare directory beneath.
    #[tokio::test]
    async fn no_request_takes_a_bare_mount_point_for_its_volume() {
        let [parent, volume, bare] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mount = LocalMount(parent.path().join("mount"));
        let lead_to = |target: &tempfile::TempDir| {
            _ = fs::remove_file(&mount.0);
            symlink(target, &mount.0).unwrap();
        };
        lead_to(&volume);
        let (store, path) = (Volume::new(Arc::new(mount.clone()), &["marker"]), "a/b".into());
        store.put(&"marker".into(), "".into()).await.unwrap();
        assert!(matches!(store.head(&path).await, Err(Error::NotFound { .. })));
        store.put(&path, "bytes".into()).await.unwrap();

        let held = mount.hold().await.unwrap();
        lead_to(&bare);
        held.objects().head(&path).await.unwrap();
        assert!(held.lists(&path).await.unwrap() && !held.lists(&"a/c".into()).await.unwrap());
        for error in [
            store.head(&path).await.unwrap_err(),
            store.put(&path, "".into()).await.unwrap_err(),
            store.delete(&path).await.unwrap_err(),
            store.list(None).try_collect::<Vec<_>>().await.unwrap_err(),
            store.list_with_delimiter(None).await.unwrap_err(),
        ] {
            assert!(error.to_string().contains("is its volume mounted?"), "{error}");
        }
        assert_eq!(fs::read_dir(&bare).unwrap().count(), 0);
        lead_to(&volume);
        assert_eq!(store.get(&path).await.unwrap().bytes().await.unwrap(), "bytes");
    }
}
