//! The flags that make a request ID a name of the user's own.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{RequestId, Timestamp};

use super::parse_date;
use crate::failure::Failure;

// A doc comment here would become help text.
#[derive(clap::Args)]
pub struct Lifetime {
    /// For a name of your own: when its batch was first sent, in UTC or with its offset. Give the
    /// same time in every retry
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    #[arg(requires = "keep", help_heading = "Retries")]
    first_sent: Option<Timestamp>,
    /// How long that name is remembered, such as `24h`. Give the same in every retry. Without
    /// --first-sent the name is undated: a retry after this time is applied again
    #[arg(long, value_name = "TIME", value_parser = kore_wire::json::duration::parse)]
    #[arg(requires = "request_id", help_heading = "Retries")]
    keep: Option<Duration>,
}

impl Lifetime {
    /// A chosen ID if `--keep` is given, and otherwise the generated one that `name` spells.
    pub fn id(&self, name: Bytes, routing_key: Option<Bytes>) -> Result<RequestId, Failure> {
        let Self { first_sent, keep } = *self;
        if let Some(keep) = keep {
            return Ok(RequestId::Chosen { name, routing_key, first_sent, keep });
        }
        let text = String::from_utf8_lossy(&name);
        let generated = text.parse().ok().filter(|_| routing_key.is_none());
        generated.map(RequestId::Generated).ok_or_else(|| {
            Failure::usage(format!(
                "`{text}` is a name of your own, so give its batch's --first-sent and --keep"
            ))
            .advise("Or give only --keep, such as `24h`: a retry after that time is then applied again.")
        })
    }
}
