//! `kore dev`, and the first five minutes.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::command::{Finished, command, finish};
use crate::support::{BINARY, until};

pub struct Dev {
    process: Child,
    pub nodes: Vec<Value>,
    /// The commands that it said to try.
    suggestions: Vec<String>,
}

impl Dev {
    pub fn start(flags: &str, home: &Path) -> Self {
        Self::start_as(&mut Command::new(BINARY), flags, home)
    }

    pub fn start_as(dev: &mut Command, flags: &str, home: &Path) -> Self {
        dev.args(["dev", "--json"]).args(flags.split_whitespace());
        dev.env("XDG_STATE_HOME", home).env("TMPDIR", home).current_dir(home);
        let mut process = dev.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut suggestions = Vec::new();
        for line in BufReader::new(process.stderr.take().unwrap()).lines().map(Result::unwrap) {
            eprintln!("{line}");
            suggestions.extend(line.strip_prefix("  kore ").map(String::from));
            if line.contains("cluster status") {
                break;
            }
        }
        let ready = BufReader::new(process.stdout.take().unwrap()).lines().next();
        let ready: Value = serde_json::from_str(&ready.unwrap().unwrap()).unwrap();
        Self { process, nodes: ready["nodes"].as_array().unwrap().clone(), suggestions }
    }

    /// As Ctrl-C does.
    pub fn stop(mut self) {
        kill_process(Pid::from_child(&self.process), Signal::INT).unwrap();
        assert!(self.process.wait().unwrap().success());
    }

    fn is_listening(&self) -> bool {
        self.nodes.iter().any(|node| TcpStream::connect(node["address"].as_str().unwrap()).is_ok())
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// From another directory, and with no address.
pub fn run(line: &str, home: &Path) -> Finished {
    finish(command(line).arg("--timeout=60s").env("XDG_STATE_HOME", home).current_dir("/"))
}

#[test]
fn what_it_suggests_works_and_ctrl_c_leaves_nothing_behind() {
    let home = tempfile::tempdir().unwrap();
    let mut dev = Dev::start("", home.path());
    assert_eq!(dev.nodes.len(), 3);
    let said: String =
        dev.suggestions.iter().map(|line| run(line, home.path()).text().to_owned()).collect();
    assert!(said.contains("\tshop/3\tticket 7 is sold\n"), "{said}");

    kill_process(Pid::from_child(&dev.process), Signal::INT).unwrap();
    assert!(dev.process.wait().unwrap().success());
    assert!(!Path::new(dev.nodes[0]["dir"].as_str().unwrap()).exists());
    assert_eq!(home.path().join("kore/dev").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn nodes_die_with_kore_dev_and_its_directory_brings_them_back() {
    let home = tempfile::tempdir().unwrap();
    // Another test would take the usual port while this cluster is down.
    let address = kore_local::reserve().unwrap().address;
    let port = address.rsplit_once(':').unwrap().1;
    let mut dev =
        Dev::start(&format!("--nodes 3 --partitions 4 --dir data --port {port}"), home.path());
    run("table create kept", home.path()).text();
    run("table put kept k survives", home.path()).text();
    dev.process.kill().unwrap();
    until("its nodes are gone", async || !dev.is_listening()).await;

    let _again = Dev::start("--dir data", home.path());
    assert!(run("table get kept k", home.path()).text().contains("survives"));
}

#[test]
fn kore_dev_takes_the_port_that_it_is_given_and_a_second_cluster_takes_another() {
    let (home, wanted) = (tempfile::tempdir().unwrap(), kore_local::reserve().unwrap().address);
    let flags = format!("--nodes 1 --port {}", wanted.rsplit_once(':').unwrap().1);
    let (first, second) = (Dev::start(&flags, home.path()), Dev::start(&flags, home.path()));
    assert_eq!(first.nodes[0]["address"], wanted);
    assert_ne!(second.nodes[0]["address"], wanted);
}

#[test]
fn bash_completes_a_verb() {
    let script = format!(
        "source <({BINARY} completions bash); COMP_WORDS=(kore stream rep); COMP_CWORD=2
        _kore kore rep stream; echo \"${{COMPREPLY[*]}}\""
    );
    assert_eq!(finish(Command::new("bash").args(["-c", &script])).text(), "replay\n");
}
