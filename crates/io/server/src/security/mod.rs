//! TLS, authentication, authorization, quotas and the audit log.
//!
//! - Every request reaches the API with a [`Principal`], and is checked against this node's cluster
//!   map at that moment. No rights are cached, so a revocation applies as soon as the map arrives.
//! - A node that has not lately confirmed its map with the control group serves no user, since it
//!   may have missed a revocation. Root is not in the map, and is still served.
//! - A check that grants `admin` writes to the audit log itself, so no caller can forget to.
//! - All of a request is checked before any of it runs.
//! - A node is trusted with everything. A request that it forwards was checked where it came in.
//! - On a node without certificates, every check passes at the cost of one branch.
//!
//! `docs/security.md` is the operator's guide, and `journal/security.md` explains the design.

mod audit;
mod audit_shares;
mod authorizer;
mod fair_queue;
mod pending_logins;
mod principal;
mod quota;
mod request_ids;
mod root;

use std::collections::HashMap;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, Instant};

use kore_budget::FairPool;
use kore_client::{Client, ClientBuilder};
use kore_control::{ClusterVersion, NodeKey, NodeKeys};
use kore_model::Name;
use kore_storage::{Disk, identity};
use kore_tls::{CertificateExpiry, Connector, MaybeTlsStream, NodeCertificates};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::timeout;
use tracing::{info, warn};

pub use self::audit::describe_change;
use self::audit::{AuditEntry, AuditLog};
pub use self::authorizer::Authorizer;
use self::fair_queue::HandshakeQueue;
pub use self::pending_logins::{PendingLogin, PendingLogins, Way};
pub use self::principal::{Principal, Protocol};
use self::quota::QuotaUsage;
use self::root::{Root, RootFile};
use crate::Error;
use crate::cluster::view::LocalView;
use crate::os::sockets::DescriptorLimit;

/// The time allowed for the TLS handshake and the login together.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
const RELOAD_PERIOD: Duration = Duration::from_secs(1);
const WARN_PERIOD: Duration = Duration::from_secs(3600);

/// The flags that concern security.
pub struct SecuritySettings<'a> {
    /// The directory of the node's certificates. Security is off without one.
    pub certs: Option<&'a Path>,
    pub insecure: bool,
    pub audit_dir: &'a Path,
    pub memory_limit: u64,
}

/// A node's certificates and other security state. By default security is off, and the node may
/// listen only on loopback.
#[derive(Default)]
pub struct Security {
    /// This is `None` on a node without certificates.
    secured: Option<SecuredState>,
    /// Whether `--insecure` lets a node without certificates listen beyond loopback, and serve the
    /// data of a secured cluster.
    is_insecure: bool,
    /// Rises whenever a token may have been revoked.
    revision: AtomicU64,
    revised: Notify,
}

/// The state that only a node with certificates has.
struct SecuredState {
    certificates: NodeCertificates,
    root: Root,
    /// Handshakes are expensive and anyone can start one, so they run on threads of their own.
    handshakes: Handle,
    handshake_queue: HandshakeQueue,
    pending_direct: Arc<PendingLogins>,
    pending_by_detour: Arc<PendingLogins>,
    /// Until when users are let in, as an instant of this process's clock. The control group's word
    /// that this node has the latest map puts it off.
    users_expire: AtomicU64,
    usage: Mutex<HashMap<Name, Arc<QuotaUsage>>>,
    /// The file descriptors for users' connections.
    sockets: FairPool,
    audit: AuditLog,
}

impl Security {
    /// Loads the certificates, if there are any, and starts the thread that reloads them. Only then
    /// is `handshakes` called for its runtime.
    pub fn start(
        settings: SecuritySettings<'_>,
        disk: Arc<dyn Disk>,
        handshakes: impl FnOnce() -> Result<Handle, Error>,
    ) -> Result<Arc<Self>, Error> {
        let Some(dir) = settings.certs else {
            return Ok(Arc::new(Self { is_insecure: settings.insecure, ..Self::default() }));
        };
        let secured = SecuredState {
            certificates: NodeCertificates::load(dir)?,
            root: Root::open(dir, disk)?,
            handshakes: handshakes()?,
            handshake_queue: HandshakeQueue::new(),
            pending_direct: PendingLogins::new(Way::Direct, settings.memory_limit).into(),
            pending_by_detour: PendingLogins::new(Way::Detour, settings.memory_limit).into(),
            users_expire: AtomicU64::new(0),
            usage: Mutex::default(),
            sockets: FairPool::new(DescriptorLimit::of_process().for_clients()),
            audit: AuditLog::start(settings.audit_dir)?,
        };
        let security = Arc::new(Self { secured: Some(secured), ..Self::default() });
        let (thread, own) =
            (std::thread::Builder::new().name("kore-certs".into()), security.clone());
        thread.spawn(move || own.reload_forever()).map_err(Error::Thread)?;
        Ok(security)
    }

    /// Fails where [`Self::start`] and the checks after it would, and changes nothing.
    pub fn check(
        settings: SecuritySettings<'_>,
        ports: &[SocketAddr],
        data_dir: &Path,
        version: Option<ClusterVersion>,
    ) -> Result<(), Error> {
        if let Some(dir) = settings.certs {
            NodeCertificates::load(dir)?;
            RootFile::read(dir)?;
            return AuditLog::check(settings.audit_dir);
        }
        let off = Self { is_insecure: settings.insecure, ..Self::default() };
        ports.iter().try_for_each(|&port| off.check_exposure(port))?;
        off.check_open_data(identity::peek_secured(data_dir), settings.audit_dir, version)
    }

    pub fn is_on(&self) -> bool {
        self.secured.is_some()
    }

    pub fn node_key(&self) -> Option<NodeKey> {
        self.secured.as_ref().map(|it| it.certificates.key())
    }

    pub fn certificate_expiry(&self) -> Option<CertificateExpiry> {
        self.secured.as_ref().map(|it| it.certificates.expiry())
    }

    /// Makes this node refuse the servers that have these revoked keys, until it has its map.
    pub fn distrust(&self, revoked: NodeKeys) {
        if let Some(secured) = &self.secured {
            secured.certificates.set_node_keys(revoked);
        }
    }

    /// Refuses an address beyond loopback, unless the node is secured or was told `--insecure`.
    /// Every port must pass this check before it accepts a connection.
    pub fn check_exposure(&self, bound: SocketAddr) -> Result<(), Error> {
        match bound.ip().to_canonical().is_loopback() {
            false if !self.is_on() && !self.is_insecure => return Err(Error::Exposed(bound)),
            false if !self.is_on() => warn!("anyone who can reach {bound} can do anything"),
            _ => {}
        }
        Ok(())
    }

    /// Refuses to serve what may be a secured cluster's data without security, even on loopback, unless
    /// the node was told `--insecure`. A secured node marks its directory as holding such data. One of an
    /// earlier `version` left only its audit log, which may have been moved since.
    pub fn check_data_directory(
        &self,
        disk: &dyn Disk,
        audit_dir: &Path,
        version: Option<ClusterVersion>,
    ) -> Result<(), Error> {
        if self.is_on() {
            // A node must be able to start on a full disk. A later start sets the mark.
            return match identity::mark_secured(disk) {
                Err(kore_storage::Error::Full) => Ok(()),
                marked => Ok(marked?),
            };
        }
        self.check_open_data(identity::is_secured(disk)?, audit_dir, version)
    }

    fn check_open_data(
        &self,
        is_marked: bool,
        audit_dir: &Path,
        version: Option<ClusterVersion>,
    ) -> Result<(), Error> {
        let is_unknown = version.is_some_and(|it| it < ClusterVersion::SECURED_MARK);
        match is_marked || AuditLog::is_in(audit_dir) {
            true if !self.is_insecure => return Err(Error::SecuredData),
            true => warn!("the data of a secured cluster is served without security"),
            false if !self.is_insecure && is_unknown => return Err(Error::MaybeSecuredData),
            false => {}
        }
        Ok(())
    }

    /// Performs the TLS handshake, if this node is secured.
    pub async fn accept(self: &Arc<Self>, socket: TcpStream) -> io::Result<MaybeTlsStream> {
        self.handshake(socket, Way::Direct, false).await
    }

    /// Like [`Self::accept`], for the native port, which also serves gRPC.
    pub async fn accept_native(
        self: &Arc<Self>,
        socket: TcpStream,
        way: Way,
    ) -> io::Result<MaybeTlsStream> {
        self.handshake(socket, way, true).await
    }

    /// Handles an error that came before a login. Malformed input goes to the audit log, which
    /// samples it, and its error changes kind. So an attacker cannot fill the node's own log with
    /// warnings.
    pub fn audit_malformed(
        &self,
        from: SocketAddr,
        protocol: Protocol,
        error: io::Error,
    ) -> io::Error {
        if !self.is_on() || error.kind() != io::ErrorKind::InvalidData {
            return error;
        }
        self.audit_refusal(from, protocol, &error);
        io::Error::other(error)
    }

    async fn handshake(
        self: &Arc<Self>,
        socket: TcpStream,
        way: Way,
        serves_grpc: bool,
    ) -> io::Result<MaybeTlsStream> {
        let Some(secured) = &self.secured else { return Ok(MaybeTlsStream::plain(socket)) };
        let (security, from) = (self.clone(), socket.peer_addr()?.ip());
        let handshake = async move {
            let secured = security.secured.as_ref().expect("it never changes");
            let accept = secured.certificates.accept(socket, serves_grpc);
            timeout(LOGIN_TIMEOUT, secured.handshake_queue.run(from, way, accept)).await?
        };
        // Dropping a `JoinSet` aborts its task, so the socket closes if the caller gives up.
        let mut task = tokio::task::JoinSet::new();
        task.spawn_on(handshake, &secured.handshakes);
        task.join_next().await.expect("it has a task")?
    }

    /// Registers a connection that has yet to log in. Keep the result until it has, and close the
    /// connection if the result expires.
    pub fn begin_login(&self, from: SocketAddr) -> PendingLogin {
        self.begin_login_by(Way::Direct, from)
    }

    /// Like [`Self::begin_login`], for the port that detours reach.
    pub fn begin_login_by(&self, way: Way, from: SocketAddr) -> PendingLogin {
        let Some(secured) = &self.secured else { return PendingLogin::default() };
        let pending = match way {
            Way::Direct => &secured.pending_direct,
            Way::Detour => &secured.pending_by_detour,
        };
        pending.enter(from.ip(), LOGIN_TIMEOUT)
    }

    /// The TLS settings with which this node connects to other nodes.
    pub fn connector(&self) -> Connector {
        self.secured.as_ref().map(|it| it.certificates.connector()).unwrap_or_default()
    }

    /// Builds a client that authenticates as this node, and so has every right.
    pub fn client(&self) -> ClientBuilder {
        Client::builder().tls(self.connector())
    }

    /// A counter that rises whenever a token may have been revoked.
    pub fn revision(&self) -> u64 {
        self.revision.load(Acquire)
    }

    /// Ends when [`Self::revision`] first rises after this call.
    pub fn next_revision(&self) -> impl Future<Output = ()> {
        self.revised.notified()
    }

    fn revise(&self) {
        self.revision.fetch_add(1, Release);
        self.revised.notify_waiters();
    }

    fn reload_forever(&self) {
        let secured = self.secured.as_ref().expect("only a secured node reloads");
        let mut last_warning: Option<(String, Instant)> = None;
        loop {
            let root = self.reload_root(secured);
            let certificates = secured.certificates.reload().map_err(|error| {
                format!("keeping the certificates that were loaded before: {error}")
            });
            if certificates == Ok(true) {
                info!("reloaded the certificates");
            }
            let warned = |why: &str| {
                last_warning
                    .as_ref()
                    .is_some_and(|(it, at)| it == why && at.elapsed() < WARN_PERIOD)
            };
            let expiry = || match secured.certificates.expiry().is_near() {
                true => Err("this node's certificate, or its authority's, expires soon".to_owned()),
                false => Ok(()),
            };
            if let Err(why) = root.and(certificates).and_then(|_| expiry())
                && !warned(&why)
            {
                warn!("{why}");
                last_warning = Some((why, Instant::now()));
            }
            std::thread::sleep(RELOAD_PERIOD);
        }
    }

    /// Lets root's rule see the cluster's users.
    pub fn set_view(&self, view: Arc<LocalView>) {
        if let Some(secured) = &self.secured {
            secured.root.set_view(view);
            _ = self.reload_root(secured);
        }
    }

    fn reload_root(&self, secured: &SecuredState) -> Result<(), String> {
        let (before, reloaded) = (secured.root.token(), secured.root.reload());
        let token = secured.root.token();
        if token != before {
            info!(?token, "root's token has changed");
            let action = token
                .map_or("turn root off".into(), |it| format!("accept token {} of root", it.id()));
            secured.audit.admin_soon(AuditEntry::for_file().action(action).outcome("done"));
            self.revise();
        }
        reloaded
    }

    /// Audits an act that came with a node's certificate, and so names no user.
    pub async fn audit_node(&self, from: SocketAddr, action: impl Display, outcome: &str) {
        if let Some(secured) = &self.secured {
            let entry = AuditEntry::new(None, from, Protocol::Peer).of_node();
            secured.audit.admin(entry.action(action).outcome(outcome)).await;
        }
    }
}
