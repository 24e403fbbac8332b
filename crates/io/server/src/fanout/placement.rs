//! Gives [`kore_fanout::ReaderPlacement`] the nodes that could take a reader, with their links.

use kore_fanout::{Candidates, RedirectReason, RelayCandidate, RelayPlan};
use kore_model::{NodeId, PartitionId};

use super::Fanout;
use crate::os::clock;
use crate::shared::bulk::LinkView;

impl Fanout {
    /// Picks the follower or relay for a reader of `rate` bytes a second, unless the leader should keep it.
    pub(super) fn place(
        &self,
        partition: PartitionId,
        reason: RedirectReason,
        rate: u64,
        links: &LinkView,
    ) -> Option<NodeId> {
        let candidates = self.candidates(partition, links);
        self.reader_placement.lock().place(reason, rate, links.own, &candidates, clock::instant())
    }

    /// The same for one of Kafka's consumers, which only a follower with a Kafka address can take.
    pub(super) fn place_at_follower(
        &self,
        partition: PartitionId,
        reason: RedirectReason,
        rate: u64,
        links: &LinkView,
    ) -> Option<NodeId> {
        let (Candidates { mut followers, .. }, map) =
            (self.candidates(partition, links), self.node.view.map());
        followers.retain(|(it, _)| map.members.get(it).is_some_and(|it| it.kafka.is_some()));
        let candidates = Candidates { followers, relays: Vec::new() };
        self.reader_placement.lock().place(reason, rate, links.own, &candidates, clock::instant())
    }

    /// Whether this node, as a follower or a relay, returns a reader because its link is full.
    pub(super) fn gives_up_reader(&self, links: &LinkView) -> bool {
        links.is_holding
            && self.reader_placement.lock().gives_up_reader(&links.neighbours, clock::instant())
    }

    /// Slow nodes are left out, but for a hot partition's followers: the fewer share its readers, the
    /// slower those become.
    fn candidates(&self, partition: PartitionId, links: &LinkView) -> Candidates {
        let (node, map) = (&self.node, self.node.view.map());
        let is_hot = node.hot_partitions.contains(partition);
        let replicas = &map.placement_of(partition).replicas;
        let mut followers = links.neighbours.to_vec();
        followers.retain(|&(it, _)| replicas.contains(&it) && (is_hot || !node.view.is_slow(it)));
        let (plan, short) = (RelayPlan::new(&map, partition, node.id), node.view.short_of_memory());
        let is_fit = |it: &&NodeId| !node.view.is_slow(**it) && !short.contains(it);
        let relays = plan.relays().iter().filter(is_fit).filter_map(|&relay| {
            let source = plan.sources(relay).find(|&it| links.of(it).is_some());
            Some(RelayCandidate {
                node: relay,
                link: links.of(relay)?,
                source: source.unwrap_or(node.id),
            })
        });
        Candidates { followers, relays: relays.collect() }
    }
}
