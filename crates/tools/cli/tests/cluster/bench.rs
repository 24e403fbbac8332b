//! `kore bench orders` and `kore demo`, on real processes. Nothing here asserts a speed.

use std::process::Command;

use serde_json::Value;

use crate::support::BINARY;

const BRIEF: &str = "--rate 200 --warm-up 1s --duration 3s --clients 10 --partitions 8";

/// The exit code and stdout. The run must leave no data behind.
fn kore(words: &str) -> (i32, String) {
    let scratch = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    let output = command.args(words.split(' ')).env("TMPDIR", scratch.path()).output().unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0, "data was left behind");
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

fn bench(flags: &str) -> (i32, Value) {
    let (code, stdout) = kore(&format!("bench orders --json {BRIEF} {flags}"));
    (code, serde_json::from_str(stdout.lines().last().unwrap()).unwrap())
}

#[test]
fn a_run_is_verified_and_gives_every_figure_that_it_measured() {
    let (code, report) = bench("--local 3 --preload 1000 --hot-balance");
    assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{report}");
    let measured = "updates_per_s p50_ms p99_ms p999_ms max_ms consumer_p99_ms lateness_p99_ms \
                    server_cpu_us_per_update peak_rss_mb attempts_per_commit elections \
                    fsync_ms cores disk_covered_mb";
    for figure in measured.split(' ') {
        assert!(report[figure].as_f64().is_some_and(|number| number >= 0.0), "{figure}: {report}");
    }
    // Each of three replicas logs at least the values: 60, 200 and 300 bytes.
    assert!(report["file_bytes_per_update"]["log"].as_f64().unwrap() > 1680.0, "{report}");
    assert!(report["new_bytes_per_update"]["events"].is_number(), "{report}");
    for figure in ["write_pause_ms", "bystander_consumer_pause_ms", "recovery_s", "catch_up_s"] {
        assert_eq!(report.get(figure), Some(&Value::Null), "{figure}");
    }
}

#[test]
fn many_groups_that_each_follow_some_partitions_are_verified_and_so_is_a_replay() {
    let (code, report) = bench("--local 3 --preload 0 --groups 12 --reads 3 --replay");
    assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{report}");
    assert!(report["replayed_per_s"].is_number(), "{report}");
}

/// The demo has the kill.
#[test]
fn a_run_is_verified_through_each_fault() {
    let cut = kore_local::network::enclosure().map(|_| "isolate-hot-leader");
    for fault in ["freeze-hot-leader", "rejoin-empty", "rolling-restart"].into_iter().chain(cut) {
        let (code, report) = bench(&format!("--local 3 --preload 0 --fault {fault}"));
        assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{fault}: {report}");
        assert!(report["write_pause_ms"].is_number(), "{fault}: {report}");
    }
}

#[test]
fn a_run_with_impatient_callers_is_verified_through_two_kills() {
    let small = "--local 3 --rate 200 --clients 8 --partitions 8 --preload 0 --log-size 64MiB";
    let storm = "--impatient 20ms --fault kill-two-hot-leaders --fault-after 1s";
    let (code, stdout) =
        kore(&format!("bench orders --json --warm-up 0s --duration 10s {small} {storm}"));
    let report: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{report}");
    assert!(report["write_pause_ms"].is_number(), "{report}");
}

#[test]
fn a_footprint_is_measured_and_survives_its_restarts() {
    let (code, stdout) = kore("bench footprint --json --keys 2000 --rewrites 1 --partitions 8");
    let costs: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert_eq!((code, costs["verdict"].as_str()), (0, Some("verified")), "{costs}");
    assert!(costs["bytes_per_key"].is_number() && costs["restarts"][1].is_object(), "{costs}");
}

#[test]
fn racing_transfers_conserve_their_total() {
    let brief = "--local 3 --warm-up 0s --duration 2s --clients 8 --accounts 4 --partitions 8";
    for mix in ["--legs 3", "--swap --value-bytes 1000 --read-percent 50"] {
        let (code, stdout) = kore(&format!("bench transfers --json {brief} {mix}"));
        let summary: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
        assert_eq!((code, &summary["verified"]), (0, &Value::Bool(true)), "{summary}");
    }
}

#[test]
fn a_crowd_on_one_partition_is_given_what_was_appended() {
    let brief = "--local 3 --partitions 8 --rate 2000 --readers 40 --warm-up 2s --duration 1s";
    let (code, stdout) = kore(&format!("bench crowd --json {brief}"));
    let report: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{report}");
    assert_eq!(report["steps"][1]["readers"], 40, "{report}");
}

#[test]
fn each_planted_fault_fails_the_run() {
    for (plant, symptoms) in [
        ("lost-event", &["lost-event"][..]),
        ("duplicate-event", &["stray-event"]),
        ("missing-event", &["offset-taken", "wrong-event", "lost-event"]),
        ("missing-status", &["wrong-version"]),
    ] {
        let (code, report) = bench(&format!("--local 1 --preload 0 --plant {plant}"));
        assert_eq!((code, &report["verified"]), (1, &Value::Bool(false)), "{plant}: {report}");
        let mut kinds = report["examples"].as_array().unwrap().iter().map(|seen| &seen["kind"]);
        assert!(kinds.any(|kind| symptoms.iter().any(|s| kind == s)), "{plant}: {report}");
    }
}

#[test]
fn the_demo_survives_its_kill() {
    let (code, story) = kore("demo --duration 3s");
    assert_eq!(code, 0, "{story}");
    assert!(story.contains("Every answer was verified"), "{story}");
}
