//! `kore certs`: the files that secure a cluster.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kore_tls::{CA_CERTIFICATE, CA_KEY, CertificateAuthority, NODE_CERTIFICATE, ROOT_TOKEN};
use serde::Serialize;

use crate::failure::{Failure, Kind};
use crate::output::{Output, note};

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Make a certificate authority, root's token, and a directory for each node
    #[command(after_help = "\
Examples:
  kore certs create certs 10.0.0.1 10.0.0.2 10.0.0.3
  kore certs create certs a.example.com,10.0.0.1 b.example.com,10.0.0.2")]
    Create(Nodes),
    /// Issue a certificate for a new node, or renew one
    #[command(after_help = "Example:\n  kore certs issue certs 10.0.0.4 --valid-for 90days")]
    Issue(Nodes),
    /// Replace root's token, and its hash in each node's directory
    #[command(after_help = "Example:\n  kore certs rotate-root certs")]
    RotateRoot {
        /// The authority's directory
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Nodes {
    /// The authority's directory
    dir: PathBuf,
    /// For each node, all the names and IP addresses by which clients reach it, with commas between
    #[arg(required = true, value_name = "HOSTS", value_parser = hosts)]
    nodes: Vec<Hosts>,
    /// How long the nodes' certificates last
    #[arg(long, value_name = "TIME", default_value = "2years")]
    #[arg(value_parser = kore_wire::json::duration::parse)]
    valid_for: Duration,
}

#[derive(Clone)]
struct Hosts(Vec<String>);

/// The directories to copy to the nodes.
#[derive(Serialize)]
struct Written {
    nodes: Vec<PathBuf>,
}

impl Verb {
    pub fn run(self, output: Output) -> Result<(), Failure> {
        match self {
            Self::Create(nodes) => {
                let authority = CertificateAuthority::create(&nodes.dir)?;
                output.print(
                    &nodes.issue(|dir, hosts, life| authority.issue_node(dir, hosts, life))?,
                )?;
                let file = |name| nodes.dir.join(name).display().to_string();
                note(format!(
                    "\nCopy each node's directory to it, and start it with --certs. Keep {} and {} \
                     secret, and off the nodes. Then:\n\n  export KORE_CA={} KORE_TOKEN_FILE={1}\n  \
                     kore user create app --grant 'read,write:table:*'",
                    file(CA_KEY),
                    file(ROOT_TOKEN),
                    file(CA_CERTIFICATE),
                ));
            }
            Self::Issue(nodes) => {
                let authority = CertificateAuthority::open(&nodes.dir)?;
                output
                    .print(&nodes.issue(|dir, hosts, life| {
                        authority.issue_later_node(dir, hosts, life)
                    })?)?;
                note(format!(
                    "This turns root on nowhere. If the cluster has another admin, a new node takes root's \
                     token only once you copy {} to it.",
                    nodes.dir.join(kore_control::ROOT_HASH_FILE).display()
                ));
            }
            Self::RotateRoot { dir } => {
                output.print(&rotate_root(&dir)?)?;
                note("A node accepts the old token until it is given its new `root.hash`.");
            }
        }
        Ok(())
    }
}

impl Nodes {
    fn issue(
        &self,
        write: impl Fn(&Path, &[String], Duration) -> Result<(), kore_tls::Error>,
    ) -> Result<Written, kore_tls::Error> {
        let issue = |Hosts(hosts): &Hosts| {
            let dir = self.dir.join(&hosts[0]);
            write(&dir, hosts, self.valid_for).and(Ok(dir))
        };
        Ok(Written { nodes: self.nodes.iter().map(issue).collect::<Result<_, _>>()? })
    }
}

fn rotate_root(dir: &Path) -> Result<Written, Failure> {
    let (authority, mut nodes) = (CertificateAuthority::open(dir)?, Vec::new());
    authority.new_root_token()?;
    for entry in std::fs::read_dir(dir)? {
        let node = entry?.path();
        if node.join(NODE_CERTIFICATE).exists() {
            authority.copy_root_hash(&node)?;
            nodes.push(node);
        }
    }
    nodes.sort();
    Ok(Written { nodes })
}

fn hosts(text: &str) -> Result<Hosts, String> {
    let is_host = |host: &str| {
        let is_label = |label: &str| {
            !label.is_empty()
                && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_*".contains(c))
        };
        host.parse::<std::net::IpAddr>().is_ok() || host.split('.').all(is_label)
    };
    match text.split(',').find(|host| !is_host(host)) {
        Some(other) => Err(format!("`{other}` is not a DNS name or an IP address; give no port")),
        None => Ok(Hosts(text.split(',').map(String::from).collect())),
    }
}

impl fmt::Display for Written {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.nodes.iter().try_for_each(|dir| writeln!(f, "wrote {}", dir.display()))
    }
}

impl From<kore_tls::Error> for Failure {
    fn from(error: kore_tls::Error) -> Self {
        Self::new(Kind::Failed, error)
    }
}
