//! How the benchmark's clients find a cluster, and log in to it.

use kore_client::{Client, ClientBuilder};

/// Some nodes of a cluster, with the settings of every client that connects to them.
#[derive(Clone, Debug)]
pub struct Seeds {
    pub addresses: Vec<String>,
    pub settings: ClientBuilder,
}

impl Seeds {
    pub async fn connect(&self) -> Result<Client, kore_client::Error> {
        self.settings.clone().connect(&self.addresses).await
    }
}
