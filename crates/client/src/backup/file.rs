//! Adding to a backup, and writing it anew without its damage and its closed channels.

use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    io::{self, BufWriter, ErrorKind, Seek, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use channel::{ChannelId, Funding};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tempfile::NamedTempFile;

use super::{
    BackupError, Origin,
    format::{self, Line},
};

pub(super) struct BackupFile {
    folder: PathBuf,
    pub path: PathBuf,
    origin: Origin,
    held: FxHashMap<ChannelId, Held>,
    /// After this process last read or wrote it.
    length: Option<u64>,
    was_mended: bool,
    /// How often a reading has missed lines that were held before.
    losses: u64,
    /// Hashes of peers' names whose loss has bared an earlier name.
    lost_names: FxHashMap<ChannelId, u64>,
}

/// The file is only ever appended to or replaced, so its inode and length stand for its contents.
pub(super) type Edition = (u64, u64);

pub(super) fn edition_at(path: &Path) -> io::Result<Edition> {
    fs::metadata(path).map(|found| (found.ino(), found.len()))
}

/// The sound lines, in a file of their own.
pub(super) struct Snapshot {
    pub lines: File,
    pub edition: Edition,
    /// If an earlier snapshot has the same number, this one lacks only those of its lines that are obsolete.
    pub losses: u64,
}

/// Hashes of a channel's last two lines, which for a million channels take far less memory than the lines.
#[derive(Clone, Copy, Default)]
struct Held {
    funding: Option<u64>,
    peer: Option<u64>,
}

fn hash(value: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Where the hash of such a line is kept, and this line's.
fn place<'a>(held: &'a mut FxHashMap<ChannelId, Held>, line: &Line) -> Option<(&'a mut Option<u64>, u64)> {
    match line {
        Line::Origin(_) => None,
        Line::Channel(id, params) => Some((&mut held.entry(*id).or_default().funding, hash(&params.funding))),
        Line::Peer(id, peer) => Some((&mut held.entry(*id).or_default().peer, hash(peer))),
    }
}

impl BackupFile {
    pub fn new(folder: &Path, origin: Origin) -> Self {
        let path = folder.join(origin.file_name());
        Self {
            folder: folder.to_owned(),
            path,
            origin,
            held: FxHashMap::default(),
            length: None,
            was_mended: false,
            losses: 0,
            lost_names: FxHashMap::default(),
        }
    }

    pub fn holds(&self, id: ChannelId, funding: &Funding) -> bool {
        self.held.get(&id).is_some_and(|held| held.funding == Some(hash(funding)))
    }

    pub fn mentions(&self, id: ChannelId) -> bool {
        self.held.contains_key(&id)
    }

    /// Those that have a peer's name and no opening.
    pub fn unopened(&self) -> impl Iterator<Item = ChannelId> {
        self.held.iter().filter(|(_, held)| held.funding.is_none()).map(|(id, _)| *id)
    }

    /// Since it was last tidied.
    pub fn may_have_lost_lines(&self) -> bool {
        self.was_mended || self.length_now() < self.length
    }

    fn length_now(&self) -> Option<u64> {
        fs::metadata(&self.path).ok().map(|found| found.len())
    }

    /// Flushes those lines that are news.
    pub fn add(&mut self, lines: &[Line]) -> Result<(), BackupError> {
        self.locked(|this| {
            // Another writer has been here, or a write was cut short.
            if this.length.is_none() || this.length_now() != this.length {
                this.was_mended = true;
                this.read_and_mend(&[])?;
            }
            for line in lines {
                if let Line::Peer(id, _) = line {
                    this.lost_names.remove(id);
                }
            }
            let text: String =
                lines.iter().filter(|line| this.note(line)).map(|line| format!("{line}\n")).collect();
            let mut file = OpenOptions::new().append(true).open(&this.path)?;
            file.write_all(text.as_bytes())?;
            file.sync_data()
        })
    }

    /// Adds what only that copy has. Openings go on meanwhile.
    pub fn adopt(this: &Mutex<Self>, copy: &Path) -> io::Result<()> {
        const LINES_AT_ONCE: usize = 1 << 12;
        let (origin, mut lines) = (this.lock().origin.clone(), Vec::new());
        let add = |lines: &mut Vec<Line>| {
            let mut this = this.lock();
            lines.retain(|line| this.lacks(line));
            if lines.is_empty() { Ok(()) } else { this.add(&std::mem::take(lines)).map_err(io::Error::other) }
        };
        format::read(copy, |_, line| match line {
            Some(Line::Origin(its)) if its != origin => {
                Err(io::Error::other("the copy there is another cluster's or node's, so move it away"))
            }
            line => {
                lines.extend(line);
                if lines.len() < LINES_AT_ONCE { Ok(()) } else { add(&mut lines) }
            }
        })?;
        add(&mut lines)
    }

    fn lacks(&mut self, line: &Line) -> bool {
        matches!(line, Line::Peer(id, peer) if self.lost_names.get(id) == Some(&hash(peer)))
            || place(&mut self.held, line).is_some_and(|(kept, _)| kept.is_none())
    }

    /// It lies nameless in the backup's folder, since a node may have no temporary one.
    pub fn snapshot(&mut self) -> Result<Snapshot, BackupError> {
        self.locked(|this| {
            this.read_and_mend(&[])?;
            let (mut lines, edition) = (tempfile::tempfile_in(&this.folder)?, edition_at(&this.path)?);
            this.write_held(&lines)?;
            lines.rewind()?;
            Ok(Snapshot { lines, edition, losses: this.losses })
        })
    }

    /// For the bucket's copy. It has a name, which a crash would leave behind, so the backup's folder comes second.
    pub fn scratch(&self) -> Result<NamedTempFile, BackupError> {
        let file = NamedTempFile::new().or_else(|_| NamedTempFile::new_in(&self.folder));
        file.map_err(|cause| BackupError::File { path: self.folder.clone(), cause })
    }

    /// Reads every line. Makes the file if it is missing, and writes it anew if it is damaged.
    pub fn tidy(&mut self) -> Result<(), BackupError> {
        self.was_mended = false;
        self.forget(&[])
    }

    /// Their lines leave once a quarter of the file is obsolete.
    pub fn forget(&mut self, obsolete: &[ChannelId]) -> Result<(), BackupError> {
        self.locked(|this| this.read_and_mend(obsolete))
    }

    /// A standby, or a writer that has yet to learn that it is fenced, may share the folder.
    fn locked<T>(&mut self, work: impl FnOnce(&mut Self) -> io::Result<T>) -> Result<T, BackupError> {
        let attempt = || {
            if !self.folder.is_dir() {
                create_folder(&self.folder)?;
            }
            let folder = File::open(&self.folder)?;
            folder.lock()?;
            let outcome = work(self).and_then(|made| Ok((made, fs::metadata(&self.path)?.len())));
            folder.unlock().and(outcome)
        };
        let outcome = attempt();
        self.length = outcome.as_ref().ok().map(|(_, length)| *length);
        outcome.map(|(made, _)| made).map_err(|cause| BackupError::File { path: self.path.clone(), cause })
    }

    /// Returns whether the line is news.
    fn note(&mut self, line: &Line) -> bool {
        place(&mut self.held, line).is_some_and(|(kept, hash)| kept.replace(hash) != Some(hash))
    }

    fn read_and_mend(&mut self, obsolete: &[ChannelId]) -> io::Result<()> {
        let (mut lines, mut damaged, mut has_origin) = (0, 0, false);
        let before = std::mem::take(&mut self.held);
        let read = format::read(&self.path.clone(), |_, line| {
            match line {
                Some(Line::Origin(origin)) if origin != self.origin => {
                    return Err(io::Error::other(
                        "it is another cluster's backup, or another node's, so move it away",
                    ));
                }
                Some(Line::Origin(_)) => has_origin = true,
                Some(line) => {
                    self.note(&line);
                    lines += 1;
                }
                None => damaged += 1,
            }
            Ok(())
        });
        // In a sound file that has not shrunk, another name is another writer's news.
        let (is_harmed, mut has_lost) = (damaged > 0 || self.length_now() < self.length, false);
        for (id, was) in before {
            let now = self.held.get(&id).copied().unwrap_or_default();
            has_lost |=
                was.funding.is_some() && now.funding.is_none() || was.peer.is_some() && now.peer.is_none();
            if let Some((name, _)) = was.peer.zip(now.peer).filter(|(was, now)| is_harmed && was != now) {
                self.lost_names.entry(id).or_insert(name);
                has_lost = true;
            }
        }
        if has_lost {
            (self.losses, self.was_mended) = (self.losses + 1, true);
        }
        read.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        obsolete.iter().for_each(|id| _ = self.held.remove(id));
        let needed = self.held.values().flat_map(|held| [held.funding, held.peer]).flatten().count();
        if damaged > 0 {
            let aside = self.folder.join(self.origin.file_name().replacen(super::FILE_PREFIX, "damaged-", 1));
            fs::copy(&self.path, &aside)?;
            tracing::warn!(lines = damaged, kept_as = ?aside, "the backup was damaged, and is written anew");
        }
        if damaged > 0 || !has_origin || self.lacks_line_end()? || 4 * (lines - needed) > lines {
            self.rewrite()
        } else {
            Ok(())
        }
    }

    /// The next line would join the last.
    fn lacks_line_end(&self) -> io::Result<bool> {
        let (file, mut last) = (File::open(&self.path)?, [0]);
        file.read_exact_at(&mut last, file.metadata()?.len().saturating_sub(1)).map(|()| last != *b"\n")
    }

    fn rewrite(&self) -> io::Result<()> {
        // A fixed name, so that crashes leave at most one. A first file needs none, which could trip whoever copies the folder.
        let name = if self.path.exists() { self.folder.join("draft") } else { self.path.clone() };
        let draft = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&name)?;
        wire::inherit_owner(&draft, None)?;
        self.write_held(&draft)?;
        draft.sync_all()?;
        fs::rename(&name, &self.path)?;
        File::open(&self.folder)?.sync_all()
    }

    fn write_held(&self, to: &File) -> io::Result<()> {
        let mut draft = BufWriter::new(to);
        writeln!(draft, "{}", Line::Origin(self.origin.clone()))?;
        let mut wanted = self.held.clone();
        format::read(&self.path, |_, line| {
            let is_wanted = |line: &Line| {
                place(&mut wanted, line)
                    .is_some_and(|(kept, hash)| kept.take_if(|kept| *kept == hash).is_some())
            };
            line.filter(is_wanted).map_or(Ok(()), |line| writeln!(draft, "{line}"))
        })?;
        match wanted.values().all(|held| held.funding.or(held.peer).is_none()) {
            true => draft.flush(),
            false => Err(io::Error::other("it has lost lines while it was read")),
        }
    }
}

/// A missing parent is not made, since it may be a disk that is not mounted.
fn create_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(folder).map_err(|cause| match (cause.kind(), folder.parent()) {
        (kind @ ErrorKind::NotFound, Some(parent)) => {
            io::Error::new(kind, format!("the folder {} does not exist", parent.display()))
        }
        _ => cause,
    })?;
    wire::inherit_owner(&File::open(folder)?, None)?;
    File::open(folder.join(".."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use quorum::Birth;

    use super::*;
    use crate::Backup;

    fn origin(birth: u8) -> Origin {
        Origin::new(wire::ClusterId([7; 16]), Birth([birth; 16]), "node")
    }

    fn opening(id: u8) -> Line {
        let mut bytes = [0; 377];
        bytes[0] = id;
        Line::Channel(ChannelId(id.into()), borsh::from_slice(&bytes).unwrap())
    }

    fn name(id: u64, peer: &str) -> Line {
        Line::Peer(ChannelId(id), peer.to_owned())
    }

    fn filled(folder: &Path) -> BackupFile {
        let mut file = BackupFile::new(&folder.join("backup"), origin(1));
        file.add(&[opening(1), opening(2), opening(3), name(2, "bob at home")]).unwrap();
        file
    }

    fn ids(file: &BackupFile) -> Vec<u64> {
        Backup::load(&file.path).unwrap().channels.keys().map(|id| id.0).collect()
    }

    #[test]
    fn the_first_format_is_read_however_it_was_saved() {
        let folder = tempfile::tempdir().unwrap();
        let file = filled(folder.path());
        let (whole, text) = (Backup::load(&file.path).unwrap(), include_str!("version-1"));
        assert_eq!((whole.channels.len(), &*whole.peers[&ChannelId(2)]), (3, "bob at home"));
        for saved in [text.to_owned(), format!("\u{feff}{}", text.replace('\n', " \r\n\r\n").trim_end())] {
            fs::write(&file.path, saved).unwrap();
            assert_eq!(Backup::load(&file.path).unwrap(), whole);
        }
    }

    #[test]
    fn any_flipped_bit_is_found_and_costs_at_most_two_lines() {
        let folder = tempfile::tempdir().unwrap();
        let file = filled(folder.path());
        let (whole, bytes) = (Backup::load(&file.path).unwrap(), fs::read(&file.path).unwrap());
        for at in 0..bytes.len() - 1 {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1 << (at % 8);
            fs::write(&file.path, damaged).unwrap();
            let found = Backup::load(&file.path).unwrap();
            assert!(!found.damaged_lines.is_empty(), "byte {at}");
            assert!(found.channels.iter().all(|(id, params)| whole.channels[id] == *params));
            assert!(found.channels.len() + found.peers.len() + found.origin.iter().len() >= 3);
        }
    }

    #[test]
    fn two_writers_and_a_torn_line_lose_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let (mut first, mut second) = (filled(folder.path()), filled(folder.path()));
        second.add(&[opening(4)]).unwrap();
        OpenOptions::new().append(true).open(&first.path).unwrap().write_all(b"channel 00").unwrap();
        first.add(&[opening(5)]).unwrap();
        second.add(&[opening(6)]).unwrap();
        assert_eq!(ids(&first), [1, 2, 3, 4, 5, 6]);
        assert_eq!(fs::read_to_string(&first.path).unwrap().lines().count(), 8);
    }

    #[test]
    fn a_copy_without_its_last_line_end_loses_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = filled(folder.path());
        fs::write(&file.path, fs::read_to_string(&file.path).unwrap().trim_end()).unwrap();
        file.add(&[opening(4)]).unwrap();
        assert_eq!(ids(&file), [1, 2, 3, 4]);
    }

    #[test]
    fn closed_channels_and_earlier_names_leave() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = filled(folder.path());
        file.add(&[name(2, "bob at work"), name(2, "bob at home"), name(3, "carol")]).unwrap();
        file.forget(&[ChannelId(3)]).unwrap();
        assert_eq!(ids(&file), [1, 2]);
        assert_eq!(Backup::load(&file.path).unwrap().peers, [(ChannelId(2), "bob at home".into())].into());
    }

    #[test]
    fn a_snapshot_has_only_sound_lines_and_tells_of_lost_ones() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = filled(folder.path());
        let first = file.snapshot().unwrap().losses;
        file.add(&[opening(4)]).unwrap();
        file.forget(&[ChannelId(3), ChannelId(4)]).unwrap();
        assert_eq!(file.snapshot().unwrap().losses, first);

        fs::write(&file.path, fs::read_to_string(&file.path).unwrap().replace("bob", "rob")).unwrap();
        let damaged = file.snapshot().unwrap();
        assert!(damaged.losses > first && file.may_have_lost_lines());
        assert_eq!(io::read_to_string(damaged.lines).unwrap().lines().count(), 3);

        fs::remove_dir_all(&file.folder).unwrap();
        file.add(&[opening(5)]).unwrap();
        assert!(file.snapshot().unwrap().losses > damaged.losses);
    }

    #[test]
    fn a_merge_brings_back_a_peers_lost_name_unless_it_has_a_newer_one() {
        for newer in [None, Some("bob at sea")] {
            let folder = tempfile::tempdir().unwrap();
            let (mut file, copy) = (filled(folder.path()), folder.path().join("copy"));
            file.add(&[name(2, "bob at work")]).unwrap();
            let sent = file.snapshot().unwrap();
            fs::write(&copy, io::read_to_string(sent.lines).unwrap()).unwrap();
            fs::write(&file.path, fs::read_to_string(&file.path).unwrap().replace("work", "worm")).unwrap();
            assert!(file.snapshot().unwrap().losses > sent.losses);
            file.add(newer.map(|newer| name(2, newer)).as_slice()).unwrap();
            let file = Mutex::new(file);
            BackupFile::adopt(&file, &copy).unwrap();
            let peers = Backup::load(&file.lock().path).unwrap().peers;
            assert_eq!(peers[&ChannelId(2)], newer.unwrap_or("bob at work"));
        }
    }

    #[test]
    fn another_clusters_file_is_left_as_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let theirs = filled(folder.path());
        let mut ours = BackupFile::new(&theirs.folder, origin(2));
        fs::copy(&theirs.path, &ours.path).unwrap();
        assert!(ours.add(&[opening(4)]).unwrap_err().to_string().contains("another cluster's"));
        assert_eq!(fs::read(&ours.path).unwrap(), fs::read(&theirs.path).unwrap());
    }
}
