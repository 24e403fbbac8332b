//! The systems side by side, in Markdown: the median and range of each one's sittings.

use super::result::{Sitting, Sittings};
use crate::figures::Spread;

const HEAD: &str = "\
    | system | sittings | capacity | with a hot balance | most, at any latency | p50, lightly loaded \
    | leader killed: writes pause | writer or coordinator killed: consumers wait |\n\
    |---|--:|--:|--:|--:|--:|--:|--:|\n";

pub fn of(sittings: &Sittings) -> String {
    let rows: String = sittings.0.values().map(|it| row(it)).collect();
    let all = || sittings.all();
    let cores = cell(all(), " cores", |it| Some(it.cores));
    let fsync = cell(all(), " ms", |it| it.fsync_ms);
    let trial = cell(all(), " s", |it| Some(it.trial_s));
    let troubles: String = all()
        .flat_map(|it| it.troubles.iter().map(|what| format!("- {}, {what}\n", it.system.title())))
        .collect();
    let verdict = if troubles.is_empty() {
        "Every trial was verified.\n"
    } else {
        "Trials that were not verified:\n\n"
    };
    format!("{HEAD}{rows}\n{cores}, fsync {fsync}, trials of {trial}. {verdict}{troubles}")
}

fn row(sittings: &[Sitting]) -> String {
    let Sitting { system, version, .. } = &sittings[0];
    let cells = [
        format!("{} ({version})", system.title()),
        sittings.len().to_string(),
        cell(sittings, "/s", |it| Some(it.capacity)),
        cell(sittings, "/s", |it| it.hot_capacity),
        cell(sittings, "/s", |it| Some(it.peak)),
        cell(sittings, " ms", |it| Some(it.curve.first()?.p50_ms)),
        cell(sittings, " ms", |it| it.write_pause_ms),
        cell(sittings, " ms", |it| it.consumer_pause_ms),
    ];
    format!("| {} |\n", cells.join(" | "))
}

fn cell<'a>(
    sittings: impl IntoIterator<Item = &'a Sitting>,
    unit: &str,
    figure: fn(&Sitting) -> Option<f64>,
) -> String {
    Spread::of(sittings.into_iter().filter_map(figure)).map_or("-".into(), |it| it.show(unit))
}
