//! Asks the other replicas what an earlier release's events take there, for the partitions that this node
//! leads. Until all have answered, a stream keeps more than its limit. See `journal/logged-sizes.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_backup::protocol::{NodeRequest, NodeResponse, SIZE_QUESTIONS_MAX, decode, encode};
use kore_control::ClusterMap;
use kore_model::NodeId;
use kore_storage::{SizeAnswer, SizeQuestion};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Fanout;

const PAUSE: Duration = Duration::from_millis(500);
/// A peer reads the index of each segment that it is asked about.
const TIMEOUT: Duration = Duration::from_secs(60);

impl Fanout {
    /// Runs forever.
    pub async fn settle_found_sizes(self: Arc<Self>) {
        loop {
            sleep(PAUSE).await;
            let (map, mut by_peers) = (self.node.view.map(), BTreeMap::<_, Vec<_>>::new());
            for question in self.node.events.take_size_questions() {
                let Some(placement) = map.placement(map.group_of(question.log.partition)) else {
                    continue;
                };
                let peers = placement.holders().filter(|&it| it != self.node.id);
                by_peers.entry(BTreeSet::from_iter(peers)).or_default().push(question);
            }
            by_peers.retain(|peers, _| !peers.iter().any(|&it| map.is_silent(it)));
            for (peers, questions) in by_peers {
                self.settle_with(&map, &peers, &questions).await;
            }
        }
    }

    /// Returns `None` once a peer has given no answer.
    async fn settle_with(
        &self,
        map: &ClusterMap,
        peers: &BTreeSet<NodeId>,
        questions: &[SizeQuestion],
    ) -> Option<()> {
        for questions in questions.chunks(SIZE_QUESTIONS_MAX) {
            let mut answers = vec![Vec::new(); questions.len()];
            for &peer in peers {
                let of_peer =
                    timeout(TIMEOUT, self.ask_sizes(map, peer, questions)).await.ok()??;
                answers.iter_mut().zip(of_peer).for_each(|(all, it)| all.push(it));
            }
            for (question, answers) in questions.iter().zip(answers) {
                let (node, question) = (self.node.clone(), question.clone());
                let settle = move || node.events.settle_sizes(&question, &answers);
                if let Err(error) = spawn_blocking(settle).await.ok()? {
                    warn!(%error, "cannot read the sizes of an earlier release's events");
                }
            }
        }
        Some(())
    }

    async fn ask_sizes(
        &self,
        map: &ClusterMap,
        peer: NodeId,
        questions: &[SizeQuestion],
    ) -> Option<Vec<SizeAnswer>> {
        let connection = self.forwarder.client().backup_connection(map, peer).await.ok()?;
        let response = connection.call(encode(&NodeRequest::Sizes(questions.into()))).await.ok()?;
        let NodeResponse::Sizes(answers) = decode(&response)? else { return None };
        (answers.len() == questions.len()).then_some(answers)
    }
}
