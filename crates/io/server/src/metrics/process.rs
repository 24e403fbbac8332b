//! What Linux counts about this process, read from `/proc` when somebody asks.

use std::collections::{BTreeMap, HashMap};
use std::fs::{read_dir, read_to_string};

use parking_lot::Mutex;

/// Linux reports CPU time in hundredths of a second, whatever its own tick is.
const TICKS_PER_SECOND: f64 = 100.0;

static CPU: Mutex<Option<CpuTotals>> = Mutex::new(None);

/// CPU time by thread name. It keeps the time of threads that have ended, so that no total falls.
#[derive(Default)]
struct CpuTotals {
    by_thread_id: HashMap<u64, [u64; 2]>,
    by_name: BTreeMap<String, [u64; 2]>,
}

/// Seconds in user mode and in the kernel, by the threads' name.
pub fn cpu_by_thread() -> Vec<(String, [f64; 2])> {
    let mut totals = CPU.lock();
    let CpuTotals { by_thread_id, by_name } = totals.get_or_insert_default();
    let before = std::mem::take(by_thread_id);
    for task in read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let stat = read_to_string(task.path().join("stat")).unwrap_or_default();
        let Some((id, name, ticks)) = parse_stat(&stat) else { continue };
        let earlier = before.get(&id).copied().unwrap_or_default();
        let total = by_name.entry(name.into()).or_default();
        for mode in 0..2 {
            total[mode] += ticks[mode].saturating_sub(earlier[mode]);
        }
        by_thread_id.insert(id, ticks);
    }
    let seconds = |ticks: &[u64; 2]| ticks.map(|ticks| ticks as f64 / TICKS_PER_SECOND);
    by_name.iter().map(|(name, ticks)| (name.clone(), seconds(ticks))).collect()
}

fn parse_stat(stat: &str) -> Option<(u64, &str, [u64; 2])> {
    let (id, rest) = stat.split_once(" (")?;
    let (name, fields) = rest.rsplit_once(") ")?;
    let mut times = fields.split(' ').skip(11).map(str::parse);
    Some((id.parse().ok()?, name, [times.next()?.ok()?, times.next()?.ok()?]))
}

pub fn open_files() -> Option<usize> {
    Some(read_dir("/proc/self/fd").ok()?.count())
}

/// TCP packets received, sent and sent again, by every process of this network namespace.
pub fn tcp_segments() -> Option<[u64; 3]> {
    let snmp = read_to_string("/proc/net/snmp").ok()?;
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
    let fields: HashMap<_, _> = lines.next()?.split(' ').zip(lines.next()?.split(' ')).collect();
    let field = |name| fields.get(name)?.parse().ok();
    Some([field("InSegs")?, field("OutSegs")?, field("RetransSegs")?])
}
