//! The changes of the map that no other fault or workload makes. They touch no name of the workload's,
//! and many are refused, so that voters whose maps differed would part ways.

use kore_control::{MetadataChange, NodeKey, StandbyChange, StreamChange, User, UserChange};
use kore_model::{IndexDefinition, Name, NodeId, Retention};

use super::{Fault, Nemesis};
use crate::{Cluster, HostId};

impl Nemesis {
    pub fn add_administration(&mut self) {
        let faults = [Fault::ChangeRack, Fault::ChooseVoters, Fault::Administer];
        self.mix.extend(faults.repeat(self.mix.len().div_ceil(faults.len())));
    }

    pub(super) fn change_rack(&mut self, cluster: &mut Cluster, victim: HostId) {
        let Some(node) = cluster[victim].node() else { return };
        let rack = self.rng.pick(&["a", "b", "c", "d"]).into();
        self.ask_for(MetadataChange::SetRack { node, rack }, cluster);
    }

    pub(super) fn administer(&mut self, cluster: &mut Cluster, victim: HostId) {
        let node = cluster[victim].node().unwrap_or(NodeId(1));
        for _ in 0..self.rng.within(1..12) {
            let change = self.draw_change(node, cluster);
            self.ask_for(change, cluster);
        }
    }

    fn draw_change(&mut self, node: NodeId, cluster: &Cluster) -> MetadataChange {
        use MetadataChange::*;
        let mut draw_name = || Name::from(self.rng.pick(&["spare_a", "spare_b"]));
        let (name, other, retention) = (draw_name(), draw_name(), Retention::FOR_EVER);
        let stream = cluster.map().catalog.streams.get(&name).map(|it| it.id);
        match self.rng.within(0..17) {
            0 => CreateTable { name },
            1 => CreateOrderedTable { table: name, changes: None },
            2 => CreateTableWithChanges { table: name, stream: other, retention },
            3 => DropTable { name },
            4 => CreateStream { name, partitions: Some(1), retention },
            5 => CreateTopic { name, partitions: None, retention, configs: Default::default() },
            6 => {
                let partitions = Some(self.rng.within(1..4));
                AlterStream { name, change: StreamChange { partitions, ..Default::default() } }
            }
            7 => DropStream { name },
            8 => stream.map_or(Barrier, |id| DropTopic { name, id }),
            9 => CreateIndex { table: name, name: other, definition: IndexDefinition::on(["/a"]) },
            10 => DropIndex { table: name, name: other },
            11 => AlterUser { name, change: UserChange::Create(User::default()) },
            12 => AlterUser { name, change: UserChange::Drop },
            13 => Advertise { node, kafka: name.to_string() },
            14 => ReportKey { node, key: NodeKey::of(&self.rng.bits().to_le_bytes()) },
            15 => Standby(StandbyChange::Exists(false)),
            _ => self.rng.pick(&[ClearTears, TrustDisks(false)].each_ref()).clone(),
        }
    }
}
