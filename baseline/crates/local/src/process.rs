//! One run of one node.

use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};

/// Dropping it kills the node, and waits until it has gone.
#[derive(Debug)]
pub struct Process {
    child: Child,
    ready: Arc<AtomicBool>,
}

impl Process {
    /// The kernel kills the child when the *thread* that spawned it ends, so that is a thread of
    /// its own, which reads the child's output for as long as there is any.
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        // In a group of its own, Ctrl-C reaches the parent alone.
        command.stdin(Stdio::null()).stdout(Stdio::piped()).process_group(0);
        #[cfg(target_os = "linux")]
        die_with_parent(&mut command);
        let (spawned, outcome) = mpsc::sync_channel(1);
        thread::Builder::new().name("kore-keeper".into()).spawn(move || {
            let ready = Arc::new(AtomicBool::new(false));
            let mut child = command.spawn();
            let output = child.as_mut().ok().and_then(|child| child.stdout.take());
            _ = spawned.send(child.map(|child| Self { child, ready: ready.clone() }));
            let Some(output) = output else { return };
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                ready.fetch_or(line.starts_with("ready"), Ordering::Relaxed);
            }
        })?;
        outcome.recv().expect("the keeper reports before it ends")
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_ready(&self) -> bool {
        self.ready.load(Ordering::Relaxed)
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    pub fn signal(&mut self, signal: Signal) {
        // Once it has been reaped, its number may be somebody else's.
        if self.exit_status().is_none() {
            _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        _ = self.child.wait();
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "nothing safe runs between fork and exec")]
fn die_with_parent(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};

    let parent = getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died just before that.
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: `arm` makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(arm) };
}
