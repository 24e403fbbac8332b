//! The command lines of the programs that each play one mode of one client.

use anyhow::Result;

use crate::{Child, Drivers};

/// Each program says at its top what it does.
#[derive(Clone, Copy, Debug)]
pub enum Quirk {
    /// A function of `python/quirks.py`.
    Python(&'static str),
    /// `go/epochs.go`.
    FranzGoEpochs,
    /// `old-go/main.go`.
    OldFranzGo,
    /// `java/Closer.java`.
    JavaCloser,
}

impl Drivers {
    /// `name` is that of the topic, and of the group and the transactional ID if there are any.
    pub fn start_quirk(&self, quirk: Quirk, name: &str) -> Result<Child> {
        let (mut command, first) = match quirk {
            Quirk::Python(mode) => {
                (self.command("python3"), vec![self.home.join("python/quirks.py"), mode.into()])
            }
            Quirk::FranzGoEpochs => (self.franz_go(), vec!["epochs".into()]),
            Quirk::OldFranzGo => (self.command(self.home.join("old-franz-go")), Vec::new()),
            Quirk::JavaCloser => (self.java("Closer"), Vec::new()),
        };
        command.args(first).args([&self.brokers, name]);
        Child::spawn(command, &self.logs.join(format!("{name}.log")))
    }
}
