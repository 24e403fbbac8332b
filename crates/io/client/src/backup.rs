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
    pub fn backup_connection(
        &self,
        map: &ClusterMap,
        node: NodeId,
    ) -> impl Future<Output = Result<BackupConnection, Error>> + use<> {
        let target = self.driver.member_by_any_way(map, node);
        async move { GrpcClient::open(&target).await.map(BackupConnection) }
    }
}

impl BackupConnection {
    /// Sends a request in the encoding of `kore_backup::protocol`, and returns the response.
    pub async fn call(&self, request: Bytes) -> Result<Bytes, Error> {
        self.0.expect_response();
        self.0.clone().backup(request).await
    }

    /// Whether it has owed a response for seconds, so that new requests had better take another.
    pub fn is_silent(&self) -> bool {
        self.0.is_silent()
    }
}
