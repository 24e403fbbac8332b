//! Renews the first site's [lease](super::lease) from one machine of its standby, which needs no store.
//!
//! - It renews only once it has a seat, and has since found no promotion in the store.
//! - It stops when it finds a request. It then clears its [memory](RenewalMemory), and only then says so in the store.
//! - It takes a ticket before it looks whether it has stopped, so no grant counts from after that.
//! - If a node needs no lease, it says so in the store before anything else.
//!
//! Its caller repeats [`Renewer::read_store`] and [`Renewer::renew`] side by side, since the first may hang.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::{fmt, io};

use futures::future::{join, join_all};
use kore_control::{ClusterMap, Grantor, Seat};
use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use super::lease::{RENEWERS, Renewers, SiteLease, SiteRecord};
use crate::manifest::{seal, unseal};
use crate::protocol::{NodeRequest, NodeResponse};
use crate::session::STEP_TIMEOUT;
use crate::{Error, LeasedSite, Promotion, Repository, Source, SourceError};

/// Keeps what a [`Renewer`] knows for the next process with the same directories.
pub trait RenewalMemory: fmt::Debug + Send {
    /// What was last stored. It may be lost, but must never be anything older.
    fn load(&self) -> Option<Vec<u8>>;

    fn store(&self, bytes: &[u8]) -> io::Result<()>;
}

/// One process of `kore standby run`.
#[derive(Debug)]
pub struct Renewer {
    memory: Box<dyn RenewalMemory>,
    known: RefCell<Known>,
    /// What the memory has, if we know.
    stored: RefCell<Option<Known>>,
    /// It takes no seat before that, since a promotion would then wait for it in vain.
    has_reached_site: Cell<bool>,
    /// Whether its directories have been their nodes' last. Two that run at once must not take seats in turn.
    has_been_last: Cell<bool>,
    /// The nodes whose last answer was that they need no lease.
    unleased: RefCell<BTreeSet<NodeId>>,
}

/// All that the renewals need of the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Known {
    lease: Option<SiteLease>,
    site: Option<LeasedSite>,
    /// What it may now say to the first site.
    grants: Vec<Grantor>,
    /// Whether the store says that every node needs the lease.
    is_obeyed: bool,
    /// Whether we have since found that untrue, and the store has yet to hear of it.
    is_lease_void: bool,
}

/// What became of one round of renewals, in which some node has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renewal {
    pub have_all_answered: bool,
    /// Whether some node counts our grants. It is `None` if we gave none.
    pub is_admitted: Option<bool>,
}

impl Renewer {
    /// It goes on from the last process, if that was renewing. The directories must be locked.
    pub fn new(memory: Box<dyn RenewalMemory>) -> Self {
        let known: Option<Known> = memory.load().and_then(|it| unseal(RENEWERS, &it).ok());
        let (stored, has_reached_site, has_been_last, unleased) = Default::default();
        let known = known.unwrap_or_default().into();
        Self { memory, known, stored, has_reached_site, has_been_last, unleased }
    }

    pub fn is_renewing(&self) -> bool {
        !self.known.borrow().grants.is_empty()
    }

    pub fn lease(&self) -> Option<SiteLease> {
        self.known.borrow().lease
    }

    /// The first site, as the store last showed it.
    pub fn site(&self) -> Option<LeasedSite> {
        self.known.borrow().site.clone()
    }

    /// Starts or stops the renewals. If the store fails, they go on. `map` is the standby's, and `tokens` are
    /// those of this machine's directories.
    pub async fn read_store(
        &self,
        repository: &Repository,
        map: &ClusterMap,
        tokens: &[(NodeId, String)],
    ) -> Result<(), Error> {
        let Some(lease) = repository.site_lease().await? else { return Ok(()) };
        if self.lease() != Some(lease) {
            self.known.replace(Known { lease: Some(lease), ..Known::default() });
        }
        if let Some(site) = repository.leased_site(lease).await? {
            self.known.borrow_mut().site = Some(site);
        }
        let obeyed = repository.site_record(lease, SiteRecord::Obeyed).await?;
        self.known.borrow_mut().is_obeyed = obeyed.is_some_and(|it| !it.lacks_lease);
        let standby = Renewers { cluster: map.cluster, nodes: map.nodes().count() };
        let place = |node| map.nodes().position(|it| it.0 == node);
        let directories = tokens.iter().filter_map(|(node, token)| Some((place(*node)?, &**token)));
        let seats = self.take_seats(repository, lease, standby, directories).await?;
        let (number, last) = repository.last_step().await?;
        let may_renew = !last.is_some_and(Promotion::ends_lease);
        let grants = seats.iter().filter_map(|it| it.last()).filter(|_| may_renew);
        let grant = |&seat| Grantor::Standby { lease: lease.id, seat, nodes: standby.nodes };
        self.known.borrow_mut().grants = grants.map(grant).collect();
        if self.known.borrow().is_lease_void {
            repository.void_lease(lease).await?;
            let known = &mut *self.known.borrow_mut();
            (known.is_obeyed, known.is_lease_void) = (false, false);
        }
        self.remember().map_err(Error::Memory)?;
        for &seat in seats.iter().flatten().filter(|_| !may_renew) {
            if !repository.exists(&lease.stop_path(seat, number)).await? {
                repository.write(&lease.stop_path(seat, number), "stopped").await?;
            }
        }
        Ok(())
    }

    fn remember(&self) -> io::Result<()> {
        let (known, mut stored) = (self.known.borrow(), self.stored.borrow_mut());
        if stored.take().as_ref() != Some(&*known) {
            self.memory.store(&seal(&*known))?;
        }
        *stored = Some(known.clone());
        Ok(())
    }

    /// Returns each directory's seats, oldest first. One that another has followed takes a new seat.
    async fn take_seats(
        &self,
        repository: &Repository,
        lease: SiteLease,
        standby: Renewers,
        directories: impl Iterator<Item = (usize, &str)>,
    ) -> Result<Vec<Vec<Seat>>, Error> {
        let (path, has_reached_site) = (lease.path(RENEWERS), self.has_reached_site.get());
        let found = match repository.read(&path).await? {
            Some(found) => found,
            None if has_reached_site => repository.write_once(&path, seal(&standby)).await?,
            None => return Ok(Vec::new()),
        };
        if unseal::<Renewers>(path.as_ref(), &found)? != standby {
            self.known.borrow_mut().grants.clear();
            return Err(Error::OtherRenewers);
        }
        let (mut all, mut ours, mut are_last) = (repository.seats(lease).await?, Vec::new(), true);
        for (node, token) in directories {
            let holders = all.get_mut(node).ok_or_else(|| Error::Vanished(path.to_string()))?;
            let seat = |holder| Seat { node, holder: holder as u32 };
            let is_ours = |it: &bytes::Bytes| it == token;
            let is_due = !self.has_been_last.get() || !holders.iter().any(is_ours);
            if has_reached_site && is_due && !holders.last().is_some_and(is_ours) {
                let path = lease.seat_path(seat(holders.len()));
                holders.push(repository.write_once(&path, token.to_owned().into()).await?);
            }
            are_last &= holders.last().is_some_and(is_ours);
            ours.push((0..holders.len()).filter(|&it| is_ours(&holders[it])).map(seat).collect());
        }
        self.has_been_last.update(|it| it || are_last);
        Ok(ours)
    }

    /// Renews the lease of each node in the first site's map. It fails if none answers.
    pub async fn renew(
        &self,
        source: &impl Source,
        map: &ClusterMap,
    ) -> Result<Renewal, SourceError> {
        // A silent node delays the next round by this much, so it must be far shorter than the lease.
        let timeout = self.lease().map_or(STEP_TIMEOUT, SiteLease::period);
        let renew = async |(node, _)| {
            let ask = |request| source.ask(map, node, request, timeout);
            let NodeResponse::Ticket(ticket) = ask(NodeRequest::Ticket).await? else {
                return Err(SourceError::Unreachable);
            };
            self.has_reached_site.set(true);
            let Known { lease, grants, .. } = self.known.borrow().clone();
            let grants = grants.into_iter().map(|it| ask(NodeRequest::GrantLease(ticket, it)));
            let needs = lease.map(|it| ask(NodeRequest::NeedsLease(it.id)));
            let (answers, needs) = join(join_all(grants), join_all(needs)).await;
            if let [Ok(NodeResponse::NeedsLease(needs))] = needs[..] {
                let unleased = &mut *self.unleased.borrow_mut();
                _ = if needs { unleased.remove(&node) } else { unleased.insert(node) };
            }
            let is_admitted = answers.iter().all(|it| matches!(it, Ok(NodeResponse::Done)));
            Ok((!answers.is_empty()).then_some(is_admitted))
        };
        // An answer from before the nodes took the lease contradicts nothing.
        let obeyed = self.lease().filter(|_| self.known.borrow().is_obeyed);
        let results = join_all(map.nodes().map(renew)).await;
        if obeyed.is_some() && obeyed == self.lease() {
            let unleased = self.unleased.borrow();
            self.known.borrow_mut().is_lease_void |= map.nodes().any(|it| unleased.contains(&it.0));
        }
        // The next reading of the store reports a failure.
        _ = self.remember();
        let have_all_answered = results.iter().all(Result::is_ok);
        let is_refusal = |it: &Result<_, _>| matches!(it, Err(SourceError::Refused(_)));
        let best = results.into_iter().max_by_key(|it| (it.as_ref().ok().copied(), is_refusal(it)));
        best.unwrap_or(Ok(None)).map(|is_admitted| Renewal { have_all_answered, is_admitted })
    }
}
