//! The few metrics that show a lost quorum.
//!
//! A node that is out of touch with the control group serves no user, since it may have missed a revocation. Its
//! monitor still gets these. They tell a revoked token no more than the refusal of its other calls does.

use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};

use super::probes::{self, RaftGroupCounts};
use crate::api::Api;
use crate::metrics::exposition::{self, Exposition};

pub fn scrape(api: &Arc<Api>) -> Response {
    let mut out = Exposition::default();
    write(&mut out, Some(api));
    ([(CONTENT_TYPE, exposition::CONTENT_TYPE)], out.finish()).into_response()
}

pub fn write(out: &mut Exposition, api: Option<&Arc<Api>>) {
    out.gauge("kore_ready", "Whether /readyz succeeds.")
        .value(u8::from(probes::readiness(api).is_ok()));
    let Some(held) = api.map(|it| RaftGroupCounts::of(&it.node)) else { return };
    out.gauge("kore_raft_groups", "This node's replicas, by who it believes to lead them.")
        .labelled(&[("state", "leader")], held.led)
        .labelled(&[("state", "follower")], held.followed)
        .labelled(&[("state", "leaderless")], held.leaderless);
}
