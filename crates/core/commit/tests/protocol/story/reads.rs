//! Gets and end offsets, served as a node does once it knows that it still leads.

use std::mem::take;

use kore_commit::BatchPlan;
use kore_model::{EventLogId, RaftGroupId, Response};
use kore_partition::{ApplyPosition, LocalRead, ReadTime, RowKey};

use super::{Story, TIMEOUT, format};
use crate::cluster::LeaderId;
use crate::notation::{self, Result, STREAM};

pub(super) struct Read {
    word: String,
    group: RaftGroupId,
    /// With none, the stream's end is wanted.
    key: Option<RowKey>,
    began: ApplyPosition,
}

impl Story {
    pub(super) fn read(&mut self, word: &str) -> Result<()> {
        let group = notation::partition_of(word)?;
        let key = (!word.starts_with("end@")).then_some(notation::row_key(word)?);
        let began = self.cluster.leader(group).state.position();
        if let Some(waiting) = self.serve(Read { word: word.into(), group, key, began }) {
            self.lines.push(format!("{word} waits"));
            self.reads.push(waiting);
        }
        Ok(())
    }

    pub(super) fn serve_reads(&mut self) {
        self.reads = take(&mut self.reads).into_iter().filter_map(|it| self.serve(it)).collect();
    }

    /// Returns the read if it has to wait.
    fn serve(&mut self, read: Read) -> Option<Read> {
        let state = &self.cluster.leader(read.group).state;
        let lookup = match &read.key {
            Some(key) => state
                .get(key, read.began, ReadTime { now: self.cluster.time(), ..ReadTime::default() })
                .map(Response::Row),
            None => state
                .end_offset(
                    EventLogId { stream: STREAM, partition: state.id().first_partition() },
                    read.began,
                )
                .map(Response::Offset),
        };
        let said = match lookup {
            LocalRead::Wait => return Some(read),
            LocalRead::Found(response) => format::response(&response),
            LocalRead::Dropped(_) => "was dropped".into(),
            LocalRead::Lock => {
                let plan = BatchPlan::read(
                    notation::CATALOG.layout(),
                    read.key.expect("only a get locks"),
                );
                let caller = self.caller(read.word.clone());
                self.cluster.submit(LeaderId::Leader(read.group), caller, plan, TIMEOUT);
                "takes a lock".into()
            }
        };
        self.lines.push(format!("{} {said}", read.word));
        None
    }
}
