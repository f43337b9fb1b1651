//! A mark that stays where the cluster file no longer points would vouch for ever for an image with the old file.
//!
//! So a replica notes beside its store each place in which it marks.

use std::{
    fs,
    path::{Path, PathBuf},
};

use wire::{ConfigError, Marks, ReplicaConfig};

use crate::{MarkStore, Object, Result};

/// The start of each note's name.
const NOTE: &str = "marks-at-";
const VOID: &[u8] = b"This replica keeps its mark elsewhere now.\n";

pub struct LeftBehind {
    store: MarkStore,
    name: String,
    pub note: PathBuf,
}

impl MarkStore {
    /// Before the first put of that object.
    pub fn note_use(&self, config: &ReplicaConfig, name: &str) -> std::result::Result<(), ConfigError> {
        let (note, text) = (self.note(config), format!("{}\n{name}\n", self.place));
        if !wire::read_text(&note).is_ok_and(|noted| noted == text) {
            wire::write_private(&note, &text)?;
        }
        // Release 0.7.0 noted the setting as it was written, which another environment would take elsewhere.
        let doubles =
            LeftBehind::noted(config).filter(|other| other.is_at(self, config) && other.note != note);
        doubles.for_each(|double| _ = fs::remove_file(double.note));
        Ok(())
    }

    /// Whether the replica has marked elsewhere, and not yet here.
    pub fn is_a_move_for(&self, config: &ReplicaConfig) -> bool {
        let noted = Vec::from_iter(LeftBehind::noted(config));
        !noted.is_empty() && !noted.iter().any(|mark| mark.is_at(self, config))
    }

    fn note(&self, config: &ReplicaConfig) -> PathBuf {
        let hash = blake3::hash(self.place.to_string().as_bytes());
        config.data.join(format!("{NOTE}{}", &hash.to_hex()[..16]))
    }
}

impl LeftBehind {
    /// Never the place in use, and nothing else gives out a mark to void.
    pub fn all(config: &ReplicaConfig) -> Vec<Self> {
        let current = MarkStore::of(&config.cluster, &config.bundle);
        Self::noted(config)
            .filter(|mark| !current.as_ref().is_some_and(|store| mark.is_at(store, config)))
            .collect()
    }

    /// A store's own note is its own, however the text reads back.
    fn is_at(&self, store: &MarkStore, config: &ReplicaConfig) -> bool {
        self.note == store.note(config) || *self.place() == store.place
    }

    fn noted(config: &ReplicaConfig) -> impl Iterator<Item = Self> {
        let files = fs::read_dir(&config.data).into_iter().flatten().flatten();
        let notes = files.filter(|file| file.file_name().to_string_lossy().starts_with(NOTE));
        notes.filter_map(|file| Self::read(config, &file.path()))
    }

    fn read(config: &ReplicaConfig, note: &Path) -> Option<Self> {
        let (text, mut earlier) = (wire::read_text(note).ok()?, config.cluster.clone());
        let (place, name) = text.trim_end().rsplit_once('\n')?;
        earlier.marks = Some(place.parse().ok()?);
        Some(Self {
            store: MarkStore::of(&earlier, &config.bundle)?,
            name: name.to_owned(),
            note: note.to_owned(),
        })
    }

    pub fn place(&self) -> &Marks {
        self.store.place()
    }

    /// `await_a_mark` returns once the replica has marked where it does now, or has failed to.
    ///
    /// The two places may be one under two names. The object then changes in each such wait, and is left alone. A single
    /// change may be the last process's late put.
    pub fn void(&self, await_a_mark: impl Fn()) -> Result<()> {
        for _ in 0..2 {
            let Some(Object { version, .. }) = self.store.get(&self.name)? else { break };
            await_a_mark();
            if self.store.swap(&self.name, Some(&version), VOID)?.is_some() {
                break;
            }
        }
        _ = fs::remove_file(&self.note);
        Ok(())
    }
}
