//! The input of the exactly-once Streams application, and the check of its output.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use kore_client::{Client, Record};
use kore_model::Event;

const MERCHANTS: u32 = 10;
/// Several payments fall into each transaction, which lasts 100 ms.
const PERIOD: Duration = Duration::from_millis(10);

/// Counts the payments that have been made.
#[derive(Default)]
pub struct Payments(AtomicU32);

impl Payments {
    /// Makes payments until `work` is done, and at least a round of them.
    pub async fn flow_during<T>(
        &self,
        kore: &Client,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_done = std::cell::Cell::new(false);
        let flow = async {
            while !is_done.get() {
                for merchant in 0..MERCHANTS {
                    let payment = format!("payment{}", self.0.fetch_add(1, Relaxed));
                    kore.append("payments", Event::new(payment, merchant.to_string())).await?;
                    tokio::time::sleep(PERIOD).await;
                }
            }
            anyhow::Ok(())
        };
        let work = async { work.await.inspect(|_| is_done.set(true)) };
        Ok(tokio::try_join!(flow, work)?.1)
    }

    /// Requires that each merchant's totals count up from 1, with no gap or repeat. Returns whether
    /// they cover every payment.
    pub fn check(&self, totals: &[Record]) -> Result<bool> {
        let mut counts = BTreeMap::<_, u32>::new();
        for Record { event, .. } in totals {
            let count = counts.entry(&event.key).or_default();
            *count += 1;
            ensure!(event.value == Some(count.to_string().into()), "total {count} is {event:?}");
        }
        let each = self.0.load(Relaxed).div_ceil(MERCHANTS);
        ensure!(counts.values().all(|&it| it <= each), "payments were counted twice: {counts:?}");
        Ok(totals.len() as u32 == self.0.load(Relaxed))
    }
}
