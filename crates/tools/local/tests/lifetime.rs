//! How long nodes live. Any program that says it is ready will do for a node here.

use std::thread;

use kore_local::{Cluster, Error, Host, Options};
use rustix::process::{Pid, test_kill_process};

fn start(script: &str) -> Result<Cluster, Error> {
    let prefix = ["sh", "-c", script].map(String::from).into();
    let hosts = vec![Host { address: "127.0.0.1:1".into(), prefix }];
    Cluster::start(Options { hosts, ..Options::new("kore") })
}

#[test]
fn a_node_outlives_the_thread_that_started_it_but_not_its_cluster() {
    let starter = thread::spawn(|| start("echo ready; exec sleep 600"));
    let mut cluster = starter.join().unwrap().unwrap();
    let (pid, dir) = (Pid::from_raw(cluster.pids()[0] as i32).unwrap(), cluster.dir().to_owned());
    thread::sleep(std::time::Duration::from_millis(100));
    cluster.check().unwrap();
    drop(cluster);
    assert!(test_kill_process(pid).is_err());
    assert!(!dir.exists());
}

#[test]
fn a_node_that_cannot_start_is_quoted() {
    let error = start("echo 'no such disk' >&2; exit 1").unwrap_err();
    assert!(error.to_string().ends_with("no such disk"), "{error}");
}
