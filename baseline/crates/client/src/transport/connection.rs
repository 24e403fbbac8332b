//! One connection to one node, in the model's words. It never retries.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use kore_model::{Invalid, Refusal, Response};
use kore_wire::pb::kore_client::KoreClient;
use kore_wire::{
    Amend, Answer, Call, Description, Fetch, MESSAGE_BYTES_MAX, NodeStatus, Page, Push,
    Subscription, pb,
};
use tonic::Status;
use tonic::transport::{Channel, Endpoint};

use crate::Error;

/// Long enough for one lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Debug)]
pub struct Connection {
    address: Arc<str>,
    grpc: KoreClient<Channel>,
}

impl Connection {
    pub async fn open(address: &str) -> Result<Self, Error> {
        let connect = async {
            let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
            endpoint.tcp_nodelay(true).connect_timeout(CONNECT_TIMEOUT).connect().await
        };
        let channel = connect.await.map_err(|error| unreachable(address, &error))?;
        let grpc = KoreClient::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        Ok(Self { address: address.into(), grpc })
    }

    /// Calls that are already waiting leave in one write. None waits for company.
    pub async fn pipeline(
        mut self,
        calls: impl Stream<Item = Call> + Send + 'static,
    ) -> Result<impl Stream<Item = Result<Answer, Error>>, Error> {
        let answers = self.grpc.pipeline(calls.map(pb::Call::from)).await;
        let answers = self.received(answers)?;
        Ok(answers.map(move |answer| self.translate(answer)))
    }

    pub async fn tail(
        mut self,
        subscription: Subscription,
    ) -> Result<impl Stream<Item = Result<Push, Error>>, Error> {
        let pushes = self.grpc.tail(pb::TailRequest::from(subscription)).await;
        let pushes = self.received(pushes)?;
        Ok(pushes.map(move |push| self.translate(push)))
    }

    pub async fn fetch(mut self, fetch: Fetch) -> Result<Result<Page, Refusal>, Error> {
        let response = self.grpc.fetch(pb::FetchRequest::from(fetch)).await;
        self.translate(Ok(self.received(response)?))
    }

    pub async fn amend(mut self, amend: Amend) -> Result<Response, Error> {
        let answer = self.grpc.amend(pb::AmendRequest::from(amend)).await;
        self.translate(Ok(self.received(answer)?)).map(|answer: Answer| answer.response)
    }

    pub async fn describe(mut self, known_version: u64) -> Result<Description, Error> {
        let description = self.grpc.describe(pb::DescribeRequest { known_version }).await;
        self.translate(Ok(self.received(description)?))
    }

    pub async fn node_status(mut self) -> Result<NodeStatus, Error> {
        let status = self.grpc.node_status(pb::Unit {}).await;
        self.received(status).map(Into::into)
    }

    pub async fn trust_disk(mut self) -> Result<(), Error> {
        let done = self.grpc.trust_disk(pb::Unit {}).await;
        self.received(done).map(|pb::Unit {}| ())
    }

    /// Connects, asks one question and disconnects.
    pub async fn ask<T, F: Future<Output = Result<T, Error>>>(
        address: &str,
        timeout: Duration,
        question: impl FnOnce(Self) -> F,
    ) -> Result<T, Error> {
        let answer = async { question(Self::open(address).await?).await };
        tokio::time::timeout(timeout, answer).await.map_err(|_| Error::Unreachable {
            address: address.into(),
            why: format!("it said nothing for {timeout:?}"),
        })?
    }

    fn received<M>(&self, response: Result<tonic::Response<M>, Status>) -> Result<M, Error> {
        response.map(tonic::Response::into_inner).map_err(|e| unreachable(&self.address, &e))
    }

    /// A message that makes no sense counts as no answer, never as a refusal.
    fn translate<M, T>(&self, message: Result<M, Status>) -> Result<T, Error>
    where
        T: TryFrom<M, Error = Invalid>,
    {
        let message = message.map_err(|status| unreachable(&self.address, &status))?;
        message.try_into().map_err(|invalid| unreachable(&self.address, &invalid))
    }
}

/// Names the root cause, as the layers above it say little.
fn unreachable(address: &str, error: &(dyn std::error::Error + 'static)) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    Error::Unreachable { address: address.into(), why: cause.to_string() }
}
