//! Reports the outcome of creating or dropping a table, an index, a stream or a group.

use std::fmt;

use kore_client::Error;
use kore_model::Name;
use serde::Serialize;

use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::Output;

#[derive(Serialize)]
pub struct Change {
    /// `created`, `altered`, `dropped` or `deleted`.
    pub outcome: &'static str,
    /// `table`, `index`, `stream` or `group`.
    pub kind: &'static str,
    pub name: Name,
}

impl Change {
    pub fn report(self, result: Result<(), Error>, output: Output) -> Result<(), Failure> {
        let Self { outcome, kind, .. } = self;
        match result {
            Ok(()) => Ok(output.print(&self)?),
            Err(Error::Unknown(unknown_outcome)) => {
                Err(Failure::new(Kind::Unknown, unknown_outcome)
                    .advise(format!(
                        "The {kind} may or may not have been {outcome}, or may be yet."
                    ))
                    .advise(format!("{CHECK_NODES} Then look with `kore {kind} list`.")))
            }
            Err(other) => Err(other.into()),
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} {} {}", self.outcome, self.kind, self.name)
    }
}
