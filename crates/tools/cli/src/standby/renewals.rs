//! Runs a standby machine's [`Renewer`], and says whether it reaches the first site.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::Duration;

use kore_backup::{Error, LeasedSite, Renewer, Repository, SiteLease, SourceError};
use tokio::time::sleep;

use crate::backup::{ClientSource, Metrics};
use crate::connection::Connection;
use crate::output::note;

/// How often the first site is asked for its nodes.
const MAP_PERIOD: Duration = Duration::from_secs(10);
/// A node that does not answer may be restarting, as all do in an upgrade. It then serves nothing until
/// it has a lease again.
const RETRY_PERIOD: Duration = Duration::from_millis(200);

pub struct Renewals<'a> {
    pub renewer: Renewer,
    pub repository: &'a Repository,
    pub connection: &'a Connection,
    pub metrics: &'a Metrics,
    pub lease: Cell<SiteLease>,
    pub last_note: RefCell<String>,
}

impl Renewals<'_> {
    pub async fn run(&self) -> Infallible {
        tokio::join!(self.watch_store(), self.keep_renewing()).0
    }

    /// The task that applies restore points reports the store's failures.
    async fn watch_store(&self) -> Infallible {
        loop {
            match self.renewer.read_store().await {
                Ok(Some(lease)) => self.lease.set(lease),
                Err(error @ (Error::OtherRenewers | Error::Damaged { .. })) => {
                    self.warn(&error.to_string())
                }
                Ok(None) | Err(_) => {}
            }
            sleep(self.lease.get().period()).await;
        }
    }

    async fn keep_renewing(&self) -> Infallible {
        loop {
            if let Ok(Some(site)) = self.repository.leased_site(self.lease.get()).await {
                match self.connection.open_also_at(site.addresses.clone()).await {
                    Ok(client) if client.map().cluster == site.cluster => {
                        self.renew_by(client, &site).await
                    }
                    Ok(_) => self.warn("another cluster answers at the first site's addresses"),
                    Err(why) => self.warn(&why.to_string()),
                }
            }
            sleep(self.lease.get().period()).await;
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
                let is_missed = matches!(result, Ok(false) | Err(SourceError::Unreachable));
                match result {
                    Ok(_) if self.renewer.is_renewing() => {
                        self.metrics.note_renewal();
                        self.say("This machine renews the first site's lease.".into());
                    }
                    Ok(_) => {}
                    Err(SourceError::Refused(why)) => self.warn(&why),
                    Err(SourceError::Unreachable) => self.warn("no node of the first site answers"),
                }
                let period = self.lease.get().period();
                sleep(if is_missed { period.min(RETRY_PERIOD) } else { period }).await;
            }
        };
        let has_moved = async {
            loop {
                sleep(MAP_PERIOD).await;
                _ = client.latest_map().await;
                if is_cut_off.get()
                    && let Ok(Some(now)) = self.repository.leased_site(self.lease.get()).await
                    && now.addresses != site.addresses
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
