//! Bounds the outcomes that deletes and offset commits store while a replica is near its memory
//! limit.
//!
//! Such batches are let through then, and each leaves an outcome for the ID window. So a leader
//! refuses them as busy once their outcomes have grown its Raft group by its share of an allowance.
//! Deletes that free as much as they store are never refused, and outcomes expire by themselves.

use kore_commit::BatchPlan;
use kore_model::{Instant, RaftGroupId, Resource};
use kore_partition::RaftGroupState;

use crate::context::Context;

/// The least that a Raft group may grow by, however many the node has.
const ALLOWANCE_MIN: usize = 64 << 10;
/// About what one outcome takes, besides the few bytes that it has for each part of its batch.
const OUTCOME_BYTES: usize = 64;
const PLAN_BYTES_PER_OUTCOME_BYTE: usize = 16;

/// One leader's account, which is open while a replica is near its memory limit.
#[derive(Debug, Default)]
pub(super) struct ReceiptAllowance(Option<Account>);

#[derive(Debug)]
struct Account {
    /// The sizes of the state and of its outcomes when the account was opened.
    state_bytes: usize,
    outcome_bytes: usize,
    /// The outcomes that were stored on other Raft groups, where we cannot measure them, and when
    /// they will have expired.
    away_bytes: usize,
    away_until: Instant,
    /// The size of the state when the first of those was stored.
    state_bytes_before_away: usize,
}

impl ReceiptAllowance {
    /// Whether there is room for the outcome of a batch that is not refused for adding data.
    pub fn admit(&mut self, plan: &BatchPlan, state: &RaftGroupState, cx: &Context) -> bool {
        if cx.state.limits.near_limit.is_empty() {
            self.0 = None;
            return true;
        }
        let is_short = |at: &RaftGroupId| {
            cx.limiting_node((*at).into()).is_some_and(|(_, resource)| resource == Resource::Memory)
        };
        self.0.take_if(|it| it.away_until <= cx.now.instant && !is_short(&state.id()));
        let Some(stored_at) = plan.id_group().filter(is_short) else { return true };
        let (now, state_bytes, outcome_bytes) =
            (cx.now.instant, state.bytes(), state.request_id_bytes());
        let opened = Account {
            state_bytes,
            outcome_bytes,
            away_bytes: 0,
            away_until: now,
            state_bytes_before_away: 0,
        };
        let account = self.0.get_or_insert(opened);
        if stored_at == state.id() {
            return state_bytes < account.state_bytes + allowance(cx)
                || outcome_bytes < account.outcome_bytes + allowance(cx);
        }
        if now >= account.away_until {
            (account.away_bytes, account.away_until) = (0, now + cx.state.map.settings.id_window);
            account.state_bytes_before_away = state_bytes;
        }
        let freed = account.state_bytes_before_away.saturating_sub(state_bytes);
        let has_room = account.away_bytes < allowance(cx) + freed;
        if has_room {
            account.away_bytes += OUTCOME_BYTES + plan.bytes() / PLAN_BYTES_PER_OUTCOME_BYTE;
        }
        has_room
    }
}

/// A node's replicas together get as much as its queues do, which is a 32nd of its memory limit.
fn allowance(cx: &Context) -> usize {
    let (config, map) = (&cx.state.config, &cx.state.map);
    let replicas = map.placements.len() * map.settings.replicas as usize / map.ring.len().max(1);
    ALLOWANCE_MIN.max(config.queued_bytes * config.shards / replicas.max(1))
}
