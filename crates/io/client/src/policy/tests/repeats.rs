//! Callers with short timeouts, who retry at once, cannot keep a cluster overloaded.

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
