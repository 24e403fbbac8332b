//! The findings that one of several generators cannot judge alone. It sends them to the first
//! generator when the run is over.

use std::sync::atomic::Ordering::Relaxed;

use kore_model::StreamPartition;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::digests::Digests;
use super::{Findings, Verifier, Violation};
use crate::team::Share;

#[derive(Debug, Serialize, Deserialize)]
pub struct PartialFindings {
    findings: Findings,
    has_straggler: bool,
    /// By stream partition.
    digests: Vec<Digests>,
    /// Merchants, and the sums of their acknowledged payments.
    paid: Vec<(u32, i64)>,
}

impl Verifier {
    /// For a generator that hears only its share of the acknowledgements and of the groups.
    pub fn sharing(mut self, share: Share) -> Self {
        if share.is_whole() {
            return self;
        }
        for (partition, matcher) in (0..).map(StreamPartition).zip(self.matchers.get_mut()) {
            let elsewhere = (0..self.group_layout.groups).filter(|&group| !share.holds(group));
            let reader_indexes =
                elsewhere.filter_map(|group| self.group_layout.reader_index(group, partition));
            reader_indexes.for_each(|reader_index| matcher.vacate(reader_index));
            self.digests.push(Mutex::default());
        }
        self
    }

    pub fn partial_findings(&self) -> PartialFindings {
        // This comes first, because it also brings the digests up to date.
        let findings = self.findings();
        PartialFindings {
            findings,
            has_straggler: self.has_straggler(),
            digests: self.digests.iter().map(|digests| digests.lock().clone()).collect(),
            paid: self.paid().map(|merchant| (merchant.0, self.sum(merchant))).collect(),
        }
    }

    /// Takes in what all the others saw, and matches the acknowledgements with the events.
    pub fn merge_findings(&self, others: Vec<PartialFindings>) {
        self.match_backlog();
        for PartialFindings { findings, has_straggler, digests, paid } in others {
            self.findings.lock().absorb(findings);
            self.has_straggler.fetch_or(has_straggler, Relaxed);
            self.digests.iter().zip(digests).for_each(|(ours, theirs)| ours.lock().absorb(theirs));
            for (merchant, sum) in paid {
                self.balances[merchant as usize].fetch_add(sum, Relaxed);
            }
        }
        for (partition, digests) in (0..).map(StreamPartition).zip(&self.digests) {
            let follows =
                |&group: &usize| self.group_layout.reader_index(group, partition).is_some();
            let groups = (0..self.group_layout.groups).filter(follows);
            for violation in groups.flat_map(|group| digests.lock().judge(partition, group)) {
                match violation {
                    Violation::Unmatched { acknowledged, delivered, .. }
                        if delivered < acknowledged && self.has_straggler() =>
                    {
                        self.unchecked()
                    }
                    violation => self.flag(violation),
                }
            }
        }
    }
}
