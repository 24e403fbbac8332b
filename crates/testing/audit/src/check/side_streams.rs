//! The streams beside the main one: receipts, deliveries and ends against the final replays.

use std::collections::HashMap;

use super::{Broken, Findings};
use crate::history::{History, SideEvent, SideStream};

pub fn check(history: &History, findings: &mut Findings) {
    for (name, stream) in &history.side_streams {
        check_stream(stream, |broken, case| findings.add(broken, format!("{name}: {case}")));
    }
}

fn check_stream(stream: &SideStream, mut report: impl FnMut(Broken, String)) {
    let mut places = HashMap::new();
    for (partition, copies) in (0..).zip(&stream.replays) {
        if copies.iter().any(|it| *it != copies[0]) {
            report(Broken::Diverged, format!("the replicas of partition {partition}"));
        }
        for (position, event) in (0..).zip(&copies[0]) {
            if event.offset != position {
                report(Broken::Gap, format!("{event:?} on {partition}"));
            }
            if places.insert(event.number, (partition, event.offset)).is_some() {
                report(Broken::AppliedTwice, format!("{event:?} on {partition}"));
            }
        }
        if stream.deliveries.as_ref().is_some_and(|it| delivered(it, partition) != copies[0]) {
            report(Broken::Gap, format!("the tail of partition {partition}"));
        }
    }
    for receipt in &stream.receipts {
        let is_in_place = places.get(&receipt.number).is_some_and(|&(partition, offset)| {
            partition == receipt.partition && receipt.offset.is_none_or(|it| it == offset)
        });
        if !is_in_place {
            report(Broken::Lost, format!("{receipt:?}"));
        }
    }
    for read in stream.ends.iter().filter(|it| it.end <= it.acknowledged) {
        report(Broken::StaleEndOffset, format!("{read:?}"));
    }
}

fn delivered(deliveries: &[(u32, SideEvent)], partition: u32) -> Vec<SideEvent> {
    deliveries.iter().filter(|it| it.0 == partition).map(|it| it.1).collect()
}
