//! Forms a simulated cluster, lets it idle, and prints its figures for `cargo xtask fleet`.
//!
//! Its arguments are the numbers of nodes and of partitions.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::NodeId;
use kore_sim::{Delivery, Judgement, Packet, Shape, World};

const FORM_TIMEOUT: Duration = Duration::from_secs(120);
const SETTLE: Duration = Duration::from_secs(5);
const MEASURE: Duration = Duration::from_secs(2);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What one node has sent, and the connections that a real one would need.
#[derive(Default)]
struct Usage {
    bytes: usize,
    connections: BTreeSet<(NodeId, ConnectionKind)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum ConnectionKind {
    SystemOut,
    SystemIn,
    Shards,
}

fn main() -> Judgement {
    let number = |nth| std::env::args().nth(nth)?.parse().ok();
    let (nodes, partitions) = number(1).zip(number(2)).expect("give the nodes and the partitions");
    let mut world = World::bootstrap(Shape::large(nodes, partitions), 0)?;
    world.wait_until("the partitions are placed", FORM_TIMEOUT, |it| it.map().is_formed())?;
    let form = world.wait_until("all have leaders", FORM_TIMEOUT, |it| it.is_led_everywhere())?;
    world.run_for(SETTLE)?;

    let usage = Rc::new(RefCell::new(BTreeMap::new()));
    let counted = usage.clone();
    world.cluster.network.intercept(move |packet| count(&mut counted.borrow_mut(), packet));
    world.run_for(MEASURE)?;
    let (usage, cluster) = (usage.borrow(), &world.cluster);
    let leader = cluster[cluster.leaders(GroupId::Control)[0]].node().expect("it is running");
    let median = |figure: fn(&Usage) -> usize| {
        let mut all: Vec<_> = usage.values().map(figure).collect();
        all.sort_unstable();
        all[all.len() / 2]
    };
    let node = costs(median(|it| it.bytes), median(|it| it.connections.len()));
    let leader = costs(usage[&leader].bytes, usage[&leader].connections.len());
    let head =
        format!(r#""source":"simulated","nodes":{nodes},"form_s":{:.1}"#, form.as_secs_f64());
    println!(r#"{{{head},"node":{node},"control_leader":{leader}}}"#);
    Ok(())
}

fn count(usage: &mut BTreeMap<NodeId, Usage>, Packet { from, to, envelope }: &Packet) -> Delivery {
    let (outgoing, incoming) = match envelope.group() {
        GroupId::Control => (ConnectionKind::SystemOut, ConnectionKind::SystemIn),
        GroupId::Data(_) => (ConnectionKind::Shards, ConnectionKind::Shards),
    };
    let mut bytes = Vec::new();
    envelope.encode(&mut bytes);
    let sender = usage.entry(*from).or_default();
    sender.bytes += bytes.len();
    sender.connections.insert((*to, outgoing));
    usage.entry(*to).or_default().connections.insert((*from, incoming));
    Delivery::Pass
}

fn costs(bytes: usize, connections: usize) -> String {
    let rate = bytes as f64 / 1e3 / MEASURE.as_secs_f64();
    format!(r#"{{"sent_kb_per_s":{rate:.1},"connections":{connections}}}"#)
}
