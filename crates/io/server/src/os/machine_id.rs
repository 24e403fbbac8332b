//! Tells this machine from others, across its reboots.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use kore_node::MachineId;
use xxhash_rust::xxh3::xxh3_64;

/// Identifies the place where this user keeps flush records, if in any `runtime_dir`.
///
/// An image may carry its machine ID to every clone, so the host name and the first network card
/// count too. A container may have only a name, which goes with it from host to host, so there the
/// boot counts. A change of any makes this another machine, which is the safe mistake.
pub fn read(runtime_dir: Option<&Path>) -> MachineId {
    let read = |path: &Path| fs::read(path).unwrap_or_default();
    let links = fs::read_dir("/sys/class/net").into_iter().flatten().flatten().map(|it| it.path());
    let card = links.filter(|link| link.join("device").exists()).min();
    let mut machine = read("/etc/machine-id".as_ref());
    machine.extend(card.map(|card| read(&card.join("address"))).unwrap_or_default());
    let boot = read("/proc/sys/kernel/random/boot_id".as_ref());
    if machine.is_empty() {
        machine.clone_from(&boot);
    }
    let runtime_dir = runtime_dir.and_then(|dir| dir.canonicalize().ok()).unwrap_or_default();
    let parts = [
        machine,
        read("/proc/sys/kernel/hostname".as_ref()),
        runtime_dir.as_os_str().as_bytes().to_vec(),
        rustix::process::geteuid().as_raw().to_le_bytes().to_vec(),
    ];
    let device = fs::metadata(&runtime_dir).map_or(0, |it| it.dev());
    MachineId { names: xxh3_64(&parts.join(&0)), boot: xxh3_64(&boot), device }
}
