//! A node serves, and stops when it must, whatever has become of its log.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use kore_local::{Cluster, Host};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::{Kore, TABLE, key};

/// Starts a node whose standard error is this file, and writes to it.
async fn start_logging_to(file: &Path) -> Kore {
    let (room, mut options) = (Kore::room().await, Kore::options(1));
    let port = kore_local::reserve().unwrap();
    let script = format!(r#"exec "$0" "$@" 2>{}"#, file.display());
    let prefix = ["sh", "-c", &script].map(String::from).into();
    options.hosts = vec![Host { address: port.address.clone(), prefix }];
    let kore = Kore::connect(Cluster::start(options).unwrap(), room).await;
    kore.client.create_table(TABLE).await.unwrap();
    kore.client.put(key("a"), "1").await.unwrap();
    kore
}

/// Makes a pipe that is full, and returns an end that keeps it open.
fn full_pipe(path: &Path) -> File {
    mkfifoat(CWD, path, Mode::RWXU).unwrap();
    let pipe = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path);
    let mut pipe = pipe.unwrap();
    let full = std::iter::repeat_with(|| pipe.write(b"\n")).find_map(Result::err).unwrap();
    assert_eq!(full.kind(), ErrorKind::WouldBlock);
    pipe
}

#[tokio::test]
async fn a_node_whose_log_is_full_serves_and_stops() {
    let mut kore = start_logging_to(Path::new("/dev/full")).await;
    assert!(kore.nodes.stop(0).is_some_and(|it| it.success()));
}

#[tokio::test]
async fn a_node_whose_log_is_stalled_serves_and_stops() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let _pipe = full_pipe(&path);
    let mut kore = start_logging_to(&path).await;
    assert!(kore.nodes.stop(0).is_some_and(|it| it.success()));
}

#[tokio::test]
async fn a_log_that_is_read_again_has_the_lines_of_its_stall() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("log");
    let pipe = full_pipe(&path);
    let mut kore = start_logging_to(&path).await;
    let log = BufReader::new(File::open(&path).unwrap());
    drop(pipe);
    let reader = std::thread::spawn(|| log.lines().map(Result::unwrap).collect::<String>());
    kore.nodes.stop(0);
    kore.nodes.end_init();
    assert!(reader.join().unwrap().contains("replayed the log"));
}
