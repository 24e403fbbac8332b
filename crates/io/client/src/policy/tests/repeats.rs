//! Callers with short timeouts, who retry at once, cannot keep a cluster overloaded.

use kore_model::Event;

use super::*;

const IMPATIENT: Duration = Duration::from_millis(100);

fn put(story: &mut Story, key: u32) -> u32 {
    let key = Key::new("orders", key.to_string());
    story.commit(Batch { home: Some(P0), ..Batch::new().put(key, "paid") })
}

/// Callers that each put one key, and repeat the call at once until it commits.
struct Callers {
    story: Story,
    /// Each one's key, by its current call.
    waiting: BTreeMap<u32, u32>,
    arrived: u32,
}

impl Callers {
    fn new() -> Self {
        let story = Story { timeout: IMPATIENT, ..Story::new() };
        Self { story, waiting: BTreeMap::new(), arrived: 0 }
    }

    fn arrive(&mut self) {
        self.arrived += 1;
        self.waiting.insert(put(&mut self.story, self.arrived), self.arrived);
    }

    fn pass_a_millisecond(&mut self) {
        self.story.wait_ms(1);
        while let Some((call, (_, response))) = self.story.finished.pop_first() {
            let key = self.waiting.remove(&call).unwrap();
            if response != committed() {
                self.waiting.insert(put(&mut self.story, key), key);
            }
        }
    }
}

#[test]
fn the_backlog_of_impatient_callers_drains_after_a_slow_spell() {
    let (mut callers, mut answered) = (Callers::new(), 0);
    // The leader answers a copy each millisecond, in order, but a tenth of that for one second.
    for millis in 0..15_000 {
        if millis % 10 < 7 {
            callers.arrive();
        }
        callers.pass_a_millisecond();
        let is_slow = (1000..2000).contains(&millis) && millis % 10 > 0;
        if !is_slow && answered < callers.story.sent.len() {
            callers.story.answer_copy(answered, committed());
            answered += 1;
        }
    }
    assert_eq!(callers.waiting.len(), 0);
    assert!(answered < 13_500, "{answered} copies of 10,500 calls");
}

#[test]
fn callers_that_repeat_a_refused_call_neither_spin_nor_load_the_leader() {
    let (mut callers, mut answered) = (Callers::new(), 0);
    (0..10).for_each(|_| callers.arrive());
    for _ in 0..1000 {
        while answered < callers.story.sent.len() {
            callers.story.answer_copy(answered, busy(500));
            answered += 1;
        }
        callers.pass_a_millisecond();
    }
    assert!((20..30).contains(&answered), "{answered} copies");
    assert!(callers.story.submitted < 200, "{} calls", callers.story.submitted);
}

#[test]
fn a_new_call_is_sent_at_once_while_repeats_wait_and_an_unsent_repeat_is_not_attempted() {
    let mut story = Story { timeout: IMPATIENT / 2, ..Story::new() };
    (0..10).for_each(|key| _ = put(&mut story, key));
    story.wait_ms(50);
    let repeats = Vec::from_iter((0..10).map(|key| put(&mut story, key)));
    assert_eq!(story.sent.len(), 14);
    put(&mut story, 10);
    assert_eq!(story.sent.len(), 15);
    story.wait_ms(50);
    assert_eq!(story.finished[&repeats[0]].1, unknown(UnknownOutcome::TimedOut));
    assert_eq!(story.finished[&repeats[9]].1, busy(100));
}

/// Lets ten calls time out, makes ten more, and returns how many of those are sent at once.
fn sent_after_failures(story: Story, failed: fn(u32) -> Batch, next: fn(u32) -> Batch) -> usize {
    let mut story = Story { timeout: IMPATIENT, ..story };
    (0..10).for_each(|n| _ = story.commit(Batch { home: Some(P0), ..failed(n) }));
    story.wait_ms(100);
    assert_eq!((story.sent.len(), story.finished.len()), (10, 10));
    (0..10).for_each(|n| _ = story.commit(Batch { home: Some(P0), ..next(n) }));
    story.sent.len() - 10
}

fn order(number: u32) -> Batch {
    Batch::new().put(Key::new("orders", number.to_string()), "paid")
}

#[test]
fn a_call_for_another_row_or_stream_with_the_same_bytes_is_no_repeat() {
    let sent = |failed, next| sent_after_failures(Story::new(), failed, next);
    assert_eq!(sent(order, order), 4);
    assert_eq!(sent(order, |n| Batch::new().put(Key::new("stock", n.to_string()), "")), 10);
    let routed = |n: u32| Batch::new().put(Key::new("orders", n.to_string()).routed_by("m"), "");
    assert_eq!(sent(order, routed), 10);

    let click = |n: u32| Batch::new().append("clicks", Event::new(n.to_string(), "1"));
    assert_eq!(sent(click, click), 4);
    assert_eq!(sent(click, |n| Batch::new().append("views", Event::new(n.to_string(), "1"))), 10);
    assert_eq!(sent(click, |_| Batch::new().append("clicks", Event::new("other", "1"))), 10);
}

#[test]
fn a_forwarding_node_delays_no_caller_for_the_failures_of_another() {
    let mut story = Story::new();
    story.dispatcher.stop_pacing_repeats();
    assert_eq!(sent_after_failures(story, order, order), 10);
}

#[test]
fn callers_of_a_full_stream_are_told_so_and_take_no_turn_from_other_repeats() {
    let full = Response::NotAttempted(NotAttempted::StreamFull { node: A, stream: "s".into() });
    let (mut story, mut answered) = (Story { timeout: IMPATIENT, ..Story::new() }, 0);
    for _ in 0..3 {
        (0..20).for_each(|key| _ = put(&mut story, key));
        for _ in 0..100 {
            while answered < story.sent.len() {
                story.answer_copy(answered, full.clone());
                answered += 1;
            }
            story.wait_ms(1);
        }
    }
    assert_eq!(story.finished.values().filter(|it| it.1 == full).count(), 60);
    put(&mut story, 99);
    story.answer(busy(500));
    put(&mut story, 99);
    assert_eq!(story.sent.len(), answered + 2);
}
