//! Calls that `proto/` allows and the library would never make. They go to every node at once,
//! whoever leads, and so reach leaders that have been deposed.

use std::time::Duration;

use futures::future::join_all;
use itertools::{Itertools, iproduct};
use kore_model::{Batch, Key, Request, Response};
use kore_wire::{CallOptions, pb};

use super::actor::Actor;
use crate::clients::Route;
use crate::transcribe;

const TIMEOUT: Duration = Duration::from_secs(3);

impl Actor {
    /// Sends copies of one batch that name each of its keys' partitions as the coordinator, so that
    /// several coordinate it at once.
    pub async fn commit_by_every_coordinator(&self, batch: Batch) {
        let clients = &self.clients;
        let keys = batch.writes.iter().map(|write| &write.key);
        let coordinators = keys.map(|key| clients.map.catalog.partition_of_row(key)).unique();
        let copies = iproduct!(coordinators, 0..clients.nodes.len()).map(|(coordinator, node)| {
            let route = Route::Node { node, direct: true, coordinator: Some(coordinator) };
            clients.call(route, Request::Batch(batch.clone()), TIMEOUT)
        });
        join_all(copies).await;
    }

    /// Asks every node for the row and for its term, and records each row that a quorum confirms.
    pub async fn get_from_every_node(&self, key: &Key) {
        let (clients, request) = (&self.clients, Request::Get(key.clone()));
        let options = CallOptions {
            timeout: TIMEOUT,
            direct: true,
            coordinator: None,
            unconfirmed: true,
            ticket: None,
        };
        let partition = clients.map.catalog.partition_of_row(key);
        let calls = [
            pb::call::Request::Get(key.clone().into()),
            pb::call::Request::TermOfPartition(partition.0),
        ];
        let sent = clients.recorder.now();
        let asked = clients.nodes.iter().map(|node| node.pipeline(&calls, options));
        let responses = join_all(asked).await.concat();
        let reports = Vec::from_iter(responses.iter().filter_map(|it| match it {
            Response::Term(report) => Some((**report).clone()),
            _ => None,
        }));
        for response in responses {
            let row = match response {
                Response::Row(row) => row,
                Response::Unconfirmed(read) if read.is_confirmed_by(&reports) => read.row,
                _ => continue,
            };
            let transcript = transcribe::request(&request, &clients.map.catalog);
            clients.record("every-node", sent, transcript, transcribe::answer(&Response::Row(row)));
        }
    }
}
