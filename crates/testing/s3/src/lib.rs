//! Runs `s3s-fs`, a real S3-compatible server, on a loopback port. It checks each request's
//! signature, and keeps its one bucket in a temporary directory.

mod bucket;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use s3s::auth::{S3Auth, SecretKey, SimpleAuth};
use s3s::service::{S3ServiceBuilder, SharedS3Service};
use s3s::{Body, S3Result, s3_error};
use s3s_fs::FileSystem;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::{Barrier, watch};

use self::bucket::Bucket;
pub use self::bucket::Quirks;

const BUCKET: &str = "kore";
const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret#key";

/// A running server. It has threads of its own, and stops when it is dropped.
pub struct S3Server {
    address: SocketAddr,
    runtime: Option<Runtime>,
    root: TempDir,
    refusals: Arc<AtomicUsize>,
    condition: watch::Sender<StoreCondition>,
    service: SharedS3Service,
    quirks: watch::Sender<Quirks>,
    next_answer: Arc<Mutex<Option<hyper::Response<Body>>>>,
    next_hold: Arc<Mutex<Option<Hold>>>,
}

/// A part of a request's path, and where its answer waits.
type Hold = (&'static str, Arc<Barrier>);

/// How the server treats requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreCondition {
    Well,
    /// Each request waits this long first.
    Slow(Duration),
    /// Requests wait until the condition changes, and are then carried out.
    Hung,
    /// The same, but only for reads of a part of an object.
    HangsOnRanges,
    /// A request's connection is closed.
    Away,
    /// The same, but only after the request has been carried out.
    LosesAnswers,
}

/// Refuses requests while it has refusals left, and then checks their credentials.
struct Gate {
    refusals: Arc<AtomicUsize>,
    auth: SimpleAuth,
}

#[async_trait::async_trait]
impl S3Auth for Gate {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        match self.refusals.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)) {
            Ok(_) => Err(s3_error!(SlowDown)),
            Err(_) => self.auth.get_secret_key(access_key).await,
        }
    }
}

impl S3Server {
    pub fn start() -> io::Result<Self> {
        Self::start_in(&std::env::temp_dir())
    }

    /// Keeps the bucket under `dir`.
    pub fn start_in(dir: &Path) -> io::Result<Self> {
        let root = tempfile::tempdir_in(dir)?;
        std::fs::create_dir(root.path().join(BUCKET))?;
        let files =
            FileSystem::new(root.path()).map_err(|it| io::Error::other(format!("{it:?}")))?;
        let quirks = watch::Sender::default();
        let mut service = S3ServiceBuilder::new(Bucket {
            quirks: quirks.subscribe(),
            files,
            conditional_write: Default::default(),
            root: root.path().into(),
        });
        let (refusals, auth) = (Arc::default(), SimpleAuth::from_single(ACCESS_KEY, SECRET_KEY));
        service.set_auth(Gate { refusals: Arc::clone(&refusals), auth });
        let service = service.build().into_shared();

        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let condition = watch::Sender::new(StoreCondition::Well);
        let server = Self {
            address,
            runtime: Some(runtime),
            root,
            refusals,
            condition,
            service,
            quirks,
            next_answer: Arc::default(),
            next_hold: Arc::default(),
        };
        server.serve(listener).map(|()| server)
    }

    /// Serves this listener too. Another network namespace needs its own, at [`Self::address`].
    pub fn serve(&self, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let (service, watched) = (self.service.clone(), self.condition.subscribe());
        let (next_answer, next_hold) = (self.next_answer.clone(), self.next_hold.clone());
        self.runtime.as_ref().expect("it is not being dropped").spawn(async move {
            let listener = TcpListener::from_std(listener).expect("the runtime has an IO driver");
            while let Ok((socket, _)) = listener.accept().await {
                _ = socket.set_nodelay(true);
                let (service, watched) = (service.clone(), watched.clone());
                let (next_answer, next_hold) = (next_answer.clone(), next_hold.clone());
                let service = service_fn(move |request: hyper::Request<_>| {
                    let (service, watched) = (service.clone(), watched.clone());
                    let given = next_answer.lock().expect("none panics").take();
                    let is_held = |(part, _): &mut Hold| request.uri().path().contains(*part);
                    let hold = next_hold.lock().expect("none panics").take_if(is_held);
                    let is_ranged = request.headers().contains_key(hyper::header::RANGE);
                    under_condition(watched, is_ranged, async move {
                        let answer = match given {
                            Some(answer) => Ok(answer),
                            None => service.call(request).await,
                        };
                        if let Some((_, barrier)) = hold {
                            barrier.wait().await;
                            barrier.wait().await;
                        }
                        answer
                    })
                });
                let http = Builder::new(TokioExecutor::new());
                tokio::spawn(http.serve_connection(TokioIo::new(socket), service).into_owned());
            }
        });
        Ok(())
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The URL of a prefix in the bucket, with the server's endpoint in its query.
    pub fn url(&self, prefix: &str) -> String {
        format!("s3://{BUCKET}/{prefix}?endpoint={}", self.endpoint())
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn set_quirks(&self, quirks: Quirks) {
        self.quirks.send_replace(quirks);
    }

    pub fn set_condition(&self, condition: StoreCondition) {
        self.condition.send_replace(condition);
    }

    /// Answers this many requests with `503 SlowDown`.
    pub fn refuse_next(&self, requests: usize) {
        self.refusals.store(requests, SeqCst);
    }

    /// Gives the next request this answer, and does not carry it out.
    pub fn answer_next(&self, status: u16, body: &str) {
        let answer = hyper::Response::builder().status(status).body(body.to_owned().into());
        *self.next_answer.lock().expect("none panics") = Some(answer.expect("it is a status"));
    }

    /// Holds the answer to the next request whose path has this part. The caller's first wait at the
    /// barrier ends once the answer is ready, and its second lets that go.
    pub fn hold_answer(&self, part: &'static str) -> Arc<Barrier> {
        let barrier = Arc::new(Barrier::new(2));
        *self.next_hold.lock().expect("none panics") = Some((part, barrier.clone()));
        barrier
    }

    /// The environment variables that hold the credentials.
    pub fn variables(&self) -> [(String, String); 2] {
        [("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)]
            .map(|(name, value)| (name.into(), value.into()))
    }

    /// Where the objects are, each as a plain file, so that a test can damage them.
    pub fn bucket_directory(&self) -> PathBuf {
        self.root.path().join(BUCKET)
    }
}

async fn under_condition<T, E: std::fmt::Debug>(
    mut watched: watch::Receiver<StoreCondition>,
    is_ranged: bool,
    answer: impl Future<Output = Result<T, E>>,
) -> io::Result<T> {
    let hangs = |it| it == StoreCondition::Hung || is_ranged && it == StoreCondition::HangsOnRanges;
    let condition = watched.wait_for(|&it| !hangs(it)).await.map(|it| *it);
    let closed = || io::Error::from(io::ErrorKind::ConnectionAborted);
    match condition {
        Ok(StoreCondition::Slow(delay)) => tokio::time::sleep(delay).await,
        Ok(StoreCondition::Away) | Err(_) => return Err(closed()),
        Ok(_) => {}
    }
    let answer = answer.await.map_err(|error| io::Error::other(format!("{error:?}")));
    if matches!(condition, Ok(StoreCondition::LosesAnswers)) { Err(closed()) } else { answer }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        // Dropping a runtime would block, which an async test may not do.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
