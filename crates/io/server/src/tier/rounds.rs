//! Looks at every stream partition several times a second, and gives a task to each whose
//! [`LogKeeper`] has work.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kore_model::Instant;
use kore_tier::{LogConditions, LogContext, LogKeeper, NodeConditions, TierLog};
use kore_wire::TierStatus;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;
use tracing::warn;

use super::Tier;
use crate::disk::gauges::ResourceGauges;
use crate::disk::maintenance::is_disk_full_or_halt;
use crate::os::clock;
use crate::os::machine::thread_cpu;

const PERIOD: Duration = Duration::from_millis(250);
/// The pause after a round, as a multiple of its CPU time. It bounds the cost of very many streams.
const PAUSE_PER_ROUND: u32 = 100;
/// A task begins no request after this long, because its conditions get out of date.
const TASK_TIME: Duration = Duration::from_secs(2);
const LISTING_POLL: Duration = Duration::from_millis(5);

/// What is remembered of one stream partition between rounds.
#[derive(Default)]
struct Slot {
    keeper: LogKeeper,
    /// A task has the real keeper.
    is_running: bool,
    behind_since: Option<Instant>,
}

impl Tier {
    /// Runs for ever. It does nothing until the map has the tier's ID.
    pub async fn run(self: Arc<Self>, gauges: Arc<ResourceGauges>) {
        tokio::spawn(self.clone().keep_probing());
        tokio::spawn(self.clone().watch_for_copies());
        tokio::spawn(self.clone().delete_dropped_streams());
        let (mut slots, mut tasks) = (HashMap::<TierLog, Slot>::new(), JoinSet::new());
        loop {
            let began = thread_cpu();
            while let Some(ended) = tasks.try_join_next() {
                let (log, keeper) = ended.expect("a panic ends the process");
                slots.insert(log, Slot { keeper, ..Slot::default() });
            }
            let (mut earlier, mut totals) = (std::mem::take(&mut slots), TierStatus::default());
            for conditions in self.conditions(&gauges) {
                let cx = self.context(conditions);
                let mut slot = earlier.remove(&cx.log).unwrap_or_default();
                if !slot.is_running {
                    slot.is_running = slot.keeper.has_work(&cx) && self.is_usable();
                    slot.behind_since = slot.keeper.behind_since();
                    if slot.is_running {
                        let work = self.clone().work(std::mem::take(&mut slot.keeper), conditions);
                        tasks.spawn(async move { (conditions.log, work.await) });
                    }
                }
                add_to_totals(&mut totals, &cx, slot.behind_since);
                slots.insert(cx.log, slot);
            }
            slots.extend(earlier.into_iter().filter(|(_, slot)| slot.is_running));
            *self.totals.lock() = totals;
            sleep(PERIOD.max((thread_cpu() - began) * PAUSE_PER_ROUND)).await;
        }
    }

    fn conditions(&self, gauges: &ResourceGauges) -> Vec<LogConditions> {
        let (node, is_short_of_disk) = (&self.node, gauges.read().is_short_of_disk());
        NodeConditions { settings: self.settings, date: node.view.time().0, is_short_of_disk }
            .of_logs(&node.view.map(), &node.events, |partition| node.term_led(partition).ok())
    }

    fn context(&self, conditions: LogConditions) -> LogContext<'_> {
        LogContext { conditions, events: &self.node.events, now: clock::instant() }
    }

    /// Makes the keeper's requests, one after another.
    async fn work(self: Arc<Self>, mut keeper: LogKeeper, conditions: LogConditions) -> LogKeeper {
        let (until, cx) = (clock::instant() + TASK_TIME, || self.context(conditions));
        while clock::instant() < until && self.is_usable() {
            if keeper.has_work(&cx()) {
                keeper = self.make_request(keeper, conditions).await;
            } else if keeper.awaits_listing(&cx()) {
                sleep(LISTING_POLL).await;
            } else {
                break;
            }
        }
        keeper
    }

    async fn make_request(
        self: &Arc<Self>,
        mut keeper: LogKeeper,
        mut conditions: LogConditions,
    ) -> LogKeeper {
        let may_upload = keeper.would_upload(&self.context(conditions));
        let _permit = if may_upload { self.uploads.acquire().await.ok() } else { None };
        // Leadership may have moved during that wait.
        conditions.term.take_if(|term| self.node.term_led(conditions.log.partition) != Ok(*term));
        let begin = move |keeper: &mut LogKeeper, cx: &LogContext| keeper.begin(cx, may_upload);
        let (keeper, request) = self.off_thread(keeper, conditions, begin).await;
        let request = request.inspect_err(|error| warn!(%error, "cannot read events for the tier"));
        let Ok(Some(request)) = request else { return keeper };
        let answer = self.send(&conditions.log, request).await;
        let finish = |keeper: &mut LogKeeper, cx: &LogContext| keeper.finish(cx, answer);
        let (keeper, command) = self.off_thread(keeper, conditions, finish).await;
        is_disk_full_or_halt(command.map(|command| self.node.propose_for_tier(command)));
        keeper
    }

    /// Runs a step that may block on the disk.
    async fn off_thread<T: Send + 'static>(
        self: &Arc<Self>,
        mut keeper: LogKeeper,
        conditions: LogConditions,
        step: impl FnOnce(&mut LogKeeper, &LogContext) -> T + Send + 'static,
    ) -> (LogKeeper, T) {
        let tier = self.clone();
        let run = move || {
            let result = step(&mut keeper, &tier.context(conditions));
            (keeper, result)
        };
        spawn_blocking(run).await.expect("a panic ends the process")
    }
}

/// Counts the stream partition if this node leads it, so that the nodes' totals add up to the cluster's.
fn add_to_totals(totals: &mut TierStatus, cx: &LogContext, behind_since: Option<Instant>) {
    // An object stays listed if the retention is raised just after this replica has deleted its events.
    let start = cx.events.retained_offsets(cx.log.stream, cx.log.partition).start;
    // Events of such an object that are neither accepted nor on disk show as missing history.
    let accepted = cx.events.accepted_gaps(cx.log.stream, cx.log.partition);
    let (objects, bytes, absent) = cx.with_objects(|list| {
        let mut absent = list.absent().filter(|it| it.end > start);
        let absent =
            absent.find(|it| !accepted.iter().any(|gap| gap.start < it.end && it.first < gap.end));
        (list.count(), list.bytes(), absent.copied())
    });
    if let Some(object) = absent {
        let is_damaged = cx.with_objects(|list| list.is_damaged(object.first));
        let what = if is_damaged { "lost or damaged" } else { "lost" };
        totals.failure = Some(format!("the store has {what} {}", cx.log.path(&object)));
    }
    if cx.term.is_some() {
        totals.objects += objects as u64;
        totals.stored_bytes += bytes;
        totals.pending_bytes += cx.pending_bytes();
        totals.overdue = totals.overdue.max(cx.now - behind_since.unwrap_or(cx.now));
    }
}
