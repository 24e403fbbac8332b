//! Translates each RPC to the model, and its result back.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use kore_model::{Refusal, Response};
use kore_node::{Input, WorkerId};
use kore_wire::pb::kore_server::Kore;
use kore_wire::{Amend, Answer, Call, Fetch, Page, Push, Subscription, pb};
use prost::Message;
use tonic::{Request, Status, Streaming};
use tracing::warn;

use super::pipeline::Pipeline;
use super::{Api, Room, admin};
use crate::threads::Charge;

type Reply<T> = Result<tonic::Response<T>, Status>;

pub struct Service(pub(super) Arc<Api>);

impl Service {
    fn admit<M: Message, T>(&self, message: M) -> Result<(T, Room), Refusal>
    where
        T: TryFrom<M, Error: Into<Refusal>>,
    {
        let room = self.0.make_room(Charge::of(message.encoded_len()))?;
        Ok((T::try_from(message).map_err(Into::into)?, room))
    }

    async fn call(&self, request: Request<impl Into<pb::Call>>) -> Reply<pb::Answer> {
        match self.admit::<pb::Call, Call>(request.into_inner().into()) {
            Ok((call, room)) => reply(self.0.call(call, room).await),
            Err(refusal) => answer(Response::Refused(refusal)),
        }
    }
}

#[tonic::async_trait]
impl Kore for Service {
    type PipelineStream = Pipeline;
    type TailStream = BoxStream<'static, Result<pb::Push, Status>>;

    async fn batch(&self, request: Request<pb::BatchRequest>) -> Reply<pb::Answer> {
        self.call(request).await
    }

    async fn get(&self, request: Request<pb::GetRequest>) -> Reply<pb::Answer> {
        self.call(request).await
    }

    async fn end_offset(&self, request: Request<pb::EndOffsetRequest>) -> Reply<pb::Answer> {
        self.call(request).await
    }

    async fn pipeline(&self, calls: Request<Streaming<pb::Call>>) -> Reply<Pipeline> {
        reply(Pipeline::new(self.0.clone(), calls.into_inner()))
    }

    async fn fetch(&self, request: Request<pb::FetchRequest>) -> Reply<pb::FetchResponse> {
        let decoded = request.get_ref().decoded;
        let page = match self.admit::<_, Fetch>(request.into_inner()) {
            Ok((fetch, _room)) => self.0.fetch(fetch).await,
            Err(refusal) => Err(refusal),
        };
        match page {
            Ok(page) => reply(Ok(render(page, decoded)?)),
            Err(refusal) => reply(Err(refusal)),
        }
    }

    async fn tail(&self, request: Request<pb::TailRequest>) -> Reply<Self::TailStream> {
        let subscription = Subscription::try_from(request.into_inner())
            .map_err(|invalid| Status::invalid_argument(invalid.to_string()))?;
        let decoded = subscription.decoded;
        let pushes = self.0.tail(subscription).await.map(move |Push { pages, stops }| {
            let pages = pages.into_iter().map(|page| render(page, decoded));
            let stops = stops.into_iter().map(Into::into).collect();
            Ok(pb::Push { pages: pages.collect::<Result<_, _>>()?, stops })
        });
        reply(pushes.boxed())
    }

    async fn amend(&self, request: Request<pb::AmendRequest>) -> Reply<pb::Answer> {
        answer(match self.admit::<_, Amend>(request.into_inner()) {
            Ok((amend, room)) => self.0.amend(amend, room).await,
            Err(refusal) => Response::Refused(refusal),
        })
    }

    async fn describe(&self, request: Request<pb::DescribeRequest>) -> Reply<pb::Description> {
        reply(admin::describe(&self.0.node, request.get_ref().known_version))
    }

    async fn node_status(&self, _: Request<pb::Unit>) -> Reply<pb::NodeStatus> {
        reply(admin::status(&self.0.node).await)
    }

    async fn trust_disk(&self, _: Request<pb::Unit>) -> Reply<pb::Unit> {
        warn!("an operator vouches that this disk has forgotten nothing");
        self.0.node.inbox(WorkerId::STEWARD).post([Input::TrustDisk]);
        reply(pb::Unit {})
    }
}

fn reply<T>(value: impl Into<T>) -> Reply<T> {
    Ok(tonic::Response::new(value.into()))
}

fn answer(response: Response) -> Reply<pb::Answer> {
    reply(Answer { number: 0, minted: None, response })
}

fn render(page: Page, decoded: bool) -> Result<pb::Page, Status> {
    if !decoded {
        return Ok(page.into());
    }
    page.decoded().map_err(|error| Status::data_loss(error.to_string()))
}
