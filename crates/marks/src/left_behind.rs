//! A mark that stays where the cluster file no longer points would vouch for ever for an image with the old file.
//!
//! So a replica notes beside its store each place in which it marks.

use std::{
    fs,
    path::{self, Path, PathBuf},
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

fn written(place: &Marks) -> String {
    match place {
        Marks::Folder(folder) => path::absolute(folder).as_ref().unwrap_or(folder).display().to_string(),
        _ => place.to_string(),
    }
}

fn note_of(config: &ReplicaConfig, place: &Marks) -> PathBuf {
    config.data.join(format!("{NOTE}{}", &blake3::hash(written(place).as_bytes()).to_hex()[..16]))
}

impl MarkStore {
    /// Before the first put of that object.
    pub fn note_use(&self, config: &ReplicaConfig, name: &str) -> std::result::Result<(), ConfigError> {
        let (note, text) = (note_of(config, &self.place), format!("{}\n{name}\n", written(&self.place)));
        match wire::read_text(&note) {
            Ok(noted) if noted == text => Ok(()),
            _ => wire::write_private(&note, &text),
        }
    }
}

impl LeftBehind {
    pub fn all(config: &ReplicaConfig) -> Vec<Self> {
        let current = config.cluster.marks_in(&config.bundle).map(|place| note_of(config, &place));
        let files = fs::read_dir(&config.data).into_iter().flatten().flatten();
        let notes = files.filter(|file| file.file_name().to_string_lossy().starts_with(NOTE));
        let others = notes.map(|file| file.path()).filter(|note| Some(note) != current.as_ref());
        others.filter_map(|note| Self::read(config, &note)).collect()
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
