//! Gets whose client confirms the leader. The oracle is told of a leader's unconfirmed answer only
//! once the client has accepted it. The answer must then have been true at some time between the
//! get's sending and the leader's reply.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{PartitionId, Response, TermReport, UnconfirmedRead};
use kore_node::Job;
use tracing::debug;

use super::clients::ReturnPath;
use super::{OpenJob, World, WorldEvent};
use crate::oracle::{CopyId, Judgement, OperationId, Violation, require};
use crate::{HostId, Time};

/// Who decides whether to accept an unconfirmed read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reader {
    /// A client's library, and its number for the copy.
    Library(usize, u64),
    /// The world itself, which asks whichever hosts it likes and applies the same rule.
    Direct(OperationId),
}

/// The unconfirmed reads that nobody has accepted yet.
#[derive(Default)]
pub(super) struct UnconfirmedReads(BTreeMap<Reader, Evidence>);

#[derive(Default)]
struct Evidence {
    answers: Vec<LeadersAnswer>,
    reports: Vec<TermReport>,
}

struct LeadersAnswer {
    host: HostId,
    copy: CopyId,
    at: Time,
    read: UnconfirmedRead,
}

impl World {
    /// Puts a get that has not been sent before straight to some hosts as leaders, and asks others
    /// for their terms. Only the history hears of an answer that is confirmed.
    pub fn send_unconfirmed_get(
        &mut self,
        get: OperationId,
        partition: PartitionId,
        leaders: &[HostId],
        followers: &[HostId],
        timeout: Duration,
    ) {
        let reader = Reader::Direct(get);
        for &host in leaders {
            self.history.called(get);
            self.admit_unconfirmed(host, get, self.now(), timeout, reader, None);
        }
        for &host in followers {
            self.ask_term(host, partition, reader, None);
        }
    }

    pub(super) fn admit_unconfirmed(
        &mut self,
        host: HostId,
        get: OperationId,
        sent: Time,
        timeout: Duration,
        reader: Reader,
        reply_to: Option<ReturnPath>,
    ) {
        let Some(process) = self.cluster[host].process() else { return };
        debug!("{get} reaches {host}, to be confirmed by {reader:?}");
        match Job::new(&process.map, &self.history[get]) {
            Ok(job) => {
                let (copy, reader) = (Some(self.history.arrived(get, sent)), Some(reader));
                let caller = self.cluster.submit(host, job.unconfirmed(true), timeout);
                self.jobs.insert(caller, OpenJob { copy, reply_to, reader, ..OpenJob::at(host) });
            }
            Err(invalid) => self.answer(reply_to, Response::NotAttempted(invalid.into())),
        }
    }

    pub(super) fn ask_term(
        &mut self,
        host: HostId,
        partition: PartitionId,
        reader: Reader,
        reply_to: Option<ReturnPath>,
    ) {
        let Some(process) = self.cluster[host].process() else { return };
        match Job::term(&process.map, partition) {
            Ok(job) => {
                let caller = self.cluster.submit(host, job, Duration::from_secs(1));
                let job = OpenJob { reply_to, reader: Some(reader), ..OpenJob::at(host) };
                self.jobs.insert(caller, job);
            }
            Err(invalid) => self.answer(reply_to, Response::NotAttempted(invalid.into())),
        }
    }

    /// Takes note of a host's reply to either question.
    pub(super) fn collect_evidence(&mut self, job: &OpenJob, response: &Response) -> Judgement {
        let (Some(reader), host, at) = (job.reader, job.host, self.now()) else { return Ok(()) };
        let evidence = self.unconfirmed.0.entry(reader).or_default();
        match (response.clone(), job.copy) {
            (Response::Unconfirmed(read), Some(copy)) => {
                evidence.answers.push(LeadersAnswer { host, copy, at, read: *read });
            }
            (Response::Term(report), _) => evidence.reports.push(*report),
            _ => {}
        }
        if let Reader::Direct(_) = reader {
            let Evidence { answers, reports } = evidence;
            let confirmed: Vec<_> =
                answers.extract_if(.., |it| it.read.is_confirmed_by(reports)).collect();
            confirmed.into_iter().try_for_each(|answer| self.accept(answer))?;
        }
        Ok(())
    }

    /// A library has finished a get with this response, on the strength of one that was not a row.
    pub(super) fn accept_from_library(&mut self, reader: Reader, response: &Response) -> Judgement {
        let answer = self.unconfirmed.0.remove(&reader).and_then(|mut it| it.answers.pop());
        let answer =
            answer.ok_or_else(|| Violation(format!("{reader:?} invented {response:?}")))?;
        let given = Response::Row(answer.read.row.clone());
        require!(*response == given, "{reader:?} was given {given:?}, and returned {response:?}");
        self.accept(answer)
    }

    fn accept(&mut self, LeadersAnswer { host, copy, at, read }: LeadersAnswer) -> Judgement {
        if !self.cluster.has_lost_writes {
            let response = Response::Row(read.row);
            debug!("{host}'s answer to {} is confirmed: {response:?}", copy.0);
            self.history.answered(copy, at, &response)?;
            self.step_events.push(WorldEvent::Answered(host, copy.0, response));
        }
        Ok(())
    }
}
