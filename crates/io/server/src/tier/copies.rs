//! Stops all deleting while a copy of the cluster runs on the same directory.
//!
//! A copy of the disks has every ID that the original has, and each would take the other's objects for
//! garbage. So each node keeps writing a random *sign* under its ID, and deletes only once it has long read
//! no sign but its own. A node that keeps finding others writes an *alarm*, for those that have no twin.
//! A copy that runs alone is found by [its place](super::places).

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kore_objects::object_store::ObjectStoreExt;
use kore_objects::object_store::path::Path;
use kore_tier::TierRoot;
use kore_wire::TierStatus;
use tokio::time::sleep;

use super::Tier;
use super::requests::{SMALL_REQUEST_TIMEOUT, unless_not_found};

const SIGNS_PER_LOCAL_AGE: u32 = 60;
const PERIOD_MIN: Duration = Duration::from_secs(1);
const PERIOD_MAX: Duration = Duration::from_secs(20);
/// The first may be of the node's last process, and the second a write of that one which came late.
const SIGHTINGS_OF_A_COPY: u32 = 3;

/// What a node has learned from the signs.
#[derive(Default)]
pub struct Watch {
    /// The start of the last look that ended with our sign in place.
    looked: Option<Instant>,
    /// A look that begins later than this, and finds nothing new, shows that no copy runs.
    doubt_ends: Option<Instant>,
    /// The longest period that any sign has stated.
    period: Duration,
    /// How many signs of other processes it has found in our place during this doubt.
    sightings: u32,
    ours: Bytes,
    /// What was in our place before that, and still is if the write failed.
    earlier: Bytes,
    alarm: Bytes,
    /// Whether the store names our place, as of the last look.
    is_confirmed: Option<bool>,
}

impl Watch {
    pub fn failure(&self) -> Option<String> {
        (self.sightings >= SIGHTINGS_OF_A_COPY)
            .then(|| "a copy of this node uses the same store, so no object is deleted".into())
            .or((self.is_confirmed == Some(false)).then(|| TierStatus::UNCONFIRMED.into()))
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed == Some(true)
    }

    /// A process that runs, and reaches the store, writes a sign within this time.
    fn sign_timeout(&self) -> Duration {
        2 * (self.period + SMALL_REQUEST_TIMEOUT)
    }

    fn is_current(&self, now: Instant) -> bool {
        self.looked.is_some_and(|at| now - at < self.sign_timeout())
    }

    /// Notes what the store has, and returns whether to raise the alarm.
    fn note(&mut self, sign: Bytes, alarm: Bytes, now: Instant) -> bool {
        let stated = |it: &Bytes| str::from_utf8(it).ok()?.split_once(' ')?.0.parse().ok();
        let periods = [&sign, &alarm, &self.ours].into_iter().filter_map(stated);
        self.period =
            periods.map(Duration::from_millis).fold(self.period, Ord::max).min(PERIOD_MAX);
        let is_foreign = sign != self.ours && sign != self.earlier;
        if is_foreign || alarm != self.alarm || !self.is_current(now) {
            self.doubt_ends = Some(now + self.sign_timeout());
        } else if self.looked > self.doubt_ends {
            self.sightings = 0;
        }
        self.sightings += u32::from(is_foreign);
        (self.earlier, self.alarm) = (sign, alarm);
        is_foreign && self.sightings > 1
    }
}

impl Tier {
    pub(super) fn may_delete(&self) -> bool {
        let watch = self.watch.lock();
        self.is_usable()
            && watch.is_confirmed()
            && watch.is_current(Instant::now())
            && watch.looked > watch.doubt_ends
    }

    /// The same, by a new reading of our sign. A resumed snapshot takes its last look for a recent one.
    pub(super) async fn may_delete_now(&self) -> bool {
        let root = TierRoot::of(&self.node.view.map()).filter(|_| self.may_delete());
        let Some(root) = root else { return false };
        let sign = self.read_sign(&root.sign_of_life(self.node.id.0)).await;
        sign.is_some_and(|it| !self.place.signs.is_passed_by(&it)) && self.may_delete()
    }

    pub(super) async fn watch_for_copies(self: Arc<Self>) {
        let period = (self.settings.local_age / SIGNS_PER_LOCAL_AGE).clamp(PERIOD_MIN, PERIOD_MAX);
        loop {
            let (began, root) = (Instant::now(), TierRoot::of(&self.node.view.map()));
            let looked = match root.filter(|_| self.is_usable()) {
                Some(root) => self.renew_sign(root, period).await.map(|()| began),
                None => None,
            };
            // An outage hides a copy's signs too, so the doubt then begins again.
            self.watch.lock().looked = looked;
            sleep(if looked.is_some() { period } else { PERIOD_MIN }).await;
        }
    }

    async fn renew_sign(&self, root: TierRoot, period: Duration) -> Option<()> {
        let (place, alarm) = (root.sign_of_life(self.node.id.0), root.sign_of_life("alarm"));
        let (last_alarm, sign) = (self.read_sign(&alarm).await?, self.read_sign(&place).await?);
        // A write would create the directory of a volume that is not mounted.
        (!sign.is_empty() || self.probe(root).await).then_some(())?;
        if self.place.signs.is_passed_by(&sign) {
            self.watch.lock().is_confirmed = Some(false);
            self.note_shared_place(root).await?;
        }
        let count = self.place.signs.next(&sign);
        let ours =
            Bytes::from(format!("{} {:016x} {count}", period.as_millis(), rand::random::<u64>()));
        let is_alarmed = self.watch.lock().note(sign, last_alarm, Instant::now());
        self.watch.lock().ours = ours.clone();
        for path in std::iter::once(place).chain(is_alarmed.then_some(alarm)) {
            let put = self.store.put(&path, ours.clone().into());
            self.ask("write to the store", SMALL_REQUEST_TIMEOUT, put).await?;
        }
        let is_confirmed = self.confirm_place(root).await?;
        self.watch.lock().is_confirmed = Some(is_confirmed);
        Some(())
    }

    /// It is empty if nobody has written one.
    async fn read_sign(&self, path: &Path) -> Option<Bytes> {
        let get = async { self.store.get(path).await?.bytes().await };
        let get = async { unless_not_found(get.await).map(Option::unwrap_or_default) };
        self.ask("reach the store", SMALL_REQUEST_TIMEOUT, get).await
    }
}
