//! Connects [`ClusterClock`] to the WAL, the shards and the driver.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, LeapSums};
use kore_time::legacy::SavedTime;
use kore_time::{ClockReport, ClusterClock, Heard, Leaps, LoggedTime, SavedClock, SavedCompanions};

use super::announce;
use crate::context::{Context, Interval};
use crate::local_message::LocalMessage;
use crate::wal::WalRecord;
use crate::{DiskState, Effect};

const REPORT_PERIOD: Duration = Duration::from_secs(1);

/// The system worker's part in cluster time.
#[derive(Debug, Default)]
pub(super) struct NodeClock {
    clock: ClusterClock,
    /// The last time in the WAL, and the records of an earlier release that it is made of.
    saved: Option<SavedClock>,
    legacy: Option<(SavedTime, LeapSums)>,
    /// Those that the WAL names for that time.
    companions: SavedCompanions,
    /// When an operator asked us to accept the wall clocks, and whether after a pause of all machines.
    accept_asked: Option<(Instant, bool)>,
    has_time: bool,
    status_reports: Interval,
    time_reports: Interval,
    /// The leaps in the last report. New ones are reported at once, for a backup to keep.
    reported: Leaps,
}

impl NodeClock {
    pub fn replay(&mut self, record: &WalRecord) {
        match *record {
            WalRecord::Time(time) => self.legacy = Some((time, LeapSums::default())),
            WalRecord::Leaps(sums) => self.legacy = self.legacy.map(|(time, _)| (time, sums)),
            WalRecord::Clock(_) => self.companions = SavedCompanions::default(),
            WalRecord::Companions(ref boots) => self.companions.only = Some(boots.clone()),
            WalRecord::CompanionsMet(since) => self.companions.met_since = since,
            WalRecord::WallOffset(offset) => self.companions.wall_offset = Some(offset),
            _ => {}
        }
        let upgrade = |standing| self.legacy.map(|(time, sums)| time.upgrade(sums, standing));
        self.saved = match *record {
            WalRecord::Clock(ref saved) => Some(**saved),
            WalRecord::TimeOrigin(origin) => Some(origin.into()),
            WalRecord::Time(_) | WalRecord::Leaps(_) => upgrade(Default::default()),
            WalRecord::TimeStanding(standing) => upgrade(standing),
            _ => self.saved,
        };
    }

    pub fn start(&mut self, cx: &Context) {
        self.clock = match self.saved {
            Some(it) => ClusterClock::restore(
                it,
                std::mem::take(&mut self.companions),
                uptime(cx),
                cx.now.instant,
            ),
            None => ClusterClock::new(uptime(cx)),
        };
    }

    pub fn save(&mut self, cx: &mut Context) {
        self.saved = self.clock.save(uptime(cx), cx.now.instant);
        let SavedCompanions { only, met_since, wall_offset } = self.clock.companions();
        if let Some(saved) = self.saved {
            cx.state.wal.append(GroupId::Control, &WalRecord::Clock(saved.into()));
            cx.state.wal.append(GroupId::Control, &WalRecord::CompanionsMet(met_since));
        }
        if let Some(offset) = wall_offset {
            cx.state.wal.append(GroupId::Control, &WalRecord::WallOffset(offset));
        }
        if let Some(boots) = only {
            cx.state.wal.append(GroupId::Control, &WalRecord::Companions(boots));
        }
    }

    pub fn report(&self, cx: &Context) -> ClockReport {
        self.clock.report(cx.now.wall, cx.now.is_synchronised, cx.now.instant)
    }

    pub fn follow_log(&mut self, logged: LoggedTime) {
        self.clock.follow_log(logged);
    }

    pub fn ask_to_accept(&mut self, after_pause: bool, cx: &Context) {
        self.accept_asked.get_or_insert((cx.now.instant, after_pause)).1 |= after_pause;
    }

    pub fn update(&mut self, heard: Option<Heard>, cx: &mut Context) {
        let now = cx.now.instant;
        self.clock.tick(now);
        let answer = self.accept_asked.and_then(|(asked, after_pause)| {
            self.clock.accept(heard.clone(), after_pause, asked, now)
        });
        if let Some(are_accepted) = answer {
            self.accept_asked = None;
            cx.effects.push(Effect::ClocksJudged { are_accepted });
        }
        let partitions = &cx.state.map.placements;
        let may_begin = || {
            cx.state.config.disk != DiskState::Damaged
                && partitions.iter().any(|placement| placement.founders.contains(&cx.id()))
        };
        // The time begins only once the partitions are placed, so that it does not rest on the first
        // node's clock alone.
        let usable = heard.as_ref().filter(|_| !partitions.is_empty());
        if let Some(time) = usable.and_then(|heard| self.clock.update(heard, may_begin)) {
            if self.clock.has_outdated(self.saved.as_ref()) {
                self.save(cx);
            }
            announce(LocalMessage::Clock(time.into()), cx);
        }
        // The status must say at once whether the node serves.
        let known = cx.state.known_time().copied();
        let has_changed = std::mem::replace(&mut self.has_time, known.is_some()) != known.is_some();
        if self.status_reports.is_due(now, REPORT_PERIOD) || has_changed {
            cx.effects.push(Effect::Clocks(self.clock.status(heard.as_ref())));
        }
        if let Some(time) = known
            && (self.time_reports.is_due(now, REPORT_PERIOD) || self.reported != time.leaps())
        {
            self.reported = time.leaps();
            cx.effects.push(Effect::Time {
                now: time.at(now).earliest,
                age: time.agreed_age(now),
                id_time: time.id_time(now),
                origin: time.origin(now),
            });
        }
    }
}

fn uptime(cx: &Context) -> Option<(u64, Duration)> {
    cx.state.config.boot.map(|boot| (boot.id, boot.uptime_at(cx.now.instant)))
}
