//! The share of its requests that each overloaded Raft group takes. Clients and nodes apply the same rule.
//! See `journal/overload-gate.md`.
//!
//! A request draws one [`Ticket`], and passes if that is within the [`Share`] of every group that it needs.
//! A client that knows a share draws the ticket itself, and sends it along. For any other request the node
//! draws one. So each request has the same chance, whether or not its client heeds the shares.
//! A library holds a refused request until its groups take everything again, unless their overload has lasted.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Instant, Key, NotAttempted, RaftGroupId, Request};

/// How many of a thousand gets a Raft group takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share(pub u16);

/// A request's place among a thousand, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(pub u16);

/// The shares that have lately been announced.
#[derive(Clone, Debug, Default)]
pub struct Shares {
    /// When the last of them lapses.
    until: Instant,
    /// Indexed by group.
    by_group: Vec<Announced>,
}

#[derive(Clone, Copy, Debug)]
struct Announced {
    share: Share,
    /// When the group's present overload was first announced.
    since: Instant,
    /// When the share lapses.
    until: Instant,
}

/// What limits a request that needs overloaded groups.
#[derive(Clone, Copy, Debug)]
pub struct ShareLimit {
    /// The lowest of their shares, and the group that has it.
    pub share: Share,
    pub group: RaftGroupId,
    /// When the oldest of their overloads was first announced.
    pub since: Instant,
}

/// A batch is this many times as likely to pass as a get, because the gets that led to it would be wasted.
const BATCH_ODDS: u16 = 3;

impl Share {
    pub const ALL: Self = Self(1000);
    /// The answer to a request that does not pass.
    pub const REFUSAL: NotAttempted =
        NotAttempted::Busy { retry_after: Duration::from_millis(100) };

    pub fn admits(self, ticket: Ticket) -> bool {
        ticket.0 <= self.0
    }

    /// How long to pause a sender that waits for its answers, and is better slowed than refused.
    pub fn pause(self) -> Duration {
        Duration::from_millis(10) * Self::ALL.0.saturating_sub(self.0).into()
            / self.0.max(10).into()
    }
}

impl Ticket {
    /// For the retry of a request that may have run. It passes every share.
    pub const FIRST: Self = Self(1);
    /// For a request that has been refused. It passes no share, and no new request draws it.
    pub const LAST: Self = Self(Share::ALL.0);

    pub fn draw(request: &Request, random: u32) -> Self {
        let odds = if matches!(request, Request::Batch(_)) { BATCH_ODDS } else { 1 };
        Self(1 + (random % u32::from((Self::LAST.0 - 1) / odds)) as u16)
    }
}

impl Shares {
    /// A share lapses unless it is announced again within this time.
    pub const LIFETIME: Duration = Duration::from_millis(500);
    /// A group's overload has ended if its share has lapsed for this long. A gate may open for a while in the
    /// middle of one, because other groups' refusals relieve it.
    const BREAK: Duration = Duration::from_secs(3);

    pub fn learn(&mut self, now: Instant, group: RaftGroupId, share: Share) {
        // No cluster has more groups.
        let Ok(index) = u16::try_from(group.0).map(usize::from) else { return };
        if self.by_group.len() <= index {
            let never = Announced { share: Share::ALL, since: Instant(0), until: Instant(0) };
            self.by_group.resize(index + 1, never);
        }
        self.until = now + Self::LIFETIME;
        let last = self.by_group[index];
        let goes_on = last.until > Instant(0) && now < last.until + Self::BREAK;
        self.by_group[index] = Announced {
            share: share.max(Share(Ticket::FIRST.0)),
            since: if goes_on { last.since } else { now },
            until: self.until,
        };
    }

    pub fn until(&self) -> Instant {
        self.until
    }

    /// The shares that have not lapsed, including those that have just returned to [`Share::ALL`].
    pub fn current(&self, now: Instant) -> impl Iterator<Item = (RaftGroupId, Share)> {
        let all = (0..).map(RaftGroupId).zip(&self.by_group);
        all.filter_map(move |(group, it)| (now < it.until).then_some((group, it.share)))
    }

    pub fn of_group(&self, now: Instant, group: RaftGroupId) -> Option<ShareLimit> {
        let &Announced { share, since, until } = self.by_group.get(group.0 as usize)?;
        (now < until && share < Share::ALL).then_some(ShareLimit { share, group, since })
    }

    /// Returns what limits the request, if a group of its home or its keys is overloaded.
    ///
    /// Only gets and batches are limited. A batch that commits offsets is not, because its consumer would
    /// have to read its events again. Nor is a request for a built-in table, such as an operator's order.
    #[inline]
    pub fn of(&self, now: Instant, catalog: &Catalog, request: &Request) -> Option<ShareLimit> {
        if now < self.until { self.lowest(now, catalog, request) } else { None }
    }

    fn lowest(&self, now: Instant, catalog: &Catalog, request: &Request) -> Option<ShareLimit> {
        let is_built_in = |key: &Key| key.table.starts_with('$');
        let batch = match request {
            Request::Get(key) if !is_built_in(key) => None,
            Request::Batch(it) if it.offset_commits.is_empty() && !it.keys().any(is_built_in) => {
                Some(it)
            }
            _ => return None,
        };
        let keys = batch.into_iter().flat_map(|it| it.keys());
        let partitions =
            keys.map(|key| catalog.partition_of_row(key)).chain(catalog.route(request));
        let limits = partitions.filter_map(|it| self.of_group(now, catalog.layout().group_of(it)));
        limits.reduce(|one, other| ShareLimit {
            since: one.since.min(other.since),
            ..if one.share <= other.share { one } else { other }
        })
    }
}
