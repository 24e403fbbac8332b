//! An S3 bucket, with the two refusals that `object_store` cannot get past by itself.
//!
//! - S3 answers 403 for a missing key unless the caller may list the whole bucket, and a careful policy
//!   allows listing only under Kore's prefix. So that counts as not found, if a listing shows no such key.
//! - A bucket with Object Lock refuses a write with no checksum, and some other servers refuse one with it.

use std::fmt;
use std::sync::OnceLock;

use futures::stream::BoxStream;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

/// One bucket's client.
pub struct S3Bucket {
    client: AmazonS3,
    settings: AmazonS3Builder,
    /// The client for writes, once the bucket has asked for checksums.
    with_checksums: OnceLock<AmazonS3>,
}

impl S3Bucket {
    pub fn open(settings: AmazonS3Builder) -> Result<Self> {
        Ok(Self { client: settings.clone().build()?, settings, with_checksums: OnceLock::new() })
    }
}

#[async_trait::async_trait]
impl ObjectStore for S3Bucket {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let refusal = match self.client.get_opts(path, options).await {
            Err(refusal @ Error::PermissionDenied { .. }) => refusal,
            answer => return answer,
        };
        let siblings = self.client.list_with_delimiter(path.parent().as_ref()).await;
        let lacks = |right: &str| {
            let source = format!("the credentials are wrong, or lack {right}: {refusal}").into();
            Error::Generic { store: "S3", source }
        };
        Err(match siblings {
            Ok(all) if all.objects.iter().any(|it| it.location == *path) => lacks("s3:GetObject"),
            Ok(_) => Error::NotFound { path: path.to_string(), source: refusal.into() },
            Err(_) => lacks("s3:ListBucket"),
        })
    }

    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if let Some(client) = self.with_checksums.get() {
            return client.put_opts(path, bytes, options).await;
        }
        match self.client.put_opts(path, bytes.clone(), options.clone()).await {
            // S3's code for this is only `InvalidRequest`.
            Err(refusal) if refusal.to_string().contains("Content-MD5") => {
                let new =
                    self.settings.clone().with_checksum_algorithm(Checksum::SHA256).build()?;
                self.with_checksums.get_or_init(|| new).put_opts(path, bytes, options).await
            }
            answer => answer,
        }
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.client.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.client.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.client.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.client.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.client.copy_opts(from, to, options).await
    }
}

impl fmt::Display for S3Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.client)
    }
}

/// The settings hold the secret key.
impl fmt::Debug for S3Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}")
    }
}
