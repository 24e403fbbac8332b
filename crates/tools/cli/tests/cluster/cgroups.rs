//! A node sizes itself by its cgroup. The cgroup's files are stand-ins, in a mount namespace of the test's own.

use std::fs;
use std::process::Command;

use kore_local::Options;

use crate::identity::has_run_with_own_mounts;
use crate::support::Kore;

#[tokio::test]
async fn a_node_keeps_to_the_lower_limit_on_memory_and_to_the_quota_of_cpu() {
    let name = "cgroups::a_node_keeps_to_the_lower_limit_on_memory_and_to_the_quota_of_cpu";
    if !fs::read_to_string("/proc/self/cgroup").unwrap().starts_with("0::") {
        return eprintln!("this machine has no cgroups of version 2");
    } else if has_run_with_own_mounts(name) {
        return;
    }
    let mount = Command::new("mount").args(["-t", "tmpfs", "none", "/sys/fs/cgroup"]).status();
    assert!(mount.unwrap().success());
    let own =
        fs::read_to_string("/proc/self/cgroup").unwrap().trim().replace("0::", "/sys/fs/cgroup");
    fs::create_dir_all(&own).unwrap();
    fs::write(format!("{own}/cgroup.controllers"), "cpu memory\n").unwrap();
    let set = |file: &str, text: &str| fs::write(format!("/sys/fs/cgroup/{file}"), text).unwrap();
    set("cpu.max", "100000 100000\n");
    for (high, max) in [("1073741824\n", "2147483648\n"), ("max\n", "1073741824\n")] {
        set("memory.high", high);
        set("memory.max", max);
        let kore = Kore::start_with(Options { shards: None, ..Kore::options(1) }).await;
        let status = kore.client.node_status(kore.nodes.address(0)).await.unwrap();
        assert_eq!(status.memory.limit, 1 << 30);
        let threads = fs::read_dir(format!("/proc/{}/task", kore.nodes.pid(0).unwrap())).unwrap();
        let names = threads.flatten().flat_map(|it| fs::read_to_string(it.path().join("comm")));
        assert_eq!(names.filter(|it| it.contains("shard-")).count(), 1);
    }
}
