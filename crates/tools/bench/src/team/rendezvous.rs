//! Connects the generators of one run to each other. They may be started in any order.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::{Link, Share, Team};
use crate::Error;
use crate::job::RunId;
use crate::node_flags::between;
use kore_progress::note;

const ASSEMBLED_WITHIN: Duration = Duration::from_secs(120);
const HELLO_WITHIN: Duration = Duration::from_secs(5);
const REDIAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Several generators")]
#[group(requires_all = ["generators", "generator", "first"], multiple = true)]
#[group(conflicts_with_all = ["local", "replay", "export_every", "timeline"])]
pub struct TeamFlags {
    /// Share the run among this many processes, which are all given the same flags
    #[arg(long, value_name = "COUNT", value_parser = between(1, RunId::GENERATORS_MAX))]
    generators: Option<usize>,
    /// Which of them this is, from 0
    #[arg(long, value_name = "INDEX")]
    generator: Option<usize>,
    /// Where generator 0 listens for the others
    #[arg(long, value_name = "HOST:PORT")]
    first: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Hello {
    index: usize,
    /// All that generators must have in common. It is only ever compared.
    terms: String,
}

impl TeamFlags {
    pub async fn assemble(self, job: &str) -> Result<Team, Error> {
        let Self { generators: Some(of), generator: Some(index), first: Some(first) } = self else {
            return Ok(Team::alone());
        };
        if index >= of {
            return Err(Error::NoSuchGenerator { index, of });
        }
        let (share, terms) = (Share { index, of }, format!("{of} generators of {job}"));
        let links = if share.is_first() {
            admit(&first, of, &terms).await?
        } else {
            vec![dial(&first, Hello { index, terms }).await?]
        };
        Ok(Team::new(share, links))
    }
}

async fn admit(address: &str, generators: usize, terms: &str) -> Result<Vec<Link>, Error> {
    let (listener, mut links) = (listen(address).await?, BTreeMap::new());
    note(format_args!("Waiting at {address} for {} more generator(s).", generators - 1));
    let admit_all = async {
        while links.len() + 1 < generators {
            let mut link = Link::new(0, listener.accept().await?.0)?;
            // Whatever does not say hello is no generator.
            let Ok(Ok(hello)) = timeout(HELLO_WITHIN, link.receive::<Hello>()).await else {
                continue;
            };
            link.to = hello.index;
            let fits = hello.terms == terms && (1..generators).contains(&link.to);
            if !fits || links.insert(link.to, link).is_some() {
                return Err(Error::OddGenerator(hello.index));
            }
        }
        Ok(())
    };
    timeout(ASSEMBLED_WITHIN, admit_all).await.unwrap_or_else(|_| {
        Err(Error::MissingGenerators(
            (1..generators).filter(|it| !links.contains_key(it)).collect(),
        ))
    })?;
    Ok(links.into_values().collect())
}

/// On a host itself, its name often stands for loopback. So for a name it listens everywhere.
async fn listen(address: &str) -> io::Result<TcpListener> {
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
    match port.filter(|_| address.parse::<SocketAddr>().is_err()) {
        Some(port) => TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await,
        None => TcpListener::bind(address).await,
    }
}

async fn dial(address: &str, hello: Hello) -> Result<Link, Error> {
    let connect = async {
        loop {
            match TcpStream::connect(address).await {
                Ok(socket) => return socket,
                Err(_) => sleep(REDIAL).await,
            }
        }
    };
    let socket = timeout(ASSEMBLED_WITHIN, connect).await;
    let mut link = Link::new(0, socket.map_err(|_| Error::MissingGenerators(vec![0]))?)?;
    link.send(&hello).await?;
    Ok(link)
}
