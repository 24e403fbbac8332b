//! Carries a W3C trace from a batch to its events.
//!
//! A trace never changes an outcome. It is not in the batch's fingerprint, because a retry is usually
//! another span. One that is not valid or does not fit is left out, because tracing must not stop a
//! payment.

use bytes::Bytes;

use crate::{Batch, Header, limits};

impl Batch {
    /// The name of the header, in HTTP, in gRPC's metadata and on an event.
    pub const TRACEPARENT: &str = "traceparent";

    /// Gives each event this `traceparent` header, unless it has its own. A retry may have another
    /// one, and is still the same batch.
    pub fn with_traceparent(self, traceparent: &str) -> Self {
        Self { traceparent: is_valid(traceparent).then(|| traceparent.into()), ..self }
    }

    /// The batch with its trace in its events, and that batch's size. `None` if they get no trace.
    #[inline]
    pub fn with_traced_events(&self) -> Option<(Self, usize)> {
        let traceparent = self.traceparent.as_deref().filter(|it| is_valid(it))?;
        let value = Some(Bytes::copy_from_slice(traceparent.as_bytes()));
        let mut traced = self.clone();
        for headers in traced.events.iter_mut().map(|it| &mut it.event.headers) {
            if headers.iter().all(|it| it.name != Self::TRACEPARENT) {
                headers.push(Header { name: Self::TRACEPARENT.into(), value: value.clone() });
            }
        }
        let size = limits::check_batch(&traced).ok()?;
        Some((traced, size))
    }
}

/// Whether it is a version, a trace's ID, a span's ID and flags, all in lowercase hex.
fn is_valid(traceparent: &str) -> bool {
    let mut fields = traceparent.split('-');
    let is_hex = |field: &str| field.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    let mut field = |digits| fields.next().filter(|it| it.len() == digits && is_hex(it));
    let is_id = |field: &str| field.bytes().any(|it| it != b'0');
    field(2).is_some_and(|version| version != "ff")
        && field(32).is_some_and(is_id)
        && field(16).is_some_and(is_id)
        && field(2).is_some()
        && fields.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Event;

    const TRACE: &str = "00-00000000000000000000000000000abc-0000000000000def-01";

    #[test]
    fn only_a_well_formed_traceparent_is_kept() {
        assert!(is_valid(TRACE));
        for (from, to) in [("abc", "000"), ("def", "000"), ("a", "A"), ("00-", "ff-"), ("-01", "")]
        {
            assert!(!is_valid(&TRACE.replace(from, to)), "with {to} for {from}");
        }
        assert!(!is_valid("") && !is_valid(&format!("{TRACE}-")));
    }

    #[test]
    fn a_trace_that_would_make_an_event_too_large_is_left_out() {
        let of_size =
            |size| Batch::new().append("s", Event::new("", vec![0; size])).with_traceparent(TRACE);
        assert!(of_size(1).with_traced_events().is_some());
        let full = of_size(limits::EVENT_BYTES);
        assert!(limits::check_batch(&full).is_ok() && full.with_traced_events().is_none());
    }
}
