//! The entries of the control group's log, and what each does to the map.

use kore_model::{
    Invalid, Name, NodeId, PartitionId, Retention, Stream, StreamId, TableId, limits,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, DiskId, Member};

/// Far more amendments than are made while one caller is still retrying.
const RECENT_TOKENS_MAX: usize = 1024;
/// Keeps the map, which travels whole, within a few megabytes.
const NAMES_MAX: usize = 10_000;
const ADDRESS_BYTES_MAX: usize = 300;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    /// Admits a data directory. A member at the same address has lost its disk: it is retired,
    /// and the newcomer inherits its place in every group.
    Join {
        disk: DiskId,
        address: String,
    },
    CreateTable {
        name: Name,
    },
    DropTable {
        name: Name,
    },
    /// With no count of partitions, the stream spans all of them.
    CreateStream {
        name: Name,
        partitions: Option<u32>,
        retention: Retention,
    },
    DropStream {
        name: Name,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Random, and the same in every retry, so that a late copy of a drop spares a new table.
    pub token: u64,
    pub amendment: Amendment,
}

impl ClusterMap {
    /// On an error the map is unchanged.
    pub fn amend(&mut self, proposal: Proposal) -> Result<(), Invalid> {
        if self.recent_tokens.contains(&proposal.token) {
            return Ok(());
        }
        match proposal.amendment {
            Amendment::Join { disk, address } => self.join(disk, address)?,
            Amendment::CreateTable { name } => {
                let id = self.number(&name, self.catalog.tables.contains_key(&name))?;
                self.catalog.tables.insert(name, TableId(id));
            }
            Amendment::DropTable { name } => {
                self.catalog.tables.remove(&name).ok_or(Invalid::UnknownTable(name))?;
            }
            Amendment::CreateStream { name, partitions, retention } => {
                self.create_stream(name, partitions, retention)?;
            }
            Amendment::DropStream { name } => {
                self.catalog.streams.remove(&name).ok_or(Invalid::UnknownStream(name))?;
            }
        }
        self.version += 1;
        if self.recent_tokens.len() == RECENT_TOKENS_MAX {
            self.recent_tokens.pop_front();
        }
        self.recent_tokens.push_back(proposal.token);
        Ok(())
    }

    fn join(&mut self, disk: DiskId, address: String) -> Result<(), Invalid> {
        if !(1..=ADDRESS_BYTES_MAX).contains(&address.len()) {
            return Err(Invalid::Malformed("an address is `host:port`".into()));
        }
        if self.node_with_disk(disk).is_some() {
            return Ok(());
        }
        let new = NodeId(self.members.keys().last().map_or(1, |last| last.0 + 1));
        for (&old, member) in &mut self.members {
            if member.address == address && !member.retired {
                member.retired = true;
                let groups = self.partitions.iter_mut().chain([&mut self.control]);
                groups.for_each(|placement| placement.replace(old, new));
            }
        }
        self.members.insert(new, Member { disk, address, retired: false });
        self.place_when_ready();
        Ok(())
    }

    fn create_stream(
        &mut self,
        name: Name,
        partitions: Option<u32>,
        retention: Retention,
    ) -> Result<(), Invalid> {
        let all = self.catalog.partitions;
        let partitions = partitions.unwrap_or(all);
        if !(1..=all).contains(&partitions) {
            return Err(Invalid::Malformed(format!("a stream has 1 to {all} partitions")));
        }
        let id = self.number(&name, self.catalog.streams.contains_key(&name))?;
        // Narrow streams start at different places, or partition 0 would carry them all.
        let start = u64::from(id) * u64::from(partitions) % u64::from(all);
        let stream =
            Stream { id: StreamId(id), first: PartitionId(start as u32), partitions, retention };
        self.catalog.streams.insert(name, stream);
        Ok(())
    }

    /// Takes the next number for a new name.
    fn number(&mut self, name: &Name, taken: bool) -> Result<u32, Invalid> {
        limits::check_name(name)?;
        if taken {
            return Err(Invalid::AlreadyExists(name.clone()));
        }
        let names = self.catalog.tables.len() + self.catalog.streams.len() + 1;
        if names > NAMES_MAX {
            let what = "the number of tables and streams".into();
            return Err(Invalid::TooLarge { what, size: names as u64, limit: NAMES_MAX as u64 });
        }
        self.last_name_id += 1;
        Ok(self.last_name_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Settings};

    fn three_nodes(expected: u32) -> ClusterMap {
        let founders = (1..=3).map(|n| (DiskId(n), format!("host{n}:1"))).collect();
        let settings = Settings { partitions: 8, nodes: expected, ..Settings::default() };
        ClusterMap::found(ClusterId(1), settings, founders)
    }

    fn join(token: u64, disk: u64, address: &str) -> Proposal {
        let amendment = Amendment::Join { disk: DiskId(disk), address: address.into() };
        Proposal { token, amendment }
    }

    #[test]
    fn partitions_are_placed_once_enough_nodes_have_joined() {
        let mut map = three_nodes(4);
        assert!(!map.is_formed());
        map.amend(join(1, 4, "host4:1")).unwrap();
        assert_eq!(map.partitions[3].replicas, [NodeId(4), NodeId(1), NodeId(2)]);
    }

    #[test]
    fn an_empty_disk_inherits_the_place_of_the_lost_one() {
        let mut map = three_nodes(3);
        map.amend(join(1, 9, "host2:1")).unwrap();
        assert!(map.is_retired(NodeId(2)));
        assert_eq!(map.control.replicas, [NodeId(1), NodeId(4), NodeId(3)]);
        assert_eq!(map.partitions[0].founders, [NodeId(1), NodeId(2), NodeId(3)]);
    }

    #[test]
    fn a_repeated_drop_spares_a_new_table_of_the_same_name() {
        let mut map = three_nodes(3);
        let create = Amendment::CreateTable { name: "t".into() };
        let drop = Amendment::DropTable { name: "t".into() };
        for (token, amendment) in [(1, &create), (2, &drop), (3, &create), (2, &drop)] {
            map.amend(Proposal { token, amendment: amendment.clone() }).unwrap();
        }
        assert_eq!(map.catalog.table(&"t".into()), Ok(TableId(2)));
    }
}
