//! `kore bench orders` shared among several processes. Nothing here asserts a speed.

use std::process::{Child, Command, Output, Stdio};

use kore_local::{Reservation, reserve};
use serde_json::Value;

use crate::support::{BINARY, Kore, until};

const BRIEF: &str = "--rate 300 --warm-up 1s --clients 10 --groups 7 --reads 2 --hot-balance";

/// They are killed if the test ends first.
struct Generators {
    processes: Vec<Child>,
    _first: Reservation,
}

impl Generators {
    /// One for each of `own_flags`, the first last.
    fn start(kore: &Kore, flags: &str, own_flags: &[&str]) -> Self {
        let (first, servers) = (reserve().unwrap(), kore.nodes.addresses().join(","));
        let team = format!("--generators {} --first {}", own_flags.len(), first.address);
        let start = |(index, own): (usize, &&str)| {
            let words = format!(
                "bench orders --json --servers {servers} {BRIEF} {flags} {own} {team} \
                 --generator {index}"
            );
            let mut command = Command::new(BINARY);
            command.args(words.split_whitespace()).stdout(Stdio::piped()).spawn().unwrap()
        };
        Self { processes: own_flags.iter().enumerate().rev().map(start).collect(), _first: first }
    }

    fn outputs(mut self) -> Vec<Output> {
        self.processes.drain(..).map(|process| process.wait_with_output().unwrap()).collect()
    }

    /// The exit code and the report, on which all must agree.
    fn result(self) -> (i32, Value) {
        let read = |output: Output| {
            (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
        };
        let mut results: Vec<(i32, Value)> = self.outputs().into_iter().map(read).collect();
        let (code, report) = results.pop().unwrap();
        for (their_code, theirs) in results {
            assert_eq!(their_code, code);
            for figure in ["updates", "p99_ms", "consumer_p99_ms", "examples", "passed"] {
                assert_eq!(theirs[figure], report[figure], "{figure}");
            }
        }
        (code, report)
    }
}

impl Drop for Generators {
    fn drop(&mut self) {
        for process in &mut self.processes {
            _ = process.kill().and_then(|()| process.wait());
        }
    }
}

async fn events(kore: &Kore) -> u64 {
    let ends = (0..Kore::PARTITIONS).map(|partition| kore.end(partition));
    futures::future::join_all(ends).await.iter().map(|end| end.0).sum()
}

#[tokio::test]
async fn three_generators_make_one_verified_run() {
    let kore = Kore::start(3).await;
    let (code, report) =
        Generators::start(&kore, "--duration 2s --preload 1000", &[""; 3]).result();
    assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{report}");
    let (updates, events) = (report["updates"].as_u64().unwrap(), events(&kore).await);
    assert!((700..1100).contains(&updates) && events <= updates, "{events} events: {report}");
    let measured = "updates_per_s p99_ms consumer_p99_ms clock_uncertainty_ms attempts_per_commit \
                    server_cpu_us_per_update generator_cpu_us_per_update peak_rss_mb";
    for figure in measured.split(' ') {
        assert!(report[figure].is_number(), "{figure}: {report}");
    }
}

#[tokio::test]
async fn a_fault_planted_in_one_generator_fails_the_run_of_all() {
    let kore = Kore::start(1).await;
    for (plant, symptom) in [
        ("lost-event", "unmatched"),
        ("duplicate-event", "unmatched"),
        ("missing-event", "unmatched"),
        ("missing-status", "wrong-version"),
    ] {
        let own_flags = ["", "", &format!("--plant {plant}")];
        let (code, report) =
            Generators::start(&kore, "--duration 1s --preload 0", &own_flags).result();
        assert_eq!((code, report["verdict"].as_str()), (1, Some("violated")), "{plant}: {report}");
        let mut examples = report["examples"].as_array().unwrap().iter();
        assert!(examples.any(|seen| seen["kind"] == symptom), "{plant}: {report}");
    }
}

#[tokio::test]
async fn a_node_that_is_killed_from_outside_is_noticed_and_the_run_is_verified() {
    let mut kore = Kore::start(3).await;
    let generators =
        Generators::start(&kore, "--duration 9s --preload 0 --expect-faults", &[""; 2]);
    until("the load has run for a while", async || events(&kore).await > 600).await;
    kore.nodes.kill(1);
    let (code, report) = generators.result();
    assert_eq!((code, &report["verified"]), (0, &Value::Bool(true)), "{report}");
    let mut faults = report["faults"].as_array().unwrap().iter();
    let fault = faults.rfind(|fault| fault["address"] == kore.nodes.address(1)).unwrap();
    for figure in ["write_pause_ms", "attempts_per_commit_after_fault"] {
        assert!(fault[figure].is_number(), "{figure}: {report}");
    }
}

#[tokio::test]
async fn generators_with_different_flags_do_not_run() {
    let kore = Kore::start(1).await;
    let outputs = Generators::start(&kore, "--preload 0", &["", "--uniform"]).outputs();
    assert!(outputs.iter().all(|output| !output.status.success()));
    assert_eq!(events(&kore).await, 0);
}
