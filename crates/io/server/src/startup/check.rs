//! `kore serve --check`: those checks of a start that can be made beside the running node.
//!
//! All nodes may switch on its word, and their configuration may have been edited since they started.
//! So whatever a start refuses without reading the log belongs here too. It changes nothing.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};

use kore_control::{ClusterMember, DiskId};

use super::flags::{ServeArgs, ServerConfig};
use super::identity::{ClusterMembership, Identity};
use super::version;
use crate::Error;
use crate::os::sockets;
use crate::security::Security;
use crate::shared::upgrade::{CheckReport, Release};

/// Fails if a node could not start with these flags.
pub fn check(args: ServeArgs) -> Result<CheckReport, Error> {
    let options = args.resolve()?;
    let native = try_port(&options.listen)?;
    let others = options.http_listen.iter().chain(&options.kafka_listen).filter(|it| *it != "off");
    let mut ports = others.map(|it| try_port(it)).collect::<Result<Vec<_>, _>>()?;
    ports.push(native);
    let member = ClusterMember::new(DiskId(0), &options.address(native)?, &options.rack);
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

/// A port that is taken passes, because the running node may have it.
fn try_port(address: &str) -> Result<SocketAddr, Error> {
    let tried = || -> io::Result<_> {
        let resolved = address.to_socket_addrs()?.next().ok_or(ErrorKind::NotFound)?;
        match sockets::bind(resolved) {
            Err(error) if error.kind() != ErrorKind::AddrInUse => Err(error),
            _ => Ok(resolved),
        }
    };
    tried().map_err(|cause| Error::Listen { address: address.into(), cause })
}
