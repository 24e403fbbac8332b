//! A checker that cries wolf is as useless as one that sleeps.

use std::fs;

use kore_check::History;
use kore_check::record::{Answer, Request, Terms};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::story::{SECOND, Story, TERMS};

/// Serial calls, stretched at random until they overlap, with some answers lost.
fn busy_story(seed: u64, calls: u64) -> Story {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut story = Story::new();
    for n in 0..calls {
        let group = n / 200;
        let [a, b] = [0, 2].map(|base| format!("k{group}.{}", base + rng.random_range(0..2)));
        let version = story.row(&a).map_or(1, |row| row.version);
        let end = story.logs[1].len() + rng.random_range(0..2);
        let call = match rng.random_range(0..13) {
            0 => story.run(&format!("{a}={n} {b}={n} 0:x{n} 1:y{n}")),
            1 => story.run(&format!("{a}@{version} {a}={n} 0:x{n}")),
            2 => story.run(&format!("!{a} {a}={n}~ {b}?")),
            3 => story.run(&format!("-{a} 1:x{n}")),
            4 => story.run(&format!("{a}={n}")),
            5 => story.run(&format!("{a}? {b}?")),
            6 => story.run(&format!("x{group}+-3 y{group}+3")),
            7 => story.run(&format!("x{group}+2! y{group}+-2!")),
            8 => story.run(&format!("x{group}? y{group}?")),
            9 => story.run(&format!("1#{end} 1:x{n}")),
            10 => story.end(1),
            11 => story.answer(&format!("!{a} {a}={n} -{b} 0:x{n}"), Answer::Unknown),
            _ => story.get(&a),
        };
        call.sent -= rng.random_range(0..500);
        call.answered += rng.random_range(0..500);
        if rng.random_ratio(1, 20) {
            call.answer = Answer::Unknown;
        }
    }
    story
}

#[test]
fn overlapping_calls_and_lost_answers_pass() {
    for seed in 0..4 {
        busy_story(seed, 10_000).passes();
    }
}

#[test]
fn a_history_is_read_back_from_its_files() {
    let mut story = busy_story(0, 1000);
    story.conclude();
    let calls = story.calls.clone();
    let lines = story.records(TERMS).into_iter().map(|r| serde_json::to_string(&r).unwrap() + "\n");
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("a.jsonl"), lines.collect::<String>()).unwrap();
    assert_eq!(History::read(&[directory.path().into()]).unwrap().calls, calls);
}

#[test]
fn clock_error_excuses_only_as_much_as_it_says() {
    for (clock_error, is_clean) in [(SECOND, true), (SECOND / 4, false)] {
        let mut writer = Story::new();
        writer.run("a=1");
        let mut reader = Story { now: writer.now + SECOND, ..Story::default() };
        reader.record(Request::Get("a".into()), Answer::Row(None));
        writer.conclude();
        let recordings =
            [writer, reader].map(|story| story.records(Terms { clock_error, ..TERMS }));
        let report = kore_check::check(&History::merge(recordings.into()).unwrap()).unwrap();
        assert_eq!(report.is_clean(), is_clean, "{report}");
    }
}
