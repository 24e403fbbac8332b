//! Keeps a retry from running after its chosen ID may have been forgotten, for callers by HTTP and plain
//! gRPC. A library does this itself, by the clock that dated the first send.
//! See `journal/bugs/bug-1111-late-retry-runs-again.md`.

use std::time::Duration;

use kore_model::{
    AbortReason, Batch, CallersTime, CopyDate, IdAge, Instant, NotAttempted, Request, RequestId,
    Response, Timestamp, UnknownOutcome, limits,
};
use kore_wire::CallOptions;

use super::Api;
use crate::os::clock;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

/// How long to wait for a better date.
const DATE_DELAY: Duration = Duration::from_millis(100);
const TOO_OLD: Response = Response::Unknown(UnknownOutcome::TooOld);
const UNAVAILABLE: NotAttempted = NotAttempted::Unavailable { partition: None };

impl Api {
    /// The time of callers' clocks, once our peers have checked ours since that instant.
    async fn callers_time(
        &self,
        since: Instant,
        deadline: Instant,
    ) -> Result<CallersTime, NotAttempted> {
        let mut times = self.node.view.callers_time.subscribe();
        let checked = times.wait_for(|it| it.is_some_and(|it| it.checked >= since));
        let time = tokio::time::timeout(deadline - clock::instant(), checked).await;
        time.ok().and_then(|it| *it.ok()?).map(|it| it.at(clock::instant())).ok_or(UNAVAILABLE)
    }

    fn age_in_doubt(&self, id: &RequestId) -> NotAttempted {
        let partition = self.node.view.map().catalog.partition_of_id(id);
        partition.map_or(UNAVAILABLE, |partition| NotAttempted::ClocksInDoubt { partition })
    }

    /// Replaces what has just been found under the ID, if that could hide a forgotten commit. Our machine
    /// may have been paused, so this waits for a round of heartbeats.
    pub(super) async fn check_age(
        &self,
        id: &RequestId,
        first_sent: Option<Timestamp>,
        response: Response,
        deadline: Instant,
    ) -> Result<Response, NotAttempted> {
        let abort = match &response {
            Response::Final(Err(abort)) | Response::Replayed(Err(abort)) => Some(abort),
            Response::NoOutcome => None,
            _ => return Ok(response),
        };
        let (&RequestId::Chosen { keep, .. }, Some(sent)) = (id, first_sent) else {
            let is_hiding = abort.is_some_and(|it| id.may_hide_a_commit(it, None));
            return Ok(if is_hiding { TOO_OLD } else { response });
        };
        let judge =
            if abort.is_some() { CallersTime::judge_abort } else { CallersTime::judge_absence };
        match judge(&self.callers_time(clock::instant(), deadline).await?, sent, keep) {
            IdAge::Young => Ok(response),
            IdAge::InDoubt => Err(self.age_in_doubt(id)),
            IdAge::TooOld => Ok(TOO_OLD),
        }
    }

    /// Dates a batch by its arrival, if we could hold it for longer than its ID is kept. A retry or a
    /// cancellation may overtake it.
    pub(super) async fn date_by_arrival(
        &self,
        batch: &mut Batch,
        options: &mut CallOptions,
    ) -> Result<(), NotAttempted> {
        let Some(RequestId::Chosen { keep, .. }) = batch.id else { return Ok(()) };
        if !options.direct && keep < options.timeout.saturating_add(limits::COPY_DELAY) {
            let arrived = clock::instant();
            Box::pin(self.callers_time(Instant(0), arrived + options.timeout)).await?;
            let (date, waited) = (self.node.view.date(), clock::instant() - arrived);
            let date = date.ok_or(UNAVAILABLE)?.0.saturating_sub(waited.as_millis() as u64);
            batch.date_max = Some(CopyDate(date & !1));
            options.timeout = options.timeout.saturating_sub(waited);
        }
        Ok(())
    }

    /// Like [`Self::respond`], for a batch that has a chosen ID and says when it was first sent.
    pub(super) async fn respond_to_retry(
        &self,
        owner: &Principal,
        batch: Batch,
        options: CallOptions,
        cost: RequestCost,
    ) -> Result<Response, NotAttempted> {
        let deadline = clock::instant() + options.timeout;
        let (id, sent) = batch.id.clone().zip(batch.first_sent).expect("a retry has both");
        loop {
            // The leader checks the copy's date, so our time need not be checked.
            let time = self.callers_time(Instant(0), deadline).await?;
            let timeout = deadline - clock::instant();
            let is_late = |age| id.is_too_old_to_send_by_another_clock(age, timeout);
            if is_late(time.age_min(sent)) {
                return self.answer_late_retry(owner, batch, timeout, cost).await;
            }
            let (age, date) = (time.age_max(sent), self.node.view.date().ok_or(UNAVAILABLE)?);
            let only_replays = is_late(age);
            // An odd date would say that it has moved on.
            let date_max =
                batch.last_safe_date(date, sent + age).map(|it| CopyDate(it.min(date).0 & !1));
            let mut copy = Request::Batch(Batch { date_max, only_replays, ..batch.clone() });
            let options = CallOptions { timeout, ..options };
            match self.respond(owner, &mut copy, options, &mut None, cost).await? {
                // Only this copy was refused, for its date. The ID is not cancelled.
                Response::Unknown(UnknownOutcome::TooOld) => {}
                stored if stored.is_stored_abort() => {
                    return self.check_age(&id, Some(sent), stored, deadline).await;
                }
                response => return Ok(response),
            }
            if deadline - clock::instant() < 2 * DATE_DELAY {
                return Err(if only_replays { self.age_in_doubt(&id) } else { UNAVAILABLE });
            }
            tokio::time::sleep(DATE_DELAY).await;
        }
    }

    /// Cancels the ID in place of running the batch. It gives the first outcome if that is still known.
    async fn answer_late_retry(
        &self,
        owner: &Principal,
        batch: Batch,
        timeout: Duration,
        cost: RequestCost,
    ) -> Result<Response, NotAttempted> {
        let (id, sent) = batch.id.clone().zip(batch.first_sent).expect("a late retry has both");
        let deadline = clock::instant() + timeout;
        let ask = |mut request| async move {
            let options = CallOptions::new(deadline - clock::instant());
            self.respond(owner, &mut request, options, &mut None, cost).await
        };
        let found = async {
            let found = ask(Request::Cancel(id.clone())).await?;
            self.check_age(&id, Some(sent), found.ignoring_replay(), deadline).await
        };
        Ok(match found.await {
            Ok(Response::Final(cancelled @ Err(AbortReason::Cancelled))) => {
                Response::Replayed(cancelled)
            }
            // The outcome may be another batch's.
            Ok(Response::Final(_)) => ask(Request::Batch(Batch { only_replays: true, ..batch }))
                .await?
                .after_vain_cancel(),
            Ok(unknown @ Response::Unknown(_)) => unknown,
            Ok(Response::NotAttempted(why)) | Err(why) if !why.is_retryable() => return Err(why),
            Ok(_) | Err(_) => Response::Unknown(UnknownOutcome::Interrupted),
        })
    }
}
