//! Matches the patterns of groups' members, outside the coordinator's lock and off the runtimes' threads.
//!
//! A user has one search at a time, and searches share a few threads in short slices. So a costly pattern
//! delays only its own group, and its user's other patterns.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_groups::PatternSearch;
use kore_model::Name;
use kore_model::group::{
    GroupError, GroupResult, IncrementalHeartbeat, PatternMatches, StreamPattern,
};
use tokio::sync::Semaphore;

use super::named_queues::NamedQueues;
use crate::cluster::view::LocalView;
use crate::shared::inbox::BUSY;

const THREADS: usize = 2;
const SLICE: Duration = Duration::from_millis(5);
/// A heartbeat is tried before its turn and in it, with its own pattern, and with the group's if the
/// map has changed meanwhile.
const TRIES_MAX: usize = 4;

pub(super) struct PatternMatcher {
    view: Arc<LocalView>,
    groups: NamedQueues,
    users: NamedQueues,
    threads: Arc<Semaphore>,
}

impl PatternMatcher {
    pub fn new(view: Arc<LocalView>) -> Self {
        let threads = Arc::new(Semaphore::new(THREADS));
        Self { view, groups: NamedQueues::new(1), users: NamedQueues::new(1), threads }
    }

    /// Gives the heartbeat to `coordinator`, again and with matches if it asks for them.
    pub async fn heartbeat<F: Future<Output = GroupResult>>(
        &self,
        group: &Name,
        user: Option<&Name>,
        mut heartbeat: Box<IncrementalHeartbeat>,
        coordinator: impl Fn(Box<IncrementalHeartbeat>) -> F,
    ) -> GroupResult {
        // One member searches for all. So a group also gets its matches in the order of their maps.
        let mut turn = None;
        for _ in 0..TRIES_MAX {
            match coordinator(heartbeat.clone()).await {
                Err(GroupError::Unmatched(_)) if turn.is_none() => {
                    turn = Some(self.groups.acquire(group, 1).await);
                }
                Err(GroupError::Unmatched(patterns)) => {
                    heartbeat.matches = self.search(user, patterns).await;
                }
                result => return result,
            }
        }
        Err(BUSY.into())
    }

    async fn search(&self, user: Option<&Name>, patterns: Vec<StreamPattern>) -> PatternMatches {
        let _turn = match user {
            Some(user) => Some(self.users.acquire(user, 1).await),
            None => None,
        };
        let (map, mut search) = (self.view.map(), PatternSearch::new(patterns));
        loop {
            let (thread, map) = (self.threads.clone().acquire_owned().await, map.clone());
            let slice = tokio::task::spawn_blocking(move || {
                let (_thread, began, mut matches) = (thread, Instant::now(), search.step(&map));
                while matches.is_none() && began.elapsed() < SLICE {
                    matches = search.step(&map);
                }
                (search, matches)
            });
            match slice.await.expect("a panic ends the process") {
                (_, Some(matches)) => return matches,
                (unfinished, None) => search = unfinished,
            }
        }
    }
}
