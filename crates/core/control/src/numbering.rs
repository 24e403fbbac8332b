//! Keeps a new table or stream from getting a number that some Raft group knows from a lost
//! history.
//!
//! Each epoch of the control group skips numbers, but no skip is sure to pass all that were lost. So
//! no number is given out until two rounds are over. Each has every Raft group log the drop of an
//! unused number, by the same means as any other drop.
//!
//! 1. In the *poll*, each Raft group reports the highest number that it knows.
//! 2. The *reservation* is a number that is [`NAMES_MAX`] above all those. New numbers follow it.
//!
//! A name is freed only once every Raft group has logged its drop. So at most [`NAMES_MAX`] numbers
//! have been given out above the highest that a Raft group has dropped. That makes a later poll
//! pass even those of which the Raft group has only a mention, such as a consumer's offset.
//!
//! A replica that is away may still know the same numbers. So the map keeps its
//! [reservations](ClusterMap::reservations), by which a leader tells whether its Raft group is of
//! the same history.

use kore_model::{Collection, Name, TableId, changes};

use crate::change::NAMES_MAX;
use crate::{ClusterMap, ClusterVersion, MetadataChange};

/// What the two rounds are called in [`ClusterMap::dropping`]. No table can have such a name.
const POLL: &str = "(poll)";
const RESERVATION: &str = "(reservation)";
/// A version that is skipped to is a term, whose bits above these are its epoch, in seconds.
pub(crate) const EPOCH_SHIFT: u32 = 20;
/// The skip of IDs repeats after so many epochs, because there are only 2^29 IDs.
const SKIP_PERIOD: u64 = 1 << 16;
pub(crate) const NUMBER_MAX: u32 = changes::FIRST_ID - 1;

impl ClusterMap {
    /// Skips the versions, and the table and stream IDs, that lost changes may have given out.
    ///
    /// The lost changes may have skipped from this very map too, in an earlier epoch, and only
    /// replicas that are away may know of that. So the skip is one ID longer for each second by
    /// which the epoch is later.
    pub fn skip_to_version(&mut self, version: u64) {
        assert!(version > self.version, "versions only rise");
        self.version = version;
        if self.cluster_version >= ClusterVersion::SAFE_RECOVERY {
            self.begin_round(POLL, self.number_after_skip(version >> EPOCH_SHIFT));
        } else {
            self.last_name_id += NAMES_MAX as u32;
        }
    }

    fn number_after_skip(&self, seconds: u64) -> u32 {
        self.last_name_id + NAMES_MAX as u32 + (seconds % SKIP_PERIOD) as u32
    }

    /// Whether no table or stream can be made until every Raft group has answered.
    pub fn is_reserving_numbers(&self) -> bool {
        self.dropping.values().any(is_round)
    }

    /// The change that follows once every Raft group has logged this drop. `highest` is the highest
    /// number that any of them knows.
    pub fn change_after_drop(&self, of: Collection, highest: u32) -> MetadataChange {
        match self.is_poll(of) {
            true => MetadataChange::ReserveNumbers { poll: of, highest },
            false => MetadataChange::FreeName { of },
        }
    }

    pub(crate) fn reserve_numbers(&mut self, poll: Collection, highest: u32) {
        if self.is_poll(poll) {
            let known = highest.max(self.last_name_id);
            self.begin_round(RESERVATION, known.saturating_add(NAMES_MAX as u32 + 1));
            if self.is_reserving_numbers() {
                self.reservations.0.insert(self.last_name_id, self.version);
            }
        }
    }

    /// The version of the last reservation whose round is over, or 0.
    pub fn settled_reservation(&self) -> u64 {
        let under_way = self.dropping.values().filter(|&name| name == RESERVATION).count();
        self.reservations.0.values().nth_back(under_way).copied().unwrap_or(0)
    }

    /// The drops that every Raft group is to log.
    pub fn pending_drops(&self) -> impl Iterator<Item = Collection> {
        self.dropping.keys().copied()
    }

    /// Whether some table or stream has a higher number.
    pub fn names_number_above(&self, number: u32) -> bool {
        self.catalog.tables.values().any(|table| table.number() > number)
            || self.catalog.streams.values().any(|stream| stream.id.number() > number)
    }

    fn is_poll(&self, of: Collection) -> bool {
        self.dropping.get(&of).is_some_and(|name| name == POLL)
    }

    /// Ends any round that is under way. None begins if the numbers have run out.
    fn begin_round(&mut self, name: &str, number: u32) {
        self.dropping.retain(|_, name| !is_round(name));
        self.last_name_id = number.min(NUMBER_MAX);
        if number < NUMBER_MAX {
            self.dropping.insert(Collection::Table(TableId(number)), name.into());
        }
    }
}

fn is_round(name: &Name) -> bool {
    name == POLL || name == RESERVATION
}
