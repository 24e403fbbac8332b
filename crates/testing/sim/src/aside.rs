//! A workload's requests that stay out of the history. Each goes, when it is due, to any host that
//! believes it leads, including a deposed one.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Request, Response};
use kore_node::Caller;

use crate::rng::SimRng;
use crate::world::WorldEvent;
use crate::{Time, World};

const TIMEOUT: Duration = Duration::from_secs(1);

/// `P` says what a request is for.
pub struct AsideCalls<P> {
    /// By when they are due.
    unsent: BTreeMap<(Time, u64), (Request, P)>,
    unanswered: BTreeMap<Caller, P>,
    count: u64,
}

impl<P> Default for AsideCalls<P> {
    fn default() -> Self {
        Self { unsent: BTreeMap::new(), unanswered: BTreeMap::new(), count: 0 }
    }
}

impl<P> AsideCalls<P> {
    pub fn send_at(&mut self, due: Time, request: Request, purpose: P, world: &mut World) {
        self.count += 1;
        self.unsent.insert((due, self.count), (request, purpose));
        world.set_timer(due);
    }

    pub fn send_due(&mut self, world: &mut World, rng: &mut SimRng) {
        while let Some(due) = self.unsent.first_entry().filter(|it| it.key().0 <= world.now()) {
            let (request, purpose) = due.remove();
            let partition = world.cluster.map().catalog.route(&request).expect("the names exist");
            let host = rng.pick_if_any(&world.cluster.leaders_of(partition));
            let caller = host.and_then(|host| world.send_aside(host, &request, TIMEOUT));
            self.unanswered.extend(caller.map(|caller| (caller, purpose)));
        }
    }

    /// The answers that came in the world's last step.
    pub fn take_answers(&mut self, world: &World) -> Vec<(P, Response)> {
        let answers = world.step_events.iter().filter_map(|event| match event {
            WorldEvent::AsideAnswered(caller, it) => {
                Some((self.unanswered.remove(caller)?, it.clone()))
            }
            _ => None,
        });
        answers.collect()
    }
}
