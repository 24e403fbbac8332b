//! Keeps a retry from running after its chosen ID may have been forgotten, for callers by HTTP and plain
//! gRPC. A library does this itself, by the clock that dated the first send.
//! See `journal/bugs/bug-1111-late-retry-runs-again.md`.

use std::time::Duration;

use kore_model::{
    AbortReason, Batch, ClockState, CopyDate, NotAttempted, Request, RequestId, Response,
    Timestamp, UnknownOutcome,
};
use kore_wire::CallOptions;

use super::Api;
use crate::os::clock;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

/// How long to wait for a date, or for a better one.
const DATE_DELAY: Duration = Duration::from_millis(100);

impl Api {
    /// The time as callers have it. Cluster time is behind most wall clocks while a stop is in doubt. This
    /// node's own clock has only its vote.
    fn callers_time(&self) -> Timestamp {
        self.node.view.now().moved(self.node.view.clocks().median_ahead_ms.max(0))
    }

    /// The most time that can have passed since the caller's clock showed `sent`.
    fn age_of(&self, sent: Timestamp) -> Duration {
        match self.node.view.clocks().state {
            ClockState::Unconfirmed | ClockState::Behind => Duration::MAX,
            ClockState::Unknown | ClockState::Following | ClockState::Holding => {
                RequestId::age_by_another_clock(sent, self.callers_time())
            }
        }
    }

    /// Replaces the answer to an inspection or a cancellation, if it could hide a forgotten commit. "Too old"
    /// is final, so it needs both cluster time and the wall clocks. If they differ, the caller must ask again.
    pub(super) fn check_age(
        &self,
        id: &RequestId,
        first_sent: Option<Timestamp>,
        response: Response,
    ) -> Response {
        let (view, too_old) = (&self.node.view, Response::Unknown(UnknownOutcome::TooOld));
        let is_past_keep = |age| id.may_hide_a_commit(&AbortReason::Cancelled, Some(age));
        let has_time = view.cluster_time().is_some();
        let times = [view.now(), self.callers_time()];
        let (may_be_old, is_old) = match (&response, first_sent) {
            // An inspection cancels nothing, so it must not say too soon that no copy will run.
            (Response::NoOutcome, Some(sent)) => {
                (is_past_keep(self.callers_time() - sent), is_past_keep(view.now() - sent))
            }
            (Response::Final(Err(_)) | Response::Replayed(Err(_)), Some(sent)) => {
                let age_at = |now| match view.clocks().state {
                    // A first send in the future may then be right.
                    ClockState::Behind => now - sent,
                    _ => RequestId::age_by_another_clock(sent, now),
                };
                (is_past_keep(self.age_of(sent)), times.map(age_at).into_iter().all(is_past_keep))
            }
            (Response::Final(Err(abort)) | Response::Replayed(Err(abort)), None)
                if id.may_hide_a_commit(abort, None) =>
            {
                return too_old;
            }
            _ => return response,
        };
        if has_time && is_old {
            too_old
        } else if may_be_old || !has_time && is_past_keep(Duration::MAX) {
            let partition = view.map().catalog.partition_of_id(id).ok();
            Response::NotAttempted(match partition.filter(|_| has_time) {
                Some(partition) => NotAttempted::ClocksInDoubt { partition },
                None => NotAttempted::Unavailable { partition },
            })
        } else {
            response
        }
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
            // Until we have cluster time, only our own wall clock says that a retry is late.
            let has_time = self.node.view.cluster_time().is_some();
            let (date, now) = (self.node.view.date().filter(|_| has_time), self.callers_time());
            let timeout = deadline - clock::instant();
            let age_max = RequestId::age_by_another_clock(sent, now);
            let may_be_forgotten = id.may_hide_a_commit(&AbortReason::Cancelled, Some(age_max));
            if has_time && (may_be_forgotten || batch.is_late_retry(now, timeout)) {
                return self.answer_late_retry(owner, batch, timeout, cost).await;
            }
            if let Some(date) = date {
                // An odd date would say that it has moved on.
                let date_max = batch
                    .last_safe_date(date, sent + age_max)
                    .map(|it| CopyDate(it.min(date).0 & !1));
                let mut copy = Request::Batch(Batch { date_max, ..batch.clone() });
                let options = CallOptions { timeout, ..options };
                let response = self.respond(owner, &mut copy, options, &mut None, cost).await?;
                // Otherwise only this copy was refused, for its date. The ID is not cancelled.
                if response != Response::Unknown(UnknownOutcome::TooOld) {
                    return Ok(response);
                }
            }
            if deadline - clock::instant() < 2 * DATE_DELAY {
                return Err(NotAttempted::Unavailable { partition: None });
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
        Ok(match ask(Request::Cancel(id.clone())).await.map(Response::ignoring_replay) {
            Ok(Response::Final(Err(abort)))
                if id.may_hide_a_commit(&abort, Some(self.age_of(sent))) =>
            {
                Response::Unknown(UnknownOutcome::TooOld)
            }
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
