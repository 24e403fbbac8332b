//! Runs `s3s-fs`, a real S3-compatible server, on a loopback port. It checks each request's
//! signature, and keeps its one bucket in a temporary directory.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use s3s::auth::{S3Auth, SecretKey, SimpleAuth};
use s3s::service::S3ServiceBuilder;
use s3s::{S3Result, s3_error};
use s3s_fs::FileSystem;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

const BUCKET: &str = "kore";
const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

/// A running server. It has threads of its own, and stops when it is dropped.
pub struct S3Server {
    address: SocketAddr,
    runtime: Option<Runtime>,
    root: TempDir,
    refusals: Arc<AtomicUsize>,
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
        let root = tempfile::tempdir()?;
        std::fs::create_dir(root.path().join(BUCKET))?;
        let files =
            FileSystem::new(root.path()).map_err(|it| io::Error::other(format!("{it:?}")))?;
        let mut service = S3ServiceBuilder::new(files);
        let (refusals, auth) = (Arc::default(), SimpleAuth::from_single(ACCESS_KEY, SECRET_KEY));
        service.set_auth(Gate { refusals: Arc::clone(&refusals), auth });
        let service = service.build().into_shared();

        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).expect("the runtime has an IO driver");
            while let Ok((socket, _)) = listener.accept().await {
                _ = socket.set_nodelay(true);
                let (http, service) = (Builder::new(TokioExecutor::new()), service.clone());
                tokio::spawn(http.serve_connection(TokioIo::new(socket), service).into_owned());
            }
        });
        Ok(Self { address, runtime: Some(runtime), root, refusals })
    }

    /// The URL of a prefix in the bucket, with the server's endpoint in its query.
    pub fn url(&self, prefix: &str) -> String {
        format!("s3://{BUCKET}/{prefix}?endpoint={}", self.endpoint())
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Answers this many requests with `503 SlowDown`.
    pub fn refuse_next(&self, requests: usize) {
        self.refusals.store(requests, SeqCst);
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

impl Drop for S3Server {
    fn drop(&mut self) {
        // Dropping a runtime would block, which an async test may not do.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
