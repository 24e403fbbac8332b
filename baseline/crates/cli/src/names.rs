//! What creating and dropping a table or a stream have in common.

use std::fmt;

use kore_client::Error;
use kore_model::Name;
use serde::Serialize;

use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::Output;

#[derive(Serialize)]
pub struct Change {
    /// `created` or `dropped`.
    pub outcome: &'static str,
    /// `table` or `stream`.
    pub kind: &'static str,
    pub name: Name,
}

impl Change {
    pub fn report(self, result: Result<(), Error>, output: Output) -> Result<(), Failure> {
        let Self { outcome, kind, .. } = self;
        match result {
            Ok(()) => Ok(output.print(&self)?),
            Err(Error::Unknown(doubt)) => Err(Failure::new(Kind::Unknown, doubt)
                .advise(format!("The {kind} may or may not have been {outcome}, or may be yet."))
                .advise(format!("{CHECK_NODES} Then look with `kore {kind} list`."))),
            Err(other) => Err(other.into()),
        }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} {} {}", self.outcome, self.kind, self.name)
    }
}
