//! Decides whether a partition's leader or a follower should serve a reader. This is like Kafka's
//! preferred read replica, but it goes by load and not by rack. It does no IO.
//!
//! A follower learns of a commit only with later entries, so its events are timely only while the
//! partition is busy. That is also when the leader most needs help. So a leader may redirect:
//!
//! - the readers of a hot partition;
//! - the readers of a busy partition, if it has many or the leader's link is full;
//! - readers who are replaying old events.
//!
//! [`super::placement`] then chooses the node, which may be the leader after all.
//!
//! A follower sends a reader back once the reason is gone, or if the follower itself lags. It also
//! sends back a reader of a hot partition that is losing ground, which another may have room for. Both
//! sides decide at a *review*, which a subscription holds every 100 ms.
//!
//! Every replica has the same events, so a wrong choice costs only time. A reader gets a page
//! before it is redirected, so it makes progress however often that happens. See
//! `journal/fan-out.md` and `journal/consumers-on-a-wide-cluster.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use kore_fanout::RedirectReason;
use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;
use kore_wire::{KEEP_ALIVE, Page};

/// Larger events count as one for each so many bytes, in all the limits on a review's events.
const EVENT_BYTES: usize = 512;
/// A leader serves up to this many readers of a busy partition without redirecting any.
const LEADER_READERS_MAX: usize = 16;
/// A partition is busy while it has this many events between reviews, which makes a thousand a
/// second. It is quiet again at a quarter of that.
const BUSY_EVENTS: u64 = 100;
const QUIET_EVENTS: u64 = BUSY_EVENTS / 4;
/// A hot partition's readers are redirected while it has this many events between reviews. Below
/// half of that, a follower applies events too seldom, and sends such a reader back.
const HOT_EVENTS: u64 = 400;
/// It does so only after this many such reviews in a row, because one may be a mere stall.
const COOL_REVIEWS: usize = 10;
/// A hot partition's readers stay for this many quiet reviews, which an election takes. Otherwise they
/// would all go to the new leader while it has most to do.
const ELECTION_REVIEWS: usize = 5;
/// A reader at a follower returns to the leader at one in this many reviews, about once a minute.
const REBALANCE_REVIEWS: u32 = 600;
/// How many busy reviews in a row a leader waits, to rule out a burst. The more readers it has, the
/// shorter it waits, because it may not be able to serve them all for long.
const REDIRECT_AFTER_REVIEWS: RangeInclusive<usize> = 2..=10;
/// A reader that is this many events behind is replaying. A failover leaves a smaller backlog.
const REPLAY_EVENTS: u64 = 100_000;
/// A follower whose newest events are this old is not keeping up.
const FOLLOWER_LAG_MAX: Duration = Duration::from_millis(500);
/// The same for a hot partition. Its readers would fill the leader's link, and so delay the appends
/// that its followers need in order to catch up.
const HOT_FOLLOWER_LAG_MAX: Duration = Duration::from_secs(3);

/// A hot partition's reader is losing ground if it is more than this far behind, and that has grown by
/// [`LOST_GROUND`] in this time.
const GROUND_PERIOD: Duration = Duration::from_millis(700);
const LOST_GROUND: Duration = Duration::from_millis(50);

/// A partition's pace is known from pages that span the first time. A gap between two pages counts for at
/// most the second, since it may have been an election.
const PACE_SPAN_MIN: Duration = Duration::from_millis(20);
const PACE_GAP_MAX: Duration = Duration::from_millis(100);

/// The recent progress of one reader in one partition.
#[derive(Debug, Default)]
pub struct ReaderStats {
    /// The events sent to the reader since the last review.
    events_sent: u64,
    /// The bytes sent to it since then, and in the two periods before.
    bytes_sent: [u64; 3],
    /// What it would need in order to keep up.
    pace: Pace,
    /// At a leader, how many reviews in a row found the partition busy.
    busy_reviews: usize,
    /// At a follower, how many reviews in a row found the partition quiet.
    quiet_reviews: usize,
    /// At a follower, how many reviews in a row found under half of [`HOT_EVENTS`]. It is `None`
    /// until one has found the partition hot.
    cool_reviews: Option<usize>,
    /// How many events lay beyond the reader's last page. It is `None` before the first page.
    events_left: Option<u64>,
    has_replayed: bool,
    /// The time of the first record batch in the reader's last page.
    last_page_time: Option<Timestamp>,
    /// When the current [`GROUND_PERIOD`] began, and how far behind the reader then was, in time and events.
    earlier_lag: Option<(Timestamp, Duration, u64)>,
}

/// A partition's bytes and events for each second of their own times. What a reader is sent in a second
/// is more while it catches up, and less while a link is full.
#[derive(Debug, Default)]
struct Pace {
    /// The time of the last page, and its bytes and events.
    last: Option<(Timestamp, [u64; 2])>,
    /// The seconds, bytes and events of the pages before it. Older ones count for less.
    sums: [f64; 3],
}

impl Pace {
    fn record(&mut self, time: Timestamp, bytes: u64, events: u64) {
        let Some((began, [bytes, events])) = self.last.replace((time, [bytes, events])) else {
            return;
        };
        let seconds = (time - began).min(PACE_GAP_MAX).as_secs_f64();
        let kept = (-seconds).exp();
        let added = [seconds, bytes as f64, events as f64];
        self.sums = std::array::from_fn(|nth| kept * self.sums[nth] + added[nth]);
    }

    fn per_second(&self) -> Option<(u64, u64)> {
        let [seconds, bytes, events] = self.sums;
        (seconds >= PACE_SPAN_MIN.as_secs_f64())
            .then(|| ((bytes / seconds) as u64, (events / seconds) as u64))
    }
}

impl ReaderStats {
    pub fn has_sent_page(&self) -> bool {
        self.events_left.is_some()
    }

    /// Whether a leader's last review found the partition busy.
    pub fn is_busy(&self) -> bool {
        self.busy_reviews > 0
    }

    /// Records that `page` was sent to the reader.
    pub fn record_page(&mut self, page: &Page) {
        let Page { first: Offset(first), next: Offset(next), end: Offset(end), .. } = *page;
        let events = (next - first).max((page.batches.len() / EVENT_BYTES) as u64);
        self.events_sent += events;
        self.bytes_sent[0] += page.batches.len() as u64;
        self.events_left = Some(end.saturating_sub(next));
        self.has_replayed |= self.is_replaying();
        if let Ok(batch) = RecordBatch::peek(&page.batches) {
            self.last_page_time = Some(batch.time);
            self.pace.record(batch.time, page.batches.len() as u64, events);
        }
    }

    /// The reader's bytes a second. That is the partition's, unless the reader is replaying.
    pub fn rate(&self) -> u64 {
        let sent =
            (self.bytes_sent[1] + self.bytes_sent[2]) as f64 / (2 * KEEP_ALIVE).as_secs_f64();
        self.pace.per_second().filter(|_| !self.is_replaying()).map_or(sent as u64, |it| it.0)
    }

    /// Begins a review, and returns the events sent since the last.
    fn review(&mut self) -> u64 {
        self.bytes_sent = [0, self.bytes_sent[0], self.bytes_sent[1]];
        std::mem::take(&mut self.events_sent)
    }

    /// A leader's review: why a follower should serve this reader, if one should. `readers` counts the
    /// partition's readers on this node.
    pub fn should_redirect(
        &mut self,
        readers: impl FnOnce() -> usize,
        is_hot: impl FnOnce() -> bool,
        is_link_full: bool,
    ) -> Option<RedirectReason> {
        // A full link gives a reader little, however busy its partition is.
        let is_held_back = is_link_full && self.events_left.is_some_and(|it| it > 0);
        let due = self.pace.per_second().filter(|_| is_held_back).map_or(0, |it| it.1);
        let events_sent = self.review().max((due as f64 * KEEP_ALIVE.as_secs_f64()) as u64);
        let is_busy = events_sent >= BUSY_EVENTS;
        self.busy_reviews = if is_busy { self.busy_reviews.saturating_add(1) } else { 0 };
        let waited = self.busy_reviews.min(*REDIRECT_AFTER_REVIEWS.end());
        if self.is_replaying() {
            Some(RedirectReason::Replay)
        } else if !REDIRECT_AFTER_REVIEWS.contains(&waited) {
            None
        } else if events_sent >= HOT_EVENTS && is_hot() {
            Some(RedirectReason::Hot)
        } else {
            let has_many = readers() * waited > LEADER_READERS_MAX * REDIRECT_AFTER_REVIEWS.end();
            (has_many || is_link_full).then_some(RedirectReason::Crowded)
        }
    }

    /// A follower's review: whether to send this reader back to the leader. A reader is sent back
    /// only once it has read all that the follower has, or if it is losing ground for another reason than
    /// a full link. That loses all its readers ground, and they would all leave at once.
    pub fn should_return(&mut self, now: Timestamp, is_link_full: bool) -> bool {
        let events_sent = self.review();
        self.cool_reviews = match events_sent {
            HOT_EVENTS.. => Some(0),
            _ => self.cool_reviews.map(|it| if events_sent < HOT_EVENTS / 2 { it + 1 } else { 0 }),
        };
        self.quiet_reviews = if events_sent < QUIET_EVENTS { self.quiet_reviews + 1 } else { 0 };
        // A long pause between pushes can leave one review without any, however busy the partition.
        let quiet_max =
            if self.is_hot() { ELECTION_REVIEWS } else { usize::from(events_sent == 0) };
        let is_quiet = self.quiet_reviews > quiet_max || self.cool_reviews >= Some(COOL_REVIEWS);
        let lag_max = if self.is_hot() { HOT_FOLLOWER_LAG_MAX } else { FOLLOWER_LAG_MAX };
        let is_late = self.last_page_time.is_some_and(|time| time + lag_max < now);
        (self.is_hot() && self.is_losing_ground(now) && !is_link_full)
            || self.events_left == Some(0) && (self.has_replayed || is_quiet || is_late)
    }

    /// Whether the reader is falling further behind. A relay asks this at each review.
    pub fn is_losing_ground(&mut self, now: Timestamp) -> bool {
        let Some((time, events)) = self.last_page_time.zip(self.events_left) else { return false };
        let lag = now - time;
        let (began, earlier, events_before) = *self.earlier_lag.get_or_insert((now, lag, events));
        if now - began < GROUND_PERIOD {
            return false;
        }
        self.earlier_lag = Some((now, lag, events));
        // A replay is slower than its events' times if those were dense, though it gains on the end.
        let is_gaining = self.has_replayed && events <= events_before;
        !is_gaining && lag > GROUND_PERIOD.max(earlier + LOST_GROUND)
    }

    /// Whether a reader at a follower returns to be redirected afresh, given a new random number at
    /// each review. Without this, a follower that once stalled would never get its readers back.
    pub fn should_rebalance(&self, random: u32) -> bool {
        self.events_left == Some(0) && is_due_to_rebalance(random)
    }

    /// Whether a follower on a slow node sends this reader back. It keeps the readers of a hot
    /// partition, because they may be what makes it slow, and would do the same to the next replica.
    pub fn should_leave_slow_node(&self) -> bool {
        self.has_sent_page() && !self.is_hot()
    }

    /// Whether a follower's reviews have found the partition hot.
    fn is_hot(&self) -> bool {
        self.cool_reviews.is_some()
    }

    fn is_replaying(&self) -> bool {
        self.events_left.is_some_and(|events_left| events_left >= REPLAY_EVENTS)
    }
}

/// Whether a review of a follower or a relay, with this new random number, is the one in a minute.
pub fn is_due_to_rebalance(random: u32) -> bool {
    random.is_multiple_of(REBALANCE_REVIEWS)
}

#[cfg(test)]
mod tests {
    use kore_model::{Event, StreamPartition};

    use super::*;

    const NOW: Timestamp = Timestamp(1000);

    fn send(stats: &mut ReaderStats, events: u64, events_left: u64) {
        let ([first, next, end], mut batches) =
            ([0, events, events + events_left].map(Offset), vec![]);
        kore_records::encode(first, NOW, &[Event::default()], &mut batches);
        let (partition, batches) = (StreamPartition(0), batches.into());
        stats.record_page(&Page { partition, first, next, end, batches });
    }

    /// After how many reviews a leader redirects a reader that is sent `events` before each.
    fn redirected_after(events: &[u64], readers: usize) -> Option<usize> {
        let mut stats = ReaderStats::default();
        events.iter().cycle().take(100).position(|&events| {
            send(&mut stats, events, 0);
            stats.should_redirect(|| readers, || false, false).is_some()
        })
    }

    #[test]
    fn a_leader_redirects_many_readers_only_while_the_partition_is_steadily_busy() {
        assert_eq!(redirected_after(&[500], 17), Some(9));
        assert_eq!(redirected_after(&[500], 300), Some(1));
        assert_eq!(redirected_after(&[500], 16), None);
        assert_eq!(redirected_after(&[20], 300), None);
        assert_eq!(redirected_after(&[50_000, 0, 0], 300), None);
    }

    #[test]
    fn a_lone_reader_of_a_hot_partition_goes_to_a_follower_until_it_has_cooled() {
        let (mut at_leader, mut at_follower) = (ReaderStats::default(), ReaderStats::default());
        let is_redirected = [5000, 5000, 300].map(|events| {
            send(&mut at_leader, events, 0);
            at_leader.should_redirect(|| 0, || true, false).is_some()
        });
        assert_eq!(is_redirected, [false, true, false]);
        let stall = [5000, 100, 5000];
        let returned_at = stall.into_iter().chain([100; 99]).position(|events| {
            send(&mut at_follower, events, 0);
            at_follower.should_return(NOW, false)
        });
        assert_eq!(returned_at, Some(stall.len() + COOL_REVIEWS - 1));
    }

    #[test]
    fn a_follower_that_is_slow_or_a_little_late_keeps_only_the_readers_of_a_hot_partition() {
        for (events, returns) in [(5000, false), (300, true)] {
            let mut at_follower = ReaderStats::default();
            send(&mut at_follower, events, 0);
            assert_eq!(at_follower.should_return(NOW + 2 * FOLLOWER_LAG_MAX, false), returns);
            assert_eq!(at_follower.should_leave_slow_node(), returns);
        }
    }

    #[test]
    fn a_reader_of_a_hot_partition_leaves_a_follower_at_which_it_falls_further_behind() {
        // In each 100 ms, it is sent the events of this many.
        for (millis, leaves) in [(60, true), (100, false), (120, false)] {
            let mut at_follower = ReaderStats::default();
            let has_left = (0..30).any(|review| {
                send(&mut at_follower, 5000, 50_000);
                at_follower.last_page_time = Some(Timestamp(review * millis));
                at_follower.should_return(Timestamp(2000 + review * 100), false)
            });
            assert_eq!(has_left, leaves);
        }
    }

    #[test]
    fn a_reader_that_is_far_behind_leaves_a_follower_only_if_the_end_runs_away_from_it() {
        for (gained, leaves) in [(-1000, true), (0, false), (1000, false)] {
            let mut at_follower = ReaderStats::default();
            let has_left = (0..30).any(|review| {
                send(
                    &mut at_follower,
                    5000,
                    (2 * REPLAY_EVENTS).wrapping_add_signed(-gained * review),
                );
                at_follower.should_return(Timestamp(9000 + review as u64 * 100), false)
            });
            assert_eq!(has_left, leaves);
        }
    }

    #[test]
    fn one_review_without_a_push_does_not_send_a_reader_back() {
        let mut at_follower = ReaderStats::default();
        let returns = [300, 0, 300, 0, 0].map(|events| {
            send(&mut at_follower, events, 0);
            at_follower.should_return(NOW, false)
        });
        assert_eq!(returns, [false, false, false, false, true]);
    }

    #[test]
    fn a_hot_partitions_reader_stays_through_an_election_but_no_longer() {
        let mut at_follower = ReaderStats::default();
        let election = [5000, 10, 0, 0, 0, 5000];
        let returned_at = election.into_iter().chain([0; 99]).position(|events| {
            send(&mut at_follower, events, 0);
            at_follower.should_return(NOW, false)
        });
        assert_eq!(returned_at, Some(election.len() + ELECTION_REVIEWS));
    }

    #[test]
    fn a_reader_that_a_full_link_holds_back_is_judged_by_its_partitions_pace() {
        let mut stats = ReaderStats::default();
        // In each 100 ms it is sent 10 ms of the partition, which has 5,000 events a second.
        let reasons = [0, 1, 2, 3, 4].map(|nth| {
            let (first, mut batches) = (Offset(50 * nth), Vec::new());
            let events = vec![Event::default(); 50];
            kore_records::encode(first, Timestamp(10 * nth), &events, &mut batches);
            let (partition, next, end) = (StreamPartition(0), Offset(first.0 + 50), Offset(9000));
            stats.record_page(&Page { partition, first, next, end, batches: batches.into() });
            stats.should_redirect(|| 10, || true, true)
        });
        assert_eq!(reasons, [None, None, None, None, Some(RedirectReason::Hot)]);
    }

    #[test]
    fn a_few_large_events_count_as_many_small_ones() {
        let (partition, batches) = (StreamPartition(0), vec![0; 700_000].into());
        let page = Page { partition, first: Offset(0), next: Offset(50), end: Offset(50), batches };
        for (is_hot, is_link_full, reason) in [
            (true, false, Some(RedirectReason::Hot)),
            (false, true, Some(RedirectReason::Crowded)),
            (false, false, None),
        ] {
            let mut stats = ReaderStats::default();
            let reasons = [0; 2].map(|_| {
                stats.record_page(&page);
                stats.should_redirect(|| 10, || is_hot, is_link_full)
            });
            assert_eq!((reasons, stats.rate()), ([None, reason], 7_000_000));
        }
    }

    #[test]
    fn a_replay_goes_to_a_follower_until_it_has_caught_up() {
        let (mut at_leader, mut at_follower) = (ReaderStats::default(), ReaderStats::default());
        assert!(
            at_leader.should_redirect(|| 1, || false, false).is_none()
                && !at_follower.should_return(NOW, false)
        );
        send(&mut at_leader, 1000, REPLAY_EVENTS);
        assert!(at_leader.should_redirect(|| 1, || false, false).is_some());
        send(&mut at_follower, 1000, REPLAY_EVENTS);
        assert!(
            !at_follower.should_return(NOW, false)
                && !at_follower.should_return(NOW + 9 * FOLLOWER_LAG_MAX, false)
        );
        send(&mut at_follower, REPLAY_EVENTS, 0);
        assert!(at_follower.should_return(NOW, false));
    }

    #[test]
    fn a_reader_returns_when_its_follower_has_few_events_or_only_old_ones() {
        for (events, now, returns) in
            [(50, NOW, false), (5, NOW, true), (50, NOW + 2 * FOLLOWER_LAG_MAX, true)]
        {
            let mut at_follower = ReaderStats::default();
            send(&mut at_follower, events, 0);
            assert_eq!(at_follower.should_return(now, false), returns);
        }
    }
}
