//! A store in a directory whose volume may be unmounted, and whose mount may cache look-ups.
//!
//! Either would make an object seem absent, and a promotion takes absence for a fact. So:
//!
//! - Each request holds the directory open, and finds a *marker* in it: an object that only the volume has.
//!   The request then stays with that volume, even if it is unmounted meanwhile.
//! - An object is absent only if its directory does not list it.
//!
//! See `journal/absent-objects.md`.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

const DELETIONS_AT_ONCE: usize = 10;

/// A place where a volume is mounted, or should be.
#[async_trait]
pub trait MountPoint: fmt::Debug + fmt::Display + Send + Sync + 'static {
    /// The directory that is there now.
    async fn hold(&self) -> Result<Arc<dyn HeldDirectory>>;
}

/// A directory that stays the same, whatever becomes of its mount point.
#[async_trait]
pub trait HeldDirectory: Send + Sync {
    fn objects(&self) -> &dyn ObjectStore;

    /// Whether the directories above this path list it. If so, the next look-up is not answered from a cache.
    async fn lists(&self, path: &Path) -> Result<bool>;

    /// Words a failure as the operator knows the directory.
    fn explain(&self, error: Error) -> Error {
        error
    }
}

/// An object store that fails where a plain directory would wrongly say that an object is absent.
#[derive(Clone, Debug)]
pub struct Volume {
    mount: Arc<dyn MountPoint>,
    markers: &'static [&'static str],
    /// The best marker that any request has found. It is their number until then.
    required: Arc<AtomicUsize>,
}

impl Volume {
    /// The best of the `markers` comes first. Until one has been found, any directory will do.
    pub fn new(mount: Arc<dyn MountPoint>, markers: &'static [&'static str]) -> Self {
        Self { mount, markers, required: AtomicUsize::new(markers.len()).into() }
    }

    async fn hold(&self) -> Result<Arc<dyn HeldDirectory>> {
        let (directory, required) = (self.mount.hold().await?, self.required.load(Relaxed));
        for (rank, &name) in self.markers.iter().enumerate().take(required + 1) {
            match directory.objects().head(&name.into()).await {
                Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(directory.explain(error)),
                Ok(_) => {
                    self.required.fetch_min(rank, Relaxed);
                    return Ok(directory);
                }
            }
        }
        let Some(name) = self.markers.get(required) else { return Ok(directory) };
        Err(failure(format!("{self} no longer shows {name}: is its volume mounted?")))
    }

    /// The library's threads go on with a request that is dropped, so a task holds the directory to its end.
    async fn run<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        self,
        request: impl FnOnce(Arc<dyn HeldDirectory>) -> F + Send + 'static,
    ) -> Result<T> {
        let work = async move {
            let directory = self.hold().await?;
            request(directory.clone()).await.map_err(|error| directory.explain(error))
        };
        match tokio::runtime::Handle::try_current() {
            Ok(runtime) => runtime.spawn(work).await?,
            Err(_) => work.await,
        }
    }
}

pub(crate) fn failure(why: String) -> Error {
    Error::Generic { store: "directory", source: why.into() }
}

#[async_trait]
impl ObjectStore for Volume {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let path = path.clone();
        self.clone().run(async move |it| it.objects().put_opts(&path, bytes, options).await).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let path = path.clone();
        let get = async move |directory: Arc<dyn HeldDirectory>| {
            // An object that is listed may have been written since the first look-up.
            for _ in 0..2 {
                let found = directory.objects().get_opts(&path, options.clone()).await;
                if !matches!(found, Err(Error::NotFound { .. })) || !directory.lists(&path).await? {
                    return found;
                }
            }
            Err(failure(format!("{path} is listed, but the mount says that it is absent")))
        };
        self.clone().run(get).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let volume = self.clone();
        let delete = move |path: Path| {
            volume.clone().run(async move |it| it.objects().delete(&path).await.map(|()| path))
        };
        paths.map_ok(delete).try_buffered(DELETIONS_AT_ONCE).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        let list = async move |it: Arc<dyn HeldDirectory>| {
            it.objects().list(prefix.as_ref()).try_collect::<Vec<_>>().await
        };
        self.clone().run(list).map_ok(|all| stream::iter(all).map(Ok)).try_flatten_stream().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned();
        self.clone()
            .run(async move |it| it.objects().list_with_delimiter(prefix.as_ref()).await)
            .await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(Error::NotSupported { source: "an upload in parts would outlast its request".into() })
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        let (from, to) = (from.clone(), to.clone());
        self.clone().run(async move |it| it.objects().copy_opts(&from, &to, options).await).await
    }
}

impl fmt::Display for Volume {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.mount)
    }
}
