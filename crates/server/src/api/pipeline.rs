//! The hot path, whether framed or on gRPC: calls come in, and answers go out in any order.
//!
//! Each call gets exactly one answer. A `direct` one costs no task, timer or channel of its own.

use std::sync::Arc;

use kore_model::{Instant, Refusal, Response};
use kore_node::Job;
use kore_wire::{Call, Inquiry};

use super::names::may_be_new_name;
use super::replies::{Due, Outlet, ReplyTo};
use super::{Api, Room};
use crate::metrics::{self, hot_keys};
use crate::threads::{BUSY, Charge, Offer};

/// More are refused. Not reading them would let one stuck partition hold up calls to the rest.
const UNANSWERED_MAX: usize = 1 << 16;

enum Route {
    Worker { job: Job, deadline: Instant },
    Task(Call, Room),
}

impl Api {
    /// Sees to it that the call is answered, or returns the job to offer to its worker.
    pub(super) fn begin(
        self: &Arc<Self>,
        inquiry: Inquiry,
        charge: Charge,
        unanswered: usize,
        now: Instant,
        outlet: Outlet,
    ) -> Option<Offer> {
        let (number, route) = match inquiry {
            Inquiry::Call(call) if unanswered >= UNANSWERED_MAX => (call.number, Err(BUSY)),
            Inquiry::Call(call) => (call.number, self.route(call, charge, now)),
            Inquiry::Invalid { number, why } => (number, Err(why.into())),
            Inquiry::Describe { number, known_version } => {
                outlet.deliver(Due::Description { number, known_version });
                return None;
            }
        };
        match route {
            Ok(Route::Worker { job, deadline }) => {
                let reply_to = ReplyTo::Pipeline { outlet, number };
                return Some(Offer { job, charge, deadline, reply_to });
            }
            Ok(Route::Task(call, room)) => {
                let api = self.clone();
                let answer = async move { outlet.deliver(Due::Answer(api.call(call, room).await)) };
                self.runtime.spawn(answer);
            }
            Err(refusal) => {
                metrics::refused(&refusal);
                outlet.deliver(Due::of(number, Response::Refused(refusal)));
            }
        }
        None
    }

    fn route(&self, call: Call, charge: Charge, now: Instant) -> Result<Route, Refusal> {
        if call.options.direct {
            match Job::new(&self.node.view.glance(), &call.request) {
                Ok(job) => {
                    hot_keys::observe(&call.request);
                    return Ok(Route::Worker { job, deadline: now + call.options.timeout });
                }
                Err(invalid) if may_be_new_name(&invalid) => {}
                Err(invalid) => return Err(invalid.into()),
            }
        }
        Ok(Route::Task(call, self.make_room(charge)?))
    }
}
