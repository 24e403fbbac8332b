//! The command lines of the clients that use Kafka's transactions.

use std::path::Path;

use anyhow::{Result, bail};

use crate::{Child, Client, Drivers};

impl Drivers {
    /// A producer whose transactional ID is the topic's name. The lines `commit` and `abort` end its
    /// transaction. Any other begins one, and is sent to three partitions. It says `done` after
    /// each, and ends on any error.
    pub fn start_transfers(&self, client: Client, topic: &str) -> Result<Child> {
        let (mut command, first) = match client {
            Client::Java => (self.java("Transfers"), None),
            Client::Python => {
                (self.command("python3"), Some(self.home.join("python/transfers.py")))
            }
            Client::FranzGo => (self.franz_go(), Some("transfers".into())),
            _ => bail!("{client} has no such driver"),
        };
        command.args(first).args([&self.brokers, topic]);
        Child::spawn(command, &self.logs.join(format!("{topic}.log")))
    }

    /// A member of the group `output`, which copies `topic` to `output` in franz-go's transactions.
    /// It says `true` for each that commits, and `false` for each that is aborted.
    pub fn start_relay(&self, topic: &str, output: &str, transactional_id: &str) -> Result<Child> {
        let mut command = self.franz_go();
        command.args(["relay", &self.brokers, topic, output, transactional_id]);
        Child::spawn(command, &self.logs.join(format!("{transactional_id}.log")))
    }

    /// The exactly-once Kafka Streams application in `java/Totals.java`, with its store in `state`.
    pub fn start_totals(&self, state: &Path) -> Result<Child> {
        self.start_application("Totals", state)
    }
}
