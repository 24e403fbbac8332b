//! Requests that may have to wait for a name or be forwarded, each on a task of its own.

use kore_model::{Batch, MintedId, Refusal, Request, RequestId, Response};
use kore_node::Job;
use kore_wire::{Amend, Answer, Call, Options};

use super::{Api, NEW_NAME_PATIENCE, Room};
use crate::clock;

impl Api {
    pub(super) async fn call(&self, call: Call, room: Room) -> Answer {
        let Call { number, options, mut request } = call;
        let mut minted = None;
        let response = self.respond(&mut request, options, &mut minted, &room).await;
        Answer { number, minted, response: response.unwrap_or_else(Response::Refused) }
    }

    async fn respond(
        &self,
        request: &mut Request,
        Options { timeout, direct }: Options,
        minted: &mut Option<RequestId>,
        room: &Room,
    ) -> Result<Response, Refusal> {
        let deadline = clock::instant() + timeout;
        let patience = || (deadline - clock::instant()) / 2;
        if let Request::Batch(batch @ Batch { id: None, .. }) = request
            && !direct
            && !batch.is_read_only()
        {
            let home = self.look_up(patience(), |map| map.catalog.home(batch)).await?;
            *minted = Some(RequestId::Minted(MintedId::new(clock::wall(), home, rand::random())));
            batch.id.clone_from(minted);
        }
        let job = self.look_up(patience(), |map| Job::new(map, request)).await?;
        Ok(match self.node.run(job, room.charge, deadline).await {
            Response::Refused(Refusal::NotLeader { .. }) if !direct => {
                self.forwarder().call(request.clone(), deadline - clock::instant()).await
            }
            response => response,
        })
    }

    pub(super) async fn amend(&self, amend: Amend, room: Room) -> Response {
        let Amend { mut proposal, options: Options { timeout, direct } } = amend;
        let deadline = clock::instant() + timeout;
        if proposal.token == 0 {
            proposal.token = rand::random_range(1..=u64::MAX);
        }
        let job = Job::amend(proposal.clone());
        let response = match self.node.run(job, room.charge, deadline).await {
            Response::Refused(Refusal::NotLeader { .. }) if !direct => {
                self.forwarder().amend(proposal, deadline - clock::instant()).await
            }
            response => response,
        };
        // So that the caller's next request to this node meets the change.
        if let Response::Changed { map_version } = response {
            let arrival = self.node.view.map_after(map_version.saturating_sub(1));
            _ = tokio::time::timeout(NEW_NAME_PATIENCE.min(deadline - clock::instant()), arrival)
                .await;
        }
        response
    }
}
