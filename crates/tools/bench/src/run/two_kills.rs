//! Kills the hot leader, and then its successor while the first may still be catching up.
//!
//! Until the first has caught up, three nodes then have no current majority. So callers build up a
//! backlog, which is what starts a retry storm. See `journal/retry-storm.md`.

use std::time::Duration;

use kore_model::Instant;
use tokio::time::sleep;

use super::Run;
use super::meter::Meter;
use super::testbed::Testbed;
use crate::Error;
use crate::load::Shared;

const FIRST_DOWN_FOR: Duration = Duration::from_secs(3);
const SECOND_KILL_AFTER: Duration = Duration::from_secs(4);

impl Run<'_> {
    /// Returns when a majority was current again. The second node stays down.
    pub(super) async fn kill_two(
        &self,
        first: &str,
        testbed: &Testbed,
        meter: &mut Meter,
    ) -> Result<Instant, Error> {
        let Shared { clock, measured, .. } = &*self.load.shared;
        if clock.now() + FIRST_DOWN_FOR + SECOND_KILL_AFTER > measured.end {
            self.progress.say(format_args!("The run will end before the second kill."));
        }
        let node = self.kill(first, testbed, meter).await?;
        sleep(FIRST_DOWN_FOR).await;
        let successor = self.single_out_hot_leader().await?;
        testbed.restart(node)?;
        meter.open(first);
        let kill_second = async {
            sleep(SECOND_KILL_AFTER).await;
            self.kill(&successor, testbed, meter).await
        };
        tokio::join!(kill_second, self.wait_until_caught_up(first)).0?;
        self.progress.say(format_args!("A majority is current again."));
        Ok(clock.now())
    }
}
