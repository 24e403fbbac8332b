//! Deletes the objects of dropped streams. No partition lists those any longer, so the control
//! group's leader finds them by their directories.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_control::GroupId;
use kore_objects::object_store::path::Path;
use kore_tier::TierRoot;
use tokio::time::sleep;

use super::Tier;
use super::requests::LISTING_TIMEOUT;

const POLL: Duration = Duration::from_secs(1);
/// The first pause after a change of the streams. It doubles up to the second, because an upload
/// that was under way may still arrive.
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(3600);

impl Tier {
    pub(super) async fn delete_dropped_streams(self: Arc<Self>) {
        let (mut seen, mut due, mut pause) = (None, Instant::now(), PAUSE_MIN);
        loop {
            sleep(POLL).await;
            let map = self.node.view.map();
            let leads = self.node.view.leader(GroupId::Control) == Some(self.node.id);
            let streams = leads.then(|| (map.last_name_id, map.catalog.streams.len()));
            if std::mem::replace(&mut seen, streams) != streams {
                (due, pause) = (Instant::now(), PAUSE_MIN);
            }
            if leads
                && due <= Instant::now()
                && self.may_delete()
                && self.sweep_streams().await.is_some()
            {
                (due, pause) = (Instant::now() + pause, (2 * pause).min(PAUSE_MAX));
            }
        }
    }

    async fn sweep_streams(&self) -> Option<()> {
        let map = self.node.current_map().await.ok()?;
        let root = TierRoot::of(&map)?;
        let directory = root.directory();
        let list = self.store.list_with_delimiter(Some(&directory));
        let listed = self.ask("list the streams", LISTING_TIMEOUT, list).await?;
        // Some servers ignore the delimiter, and list every object.
        let of_objects =
            listed.objects.iter().map(|it| Path::from_iter(it.location.parts().take(2)));
        let streams: BTreeSet<_> = of_objects.chain(listed.common_prefixes).collect();
        for directory in streams.iter().filter(|it| root.is_of_dropped_stream(it, &map)) {
            let paths = self.list(directory).await?.into_iter().map(|(path, _)| path);
            self.may_delete_now().await.then_some(())?;
            self.remove_unfinished(directory.clone(), move |it| root.is_object(it)).await;
            self.delete(paths.filter(|it| root.is_object(it)).collect()).await?;
        }
        Some(())
    }
}
