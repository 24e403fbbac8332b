//! Tells a missing key from a forbidden one. S3 answers 403 for a missing key unless the caller may list
//! the whole bucket, and a careful policy allows listing only under Kore's prefix.

use std::fmt;

use futures::stream::BoxStream;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

/// A store in which a forbidden read counts as not found, if a listing shows no such key.
#[derive(Debug)]
pub struct ListsMissingKeys<S>(pub S);

#[async_trait::async_trait]
impl<S: ObjectStore> ObjectStore for ListsMissingKeys<S> {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let refusal = match self.0.get_opts(path, options).await {
            Err(refusal @ Error::PermissionDenied { .. }) => refusal,
            answer => return answer,
        };
        let siblings = self.0.list_with_delimiter(path.parent().as_ref()).await;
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
        self.0.put_opts(path, bytes, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, options).await
    }
}

impl<S: fmt::Display> fmt::Display for ListsMissingKeys<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
