//! One client's connection. Its requests are answered in their order.
//!
//! Produce requests run side by side, as some clients send one for each partition. Any other waits
//! for those before it, and runs alone.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{ProduceRequest, SaslAuthenticateResponse, SaslHandshakeResponse};
use kore_budget::{MemoryClaim, Evictor};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::{JoinError, JoinHandle};
use tracing::{debug, warn};

use crate::error::Hangup;
use crate::fetch::Session;
use crate::frame::Frames;
use crate::produce::Relays;
use crate::request::{self, Body, Head, Request};
use crate::response::Response;
use crate::{Broker, BrokerBackend};

/// Beyond this, the connection is not read.
const PRODUCING_MAX: usize = 256;
/// A connection may have this many small requests under way that do not count against the budget.
const UNCOUNTED_MAX: usize = 8;
const SMALL_BYTES: usize = 16 << 10;

/// `None` if the producer wants no answer. A response counts as its request did until it is sent.
type Produced = Result<Option<(Response, MemoryClaim)>, Hangup>;

struct Connection<H: BrokerBackend, W> {
    broker: Arc<Broker<H>>,
    caller: IpAddr,
    outgoing: W,
    /// For the response that is being sent.
    unsent: MemoryClaim,
    /// Each is a task, so that it lets go of what others need though its client stops reading.
    producing: FuturesOrdered<JoinHandle<Produced>>,
    relays: Relays,
    session: Session<H>,
}

impl<H: BrokerBackend> Broker<H> {
    /// Returns when the connection has ended.
    pub async fn serve(
        self: Arc<Self>,
        incoming: impl AsyncRead + Unpin,
        outgoing: impl AsyncWrite + Unpin,
        caller: SocketAddr,
    ) {
        let Some(_slot) = self.memory.connection_slot() else {
            return debug!(%caller, "turned away a Kafka connection, as there are too many");
        };
        let evictor = Evictor::default();
        let frames = Frames::new(incoming, self.memory.requests.claim(&evictor));
        let unsent = self.memory.responses.claim(&evictor);
        let (producing, relays, session) = Default::default();
        let connection = Connection {
            broker: self,
            caller: caller.ip(),
            outgoing,
            unsent,
            producing,
            relays,
            session,
        };
        let served = tokio::select! {
            biased;
            why = evictor.evicted() => Err(why.into()),
            served = connection.run(frames) => served,
        };
        match served {
            Ok(()) => {}
            Err(Hangup::Io(error)) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                debug!(%caller, %error, "lost a Kafka connection");
            }
            Err(why) => warn!(%caller, %why, "closed a Kafka connection"),
        }
    }
}

impl<H: BrokerBackend, W: AsyncWrite + Unpin> Connection<H, W> {
    async fn run(mut self, mut frames: Frames<impl AsyncRead + Unpin>) -> Result<(), Hangup> {
        loop {
            let has_room = self.producing.len() < PRODUCING_MAX;
            tokio::select! {
                Some(produced) = self.producing.next() => self.acknowledge(produced).await?,
                frame = frames.next(), if has_room => {
                    let Some((frame, mut claim)) = frame? else { return self.drain().await };
                    let frame_bytes = frame.len();
                    let request = Request::decode(frame)?;
                    let bytes = request.bytes.max(claim.bytes());
                    if bytes > SMALL_BYTES || self.producing.len() >= UNCOUNTED_MAX {
                        claim.set(bytes)?;
                    }
                    // Only now, or the wait would count as the sender's stall.
                    self.broker.host.throttle(frame_bytes).await;
                    self.handle(request, claim).await?;
                }
            }
        }
    }

    async fn handle(&mut self, request: Request, claim: MemoryClaim) -> Result<(), Hangup> {
        let Request { head, body, .. } = request;
        if !matches!(body, Body::Produce(_)) {
            self.drain().await?;
        }
        let (broker, head) = (&self.broker, &head);
        let response = match body {
            Body::Produce(it) => return self.produce(head.clone(), it, claim).await,
            Body::ApiVersions => api_versions(head),
            Body::InitProducerId(it) => {
                Response::new(head, &broker.issuer.issue(broker.host.id(), broker.host.now(), it))
            }
            Body::Fetch(it) => self.session.fetch(broker, head, it, claim).await,
            Body::ListOffsets(it) => Response::new(head, &broker.list_offsets(it).await),
            Body::Metadata(it) => Response::new(head, &broker.metadata(head, it).await),
            Body::CreateTopics(it) => Response::new(head, &broker.create_topics(it).await),
            Body::DeleteTopics(it) => Response::new(head, &broker.delete_topics(it).await),
            Body::DescribeConfigs(it) => Response::new(head, &broker.describe_configs(it).await),
            Body::FindCoordinator(it) => {
                Response::new(head, &broker.find_coordinator(head, it).await)
            }
            Body::JoinGroup(it) => {
                Response::new(head, &broker.join_group(head, self.caller, it).await)
            }
            Body::SyncGroup(it) => Response::new(head, &broker.sync_group(it).await),
            Body::Heartbeat(it) => Response::new(head, &broker.heartbeat(it).await),
            Body::LeaveGroup(it) => Response::new(head, &broker.leave_group(head, it).await),
            Body::OffsetCommit(it) => Response::new(head, &broker.offset_commit(it).await),
            Body::OffsetFetch(it) => Response::new(head, &broker.offset_fetch(head, it).await),
            Body::OffsetDelete(it) => Response::new(head, &broker.offset_delete(it).await),
            Body::ListGroups(it) => Response::new(head, &broker.list_groups(it).await),
            Body::DescribeGroups(it) => {
                Response::new(head, &broker.describe_groups(head, it).await)
            }
            Body::DeleteGroups(it) => Response::new(head, &broker.delete_groups(it).await),
            // The connection has logged in already, or needs no login.
            Body::SaslHandshake(_) => {
                let code = Code::IllegalSaslState.code();
                Response::new(head, &SaslHandshakeResponse::default().with_error_code(code))
            }
            Body::SaslAuthenticate(_) => {
                let code = Code::IllegalSaslState.code();
                Response::new(head, &SaslAuthenticateResponse::default().with_error_code(code))
            }
        };
        response?.send(&mut self.outgoing, &mut self.unsent).await
    }

    async fn produce(
        &mut self,
        head: Head,
        it: ProduceRequest,
        claim: MemoryClaim,
    ) -> Result<(), Hangup> {
        let wants_answer = it.acks != 0;
        let map = self.broker.map_with(it.topic_data.iter().map(|topic| &topic.name)).await;
        let answer = self.broker.produce(&map, it, &mut self.relays);
        self.producing.push_back(tokio::spawn(async move {
            let answer = answer.await;
            let mut results = answer.responses.iter().flat_map(|topic| &topic.partition_responses);
            if wants_answer {
                Ok(Some((Response::new(&head, &answer)?, claim)))
            } else if results.all(|result| result.error_code == 0) {
                Ok(None)
            } else {
                // There is no other way to make it look up its leaders again.
                Err(Hangup::Unheard)
            }
        }));
        Ok(())
    }

    async fn acknowledge(&mut self, produced: Result<Produced, JoinError>) -> Result<(), Hangup> {
        let Some((response, _claim)) = produced.expect("a panic ends the process")? else {
            return Ok(());
        };
        response.send(&mut self.outgoing, &mut self.unsent).await
    }

    async fn drain(&mut self) -> Result<(), Hangup> {
        while let Some(produced) = self.producing.next().await {
            self.acknowledge(produced).await?;
        }
        Ok(())
    }
}

/// A version that is too new is answered in the oldest, which every client can read.
pub fn api_versions(head: &Head) -> Result<Response, Hangup> {
    let answer = request::api_versions();
    if request::is_served(head.key, head.version) {
        return Response::new(head, &answer);
    }
    let answer = answer.with_error_code(Code::UnsupportedVersion.code());
    Response::new(&Head { version: 0, ..head.clone() }, &answer)
}
