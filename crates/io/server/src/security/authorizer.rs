//! Checks each caller's token, rights and quotas. Every refusal goes to the audit log.

use std::cell::Cell;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use kore_control::{ClusterMap, Permission, ROOT, Right, Token, TokenHash, User};
use kore_model::group::GroupRequest;
use kore_model::{Invalid, Name, NotAttempted, Request};
use tokio::time::{Instant, sleep, timeout_at};

use super::audit::AuditEntry;
use super::principal::{CallerIdentity, Login};
use super::quota::{QuotaUsage, RECONNECT_AFTER};
use super::{Principal, Protocol, SecuredState, Security};
use crate::cluster::view::LocalView;
use crate::metrics;
use crate::os::clock;

/// How long a token that was just made may take to reach this node.
const NEW_TOKEN_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a login waits for a node that is out of touch, or has just started, to confirm its map.
const CURRENT_USERS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long users are served by a map after it was known to be the latest. So it is the longest
/// that a revoked token works anywhere. It allows for several elections in the control group.
const USERS_LIFETIME: Duration = Duration::from_secs(15);
const CONFIRM_PERIOD: Duration = Duration::from_secs(3);
const CONFIRM_RETRY_PAUSE: Duration = Duration::from_millis(100);
const OUT_OF_TOUCH: NotAttempted = NotAttempted::Unavailable { partition: None };

/// The rights of a principal with a valid token, according to one version of the cluster map.
enum Rights<'a> {
    Node,
    Root,
    User(&'a User, &'a QuotaUsage),
}

impl Rights<'_> {
    fn allow(&self, needed: Permission<'_>) -> bool {
        match self {
            Self::Node => true,
            Self::Root => !needed.is_internal(),
            Self::User(user, _) => user.allows(needed),
        }
    }
}

impl SecuredState {
    fn rights<'a>(&self, map: &'a ClusterMap, login: &'a Login) -> Result<Rights<'a>, Invalid> {
        let rights = match &login.identity {
            CallerIdentity::Node(key) => (!map.node_keys.is_revoked(*key)).then_some(Rights::Node),
            CallerIdentity::Root(token) => self.is_root(token).then_some(Rights::Root),
            CallerIdentity::User { name, token, usage } => {
                let user = map.users.get(name).filter(|user| user.has_token(token));
                user.map(|user| Rights::User(user, usage))
            }
        };
        rights.ok_or(Invalid::Unauthenticated)
    }

    fn has_current_users(&self) -> bool {
        clock::instant().0 < self.users_expire.load(Acquire)
    }

    fn is_root(&self, token: &TokenHash) -> bool {
        self.root.token() == Some(*token)
    }

    /// Records the refusal in the audit log, and returns it.
    fn refuse<E: Display>(&self, login: &Login, why: E) -> E {
        self.audit.refusal(|| AuditEntry::for_login(login).outcome(&why));
        why
    }
}

/// Checks callers' tokens, rights and quotas against the users in this node's cluster map.
#[derive(Clone)]
pub struct Authorizer {
    security: Arc<Security>,
    pub(super) view: Arc<LocalView>,
}

impl Authorizer {
    pub fn new(security: Arc<Security>, view: Arc<LocalView>) -> Self {
        Self { security, view }
    }

    /// Finds the user to whom a token belongs. On a node without security, every caller passes.
    pub async fn authenticate(
        &self,
        token: Option<&str>,
        from: SocketAddr,
        protocol: Protocol,
    ) -> Result<Principal, NotAttempted> {
        let Some(secured) = &self.security.secured else { return Ok(Principal::UNCHECKED) };
        let token = Token::from(token.unwrap_or_default());
        let (user, hash) = (token.user(), token.hash());
        let identity = match user {
            None => None,
            Some(ROOT) => {
                if secured.root.is_undecided() {
                    self.await_current_users(secured).await?;
                    _ = self.security.reload_root(secured);
                }
                secured.is_root(&hash).then_some(CallerIdentity::Root(hash))
            }
            Some(name) => self.find_user(secured, name, hash).await?,
        };
        let Some(identity) = identity else {
            let entry = || AuditEntry::new(user.map(|name| (name, &hash)), from, protocol);
            secured.audit.refusal(|| entry().outcome(&Invalid::Unauthenticated));
            return Err(Invalid::Unauthenticated.into());
        };
        Ok(Principal::new(identity, from, protocol))
    }

    async fn await_current_users(&self, secured: &SecuredState) -> Result<(), NotAttempted> {
        let deadline = Instant::now() + CURRENT_USERS_TIMEOUT;
        loop {
            let revised = self.security.next_revision();
            if secured.has_current_users() {
                return Ok(());
            }
            timeout_at(deadline, revised).await.map_err(|_| OUT_OF_TOUCH)?;
        }
    }

    /// Looks the token up, and waits briefly in case it is new. A wrong token takes equally long
    /// whether or not its user exists, so timing does not reveal the users' names.
    async fn find_user(
        &self,
        secured: &SecuredState,
        name: &str,
        token: TokenHash,
    ) -> Result<Option<CallerIdentity>, NotAttempted> {
        self.await_current_users(secured).await?;
        let (mut map, deadline) = (self.view.map(), Instant::now() + NEW_TOKEN_TIMEOUT);
        while !map.users.get(name).is_some_and(|user| user.has_token(&token)) {
            match timeout_at(deadline, self.view.map_after(map.version)).await {
                Ok(newer) => map = newer,
                Err(_) => return Ok(None),
            }
        }
        let usage = secured.usage.lock().entry(name.into()).or_default().clone();
        Ok(Some(CallerIdentity::User { name: name.into(), token, usage }))
    }

    /// Counts a new login's connection against the user's quota and its share of the node's sockets, for
    /// as long as a clone of `principal` lives.
    pub fn count_connection(&self, principal: &Principal) -> Result<(), NotAttempted> {
        self.count_stream(principal)?;
        if let (Some((secured, login)), Some(user)) = (self.checked(principal), principal.user()) {
            _ = login.socket.set(secured.sockets.take(Some(user), 1).ok_or_else(|| {
                secured.refuse(login, "the user has its share of the node's connections");
                let busy = NotAttempted::Busy { retry_after: RECONNECT_AFTER };
                metrics::not_attempted(&busy);
                busy
            })?);
        }
        Ok(())
    }

    /// Counts a tail or a watch against the user's quota of connections, for as long as a clone of
    /// `principal` lives. One login is counted only once.
    pub fn count_stream(&self, principal: &Principal) -> Result<(), NotAttempted> {
        let uncounted = self.checked(principal).filter(|(_, it)| it.connection.get().is_none());
        let Some((secured, login)) = uncounted else { return Ok(()) };
        let map = self.view.borrow_map();
        if let Rights::User(user, usage) = secured.rights(&map, login)? {
            let slot = usage.connect(&user.quotas).inspect_err(|busy| {
                metrics::not_attempted(busy);
                secured.refuse(login, "the user has as many connections as its quota allows");
            });
            _ = login.connection.set(slot?);
        }
        Ok(())
    }

    /// Checks that the principal has one permission.
    pub fn authorize(&self, principal: &Principal, needed: Permission<'_>) -> Result<(), Invalid> {
        self.authorize_each(principal, |check| check(needed))
    }

    /// The same, for a whole call, which the audit log names if it needs `admin`.
    pub fn authorize_call(
        &self,
        principal: &Principal,
        needed: Permission<'_>,
        call: &str,
    ) -> Result<(), Invalid> {
        if self.check_each(principal, |check| check(needed))?.is_some() {
            self.audit_allowed(principal, format_args!("call {call:.256}"));
        }
        Ok(())
    }

    /// Checks the permissions for every part of the request.
    pub fn authorize_request(
        &self,
        principal: &Principal,
        request: &Request,
    ) -> Result<(), Invalid> {
        self.authorize_each(principal, |check| Permission::check_request(request, check))?;
        let is_member =
            |disk| self.view.borrow_map().node_with_disk(kore_control::DiskId(disk)).is_some();
        match request {
            Request::Transaction(step) if !step.sender.is_some_and(is_member) => {
                let (user, needs) =
                    (Name::new_static("(client)"), "write:table:$transactions".into());
                Err(Invalid::PermissionDenied { user, needs })
            }
            _ => Ok(()),
        }
    }

    /// Checks the permissions for the group, and for every stream that the request names.
    pub fn authorize_group(
        &self,
        principal: &Principal,
        group: &str,
        request: &GroupRequest,
    ) -> Result<(), Invalid> {
        use GroupRequest::*;
        let (right, streams): (_, Vec<&Name>) = match request {
            Heartbeat(beat) => (Right::Write, vec![&beat.subscription.stream]),
            IncrementalHeartbeat(beat) => (Right::Write, beat.streams.iter().flatten().collect()),
            Join(_) | Sync(_) | ClassicHeartbeat(_) | Leave { .. } => (Right::Write, Vec::new()),
            CommitOffsets { offsets, .. } => {
                (Right::Write, offsets.iter().map(|(it, _)| &it.stream).collect())
            }
            DeleteOffsets(partitions) | PrepareOffsets { partitions, .. } => {
                (Right::Write, partitions.iter().map(|it| &it.stream).collect())
            }
            FetchOffsets(_) | Describe => (Right::Read, Vec::new()),
            Delete => (Right::Admin, Vec::new()),
        };
        self.authorize_each(principal, |check| {
            check(Permission::group(right, group))?;
            streams.iter().try_for_each(|stream| check(Permission::stream(Right::Read, stream)))
        })
    }

    /// Checks only that the token is still valid, for requests that need no right.
    pub fn check_token(&self, principal: &Principal) -> Result<(), Invalid> {
        self.authorize_each(principal, |_| Ok(()))
    }

    /// Whether the principal has a permission. This is for filtering lists, so nothing is audited.
    pub fn allows(&self, principal: &Principal, needed: Permission<'_>) -> bool {
        self.checked(principal).is_none_or(|(secured, login)| {
            secured.rights(&self.view.borrow_map(), login).is_ok_and(|rights| rights.allow(needed))
        })
    }

    /// Refuses a user if this node's map may lack a revocation. It can try another node.
    pub fn check_in_touch(&self, principal: &Principal) -> Result<(), NotAttempted> {
        match self.checked(principal) {
            Some((secured, Login { identity: CallerIdentity::User { .. }, .. }))
                if !secured.has_current_users() =>
            {
                Err(OUT_OF_TOUCH)
            }
            _ => Ok(()),
        }
    }

    /// Whether this node is out of touch, and its last map let the token read the cluster's state.
    pub fn was_monitor(&self, token: &str) -> bool {
        let (token, map) = (Token::from(token), self.view.borrow_map());
        let user = token.user().and_then(|name| map.users.get(name));
        self.security.secured.as_ref().is_some_and(|it| !it.has_current_users())
            && user.is_some_and(|it| {
                it.has_token(&token.hash()) && it.allows(Permission::cluster(Right::Read))
            })
    }

    /// Whether the principal's token is revoked, or may be for all that this node knows.
    pub fn is_revoked(&self, principal: &Principal) -> bool {
        self.check_in_touch(principal).is_err()
            || self.checked(principal).is_some_and(|(secured, login)| {
                secured.rights(&self.view.borrow_map(), login).is_err()
            })
    }

    /// Returns once the principal's token is no longer valid, which may be never.
    pub async fn revocation(&self, principal: &Principal) {
        loop {
            let revised = self.security.next_revision();
            if self.is_revoked(principal) {
                return;
            }
            revised.await;
        }
    }

    /// Counts one request of `bytes` against the user's quotas, or refuses it if they are used up.
    /// Every request passes here, so it also does [`Self::check_in_touch`].
    pub fn charge(&self, principal: &Principal, bytes: usize) -> Result<(), NotAttempted> {
        self.admit(principal, |user, usage| usage.admit(&user.quotas, bytes, clock::instant))
    }

    /// The same, for a fetch of events.
    pub fn charge_fetch(&self, principal: &Principal, bytes: usize) -> Result<(), NotAttempted> {
        self.admit(principal, |user, usage| usage.admit_fetch(&user.quotas, bytes, clock::instant))
    }

    /// The same, for a call to a group, which does not wait for the user's reads to be paid for.
    pub fn charge_group_call(
        &self,
        principal: &Principal,
        bytes: usize,
    ) -> Result<(), NotAttempted> {
        self.admit(principal, |user, usage| {
            usage.admit_group_call(&user.quotas, bytes, clock::instant)
        })
    }

    /// The same, for a request. A batch that commits offsets counts as a call to their group.
    pub fn charge_request(
        &self,
        principal: &Principal,
        request: &Request,
        bytes: usize,
    ) -> Result<(), NotAttempted> {
        // It may have been read before a long pause, and have no deadline yet.
        if matches!(request, Request::Batch(it) if it.undated_keep().is_some()) {
            principal.check_connection().map_err(|_| OUT_OF_TOUCH)?;
        }
        match request {
            Request::Batch(it) if !it.offset_commits.is_empty() => {
                self.charge_group_call(principal, bytes)
            }
            _ => self.charge(principal, bytes),
        }
    }

    fn admit(
        &self,
        principal: &Principal,
        count: impl FnOnce(&User, &QuotaUsage) -> Result<(), Duration>,
    ) -> Result<(), NotAttempted> {
        self.check_in_touch(principal)?;
        let wait = self.with_quotas(principal, |user, usage| count(user, usage).err());
        let (Some(retry_after), Some((secured, login))) = (wait, self.checked(principal)) else {
            return Ok(());
        };
        secured.refuse(login, "the user is over its quota of requests or bytes");
        Err(NotAttempted::Busy { retry_after })
    }

    /// Counts a description of the cluster against the user's quota, if it would carry the map.
    pub fn charge_description(
        &self,
        principal: &Principal,
        known_version: u64,
    ) -> Result<(), NotAttempted> {
        self.check_token(principal)?;
        self.check_in_touch(principal)?;
        if known_version >= self.view.borrow_map().version {
            return Ok(());
        }
        let wait = self.with_quotas(principal, |user, usage| {
            usage.admit_map(&user.quotas, clock::instant()).err()
        });
        wait.map_or(Ok(()), |retry_after| Err(NotAttempted::Busy { retry_after }))
    }

    /// Counts a request for a partition's term against the user's quota.
    pub fn charge_term(&self, principal: &Principal) -> Result<(), NotAttempted> {
        self.check_token(principal)?;
        let wait = self.with_quotas(principal, |user, usage| {
            usage.admit_term(&user.quotas, clock::instant).err()
        });
        wait.map_or(Ok(()), |retry_after| Err(NotAttempted::Busy { retry_after }))
    }

    /// Counts events that have been read.
    pub fn charge_read(&self, principal: &Principal, bytes: usize) {
        self.with_quotas(principal, |user, usage| {
            usage.add_read(&user.quotas, bytes, clock::instant);
            Some(())
        });
    }

    /// How long to wait before asking again, if the user's quota of bytes is used up.
    pub fn read_delay(&self, principal: &Principal) -> Option<Duration> {
        self.with_quotas(principal, |user, usage| usage.read_delay(&user.quotas, clock::instant))
    }

    /// Waits until the user's quota of bytes has room. Its other readers may take that first.
    pub async fn wait_to_read(&self, principal: &Principal) {
        while let Some(delay) = self.read_delay(principal) {
            sleep(delay).await;
        }
    }

    /// Authorizes an admin action, and awaits `run`. The action is audited before it begins, so
    /// that a crash cannot hide it, and again with its `outcome` once it has ended.
    pub async fn audited<T>(
        &self,
        principal: &Principal,
        needed: Permission<'_>,
        action: impl Display,
        run: impl Future<Output = T>,
        outcome: impl FnOnce(&T) -> String,
    ) -> Result<T, Invalid> {
        self.check_each(principal, |check| check(needed))?;
        let Some((secured, login)) = self.checked(principal) else { return Ok(run.await) };
        let entry = AuditEntry::for_login(login).action(action);
        secured.audit.admin(entry.clone().outcome("begun")).await;
        let done = run.await;
        secured.audit.admin(entry.outcome(outcome(&done))).await;
        Ok(done)
    }

    /// Runs forever, and raises the security revision whenever the users change, so that
    /// connections with revoked tokens are closed.
    pub async fn follow_users(self) {
        let Some(secured) = &self.security.secured else { return };
        let mut known = self.view.map();
        secured.certificates.set_node_keys(known.node_keys.clone());
        loop {
            let newer = self.view.map_after(known.version).await;
            if newer.users != known.users || newer.node_keys != known.node_keys {
                secured.certificates.set_node_keys(newer.node_keys.clone());
                secured.usage.lock().retain(|name, usage| {
                    let [old, new] = [&known, &newer].map(|it| Some(it.users.get(name)?.quotas));
                    if old != new {
                        usage.forgive();
                    }
                    new.is_some()
                });
                self.security.revise();
            }
            known = newer;
        }
    }

    /// Runs forever, and lets users in for as long as the control group answers `check_map`. That
    /// question travels between peers and writes nothing, so no client and no full disk can stop it.
    pub async fn confirm_users(self, check_map: impl Fn()) {
        let Some(secured) = &self.security.secured else { return };
        let mut was_in_touch = false;
        loop {
            let (as_of, had_lapsed) = (self.view.map_current_as_of(), !secured.has_current_users());
            secured.users_expire.store(as_of.map_or(0, |it| (it + USERS_LIFETIME).0), Release);
            let is_in_touch = secured.has_current_users();
            if was_in_touch && !is_in_touch {
                tracing::warn!("serving no user but root until the control group answers");
            }
            // Wake the logins that wait, or close the users' connections.
            if is_in_touch != was_in_touch || (had_lapsed && is_in_touch) {
                self.security.revise();
            }
            was_in_touch = is_in_touch;
            let age = as_of.map_or(Duration::MAX, |it| clock::instant() - it);
            if age >= CONFIRM_PERIOD {
                check_map();
            }
            sleep(CONFIRM_PERIOD.saturating_sub(age).max(CONFIRM_RETRY_PAUSE)).await;
        }
    }

    /// Returns `None` if the principal needs no checks.
    fn checked<'a>(&'a self, principal: &'a Principal) -> Option<(&'a SecuredState, &'a Login)> {
        let login = principal.0.as_deref()?;
        Some((self.security.secured.as_ref()?, login))
    }

    /// Checks several permissions against one version of the map. `each` must call the function
    /// that it is given with every permission that is needed. A use of `admin` is audited.
    pub fn authorize_each<'a>(
        &self,
        principal: &Principal,
        each: impl FnOnce(&dyn Fn(Permission<'a>) -> Result<(), Invalid>) -> Result<(), Invalid>,
    ) -> Result<(), Invalid> {
        if let Some(admin) = self.check_each(principal, each)? {
            self.audit_allowed(principal, format_args!("use {:.512}", admin.to_string()));
        }
        Ok(())
    }

    /// What a node sends is its own routine, or was audited where it came in.
    pub fn audit_allowed(&self, principal: &Principal, action: impl Display) {
        if let Some((secured, login)) =
            self.checked(principal).filter(|_| principal.user().is_some())
        {
            secured
                .audit
                .admin_soon(AuditEntry::for_login(login).action(action).outcome("allowed"));
        }
    }

    /// Returns a permission of `admin` if one was needed, which the caller must audit.
    fn check_each<'a>(
        &self,
        principal: &Principal,
        each: impl FnOnce(&dyn Fn(Permission<'a>) -> Result<(), Invalid>) -> Result<(), Invalid>,
    ) -> Result<Option<Permission<'a>>, Invalid> {
        let Some((secured, login)) = self.checked(principal) else { return Ok(None) };
        let (map, admin) = (self.view.borrow_map(), Cell::new(None));
        let denied = |needed: Permission<'_>| Invalid::PermissionDenied {
            user: principal.user().unwrap_or_default().into(),
            needs: needed.to_string(),
        };
        let checked = secured.rights(&map, login).and_then(|rights| {
            each(&|needed| {
                if needed.right == Right::Admin {
                    admin.set(Some(needed));
                }
                if rights.allow(needed) { Ok(()) } else { Err(denied(needed)) }
            })
        });
        checked.map(|()| admin.get()).map_err(|why| secured.refuse(login, why))
    }

    fn with_quotas<T>(
        &self,
        principal: &Principal,
        action: impl FnOnce(&User, &QuotaUsage) -> Option<T>,
    ) -> Option<T> {
        let CallerIdentity::User { name, usage, .. } = &principal.0.as_deref()?.identity else {
            return None;
        };
        action(self.view.borrow_map().users.get(name)?, usage)
    }
}

impl Security {
    /// Audits the refusal of a caller that has not presented a token.
    pub fn audit_refusal(&self, from: SocketAddr, protocol: Protocol, why: impl Display) {
        if let Some(secured) = &self.secured {
            secured.audit.refusal(|| AuditEntry::new(None, from, protocol).outcome(why));
        }
    }
}
