//! A file of credentials that is read again at each use, so that it can change under a running client.

use std::fmt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::{Error, read};

type Parse<T> = dyn Fn(&[u8], &Path) -> Result<T, Error> + Send + Sync;

/// What a file held when it was last sound. A file that is being rewritten may be missing or empty.
/// Only a regular file is read again: a pipe would be empty, or block.
pub struct FollowedFile<T> {
    path: PathBuf,
    parse: Box<Parse<T>>,
    last: Mutex<(Vec<u8>, T)>,
}

impl<T: Clone> FollowedFile<T> {
    /// Fails unless the file is sound now.
    pub fn open(
        path: &Path,
        parse: impl Fn(&[u8], &Path) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let bytes = read(path)?;
        let value = parse(&bytes, path)?;
        let path = std::path::absolute(path).map_err(|error| Error::new(path, error))?;
        Ok(Self { path, parse: Box::new(parse), last: Mutex::new((bytes, value)) })
    }

    pub fn current(&self) -> T {
        let mut last = self.last.lock();
        if self.path.is_file()
            && let Ok(bytes) = read(&self.path)
            && bytes != last.0
            && let Ok(value) = (self.parse)(&bytes, &self.path)
        {
            *last = (bytes, value);
        }
        last.1.clone()
    }
}

impl<T> fmt::Debug for FollowedFile<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.fmt(f)
    }
}
