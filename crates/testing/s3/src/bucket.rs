//! `s3s-fs`, except for reads of a range. To answer one of those it hashes the whole object, and
//! reads 4 KiB at a time, so it serves about 20 MB a second. It can also show some [`Quirks`] of S3 itself.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use s3s::dto::*;
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};
use s3s_fs::FileSystem;
use tokio::sync::{Mutex, watch};

/// What a real bucket may do, and `s3s-fs` never does.
#[derive(Clone, Debug, Default)]
pub struct Quirks {
    /// It answers 403 for a missing key.
    pub hides_missing_keys: bool,
    pub denies_listing: bool,
    pub denies_writes: bool,
    /// It refuses a write that has no checksum.
    pub has_object_lock: bool,
    /// It overwrites an object in spite of `If-None-Match`.
    pub ignores_conditions: bool,
    /// Listings have these keys too, which need not be names that a file can have.
    pub stray_keys: Vec<String>,
}

/// The server's one bucket.
pub struct Bucket {
    pub quirks: watch::Receiver<Quirks>,
    pub files: FileSystem,
    pub root: PathBuf,
    /// Held from the check of a write's condition until it is done.
    pub conditional_write: Mutex<()>,
}

macro_rules! serve {
    ($($name:ident($input:ty) -> $output:ty;)*) => {
        #[async_trait::async_trait]
        impl S3 for Bucket {
            async fn get_object(
                &self,
                request: S3Request<GetObjectInput>,
            ) -> S3Result<S3Response<GetObjectOutput>> {
                let Some(range) = request.input.range else {
                    return self.files.get_object(request).await;
                };
                let path = self.root.join(request.input.bucket).join(request.input.key);
                let read = tokio::task::spawn_blocking(move || read_range(&path, range));
                let read = read.await.map_err(|error| s3_error!(error, InternalError))?;
                read.map(S3Response::new).map_err(|error| s3_error!(error, NoSuchKey))
            }

            async fn put_object(
                &self,
                request: S3Request<PutObjectInput>,
            ) -> S3Result<S3Response<PutObjectOutput>> {
                let (quirks, input) = (self.quirks.borrow().clone(), &request.input);
                if quirks.denies_writes {
                    return Err(s3_error!(AccessDenied));
                }
                if quirks.has_object_lock && input.checksum_sha256.is_none() {
                    return Err(s3_error!(InvalidRequest, "Content-MD5 or a checksum is required"));
                }
                if quirks.ignores_conditions || !request.headers.contains_key("if-none-match") {
                    return self.files.put_object(request).await;
                }
                let _turn = self.conditional_write.lock().await;
                if self.root.join(&input.bucket).join(&input.key).exists() {
                    return Err(s3_error!(PreconditionFailed));
                }
                self.files.put_object(request).await
            }

            async fn head_object(
                &self,
                request: S3Request<HeadObjectInput>,
            ) -> S3Result<S3Response<HeadObjectOutput>> {
                let hides = self.quirks.borrow().hides_missing_keys;
                let head = self.files.head_object(request).await;
                head.map_err(|error| if hides { s3_error!(AccessDenied) } else { error })
            }

            async fn list_objects_v2(
                &self,
                request: S3Request<ListObjectsV2Input>,
            ) -> S3Result<S3Response<ListObjectsV2Output>> {
                let Quirks { denies_listing, stray_keys, .. } = self.quirks.borrow().clone();
                let mut listing = self.files.list_objects_v2(request).await?;
                listing.output.contents.get_or_insert_default().extend(stray_keys.into_iter().map(stray));
                if denies_listing { Err(s3_error!(AccessDenied)) } else { Ok(listing) }
            }

            $(async fn $name(&self, request: S3Request<$input>) -> S3Result<S3Response<$output>> {
                self.files.$name(request).await
            })*
        }
    };
}

serve! {
    delete_object(DeleteObjectInput) -> DeleteObjectOutput;
    delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput;
}

fn stray(key: String) -> Object {
    let last_modified = Some(std::time::UNIX_EPOCH.into());
    Object { key: Some(key), size: Some(0), last_modified, ..Object::default() }
}

fn read_range(path: &Path, range: Range) -> io::Result<GetObjectOutput> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let range = range.check(metadata.len()).map_err(io::Error::other)?;
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(GetObjectOutput {
        content_length: Some(bytes.len() as i64),
        content_range: Some(format!("bytes {}-{}/{}", range.start, range.end - 1, metadata.len())),
        last_modified: Some(metadata.modified()?.into()),
        body: Some(Body::from(bytes).into()),
        ..GetObjectOutput::default()
    })
}
