//! The folder that `pool init` makes, which holds every secret and stays offline.

mod cells;
mod control;
pub mod standbys;

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use wire::{CLUSTER_FILE, IDENTITY_FILE, Member, SEED_FILE, SIBLINGS_FILE, TRUSTED_FILE, read_text};

pub use self::cells::{is_born, make_siblings};
use crate::{Host, LAYOUT_FILE, Layout, Name, Overview, layout::NAME_FILE};

/// Has a folder for each cell, here and in each bundle.
pub const CELLS: &str = "cells";
pub const OPERATOR: &str = "operator";
const AUTHORITY: &str = "authority";
const ETCD_FILE: &str = "etcd.json";
const MASTER_SEED: &str = "authority/master-seed";

/// A change is written by [`save`](Self::save).
pub struct Folder {
    path: PathBuf,
    layout: Layout,
    _lock: File,
}

impl Folder {
    /// A pool with no cell yet.
    pub fn create(path: &Path, layout: Layout) -> Result<Self> {
        layout.check()?;
        ensure!(layout.cells.is_empty(), "a new pool's file has no [[cell]] table");
        ensure!(
            !fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some()),
            "{} is not empty; a new pool needs a new folder",
            path.display()
        );
        put(&path.join(MASTER_SEED), &(hex::encode(rand::random::<[u8; 32]>()) + "\n"))?;
        control::create_authority(&path.join(AUTHORITY))?;
        Ok(Self { _lock: lock(path)?, path: path.to_owned(), layout })
    }

    pub fn open(path: &Path) -> Result<Self> {
        ensure!(Self::is_at(path), "{} is not the folder that `pool init` made", path.display());
        let folder = Self {
            _lock: lock(path)?,
            path: path.to_owned(),
            layout: Layout::load(&path.join(LAYOUT_FILE))?,
        };
        folder.layout.cells.iter().try_for_each(|cell| folder.link_operator(&cell.name)).map(|()| folder)
    }

    pub fn is_at(path: &Path) -> bool {
        path.join(MASTER_SEED).exists()
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Like the folder that `init` makes for a cluster.
    pub fn cell(&self, name: &Name) -> PathBuf {
        self.path.join(CELLS).join(name)
    }

    pub fn host(&self, name: &Name) -> PathBuf {
        self.path.join("hosts").join(name)
    }

    pub fn control(&self, name: &Name) -> PathBuf {
        self.path.join("controls").join(name)
    }

    pub fn operator(&self) -> PathBuf {
        self.path.join(OPERATOR)
    }

    pub fn add_host(&mut self, host: Host) -> Result<()> {
        // So that an interrupted command can be run again.
        if !self.layout.hosts.contains(&host) {
            self.layout.hosts.push(host);
        }
        self.layout.check()
    }

    /// etcd can revoke no single certificate. The next [`save`](Self::save) gives every bundle a new one.
    pub fn replace_etcd_authority(&self) -> Result<()> {
        control::create_authority(&self.path.join(AUTHORITY))
    }

    /// Renews the standbys, brings every bundle up to date, and names those that have changed.
    pub fn save(&mut self, running: Option<&Overview>) -> Result<BTreeSet<String>> {
        standbys::renew(&mut self.layout, running);
        self.layout.check()?;
        self.layout.cluster_file()?;
        let text = toml::to_string(&self.layout)?;
        // First, so that no host gets a seed without a record of it.
        put(&self.path.join(LAYOUT_FILE), &text)?;
        let of_cells = self.update_cells()?;

        let common = |bundle: &Path, name: &Name, serves| {
            anyhow::Ok(
                control::certify(&self.path.join(AUTHORITY), bundle, name, serves)?
                    | put(&bundle.join(NAME_FILE), &format!("{name}\n"))?
                    | put(&bundle.join(LAYOUT_FILE), &text)?,
            )
        };
        let mut changed = self.hand_out()?;
        for host in &self.layout.hosts {
            if common(&self.host(&host.name), &host.name, None)? {
                changed.insert(host.name.clone());
            }
        }
        for (name, member) in self.layout.named_controls() {
            let (bundle, settings) =
                (self.control(&name), control::etcd_settings(&self.layout, &name, member));
            if read_text(&bundle.join(ETCD_FILE)).is_ok_and(|old| old != settings) {
                // Its certificate names its address.
                _ = fs::remove_file(bundle.join(IDENTITY_FILE));
            }
            if put(&bundle.join(ETCD_FILE), &settings)? | common(&bundle, &name, Some(member))? {
                changed.insert(name);
            }
        }
        let operator = OPERATOR.parse()?;
        changed.extend(common(&self.operator(), &operator, None)?.then_some(operator));
        Ok(changed.iter().map(Name::to_string).chain(of_cells).collect())
    }

    /// Gives the hosts what has changed in the cells' own folders, and returns those that got something.
    pub fn hand_out(&self) -> Result<BTreeSet<Name>> {
        let changed =
            self.layout.hosts.iter().map(|host| Ok(self.hand_out_cells(host)?.then(|| host.name.clone())));
        changed.filter_map(Result::transpose).collect()
    }

    /// A host gets every slot of its zone, so that it can stand by for either.
    fn hand_out_cells(&self, host: &Host) -> Result<bool> {
        let mut has_changed = false;
        for cell in self.layout.cells.iter().filter(|cell| cell.hosts.contains(&host.name)) {
            for (member, _) in
                Member::all().zip(&self.layout.slots).filter(|(_, slot)| slot.zone == host.zone)
            {
                let from = self.cell(&cell.name).join(member.to_string());
                let to = self.host(&host.name).join(CELLS).join(&cell.name).join(member.to_string());
                for file in REPLICA_FILES {
                    has_changed |= put(&to.join(file), &read_text(&from.join(file))?)?;
                }
            }
        }
        Ok(has_changed)
    }
}

pub(crate) const REPLICA_FILES: [&str; 5] =
    [CLUSTER_FILE, TRUSTED_FILE, IDENTITY_FILE, SIBLINGS_FILE, SEED_FILE];

fn lock(folder: &Path) -> Result<File> {
    let locked = File::open(folder).and_then(|file| file.lock().map(|()| file));
    locked.with_context(|| format!("cannot lock {}", folder.display()))
}

/// Writes a private file in one step, and says whether that changed it.
pub fn put(path: &Path, text: &str) -> Result<bool> {
    if fs::read(path).is_ok_and(|old| old == text.as_bytes()) {
        return Ok(false);
    }
    path.parent().map_or(Ok(()), wire::create_private_folder)?;
    wire::write_private(path, text)?;
    Ok(true)
}
