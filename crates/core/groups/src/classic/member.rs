//! One Kafka member.

use std::time::Duration;

use bytes::Bytes;
use kore_model::group::{GroupError, JoinGroup, ClientInfo, GroupProtocol, GroupResult};
use kore_model::Name;
use serde::{Deserialize, Serialize};

use crate::streams::StreamPartitionId;
use crate::context::GroupContext;
use crate::{GroupCaller, limits};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Member {
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    pub protocols: Vec<GroupProtocol>,
    pub assignment: Bytes,
    pub stream_partitions: Vec<StreamPartitionId>,
    /// It does not grow while the member waits for us.
    #[serde(skip)]
    pub silence: Duration,
    /// Its join while the group is joining, and its sync while the group is assigning.
    #[serde(skip)]
    pub parked: Option<GroupCaller>,
}

impl Member {
    /// Returns whether its protocols changed.
    pub fn update(&mut self, join: &JoinGroup) -> bool {
        self.client = limits::truncate_client_info(&join.client);
        self.session_timeout = join.session_timeout;
        self.rebalance_timeout = join.rebalance_timeout;
        self.silence = Duration::ZERO;
        std::mem::replace(&mut self.protocols, join.protocols.clone()) != self.protocols
    }

    pub fn metadata(&self, protocol: &Name) -> Option<&Bytes> {
        self.protocols.iter().find(|it| it.name == *protocol).map(|it| &it.metadata)
    }

    /// An earlier call that still waits is one that the member has given up on.
    pub fn park(&mut self, caller: GroupCaller, cx: &mut GroupContext) {
        cx.reply(self.parked.replace(caller), Err(GroupError::Rebalancing));
    }

    pub fn answer(&mut self, reply: GroupResult, cx: &mut GroupContext) {
        cx.reply(self.parked.take(), reply);
    }
}
