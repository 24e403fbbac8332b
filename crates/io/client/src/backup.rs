//! The connections through which `kore backup create` talks to each node.

use bytes::Bytes;
use kore_control::ClusterMap;
use kore_model::NodeId;

use crate::transport::GrpcClient;
use crate::{Client, Error};

/// A connection to one node, for the `Backup` RPC. It has no timeout, and never retries.
#[derive(Clone, Debug)]
pub struct BackupConnection(GrpcClient);

impl Client {
    /// Connects to a member of `map`. Any other node at its address closes the connection.
    pub async fn backup_connection(
        &self,
        map: &ClusterMap,
        node: NodeId,
    ) -> Result<BackupConnection, Error> {
        GrpcClient::open(&self.driver.member(map, node)).await.map(BackupConnection)
    }
}

impl BackupConnection {
    /// Sends a request in the encoding of `kore_backup::protocol`, and returns the response.
    pub async fn call(&self, request: Bytes) -> Result<Bytes, Error> {
        self.0.clone().backup(request).await
    }
}
