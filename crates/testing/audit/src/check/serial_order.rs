//! Strict serializability: the order of versions, of reads and of real time must have no cycle.

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use super::tables::{Chains, position};
use super::{Broken, Findings, Truth};
use crate::history::{Answer, Cell, Effect, History, Micros, Op};

/// Operation `n` is node `n`. The other nodes are points in time, and changes with no known author.
struct Order(DiGraph<(), ()>);

pub fn check(history: &History, truth: &Truth, chains: &Chains, findings: &mut Findings) {
    let mut order = Order(DiGraph::new());
    history.ops.iter().for_each(|_| _ = order.node());
    let mut writers = std::collections::HashMap::new();
    for (cell, chain) in chains {
        let nodes: Vec<_> =
            chain.iter().map(|(_, author)| author.unwrap_or_else(|| order.node())).collect();
        nodes.windows(2).for_each(|pair| order.edge(pair[0], pair[1]));
        writers.insert(*cell, nodes);
    }
    let mut spans = Vec::new();
    for (number, op) in history.ops.iter().enumerate() {
        let reads = observations(op, truth.has_committed(number), findings);
        if !reads.is_empty() || truth.has_committed(number) {
            spans.push((truth.known[number], op.sent().unwrap_or(0), number));
        }
        for (cell, version, value) in reads {
            let nodes = writers.get(&cell).map_or(&[][..], Vec::as_slice);
            let next = match version {
                // A timer is only read after it was set, so it must have ended.
                None if matches!(cell, Cell::Timer(_)) => nodes.len(),
                None => 0,
                Some(version) => {
                    let holds = |at: &usize| {
                        value.is_none_or(|it| chains[&cell][*at].0.effect == Effect::Set(it))
                    };
                    let Some(at) = position(chains, cell, version).filter(holds) else {
                        findings.add(Broken::Invented, format!("{cell:?} never was so: {op:?}"));
                        continue;
                    };
                    at + 1
                }
            };
            nodes[..next].last().inspect(|it| order.edge(**it, number));
            nodes.get(next).inspect(|it| order.edge(number, **it));
        }
    }
    order.follow_real_time(spans);
    for cycle in kosaraju_scc(&order.0).into_iter().filter(|it| it.len() > 1) {
        let ops = cycle.iter().filter_map(|it| Some((it.index(), history.ops.get(it.index())?)));
        let case = format!("{} operations: {:?}", ops.clone().count(), Vec::from_iter(ops.take(6)));
        findings.add(Broken::NotSerializable, case);
    }
}

/// The version that an operation found at each key, and the value if it was given that too.
fn observations(
    op: &Op,
    has_committed: bool,
    findings: &mut Findings,
) -> Vec<(Cell, Option<u64>, Option<i64>)> {
    let mut found = Vec::new();
    if has_committed {
        found.extend(op.expects.iter().map(|&(cell, version)| (cell, version, None)));
    }
    match op.verdict().map(|it| &it.answer) {
        Some(Answer::Committed { reads, .. }) => {
            let rows = op.reads.iter().zip(reads);
            found.extend(rows.map(|(it, row)| (*it, row.map(|r| r.version), row.map(|r| r.value))));
        }
        Some(&Answer::ConditionFailed { condition, found: version }) => {
            match op.expects.get(condition) {
                Some(&(cell, expected)) if expected != version => found.push((cell, version, None)),
                _ => findings.add(Broken::FalseAbort, format!("its condition held: {op:?}")),
            }
        }
        _ => {}
    }
    found
}

impl Order {
    fn node(&mut self) -> usize {
        self.0.add_node(()).index()
    }

    fn edge(&mut self, from: usize, to: usize) {
        if from != to {
            self.0.add_edge(NodeIndex::new(from), NodeIndex::new(to), ());
        }
    }

    /// Puts each operation after all that had ended when it was sent, through a chain of the
    /// instants at which they ended. Each span is an end, a start and an operation.
    fn follow_real_time(&mut self, mut spans: Vec<(Micros, Micros, usize)>) {
        spans.sort_unstable();
        let instants: Vec<_> = spans.iter().map(|_| self.node()).collect();
        instants.windows(2).for_each(|pair| self.edge(pair[0], pair[1]));
        for (&(_, start, op), &end) in spans.iter().zip(&instants) {
            self.edge(op, end);
            let ended = spans.partition_point(|it| it.0 < start);
            instants[..ended].last().inspect(|it| self.edge(**it, op));
        }
    }
}
