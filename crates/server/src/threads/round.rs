//! A worker's thread, which does all that the worker's requests need of the processor, in rounds:
//! read sockets, drive the worker, write sockets.
//!
//! With no more busy threads than cores, none waits for the scheduler, and each keeps its cache.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_node::{Input, WorkerId};
use mio::Events;
use tracing::warn;

use super::balance::Balance;
use super::driver::Driver;
use super::inbox::{Bag, Inbox, Mail};
use crate::api::{Api, Front};
use crate::node::Node;
use crate::pace::Pace;
use crate::peer::Inbound;
use crate::{clock, metrics};

const EVENTS_PER_ROUND: usize = 256;
/// Long enough for clients to notice, and well on the way to an election.
const ROUND_SLOW: Duration = Duration::from_millis(200);

pub fn run(mut driver: Driver, inbox: &'static Inbox, node: &Arc<Node>, api: Arc<Api>) {
    let (mut front, mut inbound) = (Front::new(api, inbox), Inbound::new(node.clone(), inbox));
    let (mut events, mut bag) = (Events::with_capacity(EVENTS_PER_ROUND), Bag::default());
    let (mut pace, mut next_tick) = (Pace::start(), clock::next_tick());
    let mut balance = Balance::new(inbox, node.shards());
    driver.step(clock::now(), Input::Start);
    let (mut dues, mut has_more) = (Vec::new(), true);
    loop {
        let due = [front.next_due(), inbound.next_due()].into_iter().flatten().min();
        inbox.wait_or_due(&mut events, (!has_more).then_some(next_tick), due);
        let began = Instant::now();
        events.iter().filter(|event| !inbound.note(event)).for_each(|event| front.note(event));
        let mut inputs = front.take_calls();
        inbox.take_dues(&mut dues);
        front.answer(&mut dues);
        inbound.read();

        inbox.take(&mut bag);
        let (now, mut envelopes) = (clock::now(), &bag.envelopes[..]);
        inputs += bag.mail.len();
        for mail in bag.mail.drain(..) {
            match mail {
                Mail::Input(input) => driver.step(now, input),
                Mail::Job { job, queued, deadline, reply_to } => {
                    let caller = driver.name(reply_to, job.kind(), queued);
                    driver.step(now, Input::Job { caller, job, deadline });
                }
                Mail::Reply(caller, response) => driver.reply(caller, response),
                Mail::Status(to) => driver.report(now, to),
                Mail::Envelopes { from, len } => {
                    let theirs = envelopes.split_off(..len).expect("they were posted together");
                    inputs += driver.open(now, from, theirs);
                }
                Mail::Client(connection) => front.admit(connection),
                Mail::Peer(incoming) => inbound.admit(incoming),
            }
        }
        driver.hurry(now);
        // After the mail, so that a thread that was held up hears its peers before it judges
        // their silence.
        if began >= next_tick {
            driver.step(now, Input::Tick);
            next_tick = clock::next_tick();
            let relief = balance.weigh(pace.delay());
            front.shed_to(relief.connections);
            relief.partition.into_iter().for_each(|cede| driver.step(now, cede));
        }
        driver.finish(now);

        has_more =
            front.has_more() || inbound.has_more() || events.iter().count() == EVENTS_PER_ROUND;
        let took = began.elapsed();
        metrics::looped(now.instant, inputs, took);
        if took > ROUND_SLOW {
            warn!(worker = inbox.worker.0, inputs, ?took, "a round was slow");
        }
        pace.count(began, inputs);
        if !has_more && inbox.worker != WorkerId::STEWARD {
            pace.nap(began);
        }
    }
}
