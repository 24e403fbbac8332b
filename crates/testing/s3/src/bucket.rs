//! `s3s-fs`, except for reads of a range. To answer one of those it hashes the whole object, and
//! reads 4 KiB at a time, so it serves about 20 MB a second. It can also show some [`Quirks`] of S3 itself.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use s3s::dto::*;
use s3s::{Body, S3, S3Request, S3Response, S3Result, s3_error};
use s3s_fs::FileSystem;
use tokio::sync::watch;

/// What a real bucket may do, and `s3s-fs` never does.
#[derive(Clone, Debug, Default)]
pub struct Quirks {
    /// It answers 403 for a missing key.
    pub hides_missing_keys: bool,
    pub denies_listing: bool,
    /// Listings have these keys too, which need not be names that a file can have.
    pub stray_keys: Vec<String>,
}

/// The server's one bucket.
pub struct Bucket {
    pub quirks: watch::Receiver<Quirks>,
    pub files: FileSystem,
    pub root: PathBuf,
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
    put_object(PutObjectInput) -> PutObjectOutput;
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
