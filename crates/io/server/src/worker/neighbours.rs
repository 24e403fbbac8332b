//! Counts the busy nodes that share this node's cores, so that each can keep to its share of them.
//!
//! Without a share, the nodes that a load reaches first take every core. The last is left with a
//! thread or two, and as every update needs all nodes, the whole cluster falls behind.
//!
//! A busy node holds one of a few numbered socket names. Only nodes that have the same cores and the
//! same network namespace see each other, and only speed depends on it.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// More nodes than this are not counted.
const NODES_MAX: usize = 16;

/// The nodes that run on one set of cores.
pub struct Neighbours {
    names: Vec<SocketAddr>,
    /// The kernel frees the name when the process ends, however it does.
    ours: Option<UnixDatagram>,
}

impl Neighbours {
    /// Those that give the same `group` count each other.
    pub fn new(group: &str) -> Self {
        let name = |nth| SocketAddr::from_abstract_name(format!("kore-busy-{group}-{nth}"));
        Self { names: (0..NODES_MAX).flat_map(name).collect(), ours: None }
    }

    /// Shows this node as busy, and returns how many are, itself included.
    pub fn count_busy(&mut self) -> usize {
        if self.ours.is_none() {
            self.ours = self.names.iter().find_map(|name| UnixDatagram::bind_addr(name).ok());
        }
        self.count_held().unwrap_or(0).max(1)
    }

    /// This node no longer needs a share.
    pub fn withdraw(&mut self) {
        self.ours = None;
    }

    fn count_held(&self) -> io::Result<usize> {
        let probe = UnixDatagram::unbound()?;
        Ok(self.names.iter().filter(|name| probe.connect_addr(name).is_ok()).count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_counted_while_it_is_busy() {
        let group = format!("test-{}", std::process::id());
        let (mut first, mut second) = (Neighbours::new(&group), Neighbours::new(&group));
        assert_eq!([first.count_busy(), second.count_busy(), first.count_busy()], [1, 2, 2]);
        first.withdraw();
        assert_eq!(second.count_busy(), 1);
    }
}
