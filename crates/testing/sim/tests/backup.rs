//! Backups under faults, each restored and checked against the history.

use rayon::prelude::*;

#[test]
fn a_fixed_set_of_runs_with_backups_passes() {
    let run = |seed| {
        let replay =
            |violation| format!("cargo xtask sim --backups --seed {seed} --trace\n{violation}");
        kore_sim::run_with_backups(seed, None).map_err(replay)
    };
    let reports: Result<Vec<_>, _> = (0..40).into_par_iter().map(run).collect();
    let reports = reports.unwrap_or_else(|failure| panic!("{failure}"));
    assert!(reports.iter().map(|report| report.backups).sum::<u64>() > 100);
    assert_eq!(run(0).unwrap(), reports[0]);
}
