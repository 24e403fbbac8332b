//! Opens an object store from a URL that an operator gave.
//!
//! | URL | store |
//! |---|---|
//! | `/var/backups`, `backups`, `file:///var/backups` | A directory. Every write is synced. |
//! | `s3://bucket/prefix` | S3, or any server that speaks its protocol. |
//!
//! S3's credentials, region and endpoint come from the usual `AWS_*` variables, or from the
//! machine's role. A query overrides the settings that are not secret, as in
//! `s3://bucket/prefix?endpoint=http://127.0.0.1:9000&region=eu-west-1`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use object_store;
use object_store::ObjectStore;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use thiserror::Error;
use url::Url;

/// Credentials are not among these, because a URL ends up in logs and in the list of processes.
const S3_SETTINGS: [&str; 3] = ["endpoint", "region", "virtual_hosted_style_request"];

/// What to do about a directory that does not exist. A bucket is never created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    Create,
    Fail,
}

/// Why a store cannot be opened. No message repeats the URL, which may hold a secret by mistake.
#[derive(Debug, Error)]
pub enum OpenError {
    #[error("the location must be a directory, a file:// URL or an s3://bucket/prefix URL")]
    BadUrl,
    #[error(
        "an S3 URL takes only the settings {S3_SETTINGS:?}. Give credentials in AWS_* variables"
    )]
    BadSetting,
    #[error("cannot use the directory {}: {cause}", path.display())]
    Directory { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Store(#[from] object_store::Error),
}

/// Opens the store at `location`. Paths in it are relative to the directory or the prefix. Nothing
/// is sent to S3 yet, so wrong credentials show only at the first request.
pub fn open(location: &str, if_missing: IfMissing) -> Result<Arc<dyn ObjectStore>, OpenError> {
    open_with(location, if_missing, std::env::vars_os().filter_map(unicode))
}

/// Like [`open`], with `variables` in place of the process's environment.
pub fn open_with(
    location: &str,
    if_missing: IfMissing,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    if !location.contains("://") {
        return open_directory(Path::new(location), if_missing);
    }
    let url = Url::parse(location).map_err(|_| OpenError::BadUrl)?;
    match url.scheme() {
        "file" => open_directory(&url.to_file_path().map_err(|()| OpenError::BadUrl)?, if_missing),
        "s3" => open_s3(&url, variables),
        _ => Err(OpenError::BadUrl),
    }
}

fn open_directory(path: &Path, if_missing: IfMissing) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let checked = match if_missing {
        IfMissing::Create => std::fs::create_dir_all(path),
        IfMissing::Fail => std::fs::read_dir(path).map(drop),
    };
    checked.map_err(|cause| OpenError::Directory { path: path.into(), cause })?;
    Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

fn open_s3(
    url: &Url,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    if !url.username().is_empty() || url.password().is_some() {
        return Err(OpenError::BadSetting);
    }
    // The HTTP client takes its cryptography from the process's default, which may be set already.
    #[expect(deprecated, reason = "the post-quantum provider needs CMake to build")]
    let provider = rustls::crypto::ring::default_provider();
    _ = provider.install_default();
    let mut builder = AmazonS3Builder::new();
    for (name, value) in variables.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    for (name, value) in url.query_pairs() {
        let key = name.parse().ok().filter(|_| S3_SETTINGS.contains(&&*name));
        builder = builder.with_config(key.ok_or(OpenError::BadSetting)?, value);
    }
    // An operator who wrote `http://` has already chosen to go without TLS.
    let endpoint = builder.get_config_value(&AmazonS3ConfigKey::Endpoint);
    if endpoint.is_some_and(|it| it.starts_with("http://")) {
        builder = builder.with_allow_http(true);
    }
    let bucket = builder.with_bucket_name(url.host_str().ok_or(OpenError::BadUrl)?).build()?;
    let prefix = object_store::path::Path::from_url_path(url.path());
    Ok(Arc::new(PrefixStore::new(bucket, prefix.map_err(|_| OpenError::BadUrl)?)))
}

fn unicode((name, value): (std::ffi::OsString, std::ffi::OsString)) -> Option<(String, String)> {
    name.into_string().ok().zip(value.into_string().ok())
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use kore_s3::S3Server;
    use object_store::ObjectStoreExt;

    use super::*;

    async fn round_trip(store: &dyn ObjectStore) -> object_store::Result<()> {
        let path = "a/b".into();
        store.put(&path, "bytes".into()).await?;
        assert_eq!(store.get(&path).await?.bytes().await?, "bytes");
        let listed: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await?;
        assert_eq!(listed, [path]);
        Ok(())
    }

    #[tokio::test]
    async fn a_directory_is_created_only_on_request() {
        let parent = tempfile::tempdir().unwrap();
        let path = format!("{}/new", parent.path().display());
        assert!(matches!(open(&path, IfMissing::Fail), Err(OpenError::Directory { .. })));
        round_trip(&open(&path, IfMissing::Create).unwrap()).await.unwrap();
        round_trip(&open(&format!("file://{path}"), IfMissing::Fail).unwrap()).await.unwrap();
    }

    #[tokio::test]
    async fn s3_keeps_objects_under_the_prefix_and_checks_credentials() {
        let server = S3Server::start().unwrap();
        let url = server.url("some/prefix");
        round_trip(&open_with(&url, IfMissing::Fail, server.variables()).unwrap()).await.unwrap();
        assert!(server.bucket_directory().join("some/prefix/a/b").exists());

        let wrong = server.variables().map(|(name, value)| (name, value + "x"));
        assert!(round_trip(&open_with(&url, IfMissing::Fail, wrong).unwrap()).await.is_err());
    }

    #[test]
    fn a_url_with_a_secret_or_another_scheme_is_refused() {
        for url in ["s3://b?secret_access_key=hush", "s3://me:hush@b", "ftp://hush/b", "s3:///hush"]
        {
            let message = open_with(url, IfMissing::Fail, []).unwrap_err().to_string();
            assert!(!message.contains("hush"), "{message}");
        }
    }
}
