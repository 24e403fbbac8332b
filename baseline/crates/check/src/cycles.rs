//! Looks for operations that must each come before the other.
//!
//! On every key, a state's writer comes before its readers, and they before the next writer. And
//! what was known before an operation was sent comes before it. With no cycle among all these,
//! one serial order explains every key at once, and agrees with the clock.

use hashbrown::HashSet;
use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeRef, NodeFiltered};

use crate::chain::Chain;
use crate::operations::{NEVER, OpId, Operation, Operations};
use crate::report::{Findings, found};

/// Its first nodes are the operations. The rest stand for moments, and for unnamed writers.
type Graph = DiGraph<(), ()>;

fn node(op: OpId) -> NodeIndex {
    NodeIndex::new(op.0 as usize)
}

pub fn check(chains: &[Chain], operations: &Operations, findings: &Findings) {
    let mut graph = Graph::new();
    for _ in operations.iter() {
        graph.add_node(());
    }
    chains.iter().for_each(|chain| order_by_key(&mut graph, chain));
    order_by_time(&mut graph, operations);

    let count = operations.iter().len();
    for knot in kosaraju_scc(&graph).into_iter().filter(|knot| knot.len() > 1) {
        let cycle = short_cycle(&graph, &knot, count).into_iter().filter(|n| n.index() < count);
        let names: Vec<String> =
            cycle.map(|n| operations[OpId(n.index() as u32)].to_string()).collect();
        found!(findings, Cycle, "{}, and back", names.join(" before "));
    }
}

fn order_by_key(graph: &mut Graph, chain: &Chain) {
    let mut previous: Vec<NodeIndex> = Vec::new();
    // A state that nobody wrote or read, such as an expiry, may never have come about.
    for link in chain.links.iter().filter(|link| link.writer.is_some() || !link.readers.is_empty())
    {
        let writer = link.writer.map_or_else(|| graph.add_node(()), node);
        for earlier in previous.drain(..).filter(|&earlier| earlier != writer) {
            graph.add_edge(earlier, writer, ());
        }
        previous.push(writer);
        for &reader in &link.readers {
            graph.add_edge(writer, node(reader), ());
            previous.push(node(reader));
        }
    }
}

/// A line of moments takes the place of an edge for every pair of operations.
fn order_by_time(graph: &mut Graph, operations: &Operations) {
    let known = || operations.iter().filter(|(_, op)| op.known != NEVER);
    // At equal times the starts sort first, so that neither call is before the other.
    let ends = |(id, op): (OpId, &Operation)| [(op.sent, false, id), (op.known, true, id)];
    let mut moments: Vec<_> = known().flat_map(ends).collect();
    moments.sort_unstable();
    let (mut now, mut has_starts) = (graph.add_node(()), false);
    for (_, is_end, op) in moments {
        if is_end && has_starts {
            let next = graph.add_node(());
            graph.add_edge(now, next, ());
            now = next;
        }
        has_starts = !is_end;
        let (from, to) = if is_end { (node(op), now) } else { (now, node(op)) };
        graph.add_edge(from, to, ());
    }
}

/// A way round the knot that passes few operations, which are the nodes below `operations`.
fn short_cycle(graph: &Graph, knot: &[NodeIndex], operations: usize) -> Vec<NodeIndex> {
    let members: HashSet<NodeIndex> = knot.iter().copied().collect();
    let inside = NodeFiltered::from_fn(graph, |node| members.contains(&node));
    let start = *knot.iter().min().expect("a knot has nodes");
    let cost = |edge: EdgeReference<()>| usize::from(edge.target().index() < operations);
    let way = astar(&inside, start, |node| graph.contains_edge(node, start), cost, |_| 0);
    way.expect("every node of a knot is on a cycle").1
}
