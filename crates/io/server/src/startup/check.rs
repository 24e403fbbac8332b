//! `kore serve --check`: those checks of a start that can be made beside the running node.
//!
//! All nodes may switch on its word, and their configuration may have been edited since they started.
//! So whatever a start refuses without reading the log belongs here too. It changes nothing.

use std::env;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};

use kore_control::{ClusterMember, DiskId};

use super::flags::{ServeArgs, ServerConfig};
use super::identity::{ClusterMembership, Identity};
use super::version;
use crate::Error;
use crate::os::sockets;
use crate::security::Security;
use crate::shared::upgrade::{CheckReport, OWN_PORTS, Release};

/// Fails if a node could not start with these flags.
pub fn check(args: ServeArgs) -> Result<CheckReport, Error> {
    let options = args.resolve()?;
    let own = env::var(OWN_PORTS).ok().and_then(|it| serde_json::from_str::<Vec<u16>>(&it).ok());
    let mut ports = Vec::new();
    let others = options.http_listen.iter().chain(&options.kafka_listen).filter(|it| *it != "off");
    for address in [&options.listen].into_iter().chain(others) {
        let tried = try_port(address, own.as_deref(), &ports);
        ports.push(tried.map_err(|cause| Error::Listen { address: address.clone(), cause })?);
    }
    let member = ClusterMember::new(DiskId(0), &options.address(ports[0])?, &options.rack);
    member.check_rack().map_err(Error::Settings)?;

    let saved = kore_storage::identity::peek(&options.data_dir)?;
    let saved = saved.map(|bytes| Identity::decode(&bytes)).transpose()?;
    let membership = saved.as_ref().and_then(|it| it.membership.as_ref());
    let written_at = membership.map(|it| it.min_version);
    Security::check(options.security(), &ports, &options.data_dir, written_at)?;
    options.tier.iter().try_for_each(|it| it.check(true))?;
    membership.map_or(Ok(()), |it| check_membership(it, &options))?;
    Ok(CheckReport { release: Release::running(), disk: saved.map(|it| it.disk.to_string()) })
}

pub(super) fn check_membership(
    membership: &ClusterMembership,
    options: &ServerConfig,
) -> Result<(), Error> {
    version::check(membership.min_version)?;
    options.given_settings.check(&membership.map)?;
    if membership.is_single_node && options.single_node == Some(false) {
        return Err(Error::SingleNodeForGood);
    }
    Ok(())
}

/// A port that is taken passes if it is the running node's `own`. If no node has said which those are, any may be.
fn try_port(address: &str, own: Option<&[u16]>, named: &[SocketAddr]) -> io::Result<SocketAddr> {
    let resolved = address.to_socket_addrs()?.next().ok_or(ErrorKind::NotFound)?;
    if resolved.port() != 0 && named.contains(&resolved) {
        return Err(ErrorKind::AddrInUse.into());
    }
    let is_own = own.is_none_or(|it| it.contains(&resolved.port()));
    match sockets::bind(resolved) {
        Err(error) if !(error.kind() == ErrorKind::AddrInUse && is_own) => Err(error),
        _ => Ok(resolved),
    }
}
