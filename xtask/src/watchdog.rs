//! Ends the processes of a step that has hung, so that the step fails.

use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, getpid, kill_process};

/// Runs `step`, and kills every descendant of this process each time that `timeout` passes.
pub fn run(timeout: Duration, step: impl FnOnce() -> Result<()>) -> Result<()> {
    let (running, ended) = mpsc::channel::<()>();
    let watchdog = std::thread::spawn(move || {
        let mut has_fired = false;
        while ended.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout) {
            has_fired = true;
            for process in descendants(getpid()) {
                let command = fs::read_to_string(format!("/proc/{process}/cmdline"));
                eprintln!("killing {}", command.unwrap_or_default().replace('\0', " "));
                _ = kill_process(process, Signal::KILL);
            }
        }
        has_fired
    });
    let result = step();
    drop(running);
    ensure!(!watchdog.join().expect("it does not panic"), "it had not ended after {timeout:?}");
    result
}

fn descendants(root: Pid) -> Vec<Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let processes = entries.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?));
    let parents: Vec<_> = processes.map(|process| (process, parent(process))).collect();
    let (mut found, mut next) = (Vec::new(), vec![root]);
    while let Some(process) = next.pop() {
        let children = parents.iter().filter(|it| it.1 == Some(process)).map(|it| it.0);
        next.extend(children.clone());
        found.extend(children);
    }
    found
}

fn parent(process: Pid) -> Option<Pid> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    Pid::from_raw(status.lines().find_map(|it| it.strip_prefix("PPid:"))?.trim().parse().ok()?)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// The watchdog itself would kill the processes of the other tests.
    #[test]
    fn a_grandchild_is_a_descendant_and_a_parent_is_not() {
        let mut shell = Command::new("sh").args(["-c", "sleep 600; true"]).spawn().unwrap();
        let child = Pid::from_child(&shell);
        let grandchild = loop {
            match descendants(child)[..] {
                [] => std::thread::sleep(Duration::from_millis(10)),
                [only] => break only,
                ref many => panic!("{many:?}"),
            }
        };
        let ours = descendants(getpid());
        kill_process(grandchild, Signal::KILL).unwrap();
        shell.wait().unwrap();
        assert!(ours.contains(&child) && ours.contains(&grandchild) && !ours.contains(&getpid()));
    }
}
