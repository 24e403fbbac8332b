//! Manages users, their tokens and their rights. Every call here needs the right `admin:cluster`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kore_control::{ClusterMap, Grant, GroupId, MetadataChange, Quotas, Token, User, UserChange};
use kore_model::{Invalid, Name, NodeId, NotAttempted};
use tokio::time::{sleep, timeout};

use crate::driver::wall_time;
use crate::transport::GrpcClient;
use crate::{Client, Error};

/// How long to wait for a node to report that it has a change. A healthy node needs a heartbeat or
/// two.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(3);
const PROPAGATION_POLL: Duration = Duration::from_millis(20);

/// The result of a committed change to a user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UserAltered {
    /// The nodes that did not confirm that they have the change. A node that is cut off from the
    /// rest may use the old users for 15 seconds more.
    pub unconfirmed: Vec<NodeId>,
}

impl Client {
    /// Creates a user with one token. The cluster stores only the token's hash, so it cannot be
    /// shown again.
    pub async fn create_user(
        &self,
        name: &str,
        grants: impl IntoIterator<Item = Grant>,
        quotas: Quotas,
    ) -> Result<(Token, UserAltered), Error> {
        let token = Token::new(name, rand::random());
        let (tokens, grants) = (vec![(token.hash(), wall_time())], grants.into_iter().collect());
        let change = UserChange::Create(User { tokens, grants, quotas });
        Ok((token, self.alter_user(name, change).await?))
    }

    /// Gives a user one more token, for example to rotate tokens.
    pub async fn create_token(&self, user: &str) -> Result<(Token, UserAltered), Error> {
        let token = Token::new(user, rand::random());
        let change = UserChange::AddToken(token.hash(), wall_time());
        Ok((token, self.alter_user(user, change).await?))
    }

    /// Changes a user. It returns once every reachable node enforces the change.
    pub async fn alter_user(&self, name: &str, change: UserChange) -> Result<UserAltered, Error> {
        let is_own = self.driver.credentials.token().as_ref().and_then(Token::user) == Some(name);
        let may_lock_us_out =
            is_own && matches!(change, UserChange::Drop | UserChange::RevokeToken(_));
        let knew_us = if may_lock_us_out { self.nodes_that_let_us_in().await } else { Vec::new() };
        let change = MetadataChange::AlterUser { name: name.into(), change };
        let version = self.change_once(change).await?;
        // Describing fails if the caller has just revoked its own token.
        let map = self.describe().await.unwrap_or_else(|_| self.map());
        let confirm = async |node| {
            let waiting = self.await_version(&map, node, version, knew_us.contains(&node));
            let confirmed = timeout(PROPAGATION_TIMEOUT, waiting);
            (!confirmed.await.unwrap_or(false)).then_some(node)
        };
        let confirmations: Vec<_> = map.nodes().map(|(node, _)| confirm(node)).collect();
        Ok(UserAltered {
            unconfirmed: join_all(confirmations).await.into_iter().flatten().collect(),
        })
    }

    /// Returns all users except `root`. It needs the control group.
    pub async fn users(&self) -> Result<BTreeMap<Name, User>, Error> {
        let map = self.describe().await?;
        let mut failure = NotAttempted::Unavailable { partition: None }.into();
        for node in self.driver.with(|dispatcher| dispatcher.replicas(GroupId::Control)) {
            let target = self.driver.member_by_any_way(&map, node);
            match GrpcClient::ask(target, self.timeout, GrpcClient::list_users).await {
                Err(error) if error.is_retryable() => failure = error,
                users => return users,
            }
        }
        Err(failure)
    }

    async fn nodes_that_let_us_in(&self) -> Vec<NodeId> {
        let map = self.describe().await.unwrap_or_else(|_| self.map());
        let ask = async |node| {
            let describe = |node: GrpcClient| node.describe(u64::MAX);
            let target = self.driver.member_by_any_way(&map, node);
            GrpcClient::ask(target, PROPAGATION_TIMEOUT, describe).await.ok().map(|_| node)
        };
        let answers: Vec<_> = map.nodes().map(|(node, _)| ask(node)).collect();
        join_all(answers).await.into_iter().flatten().collect()
    }

    /// Waits until the node has this version of the map. Returns false if the node cannot be asked.
    ///
    /// A node that refuses our token may be too far behind to know it. So that shows the change
    /// only if the node `knew_us` just before a change that may revoke our token.
    async fn await_version(
        &self,
        map: &ClusterMap,
        node: NodeId,
        version: u64,
        knew_us: bool,
    ) -> bool {
        loop {
            let describe = |node: GrpcClient| node.describe(version.saturating_sub(1));
            match GrpcClient::ask(self.driver.member_by_any_way(map, node), self.timeout, describe)
                .await
            {
                Ok(description) if description.map.is_none() => sleep(PROPAGATION_POLL).await,
                Ok(_) => return true,
                Err(Error::NotAttempted(NotAttempted::Invalid(Invalid::Unauthenticated))) => {
                    return knew_us;
                }
                Err(_) => return false,
            }
        }
    }
}
