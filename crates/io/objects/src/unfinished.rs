//! Removes what killed writers have left in a store that is a directory.
//!
//! An object is written as `NAME#N`, and then renamed. The store neither lists nor deletes such a file.

use std::fs;
use std::path::PathBuf;

use object_store::path::Path;
use url::Url;

/// The unfinished writes at one location. S3 has none.
#[derive(Clone, Debug)]
pub struct UnfinishedWrites(Option<PathBuf>);

impl UnfinishedWrites {
    pub fn at(location: &str) -> Self {
        Self(match location.contains("://") {
            true => Url::parse(location)
                .ok()
                .filter(|it| it.scheme() == "file")
                .and_then(|it| it.to_file_path().ok()),
            false => Some(location.into()),
        })
    }

    /// Removes those under `directory` whose objects `is_unwanted` selects, as far as it can. It blocks.
    pub fn remove(&self, directory: &Path, is_unwanted: &dyn Fn(&Path) -> bool) {
        let Some(root) = &self.0 else { return };
        for entry in fs::read_dir(root.join(directory.as_ref())).into_iter().flatten().flatten() {
            let Ok(name) = entry.file_name().into_string() else { continue };
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                self.remove(&directory.clone().join(name), is_unwanted);
            } else if let Some((object, number)) = name.split_once('#')
                && number.parse::<u64>().is_ok()
                && is_unwanted(&directory.clone().join(object))
            {
                _ = fs::remove_file(entry.path());
            }
        }
    }
}
