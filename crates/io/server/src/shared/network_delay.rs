//! `--network-delay`, which makes a cluster on one machine behave as if it spanned zones.
//!
//! What a peer sends is held by its receiver, so a process that dies loses nothing that it had sent.
//! It is held until half of the delay after it was sent, because a busy shard reads it late, and that
//! wait would overlap a real network's. A client's answer is held for all of the delay, and a
//! consumer's push for half.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::oneshot;

use super::peer_frames;
use crate::os::clock::TIMER_SLACK;

/// How many of one stream's pushes, or of its responses, may be delayed at once.
const PUSHES_MAX: usize = 32;
const RESPONSES_MAX: usize = 1024;

/// It begins a frame that says when the frames before it were sent. As the header of an envelope, it
/// would claim far more bytes than the frame has.
const SENT_AT: &[u8] = b"sent at ";

type Items<T> = BoxStream<'static, T>;

/// The time that is added to each round trip. By default there is none.
#[derive(Clone, Default)]
pub struct NetworkDelay {
    pub round_trip: Duration,
    /// The queue of a thread that wakes each task at its time. Tokio's timer would round up to a
    /// millisecond.
    timer: Option<mpsc::Sender<(Instant, oneshot::Sender<()>)>>,
}

/// Holds items for a fixed time, for an event loop.
pub struct DelayQueue<T> {
    delay: Duration,
    held: VecDeque<(Instant, T)>,
}

impl NetworkDelay {
    pub fn start(round_trip: Duration) -> io::Result<Self> {
        if round_trip.is_zero() {
            return Ok(Self::default());
        }
        let (timer, waiters) = mpsc::channel::<(Instant, oneshot::Sender<()>)>();
        // Every wait is equally long, so they are due in the order in which they came.
        thread::Builder::new().name("kore-delay".into()).spawn(move || {
            for (due, waiter) in waiters {
                sleep(due.saturating_duration_since(Instant::now() + TIMER_SLACK));
                _ = waiter.send(());
            }
        })?;
        Ok(Self { round_trip, timer: Some(timer) })
    }

    /// Adds the time to frames that are about to be sent, if there is a delay.
    pub fn put_send_time(&self, frames: &mut Vec<u8>) {
        if !self.round_trip.is_zero() {
            let now = (wall().as_micros() as u64).to_le_bytes();
            peer_frames::put(frames, |out| out.extend(SENT_AT.iter().chain(&now)));
        }
    }

    /// The time that [`Self::put_send_time`] put in this frame, if it is one of those.
    pub fn send_time(&self, frame: &[u8]) -> Option<Instant> {
        let sent = u64::from_le_bytes(frame.strip_prefix(SENT_AT)?.try_into().ok()?);
        let age = wall().saturating_sub(Duration::from_micros(sent));
        Some(Instant::now() - age.min(self.round_trip / 2))
    }

    /// Returns a future that is ready half of the delay after this call.
    pub fn one_way(&self) -> impl Future<Output = ()> + use<> {
        let alarm = self.timer.as_ref().map(|timer| {
            let (waiter, alarm) = oneshot::channel();
            _ = timer.send((Instant::now() + self.round_trip / 2, waiter));
            alarm
        });
        async {
            if let Some(alarm) = alarm {
                _ = alarm.await;
            }
        }
    }

    /// Delays the start of a call and its answer.
    pub async fn around<T>(&self, call: impl Future<Output = T>) -> T {
        self.one_way().await;
        let response = call.await;
        self.one_way().await;
        response
    }

    pub fn pushes<T: Send + 'static>(&self, all: Items<T>) -> Items<T> {
        self.each_one_way(all, PUSHES_MAX)
    }

    pub fn responses<T: Send + 'static>(&self, all: Items<T>) -> Items<T> {
        self.each_one_way(self.each_one_way(all, RESPONSES_MAX), RESPONSES_MAX)
    }

    /// Delays each item without making it wait for the one before.
    fn each_one_way<T: Send + 'static>(&self, all: Items<T>, at_once: usize) -> Items<T> {
        if self.timer.is_none() {
            return all;
        }
        let delay = self.clone();
        let hold = move |item| {
            let arrival = delay.one_way();
            async {
                arrival.await;
                item
            }
        };
        all.map(hold).buffered(at_once).boxed()
    }
}

impl<T> DelayQueue<T> {
    pub fn new(delay: Duration) -> Self {
        Self { delay, held: VecDeque::new() }
    }

    /// Holds an item that set out at `sent`, behind all those that did so no later.
    pub fn hold(&mut self, sent: Instant, item: T) {
        let due = sent + self.delay;
        self.held.insert(self.held.partition_point(|(other, _)| *other <= due), (due, item));
    }

    /// Takes `items` in, and replaces them with those whose delay is over.
    pub fn exchange(&mut self, items: &mut Vec<T>) {
        if self.delay.is_zero() {
            return;
        }
        let now = Instant::now();
        self.held.extend(items.drain(..).map(|item| (now + self.delay, item)));
        let count = self.held.partition_point(|(due, _)| *due <= now + TIMER_SLACK);
        items.extend(self.held.drain(..count).map(|(_, item)| item));
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.held.front().map(|(due, _)| *due)
    }
}

fn wall() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(4);

    #[test]
    fn a_queue_releases_in_order_and_never_early() {
        let (mut queue, mut items, began) = (DelayQueue::new(DELAY), vec![1, 2], Instant::now());
        queue.exchange(&mut items);
        while items.is_empty() {
            queue.exchange(&mut items);
        }
        assert!(began.elapsed() + TIMER_SLACK >= DELAY);
        assert_eq!((items, queue.next_due()), (vec![1, 2], None));
    }

    #[test]
    fn the_delay_counts_from_the_send_and_not_from_the_read() {
        let (delay, mut frame) = (NetworkDelay { round_trip: 2 * DELAY, timer: None }, Vec::new());
        delay.put_send_time(&mut frame);
        sleep(DELAY);
        let (mut queue, mut items) = (DelayQueue::new(DELAY), Vec::new());
        queue.hold(Instant::now() + Duration::from_secs(3600), "later");
        queue.hold(delay.send_time(&frame[8..]).unwrap(), "sent");
        queue.exchange(&mut items);
        assert_eq!((items, delay.send_time(b"an envelope")), (vec!["sent"], None));
    }

    #[tokio::test]
    async fn a_call_takes_the_whole_delay_and_pushes_keep_their_order() {
        let (delay, began) = (NetworkDelay::start(DELAY).unwrap(), Instant::now());
        delay.around(async {}).await;
        assert!(began.elapsed() + 2 * TIMER_SLACK >= DELAY);
        let pushes: Vec<_> = delay.pushes(futures::stream::iter(0..100).boxed()).collect().await;
        assert_eq!(pushes, Vec::from_iter(0..100));
    }
}
