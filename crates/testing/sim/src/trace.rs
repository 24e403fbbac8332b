//! Subscribes to the `tracing` events of one run. It records the rare paths, and can print the
//! rest.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::{Debug, Write as _};
use std::io::Write as _;
use std::sync::Mutex;

use tracing::field::Field;
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::{HostId, Time};

thread_local! {
    static CURRENT: Cell<(Time, Option<HostId>)> = const { Cell::new((Time::ZERO, None)) };
}

/// Says when and where the events that follow take place.
pub fn set_trace_context(time: Time, host: Option<HostId>) {
    CURRENT.set((time, host));
}

pub struct TraceSubscriber {
    /// Events up to this level are printed.
    level: Option<Level>,
    rare_paths: Mutex<BTreeSet<String>>,
}

impl TraceSubscriber {
    pub fn new(level: Option<Level>) -> Self {
        Self { level, rare_paths: Mutex::default() }
    }

    pub fn rare_paths(&self) -> BTreeSet<String> {
        self.rare_paths.lock().expect("noting does not panic").clone()
    }
}

impl Subscriber for TraceSubscriber {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.target() == "rare" || self.level.is_some_and(|level| *metadata.level() <= level)
    }

    fn event(&self, event: &Event) {
        let mut text = String::new();
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let _ = match field.name() {
                "message" => write!(text, "{value:?}"),
                name => write!(text, " {name}={value:?}"),
            };
        });
        if self.level.is_some() {
            let (time, host) = CURRENT.get();
            let place = host.map(|host| host.to_string()).unwrap_or_default();
            let _ = writeln!(std::io::stdout(), "{:10.6} {place:1} {text}", time.as_secs_f64());
        }
        if event.metadata().target() == "rare" {
            self.rare_paths.lock().expect("noting does not panic").insert(text);
        }
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
