//! Which cluster a command talks to.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::join_all;
use kore_client::{Client, ClientBuilder, Error};
use kore_model::NotAttempted;
use kore_server::Awaited;
use kore_tls::Connector;

use crate::discovery;
use crate::failure::{Failure, Kind};
use crate::output::note;

/// Where `kore serve` listens when told nothing.
const LONE_NODE: &str = "127.0.0.1:7420";

#[derive(clap::Args)]
pub struct Connection {
    /// Any nodes of the cluster [default: those of a running `kore dev`, else 127.0.0.1:7420]
    #[arg(long, env = "KORE_SERVERS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(global = true, help_heading = "Global options")]
    servers: Vec<String>,
    /// How long to keep trying
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = kore_wire::json::duration::parse)]
    #[arg(global = true, help_heading = "Global options")]
    pub timeout: Duration,
    /// Use TLS, and trust the certificate authority in this file
    #[arg(
        long,
        env = "KORE_CA",
        value_name = "FILE",
        global = true,
        help_heading = "Global options"
    )]
    ca: Option<PathBuf>,
    /// Log in with the token in this file [default: KORE_TOKEN, or the file KORE_TOKEN_FILE]
    #[arg(long, value_name = "FILE", global = true, help_heading = "Global options")]
    token_file: Option<PathBuf>,
    /// These have opened the two files. Each may be a pipe, which can be read only once.
    #[arg(skip)]
    connector: OnceLock<Connector>,
    #[arg(skip)]
    builder: OnceLock<ClientBuilder>,
}

impl Connection {
    pub async fn open(&self) -> Result<Client, Failure> {
        self.open_at(self.servers()).await
    }

    /// Connects to these nodes, or to any that the user has named.
    pub async fn open_also_at(&self, mut servers: Vec<String>) -> Result<Client, Failure> {
        servers.extend(self.servers.iter().cloned());
        self.open_at(servers).await
    }

    pub fn uses_tls(&self) -> bool {
        self.ca.is_some()
    }

    pub fn servers(&self) -> Vec<String> {
        let servers = Some(self.servers.clone()).filter(|given| !given.is_empty());
        servers.or_else(discovery::find).unwrap_or_else(|| vec![LONE_NODE.into()])
    }

    /// For the questions that a node answers before it serves.
    pub fn connector(&self) -> Connector {
        self.try_connector().unwrap_or_default()
    }

    fn try_connector(&self) -> Result<Connector, Failure> {
        once(&self.connector, || {
            Ok(self.ca.as_ref().map(Connector::trusting).transpose()?.unwrap_or_default())
        })
    }

    /// Those of these nodes that run with an empty directory, and what each waits for.
    pub async fn empty_nodes(&self, addresses: &[String]) -> Vec<(String, Awaited)> {
        let connector = self.connector();
        let ask =
            async |it: &String| Some((it.clone(), kore_server::awaited_at(&connector, it).await?));
        join_all(addresses.iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Like [`Self::open`], but it waits for a cluster that cannot be reached.
    pub async fn open_once_up(&self) -> Result<Client, Failure> {
        let mut last_warning = String::new();
        loop {
            match self.builder()?.connect(self.servers()).await {
                Ok(client) => return Ok(client),
                Err(Error::NotAttempted(refusal)) if !refusal.is_retryable() => {
                    return Err(Failure::not_attempted(&refusal, "Nothing was sent."));
                }
                Err(error) if error.to_string() == last_warning => {}
                Err(error) => {
                    note(format!("warning: waiting for the cluster: {error}"));
                    last_warning = error.to_string();
                }
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }

    fn builder(&self) -> Result<ClientBuilder, Failure> {
        let builder = once(&self.builder, || {
            let builder = Client::builder().tls(self.try_connector()?);
            Ok(match self.token_file.clone() {
                None => builder.with_token_of_env()?,
                file => builder.with_files(None, file)?,
            })
        });
        Ok(builder?.timeout(self.timeout))
    }

    pub async fn open_at(&self, servers: Vec<String>) -> Result<Client, Failure> {
        let error = match self.builder()?.connect(servers.clone()).await {
            Ok(client) => return Ok(client),
            Err(error) => error,
        };
        if let Some((address, awaited)) = self.empty_nodes(&servers).await.first() {
            return Err(waits(address, *awaited));
        }
        Err(match error {
            Error::NotAttempted(NotAttempted::Unavailable { .. }) => {
                Failure::new(Kind::NotAttempted, "the node cannot check this token yet")
                    .advise("Nothing was sent.")
                    .advise("It lets in only root until it hears from the control group.")
            }
            Error::NotAttempted(refusal) => Failure::not_attempted(&refusal, "Nothing was sent."),
            Error::AdvertisedUnreachable { .. } => {
                Failure::new(Kind::NotAttempted, error).advise("Nothing was sent.")
            }
            _ => {
                let failure = Failure::new(
                    Kind::NotAttempted,
                    format!("cannot reach a cluster: {error}"),
                )
                .advise("Nothing was sent.")
                .advise(
                    "Name a node with --servers or KORE_SERVERS, or start some with `kore dev`.",
                );
                match self.ca {
                    None => failure.advise("A secured cluster also needs --ca and a token."),
                    Some(_) => failure,
                }
            }
        })
    }
}

/// Returns what `load` gave when it first succeeded.
fn once<T: Clone>(cell: &OnceLock<T>, load: impl Fn() -> Result<T, Failure>) -> Result<T, Failure> {
    let value = cell.get().cloned().map_or_else(load, Ok)?;
    Ok(cell.get_or_init(|| value).clone())
}

fn waits(address: &str, awaited: Awaited) -> Failure {
    let (what, advice) = match awaited {
        Awaited::Init => (
            "is waiting for `kore cluster init`",
            "Run that if the cluster is new. If it is not, mount the volumes or start the other seeds.",
        ),
        Awaited::Replace => (
            "is waiting for `kore cluster replace`",
            "Run that if the member's disk is gone. If its volume is only late, mount it.",
        ),
        Awaited::Admission => ("is waiting to join its cluster", "Its log says why."),
    };
    Failure::new(Kind::NotAttempted, format!("the node at {address} is empty, and {what}"))
        .advise("Nothing was sent.")
        .advise(advice)
}
