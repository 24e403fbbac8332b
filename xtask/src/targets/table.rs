//! The figures beside their targets, in Markdown.

use super::Run;
use super::row::{Row, Target};
use crate::figures::{Spread, number};

const HEAD: &str = "| run | figure | median (range) | must | aim | |\n|---|---|--:|--:|--:|---|\n";

pub fn of(rows: &[&Row], runs: &[Run]) -> String {
    let mut table = String::from(HEAD);
    for row in rows {
        let mut runs: Vec<&Run> = runs.iter().filter(|run| run.row == row.name).collect();
        runs.sort_by_key(|run| run.share != row.share(false));
        for alike in runs.chunk_by(|a, b| a.share == b.share) {
            let titles = std::iter::once(title(alike)).chain(std::iter::repeat(String::new()));
            table.extend(titles.zip(&row.targets).map(|(title, it)| line(&title, it, alike)));
        }
    }
    let machine = |name| Spread::of(runs.iter().filter_map(|run| run.report[name].as_f64()));
    if let (Some(cores), Some(fsync)) = (machine("cores"), machine("fsync_ms")) {
        let (capacity, cores) = (number(runs[0].capacity as f64), cores.show(" cores"));
        table += &format!("\nC is {capacity}. {cores}, fsync {}.\n", fsync.show(" ms"));
    }
    table
}

fn title(runs: &[&Run]) -> String {
    let verified = runs.iter().filter(|run| run.is_verified()).count();
    let rate = runs[0].share.map_or(String::new(), |share| format!(" at {share} C"));
    format!("{}{rate}, {verified} of {} verified", runs[0].row, runs.len())
}

fn line(title: &str, target: &Target, runs: &[&Run]) -> String {
    let spread = Spread::of(runs.iter().map(|run| target.read(run))).expect("there are runs");
    let meets = |bound: Option<f64>| bound.map(|bound| target.meets(spread.median, bound));
    let outcome = match (meets(target.must), meets(target.aim)) {
        (Some(false), _) => "**missed**",
        _ if !runs.iter().all(|run| run.is_verified()) => "**unverified**",
        (_, Some(true)) => "aim met",
        (Some(true), _) => "met",
        (None, _) => "",
    };
    let [must, aim] = [target.must, target.aim].map(|bound| bound.map(number).unwrap_or_default());
    let (figure, measured) =
        (&target.figure, spread.show(if target.per_capacity { " C" } else { "" }));
    format!("| {title} | `{figure}` | {measured} | {must} | {aim} | {outcome} |\n")
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::targets::row;

    fn light(reports: [Value; 3]) -> String {
        let run = |report| Run {
            row: "light".into(),
            capacity: 1,
            share: None,
            command: String::new(),
            report,
        };
        of(&row::all().iter().collect::<Vec<_>>(), &reports.map(run)).replace(HEAD, "")
    }

    fn report(p50: f64, p99: f64) -> Value {
        json!({ "verdict": "verified", "p50_ms": p50, "p99_ms": p99 })
    }

    #[test]
    fn the_median_is_what_is_judged() {
        assert_eq!(
            light([report(0.9, 4.0), report(3.0, 6.0), report(0.8, 7.0)]),
            "| light, 3 of 3 verified | `p50_ms` | 0.9 (0.8 to 3) | 2 | 1 | aim met |\n\
             |  | `p99_ms` | 6 (4 to 7) | 5 | 2 | **missed** |\n"
        );
    }

    #[test]
    fn a_run_with_no_report_counts_against_its_row() {
        let table = light([report(0.9, 1.0), Value::Null, report(0.8, 1.0)]);
        assert!(table.contains("2 of 3 verified | `p50_ms` | 0.9 (0.8 to ∞)"), "{table}");
        assert!(!table.contains("met"), "{table}");
    }
}
