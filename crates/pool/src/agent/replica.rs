//! One generation of a slot on this host: its folders and its settings. The folders are the agent's only memory.

use std::{
    collections::BTreeSet,
    fmt, fs,
    io::ErrorKind,
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tracing::warn;
use wire::{AWAIT_DRAIN_FILE, CLUSTER_FILE, ClusterFile, DRAIN_FILE, Member, REPLICAS};

use super::identity;
use crate::{CELLS, Cell, Host, Layout, Map, Name, Place, folder::REPLICA_FILES, put};

const STORE: &str = "store";
/// Files beside the store, of which only the presence counts.
const KEPT: &str = "kept";
const RETIRED: &str = "retired";

/// Written as in `cell3.1.0`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id {
    pub cell: Name,
    pub slot: usize,
    pub generation: u64,
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.cell, self.slot, self.generation)
    }
}

impl FromStr for Id {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let [cell, slot, generation] = Vec::from_iter(text.split('.'))[..] else { return None };
            let slot = slot.parse().ok().filter(|slot| *slot < REPLICAS)?;
            Some(Self { cell: cell.parse().ok()?, slot, generation: generation.parse().ok()? })
        };
        parse().context("expected a cell, a slot from 0 to 4 and a generation, as in cell3.1.2")
    }
}

/// The host, as its bundle describes it.
pub(super) struct Site {
    pub bundle: PathBuf,
    pub layout: Layout,
    pub host: Host,
    /// Why the agent's next start would not go on as this describes.
    pub fault: Option<String>,
}

impl Site {
    pub fn load(bundle: &Path) -> Result<Self> {
        let (layout, name) = Layout::of_machine(bundle)?;
        let bundle = PathBuf::from_iter(std::path::absolute(bundle)?.components());
        let host = identity::recorded(&layout, layout.host(&name)?, &bundle).clone();
        let fault = (host.name != name).then(|| {
            let mark = identity::mark_of(&host);
            format!(
                "its host has the bundle of {name}. If that is right, remove {} and restart the agent",
                mark.display()
            )
        });
        Ok(Self { bundle, host, layout, fault })
    }

    /// Reads the bundle again. A running agent must not lose sight of its replicas, so it keeps its name and folders.
    pub fn reload(&mut self) {
        match self.newer() {
            Ok(newer) => {
                if let Some(fault) = newer.fault.as_ref().filter(|_| newer.fault != self.fault) {
                    warn!("{fault}");
                }
                *self = newer;
            }
            Err(cause) => {
                warn!("going on with the pool file as it was: {cause:#}");
                self.fault = Some(format!("{cause:#}"));
            }
        }
    }

    fn newer(&self) -> Result<Self> {
        let mut newer = Self::load(&self.bundle)?;
        let (own, new) = (&self.host, &mut newer.host);
        // Then the wrong bundle was the one that the agent started with.
        let owns_disks = |name: &Name| {
            self.known().any(|at| at.id.generation == 0 && at.is_kept() && at.cell.first[at.id.slot] == *name)
        };
        ensure!(new.name == own.name || owns_disks(&new.name), "its host has the bundle of {}", new.name);
        let folders = |of: &Host| [&of.data, &of.witness, &of.durable_witness].map(PathBuf::clone);
        if folders(new) != folders(own) {
            newer.fault =
                Some("its bundle names other folders than those in use, so restart its agent".to_owned());
            [new.data, new.witness, new.durable_witness] = folders(own);
        }
        Ok(newer)
    }

    /// A full disk is no failure, since a successor would bring the same data to another.
    pub fn probe_disk(&self) -> Result<()> {
        wire::create_private_folder(&self.host.data)?;
        match fs::File::create(self.host.data.join("probe")) {
            Err(cause) if matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Ok(()),
            probed => probed.map(drop).with_context(|| self.host.data.display().to_string()),
        }
    }

    pub fn replica(&self, id: Id) -> Result<Replica<'_>> {
        Ok(Replica { site: self, cell: self.layout.cell(&id.cell)?, id })
    }

    /// All that have a folder.
    pub fn known(&self) -> impl Iterator<Item = Replica<'_>> {
        let entries = fs::read_dir(&self.host.data).into_iter().flatten().flatten();
        let ids = BTreeSet::from_iter(entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()));
        ids.into_iter().filter_map(|id| self.replica(id).ok())
    }

    pub fn live(&self) -> impl Iterator<Item = Replica<'_>> {
        self.known().filter(|replica| replica.stage() == Stage::Live)
    }

    /// Those that the map puts here. A cell that it lacks is where it began.
    pub fn assigned(&self, map: &Map) -> Vec<Replica<'_>> {
        let mut assigned = Vec::new();
        for cell in &self.layout.cells {
            let mapped = map.cells.get(&cell.name);
            let first = cell.first.clone().map(|host| Place { host, generation: 0 });
            let held = mapped.map_or(&first, |mapped| &mapped.slots).iter().enumerate();
            let coming = mapped.and_then(|mapped| mapped.moving()).map(|moving| (moving.slot, &moving.to));
            for (slot, place) in
                held.chain(coming).filter(|(slot, at)| *slot < REPLICAS && at.host == self.host.name)
            {
                // Generation 0 needs no votes, so a second one would be a twin.
                if place.generation > 0 || *place == first[slot] {
                    let id = Id { cell: cell.name.clone(), slot, generation: place.generation };
                    assigned.push(Replica { site: self, cell, id });
                }
            }
        }
        assigned
    }

    /// The cells of which it could run any slot of its zone.
    pub fn bundles(&self) -> BTreeSet<Name> {
        let is_here = |cell: &&Cell| {
            (0..REPLICAS).filter(|slot| self.layout.slots[*slot].zone == self.host.zone).all(|slot| {
                Replica { site: self, cell, id: Id { cell: cell.name.clone(), slot, generation: 0 } }
                    .has_bundle()
            })
        };
        self.layout.cells.iter().filter(is_here).map(|cell| cell.name.clone()).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Absent,
    Live,
    /// Superseded or astray, with its old store.
    Retired,
    /// Only its name is left, so that it is never started again.
    Gone,
}

pub(super) struct Replica<'a> {
    pub site: &'a Site,
    pub cell: &'a Cell,
    pub id: Id,
}

impl Replica<'_> {
    pub fn bundle(&self) -> PathBuf {
        let member = Member::Replica(self.id.slot as u8);
        self.site.bundle.join(CELLS).join(&self.id.cell).join(member.to_string())
    }

    pub fn has_bundle(&self) -> bool {
        REPLICA_FILES.iter().all(|file| self.bundle().join(file).exists())
    }

    fn under(&self, folder: &Path) -> PathBuf {
        folder.join(self.id.to_string())
    }

    fn home(&self) -> PathBuf {
        self.under(&self.site.host.data)
    }

    fn witnesses(&self) -> [PathBuf; 2] {
        [&self.site.host.witness, &self.site.host.durable_witness].map(|folder| self.under(folder))
    }

    /// In memory, so that a full disk stops no start.
    pub fn run_folder(&self) -> PathBuf {
        self.site.host.witness.join(format!("{}.run", self.id))
    }

    pub fn metrics(&self) -> SocketAddr {
        let host = &self.site.host;
        SocketAddr::new(host.ip_to_bind(), host.metrics_port_of(self.cell, self.id.slot))
    }

    /// The bundle's, with this host's settings in the replica's own table.
    pub fn cluster_file(&self) -> Result<ClusterFile> {
        let (host, slot) = (&self.site.host, self.id.slot);
        let mut file = ClusterFile::load(&self.bundle().join(CLUSTER_FILE))?;
        file.marks = file.marks_in(&self.site.bundle);
        // Without the host's file, the keys come from the agent's variables.
        let keys = file.bucket_keys_in(&self.site.bundle);
        file.bucket_keys_file = (file.bucket_keys_file.is_some() || keys.exists()).then_some(keys);
        let entry = &mut file.replicas[slot];
        let is_adopted = self.id.generation == 0 && entry.data.is_some();
        if !is_adopted {
            entry.address = host.address_of(self.cell, slot);
            entry.listen = Some(SocketAddr::new(self.metrics().ip(), host.port_of(self.cell, slot)));
            entry.data = Some(self.home().join(STORE));
            [entry.witness, entry.durable_witness] = self.witnesses().map(Some);
            let disk = rustix::fs::statvfs(&host.data).with_context(|| host.data.display().to_string())?;
            let part_mib = ((disk.f_blocks * disk.f_frsize) >> 20) / u64::from(host.max_replicas.get());
            entry.disk_budget_mib =
                host.disk_budget_mib.or(u32::try_from(part_mib).ok().and_then(NonZeroU32::new));
            // That was the operator's word about another machine.
            entry.trust_after_reboot = None;
        }
        let mut chain = host.chain.as_ref().unwrap_or(&self.site.layout.slots[slot].chain).clone();
        for secret in [&mut chain.password_file, &mut chain.cookie_file].into_iter().flatten() {
            *secret = self.site.bundle.join(&secret);
        }
        (entry.generation, entry.metrics) = (self.id.generation, Some(self.metrics()));
        (entry.workers, entry.chain) = (host.workers, Some(chain));
        Ok(file)
    }

    pub fn stage(&self) -> Stage {
        let has = |name| self.home().join(name).exists();
        match (has(""), has(RETIRED) || self.is_astray(), has(STORE)) {
            (false, ..) => Stage::Absent,
            (_, false, _) => Stage::Live,
            (_, true, true) => Stage::Retired,
            (_, true, false) => Stage::Gone,
        }
    }

    pub fn create(&self) -> Result<()> {
        wire::create_private_folder(&self.home())?;
        fs::File::open(&self.site.host.data)?.sync_all()?;
        // It has run here before, so its store may be on a disk that is not mounted, and will need that witness.
        if self.witnesses().iter().any(|witness| witness.exists()) {
            return self.keep();
        }
        self.witnesses().iter().try_for_each(|witness| put(&trial_mark(witness), "").map(drop))
    }

    /// From now on its store may count, so a refusal does not remove it.
    pub fn keep(&self) -> Result<()> {
        self.end_trial().and_then(|()| put(&self.home().join(KEPT), "").map(drop))
    }

    fn end_trial(&self) -> Result<()> {
        let marks = self.witnesses().map(|witness| trial_mark(&witness));
        let remove = |mark: &PathBuf| fs::remove_file(mark).with_context(|| mark.display().to_string());
        marks.iter().filter(|mark| mark.exists()).try_for_each(remove)
    }

    /// Generation 0 runs only where the cell began. This leaves no mark, since it may be the bundle that is on the wrong host.
    fn is_astray(&self) -> bool {
        self.id.generation == 0 && self.cell.first[self.id.slot] != self.site.host.name
    }

    pub fn is_kept(&self) -> bool {
        self.home().join(KEPT).exists()
    }

    /// An adopted replica's lies outside its home.
    pub fn store(&self) -> Result<PathBuf> {
        Ok(self.cluster_file()?.replicas[self.id.slot].data_in(&self.bundle()))
    }

    pub fn set_draining(&self, is_draining: bool) -> Result<()> {
        set_mark(&self.store()?.join(DRAIN_FILE), is_draining)
    }

    /// Before its start, so that a move of mere convenience never turns into an early repair.
    pub fn set_awaiting_drain(&self, awaits: bool) -> Result<()> {
        let store = self.home().join(STORE);
        wire::create_private_folder(&store)?;
        set_mark(&store.join(AWAIT_DRAIN_FILE), awaits)
    }

    pub fn retire(&self) -> Result<()> {
        put(&self.home().join(RETIRED), "").and_then(|_| remove(&self.run_folder()))
    }

    pub fn retired_for(&self) -> Option<Duration> {
        let mark = fs::metadata(self.home().join(RETIRED)).ok().filter(|_| self.stage() == Stage::Retired)?;
        mark.modified().ok()?.elapsed().ok()
    }

    /// An adopted replica's folders lie elsewhere, and are left to the operator.
    pub fn delete_store(&self) -> Result<()> {
        self.witnesses().iter().chain([&self.home().join(STORE)]).try_for_each(|folder| remove(folder))
    }

    /// For a successor that was never accepted, and so holds nothing.
    pub fn forget(&self) -> Result<()> {
        let witnesses = self.witnesses();
        let own = witnesses.iter().filter(|witness| trial_mark(witness).exists());
        own.chain(&[self.run_folder(), self.home()]).try_for_each(|folder| remove(folder))?;
        self.end_trial()
    }

    /// Takes over a retired replica's store, with the witnesses that vouch for it.
    pub fn inherit(&self, old: &Self) -> Result<()> {
        ensure!(old.stage() == Stage::Retired, "this host has no old store of {}", old.id);
        old.retire()?;
        let folders = |of: &Self| of.witnesses().into_iter().chain([of.home()]);
        for (from, to) in folders(old).zip(folders(self)).filter(|(from, _)| from.exists()) {
            fs::rename(&from, &to).with_context(|| format!("cannot move {}", from.display()))?;
        }
        self.keep()?;
        Ok(fs::remove_file(self.home().join(RETIRED))?)
    }
}

/// Lies beside a witness that was made for a successor which is not yet accepted. A disk that is mounted later, with a
/// real witness at that path, lacks it.
fn trial_mark(witness: &Path) -> PathBuf {
    witness.with_added_extension("trial")
}

fn set_mark(path: &Path, is_set: bool) -> Result<()> {
    let changed = match (path.exists(), is_set) {
        (false, true) => fs::write(path, ""),
        (true, false) => fs::remove_file(path),
        _ => Ok(()),
    };
    changed.with_context(|| path.display().to_string())
}

fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", folder.display())),
    }
}
