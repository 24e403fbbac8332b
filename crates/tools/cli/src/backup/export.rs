//! `kore backup export`: prints a table from a backup, with no cluster.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use kore_backup::Settlement;
use kore_model::Name;
use kore_objects::IfMissing;
use tokio::runtime::Runtime;

use super::{Choice, Location, Outages, read_all_in_flight, read_groups};
use crate::failure::{Failure, Kind};
use crate::output::{Output, Time, count, note};
use crate::scan::Line;

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    location: Location,
    table: Name,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    outages: Outages,
}

impl Export {
    pub fn run(self, runtime: &Runtime) -> Result<(), Failure> {
        // Nothing ends a cut's doubt, so its rows are printed all the same.
        if self.print(runtime).map_err(Failure::of_export)? {
            let why =
                "cluster time was in doubt, so an import could end the rows that have a TTL early";
            let advice = "Every row was printed. For sound expiry times, export another cut.";
            return Err(Failure::new(Kind::Failed, why).advise(advice).after_result());
        }
        Ok(())
    }

    /// Returns whether any row's expiry time is in doubt.
    fn print(self, runtime: &Runtime) -> Result<bool, Failure> {
        let repository = &self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let manifest = &runtime.block_on(self.choice.find(repository))?;
        let taken = Time(manifest.taken);
        let Some(&table) = manifest.catalog.tables.get(&self.table) else {
            let why = format!("there was no table named {} at {taken}", self.table);
            return Err(Failure::new(Kind::Failed, why));
        };
        let settlement =
            Settlement::new(manifest, read_all_in_flight(runtime, repository, manifest)?)?;
        let (rows, has_doubt) = (AtomicUsize::new(0), AtomicBool::new(false));
        let print = |row, is_in_doubt| {
            if is_in_doubt {
                has_doubt.store(true, Relaxed);
            }
            rows.fetch_add(1, Relaxed);
            Ok::<_, Failure>(Output { json: true }.print(&Line::new(row, true))?)
        };
        let export = |group| {
            runtime.block_on(settlement.export(repository, manifest, (group, table), print))
        };
        read_groups("exporting", &Vec::from_iter(manifest.settings.layout().groups()), export)?;
        note(format!("Exported {}, as of {taken}.", count(rows.into_inner(), "row")));
        Ok(has_doubt.into_inner())
    }
}
