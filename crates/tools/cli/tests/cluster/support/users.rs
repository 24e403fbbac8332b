//! A secured cluster, and its users.

use std::path::PathBuf;

use kore_client::{Client, ClientBuilder, Connector, Grant, Grpc, Quotas, Token, UserChange};
use kore_local::Options;
use kore_tls::MaybeTlsStream;
use serde_json::Value;
use tokio::net::TcpStream;
use tonic::transport::Endpoint;

use super::{Kore, TEST_TIMEOUT};

/// With spaces between.
pub fn grants(text: &str) -> Vec<Grant> {
    text.split_whitespace().flat_map(|grant| Grant::parse(grant).unwrap()).collect()
}

impl Kore {
    /// Its own client is root.
    pub async fn secured(nodes: usize) -> Self {
        Self::start_with(Options { secure: true, ..Self::options(nodes) }).await
    }

    pub async fn create_user(&self, name: &str, rights: &str) -> Token {
        self.client.create_user(name, grants(rights), Quotas::default()).await.unwrap().0
    }

    /// Returns once every node that runs enforces it.
    pub async fn alter_user(&self, name: &str, change: UserChange) {
        self.client.alter_user(name, change).await.unwrap();
        // The client waits a few seconds for that, and a busy machine may take longer.
        let version = self.client.describe().await.unwrap().version;
        for node in (0..self.nodes.nodes()).filter(|&node| self.nodes.pid(node).is_some()) {
            let mut grpc = self.grpc(node, &self.client.to_builder());
            let ask = kore_wire::pb::DescribeRequest { known_version: version - 1 };
            super::until("the node has the change", async || {
                grpc.describe(ask)
                    .await
                    .is_ok_and(|it| it.get_ref().decoded_map().unwrap().is_some())
            })
            .await;
        }
    }

    pub async fn revoke(&self, token: &Token) {
        self.alter_user(token.user().unwrap(), UserChange::RevokeToken(token.hash().id())).await;
    }

    /// With TLS, and no token.
    pub fn anonymous(&self) -> ClientBuilder {
        Client::builder().timeout(TEST_TIMEOUT).tls(self.connector())
    }

    pub fn settings(&self, token: &Token) -> ClientBuilder {
        self.anonymous().token(token.clone())
    }

    pub async fn log_in(&self, token: &Token) -> Client {
        self.settings(token).connect(self.nodes.addresses()).await.unwrap()
    }

    pub fn grpc(&self, node: usize, settings: &ClientBuilder) -> Grpc {
        let address = format!("http://{}", self.nodes.address(node));
        settings.grpc(&Endpoint::from_shared(address).unwrap())
    }

    pub fn connector(&self) -> Connector {
        Connector::trusting(self.nodes.ca_file()).unwrap()
    }

    /// A connection on which nothing has been said but the TLS handshake.
    pub async fn tls(&self, address: &str) -> MaybeTlsStream {
        let socket = TcpStream::connect(address).await.unwrap();
        self.connector().handshake(socket, address).await.unwrap()
    }

    /// The entries of all the nodes in `admin.log` or `refusals.log`.
    pub fn audit(&self, file: &str) -> Vec<Value> {
        let path = |node| -> PathBuf { self.nodes.data_dir(node).join("audit").join(file) };
        let logs = (0..self.nodes.nodes()).filter_map(|it| std::fs::read_to_string(path(it)).ok());
        let logs: String = logs.collect();
        logs.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }
}
