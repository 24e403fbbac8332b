//! Runs a standby machine's [`Renewer`], and says whether it reaches the first site.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::Duration;

use kore_backup::{Error, LeasedSite, Renewal, Renewer, Repository, SiteLease, SourceError};
use kore_control::ClusterMap;
use kore_model::NodeId;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::backup::{ClientSource, Metrics};
use crate::connection::Connection;
use crate::output::note;

/// How often the first site is asked for its nodes.
const MAP_PERIOD: Duration = Duration::from_secs(10);
/// A node that does not answer may be restarting, as all do in an upgrade. It then serves nothing until
/// it has a lease again.
const RETRY_PERIOD: Duration = Duration::from_millis(200);

/// The node and the token of each directory.
type Tokens = [(NodeId, String)];

pub struct Renewals<'a> {
    pub renewer: Renewer,
    /// The store, the standby's map and this machine's tokens, once the store has answered.
    pub store: Option<(&'a Repository, &'a ClusterMap, &'a Tokens)>,
    pub connection: &'a Connection,
    pub metrics: &'a Metrics,
    pub last_note: RefCell<String>,
}

impl Renewals<'_> {
    /// The renewals have a thread of their own, since loading a base takes far longer than a lease.
    pub fn run_during<T>(self, runtime: &Runtime, work: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            let (_is_running, has_ended) = tokio::sync::oneshot::channel::<()>();
            scope.spawn(move || {
                let run = async { tokio::join!(self.watch_store(), self.keep_renewing()) };
                runtime.block_on(async {
                    tokio::select! { _ = run => {}, _ = has_ended => {} }
                })
            });
            work()
        })
    }

    fn period(&self) -> Duration {
        self.renewer.lease().map_or(RETRY_PERIOD, SiteLease::period)
    }

    /// The task that applies restore points reports the store's failures.
    async fn watch_store(&self) {
        while let Some((repository, map, tokens)) = self.store {
            if let Err(error @ (Error::OtherRenewers | Error::Damaged { .. } | Error::Memory(_))) =
                self.renewer.read_store(repository, map, tokens).await
            {
                self.warn(&error.to_string())
            }
            sleep(self.period()).await;
        }
    }

    async fn keep_renewing(&self) -> Infallible {
        loop {
            let Some(site) = self.renewer.site() else {
                sleep(RETRY_PERIOD).await;
                continue;
            };
            match self.connection.open_also_at(site.addresses.clone()).await {
                Ok(client) if client.map().cluster == site.cluster => {
                    self.renew_by(client, &site).await
                }
                Ok(_) => self.warn("another cluster answers at the first site's addresses"),
                Err(why) => self.warn(&why.to_string()),
            }
            sleep(self.period()).await;
        }
    }

    /// It returns only if no node answers, and the store has other addresses for them.
    async fn renew_by(&self, client: kore_client::Client, site: &LeasedSite) {
        let source = ClientSource::new(client.clone());
        let is_cut_off = Cell::new(false);
        let renew = async {
            loop {
                let result = self.renewer.renew(&source, &client.map()).await;
                is_cut_off.set(result.is_err());
                let is_missed = matches!(
                    result,
                    Ok(Renewal { have_all_answered: false, .. }) | Err(SourceError::Unreachable)
                );
                match result.map(|it| it.is_admitted) {
                    Ok(Some(true)) => {
                        self.metrics.note_renewal();
                        self.say("This machine renews the first site's lease.".into());
                    }
                    Ok(Some(false)) => self.warn(
                        "the site needs no lease at present, or another directory has taken this one's place. \
                         If that one has stopped, restart this command",
                    ),
                    Ok(None) => {}
                    Err(SourceError::Refused(why)) => self.warn(&why),
                    Err(SourceError::Unreachable) => self.warn("no node of the first site answers"),
                }
                sleep(if is_missed { self.period().min(RETRY_PERIOD) } else { self.period() })
                    .await;
            }
        };
        let has_moved = async {
            loop {
                sleep(MAP_PERIOD).await;
                _ = client.latest_map().await;
                if is_cut_off.get()
                    && self.renewer.site().is_some_and(|it| it.addresses != site.addresses)
                {
                    return;
                }
            }
        };
        tokio::select! { () = renew => {}, () = has_moved => {} }
    }

    fn warn(&self, why: &str) {
        self.say(format!(
            "warning: this machine cannot renew the first site's lease, so an outage of the store would stop that site: {why}"
        ));
    }

    fn say(&self, text: String) {
        if self.last_note.replace(text.clone()) != text {
            note(text);
        }
    }
}
