//! What an order update costs the workers of three nodes. This is `cargo xtask cost`.
//!
//! It runs itself under callgrind, whose counts repeat however busy the machine is. A count that is
//! saved is not always time that is saved, so check a gain with `--time`. See `journal/the-meter.md`.

mod callgrind;
mod disk_bytes;
mod orders;
mod stages;
mod workers;

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;

use self::callgrind::{Counts, Function};
use self::orders::{FULL_SIZE, Orders, SHORT, Shape, Totals};
use self::stages::{Frames, Stages};
use self::workers::ITERATION;

#[global_allocator]
static ALLOCATOR: kore_heap::Allocator = kore_heap::Allocator;

/// Until rows and request IDs expire as fast as they are made.
const WARM_ITERATIONS: u64 = 900;
const COUNTED_ITERATIONS: u64 = 100;
const BYTES_PRINTED_EVERY: Duration = Duration::from_secs(10);
const TIMED_STRETCHES: usize = 31;
/// Callgrind counts a `rep movsb` once for each byte, so glibc must not copy with it.
const TUNABLES: &str =
    "glibc.cpu.x86_rep_movsb_threshold=0x7fffffff:glibc.cpu.x86_rep_stosb_threshold=0x7fffffff";

/// Count the instructions and cache misses of an order update in three nodes' workers, by stage
#[derive(Parser)]
#[command(bin_name = "cargo xtask cost")]
struct Args {
    #[command(flatten)]
    shape: Shape,
    /// Measure time instead, which needs a quiet core
    #[arg(long)]
    time: bool,
    /// Instead, count the bytes that one node writes in so many simulated seconds of the job at its full size
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["time", "functions"])]
    bytes: Option<u64>,
    /// Also list the costliest functions of the stages whose names contain this
    #[arg(long, value_name = "STAGE", conflicts_with = "time")]
    functions: Option<String>,
    /// Be the process that callgrind runs
    #[arg(long, hide = true)]
    counted: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(seconds) = args.bytes {
        print_bytes(Orders::new(args.shape, FULL_SIZE), seconds);
        return Ok(());
    } else if !args.time && !args.counted {
        return count(args.functions.as_deref());
    }
    let mut orders = Orders::new(args.shape, SHORT);
    orders.run(WARM_ITERATIONS);
    let summary = if args.time { run_timed(&mut orders) } else { run_counted(&mut orders) };
    orders.verify();
    println!("{summary}");
    Ok(())
}

fn print_bytes(mut orders: Orders, seconds: u64) {
    let period = BYTES_PRINTED_EVERY.as_secs();
    for nth in 1..=seconds.div_ceil(period) {
        let before = orders.totals().updates;
        orders.take_disk_bytes();
        orders.run(BYTES_PRINTED_EVERY.div_duration_f64(ITERATION) as u64);
        let updates = orders.totals().updates - before;
        println!("{} s: {}", nth * period, orders.take_disk_bytes().summary(updates));
    }
    orders.verify();
    println!("verified");
}

fn run_timed(orders: &mut Orders) -> String {
    let mut costs = [(); TIMED_STRETCHES].map(|()| {
        let before = orders.totals();
        orders.run(COUNTED_ITERATIONS);
        let after = orders.totals();
        (after.usage.time - before.usage.time) / (after.updates - before.updates) as u32
    });
    costs.sort();
    let (least, median, most) = (costs[0], costs[costs.len() / 2], costs[costs.len() - 1]);
    format!("{median:.1?} for an update ({least:.1?} to {most:.1?}), verified")
}

fn run_counted(orders: &mut Orders) -> String {
    crabgrind::callgrind::start_instrumentation();
    // The simulated caches begin empty.
    orders.run(10);
    crabgrind::callgrind::zero_stats();
    let before = orders.totals();
    orders.run(COUNTED_ITERATIONS);
    crabgrind::callgrind::dump_stats(None);
    crabgrind::callgrind::stop_instrumentation();
    let after = orders.totals();
    let updates = after.updates - before.updates;
    let each = |of: fn(&Totals) -> u64| (of(&after) - of(&before)) as f64 / updates as f64;
    format!(
        "{updates} updates, verified. Each took {:.1} iterations, logged {:.0} bytes and sent {:.0}.",
        each(|it| it.iterations_waited),
        each(|it| it.usage.log_bytes),
        each(|it| it.usage.sent_bytes),
    )
}

fn count(detailed: Option<&str>) -> Result<()> {
    let (program, dir) = (std::env::current_exe()?, tempfile::tempdir()?);
    let mut valgrind = Command::new("valgrind");
    valgrind.args(callgrind::FLAGS).arg("--callgrind-out-file=profile").current_dir(&dir);
    valgrind.arg(&program).args(std::env::args().skip(1)).arg("--counted");
    valgrind.env("GLIBC_TUNABLES", TUNABLES).stderr(Stdio::inherit());
    let output = valgrind.output().context("cannot run valgrind")?;
    ensure!(output.status.success(), "the job failed under valgrind");
    let summary = String::from_utf8(output.stdout)?;
    let updates: f64 = summary.split(' ').next().unwrap_or_default().parse()?;

    let functions = callgrind::parse(&std::fs::read_to_string(dir.path().join("profile.1"))?)?;
    let symbols = addr2line::Loader::new(&program).map_err(|error| anyhow!("{error}"))?;
    let frames_at = |function: &Function, address| match Path::new(&function.object) == program {
        true => inlined_frames(&symbols, address),
        false => Frames::new(),
    };
    let mut stages = Stages::new(include_str!("../stages.toml"), &functions, frames_at)?;
    let costs = stages.costs();
    ensure!(!costs.is_empty(), "the build has no line tables");

    let print = |name: &str, counts: Counts| {
        let [instructions, code, last] = counts.map(|it| it / updates);
        println!("{instructions:>12.0} {code:>9.1} {last:>9.1}  {name}");
    };
    println!("instructions I1 misses LL misses  for one update");
    for (stage, functions) in &costs {
        print(stage, sum(functions.values()));
        if detailed.is_some_and(|it| stage.contains(it)) {
            let mut costliest = Vec::from_iter(functions);
            costliest.sort_by(|a, b| b.1[0].total_cmp(&a.1[0]));
            costliest.iter().take(20).for_each(|(name, it)| print(&format!("    {name}"), **it));
        }
    }
    print("all", sum(costs.values().flat_map(|it| it.values())));
    print!("{summary}");
    for stage in stages.unmatched() {
        eprintln!("warning: a rule of stages.toml for `{stage}` matched nothing");
    }
    Ok(())
}

fn sum<'a>(counts: impl Iterator<Item = &'a Counts>) -> Counts {
    counts.fold(Counts::default(), |sums, it| std::array::from_fn(|at| sums[at] + it[at]))
}

fn inlined_frames(symbols: &addr2line::Loader, address: u64) -> Frames {
    let mut frames = Frames::new();
    let Ok(mut found) = symbols.find_frames(address) else { return frames };
    while let Ok(Some(frame)) = found.next() {
        let file = frame.location.and_then(|it| it.file).unwrap_or_default();
        let name = frame.function.as_ref().and_then(|it| it.demangle().ok()).unwrap_or_default();
        frames.push(format!("{file}#{}", own_name(&name)));
    }
    frames.reverse();
    frames
}

/// A function's name without its path and its type arguments.
fn own_name(name: &str) -> &str {
    let has_arguments = name.ends_with('>');
    let name = name.split_once('<').filter(|_| has_arguments).map_or(name, |it| it.0);
    name.rsplit("::").next().unwrap_or(name)
}
