//! A backup's store that misbehaves. Each process reaches the same volume through a mount of its own.
//!
//! A mount is either a directory behind a [`Volume`], or a server whose own volume may be away. Only such a
//! server can give a false answer, and it is then calm for a while. A directory can be away for any requests.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use futures::executor::block_on;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use kore_backup::Repository;
use kore_objects::{HeldDirectory, MountPoint, Volume};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tracing::info;

use crate::rng::SimRng;

/// After a server's short listing or unmount, so many requests meet neither.
const CALM_REQUESTS: u32 = 40;
/// A directory's mount remembers for so many requests that a name is absent.
const ABSENCE_REQUESTS: u64 = 50_000;

/// One process's way to the volume.
pub(super) struct Mount {
    volume: Arc<InMemory>,
    /// What is beneath the mount point.
    bare: Arc<InMemory>,
    state: Mutex<MountState>,
}

/// The chance of each fault, in thousandths of the requests that could meet it.
#[derive(Clone, Copy, Default)]
pub(super) struct StoreFaults {
    pub late_puts: u32,
    pub short_listings: u32,
    pub unmounts: u32,
}

struct MountState {
    rng: SimRng,
    faults: StoreFaults,
    /// The requests until the next fault may begin. The volume is unmounted for all but the calm ones.
    countdown: u32,
    late: Vec<(Path, PutPayload, PutOptions)>,
    /// The writes that get no answer: those that are stored, and those that are not.
    unanswered: [fn(&str) -> bool; 2],
    hides_manifest: bool,
    directory: Option<DirectoryState>,
}

#[derive(Default)]
struct DirectoryState {
    requests: u64,
    /// The first request at which the volume is back.
    away_until: u64,
    /// The names that the mount takes for absent, each until some request.
    absent: BTreeMap<Path, u64>,
}

/// A mount, as a [`Volume`] holds it for one request.
#[derive(Clone, Debug)]
struct Directory {
    mount: Arc<Mount>,
    is_away: bool,
}

impl Mount {
    pub fn new(volume: &Arc<InMemory>, rng: SimRng) -> Arc<Self> {
        let state = MountState {
            rng,
            faults: StoreFaults::default(),
            countdown: 0,
            late: Vec::new(),
            unanswered: [|_| false; 2],
            hides_manifest: false,
            directory: None,
        };
        Arc::new(Self { volume: volume.clone(), bare: Arc::default(), state: state.into() })
    }

    /// Makes this a directory from now on.
    pub fn as_directory(self: &Arc<Self>) -> Repository {
        self.state().directory.get_or_insert_default();
        let directory = Arc::new(Directory { mount: self.clone(), is_away: false });
        Repository::new(Arc::new(Volume::new(directory, Repository::MARKERS)))
    }

    /// What a process that starts now would open.
    pub fn open(self: &Arc<Self>) -> Repository {
        let is_directory = self.state().directory.is_some();
        if is_directory { self.as_directory() } else { Repository::new(self.clone()) }
    }

    /// The volume is then mounted.
    pub fn set_faults(&self, faults: StoreFaults) {
        let state = &mut *self.state();
        (state.faults, state.countdown) = (faults, state.countdown.min(CALM_REQUESTS));
        state.directory.iter_mut().for_each(|it| it.away_until = 0);
    }

    /// Gives no answer to the writes of these paths.
    pub fn lose_answers(&self, stored: fn(&str) -> bool, dropped: fn(&str) -> bool) {
        self.state().unanswered = [stored, dropped];
    }

    /// Unmounts the volume at the next write of a manifest. Its backup's first object has been left beneath too.
    #[cfg(test)]
    pub fn hide_next_manifest(&self) {
        self.state().hides_manifest = true;
    }

    /// Lets a fault begin at the next request, unless the volume is unmounted.
    pub fn end_calm(&self) {
        let state = &mut *self.state();
        if state.countdown <= CALM_REQUESTS {
            state.countdown = 0;
        }
    }

    /// Lets one of the writes arrive that are still on their way. Returns whether there was any.
    pub fn land_late_put(&self) -> bool {
        let MountState { rng, late, .. } = &mut *self.state();
        if late.is_empty() {
            return false;
        }
        let (path, bytes, options) = late.remove(rng.within(0..late.len()));
        let is_stored = block_on(self.volume.put_opts(&path, bytes, options)).is_ok();
        info!("a late write of {path} arrives, and is stored: {is_stored}");
        true
    }

    fn state(&self) -> MutexGuard<'_, MountState> {
        self.state.lock().expect("none panics")
    }

    /// Where the next request goes.
    fn target(&self) -> &Arc<InMemory> {
        let MountState { rng, faults, countdown, directory, .. } = &mut *self.state();
        if directory.is_some() {
            *countdown = CALM_REQUESTS;
            return &self.volume;
        }
        *countdown = countdown.saturating_sub(1);
        if *countdown == 0 && rng.within(0..1000) < faults.unmounts {
            *countdown = CALM_REQUESTS + rng.pick(&[1, 1, 2, 3, 5, 20]);
            info!("a volume is unmounted for {} requests", *countdown - CALM_REQUESTS);
        }
        if *countdown > CALM_REQUESTS { &self.bare } else { &self.volume }
    }
}

/// Flips a bit of one object that a base or a point needs.
pub(super) fn flip_a_bit(volume: &InMemory, rng: &mut SimRng) {
    let flip = async {
        let mut all: Vec<_> = volume.list(None).try_collect().await?;
        let is_needed =
            |path: &str| ["-base/", "/data/", "/points/"].iter().any(|it| path.contains(it));
        all.retain(|it| it.size > 0 && is_needed(it.location.as_ref()));
        let path = rng.pick(&all).location;
        info!("a bit of {path} flips");
        let mut bytes = volume.get(&path).await?.bytes().await?.to_vec();
        let at = rng.within(bytes.len() / 2..bytes.len());
        bytes[at] ^= 1;
        volume.put(&path, bytes.into()).await
    };
    flip.now_or_never().expect("it is in memory").expect("it is in memory");
}

#[async_trait::async_trait]
impl ObjectStore for Mount {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let no_answer = || Err(Error::Generic { store: "simulated", source: "no answer".into() });
        let [is_stored, is_dropped] = self.state().unanswered.map(|has| has(path.as_ref()));
        if is_stored {
            return self.volume.put_opts(path, bytes, options).await.and(no_answer());
        } else if is_dropped {
            return no_answer();
        }
        if let Some(backup) = path.as_ref().strip_suffix("/manifest")
            && std::mem::take(&mut self.state().hides_manifest)
        {
            self.bare.put(&Path::from_iter([backup, "started"]), PutPayload::new()).await?;
            self.state().countdown = CALM_REQUESTS + 6;
        }
        {
            let MountState { rng, faults, late, countdown, directory, .. } = &mut *self.state();
            directory.iter_mut().for_each(|it| _ = it.absent.remove(path));
            // The unmount that is hardest to notice lasts for just one write.
            if *countdown == 0
                && path.as_ref().starts_with("log/")
                && rng.within(0..1000) < 10 * faults.unmounts
            {
                *countdown = CALM_REQUESTS + 2;
            }
            if rng.within(0..1000) < faults.late_puts {
                late.push((path.clone(), bytes.clone(), options.clone()));
                // Otherwise a second copy of the request overtakes that one.
                if rng.percent(50) {
                    return no_answer();
                }
            }
        }
        self.target().put_opts(path, bytes, options).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a backup's objects are small")
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        if self.state().directory.as_ref().is_some_and(|it| it.hides(path)) {
            return Err(Error::NotFound { path: path.to_string(), source: "cached".into() });
        }
        let found = self.target().get_opts(path, options).await;
        if let (Err(Error::NotFound { .. }), Some(it)) = (&found, &mut self.state().directory) {
            it.absent.insert(path.clone(), it.requests + ABSENCE_REQUESTS);
        }
        found
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.target().delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let all = self.target().list(prefix);
        let MountState { rng, faults, countdown, .. } = &mut *self.state();
        if *countdown == 0 && rng.within(0..1000) < faults.short_listings {
            *countdown = CALM_REQUESTS;
            info!("a listing is cut short");
            return if rng.percent(50) {
                stream::empty().boxed()
            } else {
                all.take(rng.within(1..8)).boxed()
            };
        }
        all
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.target().list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("a backup copies no object")
    }
}

impl DirectoryState {
    fn hides(&self, path: &Path) -> bool {
        self.absent.get(path).is_some_and(|&until| self.requests < until)
    }
}

#[async_trait::async_trait]
impl MountPoint for Directory {
    async fn hold(&self) -> Result<Arc<dyn HeldDirectory>> {
        let MountState { rng, faults, directory, .. } = &mut *self.mount.state();
        let state = directory.as_mut().expect("it is one");
        state.requests += 1;
        if state.requests >= state.away_until && rng.within(0..1000) < faults.unmounts {
            state.away_until = state.requests + rng.pick(&[1, 1, 2, 3, 5, 20]);
            info!("a volume is unmounted for {} requests", state.away_until - state.requests);
        }
        Ok(Arc::new(Self { is_away: state.requests < state.away_until, ..self.clone() }))
    }
}

#[async_trait::async_trait]
impl HeldDirectory for Directory {
    fn objects(&self) -> &dyn ObjectStore {
        if self.is_away { &*self.mount.bare } else { &*self.mount }
    }

    async fn lists(&self, path: &Path) -> Result<bool> {
        let Mount { bare, volume, .. } = &*self.mount;
        let is_listed = if self.is_away { bare } else { volume }.head(path).await.is_ok();
        if let Some(directory) = self.mount.state().directory.as_mut().filter(|_| is_listed) {
            directory.absent.remove(path);
        }
        Ok(is_listed)
    }
}

impl fmt::Display for Directory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.mount)
    }
}

impl fmt::Display for Mount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a simulated mount")
    }
}

impl fmt::Debug for Mount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}")
    }
}
