//! Records which history of the cluster map gave out the numbers that a Raft group's data is under.

use std::collections::BTreeSet;

use kore_model::changes::FIRST_ID;
use kore_model::{Collection, Reservations};

use crate::RaftGroupState;
use crate::output::Outputs;

impl RaftGroupState {
    /// The reservations of the map, as the log last had them.
    pub fn reservations(&self) -> &Reservations {
        &self.reservations
    }

    /// The highest number of a user's table or stream that holds something here, has an intent, or
    /// has been dropped.
    pub fn highest_number(&self) -> u32 {
        let known = self.used_collections().into_iter().chain(self.dropped.iter().copied());
        known.map(Collection::number).filter(|&it| it < FIRST_ID).max().unwrap_or(0)
    }

    /// Drops whatever is numbered above a reservation that these lack. Its history is lost, and the
    /// one that was kept may have given its numbers to other tables and streams.
    pub(crate) fn set_reservations(&mut self, reservations: Reservations, out: &mut Outputs) {
        if let Some(lost) = self.reservations.first_missing_from(&reservations) {
            for collection in self.used_collections() {
                if (lost..FIRST_ID).contains(&collection.number()) {
                    self.drop_collection(collection, out);
                }
            }
        }
        self.reservations = reservations;
    }

    fn used_collections(&self) -> BTreeSet<Collection> {
        let mut used: BTreeSet<_> = self.collections().collect();
        for intent in self.intents.values() {
            used.extend(intent.sub_batch.open().parts().map(|(_, part)| part.collection()));
        }
        used
    }
}
