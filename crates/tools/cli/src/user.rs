//! `kore user`.

use std::fmt;
use std::num::NonZero;

use bytesize::ByteSize;
use kore_client::{Client, Error, Grant, Quotas, Token, User, UserAltered, UserChange};
use kore_model::{Invalid, Name, NodeId};
use serde::Serialize;

use crate::connection::Connection;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, Time, columns, note, or_dash};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Create a user, and print its first token
    #[command(after_help = "\
Examples:
  kore user create gateway --grant read,write:table:orders --grant write:stream:payments
  kore user create ledger --grant 'read:stream:pay*' --grant read,write:group:ledger
  kore user create ops --grant admin:cluster

A grant is RIGHTS:KIND:NAME. The rights are read, write and admin. The kinds are table, stream,
group, transaction (a Kafka transactional ID) and `cluster`, which has no name. A name that ends in
`*` is a prefix.")]
    Create {
        name: Name,
        #[arg(long = "grant", value_name = "GRANT", value_parser = grants)]
        grants: Vec<Grants>,
        #[command(flatten)]
        quotas: QuotaFlags,
    },
    /// List the users, with their grants, quotas and tokens' IDs
    #[command(after_help = "Example:\n  kore user list --json")]
    List,
    /// Drop a user, and close its connections
    #[command(after_help = "Example:\n  kore user drop gateway")]
    Drop { name: Name },
    /// Give a user more rights
    #[command(after_help = "Example:\n  kore user grant gateway 'read:table:rates-*'")]
    Grant(GrantsOf),
    /// Take rights back, exactly as they were granted
    #[command(after_help = "Example:\n  kore user revoke gateway write:table:orders")]
    Revoke(GrantsOf),
    /// Set what a user may use of each node. What is left out has no limit
    #[command(after_help = "\
Example:
  kore user quota gateway --connections 500 --requests-per-second 20000 --bytes-per-second 50MB")]
    Quota {
        name: Name,
        #[command(flatten)]
        quotas: QuotaFlags,
    },
    /// Give a user another token, and print it
    #[command(after_help = "Example:\n  kore user create-token gateway")]
    CreateToken { name: Name },
    /// Revoke one token, and close its connections
    #[command(after_help = "Example:\n  kore user revoke-token gateway 3f9c0a1b22d4e5f6")]
    RevokeToken {
        name: Name,
        /// As `kore user list` shows it
        // Clap would repeat a value that is no ID, which may well be the token itself.
        id: String,
    },
}

#[derive(clap::Args)]
pub struct GrantsOf {
    name: Name,
    #[arg(required = true, value_name = "GRANT", value_parser = grants)]
    grants: Vec<Grants>,
}

#[derive(clap::Args)]
pub struct QuotaFlags {
    /// Open connections to each node
    #[arg(long, value_name = "N")]
    connections: Option<NonZero<u64>>,
    /// At each node
    #[arg(long, value_name = "N")]
    requests_per_second: Option<NonZero<u64>>,
    /// At each node, of requests and of the events that are read
    #[arg(long, value_name = "SIZE")]
    bytes_per_second: Option<ByteSize>,
}

/// One word of a command line, which may name several rights.
#[derive(Clone)]
pub struct Grants(Vec<Grant>);

#[derive(Serialize)]
struct Altered {
    user: Name,
    outcome: &'static str,
    /// A new one. It is never shown again.
    #[serde(skip_serializing_if = "Option::is_none")]
    token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    token_id: Option<String>,
    unconfirmed_nodes: Vec<NodeId>,
}

#[derive(Serialize)]
struct Users {
    users: Vec<Listed>,
}

#[derive(Serialize)]
struct Listed {
    name: Name,
    grants: Vec<String>,
    tokens: Vec<ListedToken>,
    quotas: Quotas,
}

#[derive(Serialize)]
struct ListedToken {
    id: String,
    created: Time,
}

impl Verb {
    pub async fn run(self, connection: &Connection, output: Output) -> Result<(), Failure> {
        let client = connection.open().await?;
        let with_token = |(token, altered): (Token, _)| (Some(token), altered);
        let (user, outcome, result) = match self {
            Self::List => {
                let users = client.users().await?.into_iter().map(Listed::from).collect();
                return Ok(output.print(&Users { users })?);
            }
            Self::Create { name, grants, quotas } => {
                let created = client.create_user(&name, flatten(grants), quotas.into()).await;
                (name, "created", created.map(with_token))
            }
            Self::CreateToken { name } => {
                let created = client.create_token(&name).await;
                (name, "changed", created.map(with_token))
            }
            Self::Drop { name } => alter(&client, name, "dropped", UserChange::Drop).await,
            Self::Grant(GrantsOf { name, grants }) => {
                alter(&client, name, "changed", UserChange::Grant(flatten(grants))).await
            }
            Self::Revoke(GrantsOf { name, grants }) => {
                alter(&client, name, "changed", UserChange::Revoke(flatten(grants))).await
            }
            Self::Quota { name, quotas } => {
                alter(&client, name, "changed", UserChange::SetQuotas(quotas.into())).await
            }
            Self::RevokeToken { name, id } => {
                let id = id.parse().map_err(Failure::usage)?;
                alter(&client, name, "changed", UserChange::RevokeToken(id)).await
            }
        };
        let (token, UserAltered { unconfirmed }) = result.map_err(|error| match error {
            Error::Unknown(unknown_outcome) => Failure::new(Kind::Unknown, unknown_outcome)
                .advise(format!("The user may or may not have been {outcome}, or may be yet."))
                .advise(format!("{CHECK_NODES} Then look with `kore user list`.")),
            other => other.into(),
        })?;
        let token_id = token.as_ref().map(|token| token.hash().id().to_string());
        if let Some(id) = token_id.as_ref().filter(|_| !output.json) {
            note(format!(
                "{outcome} user {user}. This is its token {id}, which is shown only once:"
            ));
        }
        for node in &unconfirmed {
            note(format!(
                "Node {node} did not confirm this. It applies there once that is in touch."
            ));
        }
        let token = token.map(|token| token.expose().into());
        Ok(output.print(&Altered {
            user,
            outcome,
            token,
            token_id,
            unconfirmed_nodes: unconfirmed,
        })?)
    }
}

async fn alter(
    client: &Client,
    name: Name,
    outcome: &'static str,
    change: UserChange,
) -> (Name, &'static str, Result<(Option<Token>, UserAltered), Error>) {
    let altered = client.alter_user(&name, change).await;
    (name, outcome, altered.map(|altered| (None, altered)))
}

fn grants(text: &str) -> Result<Grants, Invalid> {
    Grant::parse(text).map(Grants)
}

fn flatten(grants: Vec<Grants>) -> Vec<Grant> {
    grants.into_iter().flat_map(|Grants(grants)| grants).collect()
}

impl From<QuotaFlags> for Quotas {
    fn from(QuotaFlags { connections, requests_per_second, bytes_per_second }: QuotaFlags) -> Self {
        // Zero must not come to mean no limit.
        let bytes_per_second = bytes_per_second.and_then(|size| NonZero::new(size.as_u64().max(1)));
        Self { connections, requests_per_second, bytes_per_second }
    }
}

impl From<(Name, User)> for Listed {
    fn from((name, User { tokens, grants, quotas }): (Name, User)) -> Self {
        let tokens = tokens.into_iter();
        let tokens =
            tokens.map(|(it, at)| ListedToken { id: it.id().to_string(), created: Time(at) });
        let grants = grants.iter().map(Grant::to_string).collect();
        Self { name, grants, tokens: tokens.collect(), quotas }
    }
}

/// A token is alone on stdout, so that it can be sent to a file.
impl fmt::Display for Altered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.token {
            Some(token) => writeln!(f, "{token}"),
            None => writeln!(f, "{} user {}", self.outcome, self.user),
        }
    }
}

impl fmt::Display for Users {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |words: Vec<&str>| or_dash(Some(words.join(" ")).filter(|it| !it.is_empty()));
        let row = |Listed { name, grants, tokens, quotas }: &Listed| {
            [
                name.to_string(),
                list(tokens.iter().map(|token| &*token.id).collect()),
                or_dash(quotas.connections),
                or_dash(quotas.requests_per_second),
                or_dash(quotas.bytes_per_second),
                list(grants.iter().map(|grant| &**grant).collect()),
            ]
        };
        let heading = ["USER", "TOKENS", "CONNECTIONS", "REQUESTS/S", "BYTES/S", "GRANTS"];
        columns(f, heading, self.users.iter().map(row))
    }
}
