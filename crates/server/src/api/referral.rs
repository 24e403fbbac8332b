//! Whether a reader of one partition is better served by its leader or by a follower. Pure.
//!
//! A follower hears of a commit with later entries, so it is timely only while a partition is busy.
//! That is also when the leader most needs the help. So a leader *refers* two kinds of reader to its
//! followers: those of a crowd on a busy partition, and those who are replaying. A follower sends a
//! *guest* back as soon as the reason is gone, or it falls behind itself.
//!
//! Any replica has the same events, so a wrong choice costs only time. A reader is given a page
//! before it is sent on, so it gets ahead however often that happens.

use std::ops::RangeInclusive;
use std::time::Duration;

use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;
use kore_wire::Page;

/// A leader serves this many readers of one partition by itself.
const CROWD: usize = 16;
/// A partition is busy while it has this many events between reviews, which makes a thousand a
/// second. It is quiet again at a quarter of that.
const BUSY_EVENTS: u64 = 100;
const QUIET_EVENTS: u64 = BUSY_EVENTS / 4;
/// A leader waits so many reviews to see that it is no burst, but fewer the larger the crowd, which
/// it may not be able to serve for long.
const PATIENCE: RangeInclusive<usize> = 2..=10;
/// A reader with this many events left is replaying: they are more than a failover leaves waiting.
const REPLAY_EVENTS: u64 = 100_000;
/// A follower whose newest events are this old is not keeping up.
const LATE: Duration = Duration::from_millis(500);

/// How a reader has been getting on.
#[derive(Debug, Default)]
pub struct Gait {
    /// Since the last review.
    given: u64,
    busy_reviews: usize,
    /// After its last page. `None` before the first.
    left: Option<u64>,
    has_replayed: bool,
    /// When the events of a guest's last page began.
    latest: Option<Timestamp>,
}

impl Gait {
    pub fn has_begun(&self) -> bool {
        self.left.is_some()
    }

    pub fn note(&mut self, page: &Page, is_guest: bool) {
        let Page { first: Offset(first), next: Offset(next), end: Offset(end), .. } = *page;
        self.given += next - first;
        self.left = Some(end.saturating_sub(next));
        self.has_replayed |= self.is_replaying();
        if is_guest && let Ok(batch) = RecordBatch::peek(&page.batches) {
            self.latest = Some(batch.time);
        }
    }

    /// A leader's review. `crowd` counts those whom it serves the partition to, unless this reader is
    /// one of its own share of them.
    pub fn should_refer(&mut self, crowd: impl FnOnce() -> usize) -> bool {
        let is_busy = std::mem::take(&mut self.given) >= BUSY_EVENTS;
        self.busy_reviews = if is_busy { self.busy_reviews.saturating_add(1) } else { 0 };
        let waited = self.busy_reviews.min(*PATIENCE.end());
        self.is_replaying()
            || (PATIENCE.contains(&waited) && crowd() * waited > CROWD * PATIENCE.end())
    }

    /// A follower's review of a guest.
    pub fn should_return(&mut self, now: Timestamp) -> bool {
        let is_quiet = std::mem::take(&mut self.given) < QUIET_EVENTS;
        let is_late = self.latest.is_some_and(|latest| latest + LATE < now);
        self.left == Some(0) && (self.has_replayed || is_quiet || is_late)
    }

    fn is_replaying(&self) -> bool {
        self.left.is_some_and(|left| left >= REPLAY_EVENTS)
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Event, StreamPartition};

    use super::*;

    const NOW: Timestamp = Timestamp(1000);

    fn give(gait: &mut Gait, events: u64, left: u64) {
        let ([first, next, end], mut batches) = ([0, events, events + left].map(Offset), vec![]);
        kore_records::encode(first, NOW, &[Event::default()], &mut batches);
        let (partition, batches) = (StreamPartition(0), batches.into());
        gait.note(&Page { partition, first, next, end, batches }, true);
    }

    /// After how many reviews a leader refers a reader who is given so many events before each.
    fn referred_after(events: &[u64], crowd: usize) -> Option<usize> {
        let mut gait = Gait::default();
        events.iter().cycle().take(100).position(|&events| {
            give(&mut gait, events, 0);
            gait.should_refer(|| crowd)
        })
    }

    #[test]
    fn a_leader_refers_a_crowd_only_while_the_partition_is_steadily_busy() {
        assert_eq!(referred_after(&[500], 17), Some(9));
        assert_eq!(referred_after(&[500], 300), Some(1));
        assert_eq!(referred_after(&[500], 16), None);
        assert_eq!(referred_after(&[20], 300), None);
        assert_eq!(referred_after(&[50_000, 0, 0], 300), None);
    }

    #[test]
    fn a_replay_goes_to_a_follower_until_it_has_caught_up() {
        let (mut at_leader, mut guest) = (Gait::default(), Gait::default());
        assert!(!at_leader.should_refer(|| 1) && !guest.should_return(NOW));
        give(&mut at_leader, 1000, REPLAY_EVENTS);
        assert!(at_leader.should_refer(|| 1));
        give(&mut guest, 1000, REPLAY_EVENTS);
        assert!(!guest.should_return(NOW) && !guest.should_return(NOW + 9 * LATE));
        give(&mut guest, REPLAY_EVENTS, 0);
        assert!(guest.should_return(NOW));
    }

    #[test]
    fn a_guest_returns_when_its_follower_has_little_news_or_only_old_news() {
        for (events, now, returns) in [(50, NOW, false), (5, NOW, true), (50, NOW + 2 * LATE, true)]
        {
            let mut guest = Gait::default();
            give(&mut guest, events, 0);
            assert_eq!(guest.should_return(now), returns);
        }
    }
}
