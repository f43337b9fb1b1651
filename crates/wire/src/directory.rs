//! What one member knows of who holds each slot. Its dialers follow that, and its connections are judged by it.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use quorum::{Accepted, Greeting, Placement, Roster, Tenancy};
use tokio::sync::watch;
use tracing::{info, warn};

use crate::{
    ClusterFile, ConfigError, Link, LinkError, Member,
    files::{read_text, write_private},
    revocations::{LeastSeries, Revocations},
};

/// In a replica's data folder, or a client's bundle.
pub const ROSTER_FILE: &str = "roster";
/// While its data folder holds this file, a replica gives way to a successor.
pub const DRAIN_FILE: &str = "drain";
/// While a successor's data folder holds this file, it replaces no replica that is silent.
pub const AWAIT_DRAIN_FILE: &str = "await-drain";
/// The exit status of a replica whose slot has gone to another. Starting it again is of no use.
pub const EXIT_SUPERSEDED: u8 = 3;
/// The exit status of a successor that its peers have not accepted. It has changed nothing.
pub const EXIT_REFUSED: u8 = 4;

/// Whose greeting a replica hears.
pub enum Greeter {
    Caller(Member),
    Dialled,
    /// A successor for this slot, which has answered at the address that it claims.
    Successor(u8),
}

/// A replica's protocol machine. It checks what it hears, where a client believes the replicas.
pub trait Referee: Send + Sync {
    /// `None` once it has stopped.
    fn greeting(&self) -> Option<Greeting>;
    fn hear(&self, from: Greeter, theirs: Greeting);
    /// A revoked certificate of this member has been turned away.
    fn hear_of_refusal(&self, _member: Member) {}
}

/// Clones are the same directory. The default one stores nothing.
#[derive(Clone, Default)]
pub struct Directory(Arc<Shared>);

#[derive(Default)]
struct Shared {
    roster: watch::Sender<Roster>,
    referee: Option<Box<dyn Referee>>,
    /// Each with the slot and the placement of the process at its other end.
    links: Mutex<Vec<(u8, Placement, Link)>>,
    /// Locked while the file is written.
    folder: Mutex<Option<PathBuf>>,
    revocations: Revocations,
}

impl Directory {
    pub fn of_client(bundle: &Path) -> Self {
        Self::new(bundle, stored_roster(bundle), None, Revocations::default())
    }

    pub fn of_replica(data: &Path, roster: Roster, referee: impl Referee + 'static) -> Self {
        let revocations = Revocations::kept_in(data);
        if let Err(cause) = revocations.load() {
            warn!(%cause, "the other replicas must tell again which certificates are revoked");
        }
        Self::new(data, roster, Some(Box::new(referee)), revocations)
    }

    fn new(
        folder: &Path,
        roster: Roster,
        referee: Option<Box<dyn Referee>>,
        revocations: Revocations,
    ) -> Self {
        let (roster, folder) = (watch::Sender::new(roster), Mutex::new(Some(folder.to_owned())));
        Self(Arc::new(Shared { roster, referee, links: Mutex::default(), folder, revocations }))
    }

    pub(crate) fn revocations(&self) -> &Revocations {
        &self.0.revocations
    }

    pub(crate) fn note_refusal(&self, member: Member) {
        self.0.referee.iter().for_each(|referee| referee.hear_of_refusal(member));
    }

    /// They hold at once, and are stored in the background.
    pub(crate) fn revoke(&self, told: impl IntoIterator<Item = (Member, u64)>) {
        if self.revocations().learn(told) {
            drop(self.store_revocations());
        }
    }

    /// Its result is what a restart is sure to find.
    pub(crate) fn store_revocations(&self) -> tokio::task::JoinHandle<LeastSeries> {
        let directory = self.clone();
        tokio::task::spawn_blocking(move || {
            let stored = directory.revocations().save();
            stored
                .inspect_err(
                    |cause| warn!(%cause, "cannot store a revocation, so a restart must learn it again"),
                )
                .unwrap_or_default()
        })
    }

    pub fn roster(&self) -> Roster {
        self.0.roster.borrow().clone()
    }

    pub fn placement(&self, slot: u8) -> Placement {
        self.0.roster.borrow().placement(slot).clone()
    }

    /// Takes in a replica's roster. It must be called within a Tokio runtime.
    pub fn learn(&self, theirs: &Roster) {
        self.change(|roster| _ = roster.merge(theirs));
    }

    /// Writes the roster now. Any change also has that done in the background.
    pub fn save(&self) {
        let folder = self.0.folder.lock();
        let Some(folder) = &*folder else { return };
        let roster = self.roster();
        if let Err(cause) = store_roster(folder, &roster) {
            warn!(%cause, "cannot store where the replicas have moved, so a restart must learn it again");
        }
    }

    fn change(&self, change: impl FnOnce(&mut Roster)) {
        let mut links = self.0.links.lock();
        let (before, mut roster) = (self.roster(), self.roster());
        change(&mut roster);
        if roster == before {
            return;
        }
        for slot in quorum::replicas().filter(|slot| roster.placement(*slot) != before.placement(*slot)) {
            let Placement { generation, address } = roster.placement(slot);
            info!(replica = slot, generation, address, "a replica has moved");
        }
        let stale = links.extract_if(.., |(slot, placement, _)| roster.placement(*slot) != placement);
        stale.for_each(|(.., link)| link.close());
        self.0.roster.send_replace(roster);
        let directory = self.clone();
        tokio::task::spawn_blocking(move || directory.save());
    }

    pub(crate) fn greeting(&self) -> io::Result<Greeting> {
        let Some(referee) = &self.0.referee else {
            return Ok(Greeting { roster: self.roster(), claim: None });
        };
        let greeting = referee.greeting().ok_or_else(|| io::Error::other("this replica is stopping"))?;
        self.learn(&greeting.roster);
        Ok(greeting)
    }

    /// Returns this member's greeting as it then is.
    pub(crate) fn hear(&self, from: Greeter, theirs: &Greeting) -> io::Result<Greeting> {
        match &self.0.referee {
            Some(referee) => referee.hear(from, theirs.clone()),
            None => self.learn(&theirs.roster),
        }
        self.greeting()
    }

    /// A client cannot check endorsements. What a replica has heard and not taken comes from a damaged or foreign file.
    pub(crate) fn forget_rejected(&self, sent: &Roster, answered: &Roster) {
        self.change(|roster| {
            for slot in quorum::replicas().filter(|slot| sent.placement(*slot) > answered.placement(*slot)) {
                roster.0[usize::from(slot)].take_if(|kept| kept.placement == *sent.placement(slot));
            }
        });
    }

    /// Refuses a process that does not hold its slot, and closes the link once it no longer does.
    pub(crate) fn guard(&self, slot: u8, claimed: Placement, link: Link) -> Result<(), LinkError> {
        let mut links = self.0.links.lock();
        require_holder(&self.roster(), slot, &claimed)?;
        links.retain(|(.., link)| !link.is_closed());
        links.push((slot, claimed, link));
        Ok(())
    }

    pub(crate) async fn moved_from(&self, slot: u8, placement: &Placement) {
        _ = self.0.roster.subscribe().wait_for(|roster| roster.placement(slot) != placement).await;
    }
}

pub(crate) fn require_holder(roster: &Roster, slot: u8, claimed: &Placement) -> Result<(), LinkError> {
    match roster.tenancy(slot, claimed) {
        Tenancy::Holding => Ok(()),
        Tenancy::Waiting => Err(LinkError::Unaccepted { slot, placement: claimed.clone() }),
        Tenancy::Superseded => Err(LinkError::Superseded { slot, generation: claimed.generation }),
    }
}

impl ClusterFile {
    /// Takes the addresses of the replicas that have moved since the file was written.
    pub fn following(mut self, roster: &Roster) -> Self {
        for (slot, entry) in quorum::replicas().zip(&mut self.replicas) {
            let placement = roster.placement(slot);
            if let Ok(address) = placement.address.parse()
                && placement.generation > entry.generation
            {
                (entry.generation, entry.address) = (placement.generation, address);
            }
        }
        self
    }
}

/// A file that cannot be read only costs what the replicas will tell again.
pub fn stored_roster(folder: &Path) -> Roster {
    let path = folder.join(ROSTER_FILE);
    let read = || from_text(&read_text(&path)?).ok_or_else(|| ConfigError::new(&path, "it is damaged"));
    let stored = path.exists().then(read).transpose();
    stored.inspect_err(|cause| warn!(%cause, "ignoring the stored roster")).ok().flatten().unwrap_or_default()
}

pub fn store_roster(folder: &Path, roster: &Roster) -> Result<(), ConfigError> {
    if stored_roster(folder) != *roster {
        write_private(&folder.join(ROSTER_FILE), &to_text(roster))?;
    }
    Ok(())
}

fn to_text(roster: &Roster) -> String {
    let line = |(slot, entry): (usize, &Option<Accepted>)| {
        let Accepted { placement: Placement { generation, address }, endorsement } = entry.as_ref()?;
        Some(format!("replica{slot} {generation} {address} {}\n", hex::encode(endorsement.0)))
    };
    roster.0.iter().enumerate().filter_map(line).collect()
}

fn from_text(text: &str) -> Option<Roster> {
    let mut roster = Roster::default();
    for words in Vec::from_iter(text.split_whitespace()).chunks(4) {
        let [slot, generation, address, endorsement] = words else { return None };
        let placement = Placement { generation: generation.parse().ok()?, address: (*address).to_owned() };
        let endorsement = borsh::from_slice(&hex::decode(endorsement).ok()?).ok()?;
        let slot: usize = slot.strip_prefix("replica")?.parse().ok()?;
        *roster.0.get_mut(slot)? = Some(Accepted { placement, endorsement });
    }
    Some(roster)
}
