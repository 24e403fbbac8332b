//! A relay's *rings*: for each feed, its last few pages.
//!
//! - A ring's pages are consecutive, and a reader gets only the page that has its next offset.
//! - A reader begins with a [`Confirmation`], which the leader gave after the reader had arrived. It
//!   reads only the rings of that epoch, whose feeds began after the epoch had. So a relay that was cut
//!   off gives no new reader a history that has been lost, or events that have been deleted.
//! - A reader whose offset no ring has opens another ring. It takes the oldest ring that has its offset,
//!   so readers come together as they catch up, and the rings that they leave close.
//! - A feed runs only a little ahead of its first reader. So a reader costs the replicas no more than
//!   it would without a relay, and one that stalls holds no page.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kore_model::{EventLogId, Instant, Offset};

/// A reader that is further behind the others than this gets a ring of its own.
const PAGE_AGE_MAX: Duration = Duration::from_secs(2);
/// A ring closes once no reader has asked it for this long. One that waits asks every 100 ms.
const LINGER: Duration = Duration::from_millis(500);
/// How long a reader waits for a ring that is behind it to catch up.
const AHEAD_WAIT: Duration = Duration::from_millis(300);
/// A reader that gets fewer events than this in such a period leaves, since a follower hears of a quiet
/// partition's commits late. An election takes less than the period.
const BUSY_PERIOD: Duration = Duration::from_secs(1);
const BUSY_EVENTS: u64 = 250;
/// Larger events count as one for each so many bytes.
const EVENT_BYTES: usize = 512;

/// Identifies one ring, and its feed. An older ring's is smaller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RingId(u64);

/// The record batches that hold the events from `first` up to `next`. They may begin earlier.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RingPage {
    pub first: Offset,
    pub next: Offset,
    /// The partition's end, as far as the feed knows.
    pub end: Offset,
    pub batches: Bytes,
}

/// What a partition's leader said in a linearizable read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    pub epoch: u64,
    /// The events before this have been deleted on request.
    pub deleted_before: Offset,
}

/// One reader's position in one partition at a relay.
#[derive(Debug)]
pub struct RelayedReader {
    history: (EventLogId, u64),
    next: Offset,
    /// Since when it has been ahead of every ring.
    ahead_since: Option<Instant>,
    /// When its [`BUSY_PERIOD`] began, and the events that it has had since.
    period: (Instant, u64),
}

/// The answer to a reader.
#[derive(Debug, PartialEq, Eq)]
pub enum RingRead {
    /// The reader's next events begin at the offset, which is within the page.
    Page(Offset, RingPage),
    /// Ask again after the next page, or in 100 ms.
    Wait,
    /// The same, but the caller must first start a feed for this new ring.
    Feed(RingId),
    /// The reader must go back to the leader.
    Leave,
}

/// What a ring wants of its feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedStep {
    /// The page that begins here.
    Read(Offset),
    /// Nothing yet, because its readers are behind.
    Pause,
    Close,
}

/// All the rings of one node.
#[derive(Debug)]
pub struct Rings {
    rings: BTreeMap<RingId, Ring>,
    last_id: u64,
    bytes_max: usize,
}

#[derive(Debug)]
struct Ring {
    /// The log and the epoch.
    history: (EventLogId, u64),
    /// Each page, with when it came.
    pages: VecDeque<(Instant, RingPage)>,
    bytes: usize,
    next: Offset,
    end: Offset,
    /// The furthest offset that a reader has asked for, and when any last asked.
    wanted: Offset,
    asked_at: Instant,
    has_failed: bool,
}

impl RelayedReader {
    /// Returns `None` if the events at `from` have been deleted, which the leader must tell the reader.
    pub fn admit(
        log: EventLogId,
        from: Offset,
        Confirmation { epoch, deleted_before }: Confirmation,
        now: Instant,
    ) -> Option<Self> {
        let reader =
            Self { history: (log, epoch), next: from, ahead_since: None, period: (now, 0) };
        (from >= deleted_before).then_some(reader)
    }

    fn has_gone_quiet(&mut self, now: Instant) -> bool {
        now - self.period.0 >= BUSY_PERIOD
            && std::mem::replace(&mut self.period, (now, 0)).1 < BUSY_EVENTS
    }
}

impl Rings {
    /// The most rings on a node. Each has a connection.
    pub const COUNT_MAX: usize = 32;

    /// The pages take `bytes_max` in all, and at most one page more for each ring.
    pub fn new(bytes_max: usize) -> Self {
        Self { rings: BTreeMap::new(), last_id: 0, bytes_max }
    }

    /// Gives the reader its next page, and moves it past that.
    pub fn read(&mut self, reader: &mut RelayedReader, now: Instant) -> RingRead {
        if reader.has_gone_quiet(now) {
            return RingRead::Leave;
        }
        let from = reader.next;
        let Some(ring) = self.ring_for(reader, now) else { return self.open(reader, now) };
        if ring.has_failed {
            return RingRead::Leave;
        }
        (ring.wanted, ring.asked_at) = (ring.wanted.max(from), now);
        let nth = ring.pages.partition_point(|(_, page)| page.next <= from);
        let Some((_, page)) = ring.pages.get(nth) else { return RingRead::Wait };
        (reader.next, ring.wanted) = (page.next, ring.wanted.max(page.next));
        reader.period.1 += (page.next.0 - from.0).max((page.batches.len() / EVENT_BYTES) as u64);
        RingRead::Page(from, RingPage { end: ring.end, ..page.clone() })
    }

    /// The feed must ask this before each page, and at least every few hundred milliseconds.
    pub fn feed_step(&mut self, id: RingId, now: Instant) -> FeedStep {
        self.expire(now);
        let Some(ring) = self.rings.get(&id).filter(|it| !it.has_failed) else {
            return FeedStep::Close;
        };
        let unread = ring.pages.iter().rev().take_while(|(_, page)| page.next > ring.wanted);
        if unread.map(|(_, page)| page.batches.len()).sum::<usize>() >= self.unread_bytes_max() {
            FeedStep::Pause
        } else {
            FeedStep::Read(ring.next)
        }
    }

    /// Adds a page of the feed. Returns false if it is not the next one, and the feed must start again.
    pub fn append(&mut self, id: RingId, page: RingPage, now: Instant) -> bool {
        let Some(ring) = self.rings.get_mut(&id).filter(|it| it.next == page.first) else {
            return false;
        };
        (ring.next, ring.end) = (page.next, page.end.max(page.next));
        if page.next > page.first {
            ring.bytes += page.batches.len();
            ring.pages.push_back((now, page));
        }
        while self.bytes() > self.bytes_max {
            let spare = self.rings.values_mut().filter(|it| it.has_spare_page());
            let Some(largest) = spare.max_by_key(|it| it.bytes) else { break };
            largest.drop_page();
        }
        true
    }

    /// Records that no replica will feed the ring. Its readers leave, and hear why from the leader.
    pub fn fail(&mut self, id: RingId) {
        if let Some(ring) = self.rings.get_mut(&id) {
            (ring.has_failed, ring.pages, ring.bytes) = (true, VecDeque::new(), 0);
        }
    }

    pub fn count(&self) -> usize {
        self.rings.values().filter(|it| !it.has_failed).count()
    }

    pub fn bytes(&self) -> usize {
        self.rings.values().map(|it| it.bytes).sum()
    }

    fn unread_bytes_max(&self) -> usize {
        self.bytes_max / Self::COUNT_MAX
    }

    /// The oldest ring that has the reader's offset, or else one that will soon.
    fn ring_for(&mut self, reader: &mut RelayedReader, now: Instant) -> Option<&mut Ring> {
        self.expire(now);
        let (history, from) = (reader.history, reader.next);
        let rings = self.rings.values_mut().filter(|it| it.history == history);
        let rings = rings.filter(|it| it.first() <= from && (!it.has_failed || it.next == from));
        let ring = rings.min_by_key(|it| from.0.saturating_sub(it.next.0))?;
        if from <= ring.next {
            reader.ahead_since = None;
            return Some(ring);
        }
        (now - *reader.ahead_since.get_or_insert(now) < AHEAD_WAIT).then_some(ring)
    }

    fn open(&mut self, reader: &RelayedReader, now: Instant) -> RingRead {
        if self.rings.len() >= Self::COUNT_MAX {
            return RingRead::Leave;
        }
        let RelayedReader { history, next, .. } = *reader;
        let (pages, end, wanted) = (VecDeque::new(), next, next);
        let ring =
            Ring { history, pages, bytes: 0, next, end, wanted, asked_at: now, has_failed: false };
        self.last_id += 1;
        self.rings.insert(RingId(self.last_id), ring);
        RingRead::Feed(RingId(self.last_id))
    }

    fn expire(&mut self, now: Instant) {
        self.rings.retain(|_, ring| {
            while ring.pages.front().is_some_and(|&(came, _)| now - came > PAGE_AGE_MAX) {
                ring.drop_page();
            }
            now - ring.asked_at < LINGER
        });
    }
}

impl Ring {
    fn first(&self) -> Offset {
        self.pages.front().map_or(self.next, |(_, page)| page.first)
    }

    /// Whether some reader has had the oldest page.
    fn has_spare_page(&self) -> bool {
        self.pages.front().is_some_and(|(_, page)| page.next <= self.wanted)
    }

    fn drop_page(&mut self) {
        self.bytes -= self.pages.pop_front().map_or(0, |(_, page)| page.batches.len());
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use kore_model::{PartitionId, StreamId};

    use super::*;

    const LOG: EventLogId = EventLogId { stream: StreamId(1), partition: PartitionId(0) };
    const NOW: Instant = Instant(1);
    const FIRST: RingId = RingId(1);
    const SECOND: RingId = RingId(2);
    /// A feed pauses at two unread pages, and the rings hold 64.
    const PAGE_BYTES: usize = 1000;

    fn reader_of(log: EventLogId, epoch: u64, from: u64) -> RelayedReader {
        let confirmation = Confirmation { epoch, deleted_before: Offset(0) };
        RelayedReader::admit(log, Offset(from), confirmation, NOW).unwrap()
    }

    fn reader(from: u64) -> RelayedReader {
        reader_of(LOG, 0, from)
    }

    fn page(Range { start, end }: Range<u64>) -> RingPage {
        let batches = vec![0; PAGE_BYTES].into();
        RingPage { first: Offset(start), next: Offset(end), end: Offset(end), batches }
    }

    fn gives(from: u64, offsets: Range<u64>, end: u64) -> RingRead {
        RingRead::Page(Offset(from), RingPage { end: Offset(end), ..page(offsets) })
    }

    /// One ring, with the pages 100..110 and 110..120.
    fn filled() -> Rings {
        let mut rings = Rings::new(64 * PAGE_BYTES);
        assert_eq!(rings.read(&mut reader(100), NOW), RingRead::Feed(FIRST));
        assert!([100..110, 110..120].into_iter().all(|it| rings.append(FIRST, page(it), NOW)));
        rings
    }

    #[test]
    fn a_reader_gets_the_pages_from_its_offset_on_and_then_waits() {
        let (mut rings, mut reader) = (filled(), reader(105));
        let reads = [0; 3].map(|_| rings.read(&mut reader, NOW));
        assert_eq!(reads, [gives(105, 100..110, 120), gives(110, 110..120, 120), RingRead::Wait]);
    }

    #[test]
    fn a_ring_takes_no_page_that_would_leave_a_gap_or_repeat_an_event() {
        let mut rings = filled();
        let fit = [121..130, 119..130, 120..130].map(|it| rings.append(FIRST, page(it), NOW));
        assert_eq!(fit, [false, false, true]);
    }

    #[test]
    fn a_reader_of_another_epoch_or_stream_or_of_earlier_events_opens_its_own_ring() {
        let remade = EventLogId { stream: StreamId(2), ..LOG };
        for mut reader in [reader_of(LOG, 1, 105), reader_of(remade, 0, 105), reader(99)] {
            assert_eq!(filled().read(&mut reader, NOW), RingRead::Feed(SECOND));
        }
    }

    #[test]
    fn a_reader_of_deleted_events_is_not_admitted() {
        let confirmation = Confirmation { epoch: 0, deleted_before: Offset(5) };
        let admit = |from| RelayedReader::admit(LOG, Offset(from), confirmation, NOW).is_some();
        assert_eq!([4, 5].map(admit), [false, true]);
    }

    #[test]
    fn a_reader_that_catches_up_moves_to_the_older_ring_and_its_own_closes() {
        let (mut rings, mut late) = (filled(), reader(90));
        assert_eq!(rings.read(&mut late, NOW), RingRead::Feed(SECOND));
        assert!([90..103, 103..115].into_iter().all(|it| rings.append(SECOND, page(it), NOW)));
        assert_eq!(rings.read(&mut late, NOW), gives(90, 90..103, 115));
        assert_eq!(rings.read(&mut late, NOW + LINGER / 2), gives(103, 100..110, 120));
        let steps = [FIRST, SECOND].map(|it| rings.feed_step(it, NOW + LINGER));
        assert_eq!(steps, [FeedStep::Read(Offset(120)), FeedStep::Close]);
    }

    #[test]
    fn a_reader_that_is_ahead_waits_for_the_ring_but_not_for_long() {
        let (mut rings, mut ahead) = (filled(), reader(500));
        assert_eq!(rings.feed_step(FIRST, NOW), FeedStep::Pause);
        assert_eq!(rings.read(&mut ahead, NOW), RingRead::Wait);
        assert_eq!(rings.feed_step(FIRST, NOW), FeedStep::Read(Offset(120)));
        assert_eq!(rings.read(&mut ahead, NOW + AHEAD_WAIT), RingRead::Feed(SECOND));
    }

    #[test]
    fn the_rings_stay_within_their_bytes_and_their_count() {
        let (mut rings, mut first) = (filled(), reader(110));
        for from in (120..2000).step_by(10) {
            assert!(matches!(rings.read(&mut first, NOW), RingRead::Page(..)));
            assert!(rings.append(FIRST, page(from..from + 10), NOW));
            assert!(rings.bytes() <= 64 * PAGE_BYTES);
        }
        let mut reads = (1..).map(|epoch| rings.read(&mut reader_of(LOG, epoch, 0), NOW));
        assert_eq!(reads.position(|it| it == RingRead::Leave), Some(Rings::COUNT_MAX - 1));
    }

    #[test]
    fn readers_leave_a_ring_that_has_failed_or_gone_quiet() {
        let (mut rings, mut waiting) = (filled(), reader(120));
        let mut reads =
            (1..).map(|tenths| rings.read(&mut waiting, NOW + BUSY_PERIOD * tenths / 10));
        assert_eq!(reads.position(|it| it == RingRead::Leave), Some(9));
        let mut rings = filled();
        rings.fail(FIRST);
        assert_eq!(rings.read(&mut reader(120), NOW), RingRead::Leave);
        assert_eq!(rings.feed_step(FIRST, NOW), FeedStep::Close);
    }
}
