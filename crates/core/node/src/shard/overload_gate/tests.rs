//! The gate in front of a model of a shard, which starts 100 requests in each millisecond.

use super::*;

const CAPACITY: usize = 100;

#[derive(Default)]
struct Shard {
    gate: OverloadGate,
    millis: u64,
    queued: usize,
    in_flight: usize,
    started: usize,
    refused: usize,
    /// How many of every three requests are part of a bulk load.
    bulk_thirds: usize,
}

impl Shard {
    /// Offers so many requests in each millisecond, and can start so many.
    fn run(&mut self, millis: u64, offered: usize, capacity: usize) {
        for _ in 0..millis {
            let share = self.gate.share().unwrap_or(Share::ALL);
            let admitted = offered.min(offered * usize::from(share.0) / 999);
            (0..admitted).for_each(|it| self.gate.note_arrival(it % 3 < self.bulk_thirds));
            let started = capacity.min(self.queued + admitted);
            self.queued = self.queued + admitted - started;
            (self.started, self.refused) =
                (self.started + started, self.refused + offered - admitted);
            self.gate.note_iteration(started, self.queued, 0);
            self.tick();
        }
    }

    fn tick(&mut self) {
        self.millis += 1;
        self.gate.tick(Instant(1000 * self.millis), || self.queued + self.in_flight);
        while self.gate.share().is_some() && self.queued > 60 * CAPACITY {
            self.drop_one();
        }
    }

    fn drop_one(&mut self) {
        (self.queued, self.refused) = (self.queued - 1, self.refused + 1);
        self.gate.note_dropped();
    }
}

#[test]
fn overload_costs_only_the_excess_and_ends_with_the_load() {
    for offered in [130, 200, 500] {
        let mut shard = Shard::default();
        shard.run(700, offered, CAPACITY);
        assert!(shard.gate.share().is_some(), "{offered} went unnoticed");
        shard.run(1300, offered, CAPACITY);
        shard.started = 0;
        for _ in 0..100 {
            shard.run(100, offered, CAPACITY);
            assert!(shard.queued < 40 * CAPACITY, "{} wait, of {offered}", shard.queued);
        }
        assert!(shard.started > 9700 * CAPACITY, "{} started, of {offered}", shard.started);

        shard.run(1200, 80, CAPACITY);
        shard.refused = 0;
        shard.run(600, 80, CAPACITY);
        assert_eq!((shard.refused, shard.gate.share()), (0, None));
    }
}

#[test]
fn fourfold_bursts_at_half_of_capacity_are_refused_nothing() {
    let mut shard = Shard::default();
    for _ in 0..20 {
        shard.run(100, 200, CAPACITY);
        shard.run(900, 50, CAPACITY);
    }
    assert_eq!(shard.refused, 0);
}

#[test]
fn a_bulk_load_is_left_to_drain_unless_it_lasts_or_is_the_smaller_part() {
    let mut shard = Shard { bulk_thirds: 2, ..Shard::default() };
    shard.run(1200, 200, CAPACITY);
    shard.gate.note_others_share(Instant(1000 * shard.millis), Share(500));
    shard.run(1300, 0, CAPACITY);
    assert_eq!((shard.refused, shard.queued), (0, 0));

    for (bulk_thirds, millis) in [(3, 3200), (1, 700)] {
        let mut shard = Shard { bulk_thirds, ..Shard::default() };
        shard.run(millis, 200, CAPACITY);
        assert!(shard.refused > 0);
    }
}

#[test]
fn the_backlog_of_a_stalled_disk_is_left_to_drain() {
    let mut shard = Shard::default();
    for _ in 0..900 {
        shard.gate.note_slow_disk();
        shard.run(1, 75, 0);
    }
    shard.queued -= 15_000;
    shard.run(5000, 75, CAPACITY);
    assert_eq!((shard.refused, shard.queued), (0, 0));
}

#[test]
fn overload_that_deepens_its_connections_is_not_taken_for_a_bulk_load() {
    let mut shard = Shard::default();
    shard.run(400, 200, CAPACITY);
    shard.bulk_thirds = 3;
    shard.run(300, 200, CAPACITY);
    assert!(shard.gate.share().is_some());
}

#[test]
fn the_first_share_is_near_the_part_that_the_shard_can_serve() {
    for (offered, shares) in [(130, 650..=800), (200, 450..=550), (500, 450..=500)] {
        let mut shard = Shard::default();
        while shard.gate.share().is_none() {
            shard.run(1, offered, CAPACITY);
        }
        let share = shard.gate.share();
        assert!(share.is_some_and(|it| shares.contains(&it.0)), "{share:?} of {offered}");
    }
}

#[test]
fn the_backlog_of_a_stolen_core_is_left_to_drain() {
    let mut shard = Shard::default();
    shard.run(1000, 75, CAPACITY);
    shard.millis += 600;
    // The backlog takes a while to come out of the sockets.
    shard.run(200, 300, CAPACITY);
    shard.run(5000, 75, CAPACITY);
    assert_eq!((shard.refused, shard.queued), (0, 0));
}

#[test]
fn the_backlog_of_a_stall_is_left_to_drain_however_slowly_it_arrives() {
    // This shard stood still, or those that send to it did.
    for (stall, is_own) in [(1000, true), (3000, true), (1000, false), (3000, false)] {
        let mut shard = Shard::default();
        shard.run(2000, 50, CAPACITY);
        for _ in 0..3 {
            if is_own {
                shard.millis += stall;
            } else {
                shard.run(stall, 0, CAPACITY);
            }
            shard.gate.note_others_share(Instant(1000 * (shard.millis + 300)), Share(500));
            shard.run(stall / 2, 150, CAPACITY);
            shard.run(stall / 2 + 1500, 50, CAPACITY);
        }
        assert_eq!((shard.refused, shard.queued), (0, 0), "after stalls of {stall} ms");
    }
}

#[test]
fn held_calls_wait_in_the_queue_after_an_overload_unless_peers_are_still_overloaded() {
    for (others_share, is_closed) in [(999, false), (500, true)] {
        let mut shard = Shard::default();
        shard.run(2000, 50, CAPACITY);
        shard.run(1500, 200, CAPACITY);
        while shard.gate.share().is_some() {
            assert!(shard.gate.share() < Some(Share::ALL));
            shard.run(1, 20, CAPACITY);
        }
        shard.gate.note_others_share(Instant(1000 * shard.millis), Share(others_share));
        shard.run(700, 150, CAPACITY);
        assert_eq!(shard.gate.share().is_some(), is_closed);
    }
}

#[test]
fn a_gate_waits_for_its_overloaded_peers_to_open_too_but_not_for_long() {
    let open_after = |others_share| {
        let mut shard = Shard::default();
        shard.run(1500, 200, CAPACITY);
        while shard.gate.share().is_some() {
            shard.gate.note_others_share(Instant(1000 * shard.millis), Share(others_share));
            shard.run(1, 20, CAPACITY);
        }
        shard.millis
    };
    assert_eq!(open_after(500) - open_after(999), 1500);
}

#[test]
fn a_load_that_rises_is_not_taken_for_a_stall() {
    for (usual, offered) in [(50, 130), (90, 130), (50, 200)] {
        let mut shard = Shard::default();
        shard.run(10_000, usual, CAPACITY);
        shard.run(700, offered, CAPACITY);
        assert!(shard.gate.share().is_some(), "{offered} after {usual} went unnoticed");
    }
}

#[test]
fn an_overload_that_follows_a_burst_and_a_silence_is_noticed_before_calls_time_out() {
    for silence in [1000, 4000, 7000] {
        let mut shard = Shard::default();
        shard.run(2000, 0, CAPACITY);
        shard.run(400, 200, CAPACITY);
        shard.run(silence, 0, CAPACITY);
        assert_eq!((shard.refused, shard.queued), (0, 0));
        shard.run(3200, 200, CAPACITY);
        assert!(shard.gate.share().is_some(), "it went unnoticed after {silence} ms of silence");
    }
}

#[test]
fn a_shard_that_has_become_too_slow_for_its_usual_load_is_overloaded() {
    for (capacity, millis) in [(0, 3200), (40, 3200), (70, 8200)] {
        let mut shard = Shard::default();
        shard.run(10_000, 80, CAPACITY);
        shard.run(millis, 80, capacity);
        assert!(shard.gate.share().is_some(), "a capacity of {capacity} went unnoticed");
    }
}

#[test]
fn batches_that_wait_for_a_quorum_are_no_overload() {
    let mut shard = Shard::default();
    for _ in 0..10_000 {
        shard.in_flight += 30;
        shard.run(1, 90, CAPACITY);
    }
    assert_eq!(shard.refused, 0);
}

#[test]
fn callers_that_wait_for_their_answers_are_limited_only_if_their_queue_is_long_and_lasts() {
    let mut shard = Shard { queued: 50 * CAPACITY, ..Shard::default() };
    shard.run(10_000, CAPACITY, CAPACITY);
    assert_eq!(shard.refused, 0);

    let mut shard = Shard { queued: 500 * CAPACITY, ..Shard::default() };
    shard.run(2900, CAPACITY, CAPACITY);
    assert_eq!(shard.refused, 0);
    shard.run(200, CAPACITY, CAPACITY);
    assert!(shard.refused > 0);
}

#[test]
fn requests_that_expire_in_the_queue_count_as_its_growth() {
    let mut shard = Shard::default();
    for _ in 0..700 {
        shard.run(1, 200, CAPACITY);
        while shard.queued > 40 * CAPACITY {
            shard.drop_one();
        }
    }
    assert!(shard.gate.share().is_some());
}

#[test]
fn a_growing_backlog_of_peers_messages_is_overload() {
    let mut shard = Shard::default();
    // Each iteration takes all that came during the last, at 100 messages in a millisecond.
    let mut messages = 1000;
    while shard.gate.share().is_none() {
        assert!(shard.millis < 1500);
        shard.gate.note_iteration(0, 0, messages);
        shard.millis += messages / 100;
        shard.tick();
        messages += 300;
    }
}

#[test]
fn an_overloaded_peer_shortens_the_grace_of_a_shard_with_a_long_queue_and_of_no_other() {
    for (queued, is_closed) in [(0, false), (80 * CAPACITY, true)] {
        let mut shard = Shard { queued, ..Shard::default() };
        shard.gate.note_others_share(Instant(0), Share(500));
        shard.run(100, CAPACITY, CAPACITY);
        assert_eq!(shard.gate.share().is_some(), is_closed);
    }
}
