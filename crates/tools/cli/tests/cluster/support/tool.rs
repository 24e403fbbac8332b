//! Another program that a test talks to over HTTP.

use std::fs::File;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use kore_local::Reservation;
use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

use super::http::Http;
use super::until;

/// Dropping it kills the program and its children.
pub struct Tool {
    process: Child,
    pub http: Http,
    pub dir: TempDir,
    _port: Reservation,
}

impl Tool {
    /// `command` is given a directory of its own, and the loopback port on which to listen.
    pub async fn start(command: impl FnOnce(&Path, u16) -> Command) -> Self {
        let (dir, port) = (tempfile::tempdir().unwrap(), kore_local::reserve().unwrap());
        let number = port.address.rsplit_once(':').unwrap().1.parse().unwrap();
        let (mut command, log) =
            (command(dir.path(), number), File::create(dir.path().join("log")).unwrap());
        command.process_group(0).stdout(log.try_clone().unwrap()).stderr(log);
        let process = command.spawn().unwrap_or_else(|why| panic!("cannot run {command:?}: {why}"));
        let address = port.address.clone();
        let tool = Self { process, http: Http::new(&address), dir, _port: port };
        until("the tool listens", async || TcpStream::connect(&address).is_ok()).await;
        tool
    }
}

impl Drop for Tool {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.process), Signal::KILL);
        _ = self.process.wait();
        if std::thread::panicking() {
            let log = std::fs::read_to_string(self.dir.path().join("log")).unwrap_or_default();
            eprintln!("--- the tool's log ---\n{log}");
        }
    }
}
