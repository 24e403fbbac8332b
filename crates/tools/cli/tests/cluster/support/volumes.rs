//! Small file systems, in namespaces that go with the test.

use std::path::Path;
use std::process::Command;

use kore_local::network;

/// Returns `None` once it has run the test in namespaces of its own.
pub fn enclose(test: &str) -> Option<()> {
    if !network::is_enclosed() {
        network::run_test_enclosed(test);
        return None;
    }
    assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
    Some(())
}

pub fn mount(dir: &Path, bytes: u64) {
    assert!(network::is_enclosed(), "the machine's own mounts are not ours to change");
    std::fs::create_dir_all(dir).unwrap();
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", &format!("size={bytes}"), "none"]).arg(dir);
    assert!(mount.status().unwrap().success());
}
