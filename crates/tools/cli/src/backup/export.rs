//! `kore backup export`: prints a table from a backup, with no cluster.

use std::sync::Once;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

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
        self.print(runtime).map_err(Failure::of_export)
    }

    fn print(self, runtime: &Runtime) -> Result<(), Failure> {
        let repository = &self.location.open(IfMissing::Fail, self.outages.stall_timeout)?;
        let manifest = &runtime.block_on(self.choice.find(repository))?;
        let taken = Time(manifest.taken);
        let Some(&table) = manifest.catalog.tables.get(&self.table) else {
            let why = format!("there was no table named {} at {taken}", self.table);
            return Err(Failure::new(Kind::Failed, why));
        };
        let settlement =
            Settlement::new(manifest, read_all_in_flight(runtime, repository, manifest)?)?;
        let (rows, warning) = (AtomicUsize::new(0), Once::new());
        let print = |row, is_in_doubt| {
            if is_in_doubt {
                warning.call_once(|| {
                    note("warning: cluster time was in doubt, so an import could end TTLs early")
                });
            }
            rows.fetch_add(1, Relaxed);
            Ok::<_, Failure>(Output { json: true }.print(&Line::new(row, true))?)
        };
        let export = |group| {
            runtime.block_on(settlement.export(repository, manifest, (group, table), print))
        };
        read_groups("exporting", &Vec::from_iter(manifest.settings.layout().groups()), export)?;
        note(format!("Exported {}, as of {taken}.", count(rows.into_inner(), "row")));
        Ok(())
    }
}
