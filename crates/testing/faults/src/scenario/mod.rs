//! The fault scenarios. Each starts on a healthy cluster, and is followed by healing.
//!
//! They stay inside the promise: one node at most has forgotten anything. Inside that, anything
//! goes.

mod identity;
mod lossy;
mod lost_majority;
mod misled;
mod overload;
mod restarts;
mod store_outage;
mod trust_disk;
mod unsettled;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use kore_local::network;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::lab::Lab;
use crate::lab::disk::Damage;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Kill one node
    Kill,
    /// Stop one node with SIGSTOP
    Freeze,
    /// Cut one node off from its peers, but not from clients
    Isolate,
    /// Drop all that one node sends to its peers, or all that they send to it
    OneWayCut,
    /// Cut the link between two nodes
    PartialCut,
    /// Drop some of every node's packets
    Loss,
    /// Reset connections in the middle of their traffic
    Resets,
    /// Freeze nodes in turn, each for about an election timeout
    Stutter,
    /// Drain a node and take it back, while nodes are killed and frozen
    Drain,
    /// Take away two replicas of a partition
    MajorityDown,
    /// Kill all nodes at once
    KillAll,
    /// Kill or stop each node in turn, and start it again
    RollingRestart,
    /// Kill and start two nodes in turn while a third is away; they must serve with no operator
    RestartWhileDown,
    /// Kills, freezes and cuts in quick succession
    Storm,
    /// Flip a bit in one node's files
    FlipBit,
    /// Cut one of a node's files short
    Truncate,
    /// Delete one of a node's files
    DeleteFile,
    /// Fail the reads of one page in each kind of a node's files
    BadSectors,
    /// Bring a node back with nothing
    EmptyDisk,
    /// Bring a node back with an old copy of its disk
    OldDisk,
    /// With C away, commit through A and B; give A an old disk, take B away, bring C back
    OldDiskTrap,
    /// The same, with A's disk empty
    EmptyDiskTrap,
    /// The same, with A's log damaged
    DamagedDiskTrap,
    /// The same, with a bit flipped in A's last write, and B away only once A has heard it
    LastWriteTrap,
    /// Commit through A and B while C hears only A; flip A's last bit, kill B, start A
    LaggingAttestorTrap,
    /// The same, with A's last writes undone and no trace left
    LostTailTrap,
    /// The old-disk trap, but C's connections are refused, as if its peers were dead
    RefusedPortsTrap,
    /// The old-disk trap, but disks are always trusted, and A loses its log and no more
    DeletedLogTrap,
    /// Bring a node back with a copy of its disk from when its clock was wrong
    OldDiskWithWrongClock,
    /// After the audit: set the old-disk trap, trust A's disk, bring B back, and compare replicas
    TrustDisk,
    /// Boot two nodes before their volumes are mounted, together and then in turn
    NoVolume,
    /// Run two copies of one node, each with another replica beside it
    ClonedNode,
    /// Swap two nodes' IP addresses, with DNS three seconds late
    SwappedAddresses,
    /// Fill the disk of one node, or of all
    FullDisk,
    /// Start one node on a full disk, make that larger, and then kill another node
    GrownDisk,
    /// Start one node with less room than it already takes, and then kill another
    DiskLimit,
    /// Overwrite two partitions that take nearly half of what the disks have free
    LargeRewrites,
    /// Slow every disk so that flushes overlap, and then play a storm or a trap
    SlowDisks,
    /// Send crowds with wide batches, and take a node away in the middle of each
    Surge,
    /// Slow every disk until it cannot keep up, and send crowds
    Overload,
    /// Restart a node with a small memory limit, and send it more than that in half-sent requests
    StalledRequests,
    /// Start the nodes in turn with other numbers of shards, while crowds come
    Reshard,
    /// Set one node's clock seconds to days off
    WrongClock,
    /// The same with another node away, so that the wrong clock may not be outvoted
    TwoClocks,
    /// Make most clocks or all jump by seconds to days, and restart nodes meanwhile
    ClockJump,
    /// Stop nodes cleanly while another is away, singly and together; they must serve by themselves
    StopWhileDown,
    /// Copy A's disk at a clean stop, commit through A and B, put the copy back, take B away
    CleanStopTrap,
    /// Stop or kill all nodes, and start all but one, with `trust-disk` on those that wait
    PartialReturn,
    /// The same with no operator, where disks are always trusted
    AlwaysTrusted,
    /// With `--tier`: the store hangs, is away, is slow and loses answers, while nodes fail too
    StoreOutage,
    /// After the audit: damage the logs of two replicas that alone have the newest writes; recover
    DamagedMajority,
    /// After the audit: lose two replicas for good, recover, let one return, and replace both
    LostMajority,
    /// Cut the power of all nodes, and then of some, so that unsynced writes are dropped and torn
    PowerCuts,
}

/// How a node comes to have forgotten.
#[derive(Clone, Copy)]
enum Amnesia {
    Old,
    Empty,
    Damaged(Damage),
    LastWrite,
    Tail,
}

impl Scenario {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }

    pub fn is_possible(self, lab: &Lab) -> bool {
        match self {
            Self::Isolate
            | Self::OneWayCut
            | Self::PartialCut
            | Self::Loss
            | Self::Resets
            | Self::RefusedPortsTrap
            | Self::DeletedLogTrap
            | Self::LaggingAttestorTrap
            | Self::LostTailTrap
            | Self::SlowDisks
            | Self::GrownDisk
            | Self::LargeRewrites
            | Self::PowerCuts
            | Self::FullDisk => lab.is_enclosed,
            Self::WrongClock | Self::TwoClocks | Self::ClockJump | Self::OldDiskWithWrongClock => {
                lab.has_clocks()
            }
            Self::ClonedNode | Self::SwappedAddresses => network::can_misdirect(),
            Self::Drain => lab.nodes() > lab.replicas[0].len(),
            _ => true,
        }
    }

    /// The scenarios that come after the audit, in their order. Each may lose only its own writes.
    pub const LAST: [Self; 3] = [Self::TrustDisk, Self::DamagedMajority, Self::LostMajority];

    /// Plays one of [`Self::LAST`].
    pub async fn play_last(self, lab: &mut Lab) -> Result<()> {
        match self {
            Self::DamagedMajority => lossy::play(lab, 1, lost_majority::damage_logs).await,
            Self::LostMajority => lossy::play(lab, 2, lost_majority::lose_disks).await,
            _ => trust_disk::play(lab).await,
        }
    }

    /// Leaves the cluster healed, serving and caught up.
    pub async fn play(self, lab: &mut Lab) -> Result<()> {
        let usual = lab.options().clone();
        let injected = self.inject_faults(lab).await;
        *lab.options() = usual;
        injected?;
        lab.heal()?;
        if matches!(
            self,
            Self::DiskLimit
                | Self::SlowDisks
                | Self::Overload
                | Self::Reshard
                | Self::StalledRequests
        ) {
            restart_in_turn(lab).await?;
        }
        lab.expect_service().await?;
        lab.expect_recovery().await?;
        lab.expect_no_torn_batch().await?;
        lab.remap_log_sectors()
    }

    async fn inject_faults(self, lab: &mut Lab) -> Result<()> {
        let [a, b, c] = cast(lab);
        match self {
            Self::Kill => lab.kill(a)?,
            Self::StoreOutage => store_outage::play(lab, [a, b]).await?,
            Self::Freeze => lab.freeze(a),
            Self::Isolate => lab.isolate(a)?,
            Self::OneWayCut => {
                let is_mute = lab.rng.random();
                for peer in (0..lab.nodes()).filter(|&peer| peer != a) {
                    if is_mute { lab.cut(a, peer) } else { lab.cut(peer, a) }?;
                }
            }
            Self::PartialCut => {
                lab.cut(a, b)?;
                lab.cut(b, a)?;
            }
            Self::Loss => {
                let percent = lab.rng.random_range(1..10);
                (0..lab.nodes()).try_for_each(|node| lab.lose_packets(node, percent))?;
            }
            Self::Resets => (0..lab.nodes()).try_for_each(|node| lab.reset_connections(node))?,
            Self::Stutter => return unsettled::stutter(lab, [a, b, c]).await,
            Self::Drain => return unsettled::drain(lab, a).await,
            Self::MajorityDown => [a, b].into_iter().try_for_each(|node| take_away(lab, node))?,
            Self::KillAll => lab.kill_all()?,
            Self::PowerCuts => return restarts::cut_power(lab).await,
            Self::RollingRestart => return restart_in_turn(lab).await,
            Self::RestartWhileDown => {
                take_away(lab, c)?;
                lab.expect_service().await?;
                for node in [a, b] {
                    pause(lab, 1500, 2500).await?;
                    lab.kill(node)?;
                    pause(lab, 0, 2000).await?;
                    lab.revive(node)?;
                    lab.expect_service().await?;
                }
            }
            Self::StopWhileDown => restarts::stop_while_down(lab, [a, b, c]).await?,
            Self::CleanStopTrap => return restarts::trap(lab, [a, b, c]).await,
            Self::PartialReturn => restarts::partial_return(lab, c).await?,
            Self::AlwaysTrusted => return restarts::always_trusted(lab, c).await,
            Self::Storm => return storm(lab).await,
            Self::FlipBit => return recover(lab, a, Amnesia::Damaged(Damage::FlipBit)).await,
            Self::Truncate => return recover(lab, a, Amnesia::Damaged(Damage::Truncate)).await,
            Self::DeleteFile => return recover(lab, a, Amnesia::Damaged(Damage::Delete)).await,
            Self::BadSectors => return recover(lab, a, Amnesia::Damaged(Damage::BadSector)).await,
            Self::EmptyDisk => return recover(lab, a, Amnesia::Empty).await,
            Self::OldDisk => return recover(lab, a, Amnesia::Old).await,
            Self::OldDiskTrap => return trap(lab, [a, b, c], Amnesia::Old).await,
            Self::EmptyDiskTrap => return trap(lab, [a, b, c], Amnesia::Empty).await,
            Self::DamagedDiskTrap => {
                let damage = pick(
                    lab,
                    &[Damage::FlipBit, Damage::Truncate, Damage::Delete, Damage::BadSector],
                );
                return trap(lab, [a, b, c], Amnesia::Damaged(damage)).await;
            }
            Self::LastWriteTrap => {
                return trap(lab, [a, b, c], Amnesia::LastWrite).await;
            }
            Self::LaggingAttestorTrap => {
                return lagging_attestor(lab, [a, b, c], Amnesia::LastWrite).await;
            }
            Self::LostTailTrap => return lagging_attestor(lab, [a, b, c], Amnesia::Tail).await,
            Self::RefusedPortsTrap => return misled::refused_ports(lab, [a, b, c]).await,
            Self::DeletedLogTrap => return misled::deleted_log(lab, [a, b, c]).await,
            Self::OldDiskWithWrongClock => {
                return misled::old_disk_with_a_wrong_clock(lab, a).await;
            }
            // These may lose writes, so they are played once, when the history is complete.
            Self::TrustDisk | Self::DamagedMajority | Self::LostMajority => return Ok(()),
            Self::NoVolume => return identity::boot_without_volumes(lab, [a, b]).await,
            Self::ClonedNode => return identity::clone_node(lab, [a, b]).await,
            Self::SwappedAddresses => return identity::swap_addresses(lab, [a, b]).await,
            Self::FullDisk => return fill_disks(lab, a).await,
            Self::GrownDisk => overload::grow_disk(lab, [a, b]).await?,
            Self::DiskLimit => return overload::limit_disk(lab, [a, b]).await,
            Self::LargeRewrites => return overload::rewrite_large_partitions(lab).await,
            Self::SlowDisks => return overload::overlap_flushes(lab, [a, b, c]).await,
            Self::Surge => return overload::surge(lab).await,
            Self::Overload => return overload::overload(lab, a).await,
            Self::StalledRequests => return overload::stall_requests(lab, a).await,
            Self::Reshard => overload::reshard(lab).await?,
            Self::WrongClock => {
                wrong_clock(lab, a).await?;
                if lab.rng.random() {
                    lab.kill(a)?;
                    lab.revive(a)?;
                }
            }
            Self::TwoClocks => return two_clocks(lab, [a, b]).await,
            Self::ClockJump => return jump_clocks(lab, a).await,
        }
        // Now and then for longer than any timeout, and than the ID window.
        let most_ms = if lab.rng.random_ratio(1, 10) { 25_000 } else { 4000 };
        pause(lab, most_ms / 4, most_ms).await?;
        lab.expect_service().await
    }
}

/// Three replicas of one partition, in any order.
fn cast(lab: &mut Lab) -> [usize; 3] {
    let mut replicas = lab.replicas.choose(&mut lab.rng).expect("there are partitions").clone();
    replicas.shuffle(&mut lab.rng);
    [replicas[0], replicas[1], replicas[2]]
}

fn pick<T: Copy>(lab: &mut Lab, choices: &[T]) -> T {
    *choices.choose(&mut lab.rng).expect("there are choices")
}

async fn pause(lab: &mut Lab, least_ms: u64, most_ms: u64) -> Result<()> {
    let span = Duration::from_millis(lab.rng.random_range(least_ms..=most_ms));
    lab.hold(span).await
}

fn take_away(lab: &mut Lab, node: usize) -> Result<()> {
    match lab.rng.random_range(0..7) {
        0 | 1 => lab.freeze(node),
        2 | 3 if lab.is_enclosed => lab.isolate(node)?,
        4 => lab.stop(node)?,
        _ => lab.kill(node)?,
    }
    Ok(())
}

async fn restart_in_turn(lab: &mut Lab) -> Result<()> {
    for node in 0..lab.nodes() {
        if lab.rng.random() { lab.kill(node) } else { lab.stop(node) }?;
        pause(lab, 0, 300).await?;
        lab.revive(node)?;
        pause(lab, 0, 1500).await?;
    }
    Ok(())
}

/// Faults that come faster than recovery from them.
async fn storm(lab: &mut Lab) -> Result<()> {
    for _ in 0..lab.rng.random_range(10..30) {
        let [a, b, _] = cast(lab);
        match lab.rng.random_range(0..10) {
            0..3 => take_away(lab, a)?,
            3 if lab.is_enclosed => lab.cut(a, b)?,
            4 | 5 => lab.heal_network()?,
            6 => lab.heal()?,
            _ => [a, b].into_iter().try_for_each(|node| lab.revive(node))?,
        }
        pause(lab, 10, 700).await?;
    }
    Ok(())
}

/// Commits through the node, and then kills it and takes that from its disk.
async fn forget(lab: &mut Lab, node: usize, amnesia: Amnesia) -> Result<()> {
    if let Amnesia::Old = amnesia {
        lab.copy_disk(node)?;
    }
    lab.expect_service().await?;
    pause(lab, 1100, 3000).await?;
    strike(lab, node, amnesia).await
}

async fn strike(lab: &mut Lab, node: usize, amnesia: Amnesia) -> Result<()> {
    match amnesia {
        Amnesia::Old => lab.restore_disk(node),
        Amnesia::Empty => lab.empty_disk(node),
        Amnesia::LastWrite => lab.damage_last_write(node).await,
        Amnesia::Tail => lab.undo_last_writes(node).await,
        Amnesia::Damaged(damage) => {
            if lab.rng.random_ratio(3, 4) {
                lab.kill(node)?;
            }
            lab.damage_disk(node, damage).await
        }
    }
}

/// The node comes back having forgotten, and is not always left to catch up in peace.
async fn recover(lab: &mut Lab, node: usize, amnesia: Amnesia) -> Result<()> {
    forget(lab, node, amnesia).await?;
    lab.revive(node)?;
    match lab.rng.random_range(0..4) {
        0 => restart_in_turn(lab).await,
        1 => storm(lab).await,
        2 => {
            pause(lab, 0, 1000).await?;
            lab.empty_disk(node)
        }
        _ => Ok(()),
    }
}

/// B alone has the newest writes, and A and C are a majority. They must wait for B.
async fn trap(lab: &mut Lab, [a, b, c]: [usize; 3], amnesia: Amnesia) -> Result<()> {
    take_away(lab, c)?;
    forget(lab, a, amnesia).await?;
    if matches!(amnesia, Amnesia::LastWrite) || lab.rng.random() {
        // B may speak for A, but is given no time to bring it up to date.
        lab.revive(a)?;
        lab.catch_trusted(a, Duration::from_secs(5)).await;
    }
    let is_cut = lab.is_enclosed && lab.rng.random_ratio(1, 3);
    match lab.rng.random() {
        true => lab.freeze(b),
        false => lab.kill(b)?,
    }
    lab.heal_network()?;
    if is_cut {
        lab.isolate(b)?;
        lab.revive(b)?;
    }
    lab.revive(a)?;
    lab.revive(c)?;
    pause(lab, 4000, 6000).await
}

/// C has heard A's last heartbeat, but has none of what A then acknowledged to B.
async fn lagging_attestor(lab: &mut Lab, [a, b, c]: [usize; 3], amnesia: Amnesia) -> Result<()> {
    lab.cut(b, c)?;
    lab.cut(c, b)?;
    pause(lab, 1000, 3000).await?;
    strike(lab, a, amnesia).await?;
    lab.kill(b)?;
    lab.revive(a)?;
    pause(lab, 6000, 8000).await
}

/// The flood outgrows the room that the log has set aside.
async fn fill_disks(lab: &mut Lab, one: usize) -> Result<()> {
    const FLOOD_WRITES: u64 = 320;
    let is_all = lab.rng.random_ratio(1, 3);
    (0..lab.nodes())
        .filter(|&node| is_all || node == one)
        .try_for_each(|node| lab.fill_disk(node))?;
    if !is_all {
        pause(lab, 1500, 3000).await?;
        lab.expect_service().await?;
    }
    lab.load.flood(FLOOD_WRITES).await;
    if lab.rng.random() {
        lab.kill(one)?;
        lab.revive(one)?;
    }
    pause(lab, 1000, 3000).await?;
    if is_all { Ok(()) } else { lab.expect_service().await }
}

async fn wrong_clock(lab: &mut Lab, node: usize) -> Result<()> {
    let seconds = pick(lab, &[-1, 1]) * pick(lab, &[3, 10, 100, 3600, 86_400]);
    lab.set_clock(node, seconds)?;
    pause(lab, 3000, 3000).await
}

/// One bad source of time misleads a majority. Service must not even pause, and the history is held
/// to the true time throughout.
async fn jump_clocks(lab: &mut Lab, first: usize) -> Result<()> {
    let seconds = pick(lab, &[-1, 1, 1]) * pick(lab, &[5, 100, 3600, 8 * 86_400]);
    let count = pick(lab, &[lab.nodes() / 2 + 1, lab.nodes()]);
    (first..first + count).try_for_each(|node| lab.set_clock(node % lab.nodes(), seconds))?;
    pause(lab, 3000, 3000).await?;
    lab.expect_service().await?;
    match lab.rng.random_range(0..3) {
        0 => restart_in_turn(lab).await?,
        1 => {
            lab.kill_all()?;
            (0..lab.nodes()).try_for_each(|node| lab.revive(node))?;
        }
        _ => {}
    }
    lab.expect_service().await?;
    (0..lab.nodes()).try_for_each(|node| lab.set_clock(node, 0))?;
    // Until the clocks have jumped back.
    pause(lab, 2000, 2000).await
}

async fn two_clocks(lab: &mut Lab, [wrong, away]: [usize; 2]) -> Result<()> {
    take_away(lab, away)?;
    wrong_clock(lab, wrong).await?;
    pause(lab, 3000, 5000).await?;
    lab.expect_service().await?;
    // Long enough for the clock to jump back, and for its peers to hear of it.
    lab.set_clock(wrong, 0)?;
    pause(lab, 3000, 3000).await
}
