//! The durable witnesses' home: a file for each store, in a folder of the replica's own.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::{self, File, OpenOptions},
    io::{ErrorKind, Write},
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use borsh::BorshDeserialize;
use parking_lot::Mutex;

use super::{
    FolderLock,
    beside::Beside,
    create_folder, create_whole,
    devices::{self, Label},
    impatience::Impatience,
    is_at, lock_folder,
    placement::{self, doubt_about_place, require_well_placed},
    private::make_private,
    reading::BLOCK,
    sync_folder,
};
use crate::{
    Config, Error, Result,
    error::Doing,
    medium::{Fingerprint, FoundWitness, WitnessFile, WitnessFolder},
    sealed::{encode, seal, unseal},
    witness::StoreName,
};

pub(crate) struct DurableFolder {
    home: Arc<Home>,
    impatience: Impatience,
}

/// Any call of it may hang.
struct Home {
    config: Config,
    /// A file in memory, with the path, the device and the inode of the folder in use.
    note: PathBuf,
    /// `None` while the folder cannot be made.
    lock: Mutex<Option<FolderLock>>,
}

/// About ten times a flush at the highest rate.
const LARGE_SLOT_BYTES: usize = 128 << 10;

/// Takes an offset and its bytes.
type Saver = Beside<(usize, Vec<u8>), Result<()>>;

struct OpenFile {
    file: File,
    path: PathBuf,
}

struct DurableFile {
    open: Arc<OpenFile>,
    /// From its first use on.
    saver: Mutex<Option<Saver>>,
    fingerprint: Fingerprint,
    earlier_fingerprint: Fingerprint,
}

/// Writes and flushes a file there. It disturbs no replica that is using the folder.
pub fn require_writable(folder: &Path) -> Result<()> {
    create_folder(folder)?;
    make_private(folder)?;
    let probe = folder.join("probe");
    create_whole(&probe, |file| file.write_all(b"probe"))?;
    fs::remove_file(&probe).doing("remove", &probe)
}

/// The store outlives whatever goes wrong with this device, and goes on punishing.
fn passing<T>(outcome: Result<T>) -> Result<T> {
    outcome.map_err(|cause| Error::WitnessFailed(cause.to_string()))
}

impl DurableFolder {
    pub fn new(config: &Config) -> Self {
        let note = config.witness.join("durable-witness");
        let home = Arc::new(Home { config: config.clone(), note, lock: Mutex::default() });
        Self { home, impatience: Impatience::default() }
    }

    /// Takes the folder, or says why it must not be used. A device that fails is no such cause.
    pub fn refusal(&self) -> Option<Error> {
        self.unless_hung(Home::take)?.err().filter(|cause| !matches!(cause, Error::Io { .. }))
    }

    pub fn doubt(&self) -> Option<Error> {
        self.unless_hung(|home| doubt_about_place(&home.config))?
    }

    fn unless_hung<T: Send + 'static>(&self, call: impl FnOnce(&Home) -> T + Send + 'static) -> Option<T> {
        let home = self.home.clone();
        self.impatience.call(move || call(&home))
    }
}

impl Home {
    fn path(&self) -> &Path {
        &self.config.durable_witness
    }

    /// No file is believed or made without this, since a disk may be unmounted at any time.
    fn take(&self) -> Result<()> {
        let mut lock = self.lock.lock();
        if !lock.as_ref().is_some_and(|lock| is_at(&lock.0, self.path())) {
            require_well_placed(&self.config)?;
            let path = std::path::absolute(self.path()).doing("resolve", self.path())?;
            let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
            create_folder(&path)?;
            path.ancestors().skip(1).take(missing).try_for_each(sync_folder)?;
            make_private(&path)?;
            *lock = Some(lock_folder(&path)?);
        }
        Ok(())
    }

    fn path_of(&self, store: StoreName) -> PathBuf {
        self.path().join(file_name(store))
    }

    /// `None` unless its path still leads to that very folder.
    fn last_in_use(&self) -> Option<PathBuf> {
        let noted = Place::try_from_slice(unseal(&fs::read(&self.note).ok()?)?).ok()?;
        let path = PathBuf::from(OsStr::from_bytes(&noted.0));
        (place_of(&path)? == noted).then_some(path)
    }

    fn open(&self, store: StoreName) -> Result<Option<FoundWitness>> {
        self.take()?;
        let path = self.path_of(store);
        let file = match OpenOptions::new().write(true).open(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened.doing("open", &path)?,
        };
        let bytes = fs::read(&path).doing("read", &path)?;
        Ok(Some((hold(file, path, &self.config)?, bytes)))
    }

    fn leaves_none_behind(&self, store: StoreName) -> bool {
        let Some(last) = self.last_in_use() else { return false };
        let is_gone = || {
            fs::remove_file(last.join(file_name(store)))
                .err()
                .is_none_or(|cause| cause.kind() == ErrorKind::NotFound)
        };
        // A twin that took the note along must leave the running replica its file.
        place_of(&last) == place_of(self.path())
            || lock_folder(&last).is_ok_and(|_lock| is_gone() && sync_folder(&last).is_ok())
    }
}

type Place = (Vec<u8>, (u64, u64));

fn place_of(folder: &Path) -> Option<Place> {
    let (path, found) = (folder.canonicalize().ok()?, fs::metadata(folder).ok()?);
    Some((path.as_os_str().as_bytes().to_vec(), (found.dev(), found.ino())))
}

fn file_name(store: StoreName) -> String {
    blake3::Hash::from(store).to_hex()[..32].to_owned()
}

impl WitnessFolder for DurableFolder {
    fn open(&self, store: StoreName) -> Result<Option<FoundWitness>> {
        let hangs = || Error::WitnessFailed(format!("{} does not answer", self.home.path().display()));
        passing(self.unless_hung(move |home| home.open(store)).ok_or_else(hangs)?)
    }

    fn create(&self, store: StoreName, len: usize) -> Result<Arc<dyn WitnessFile>> {
        let path = self.home.path_of(store);
        let created =
            self.home.take().and_then(|()| create_whole(&path, |file| file.write_all(&vec![0; len])));
        passing(created.and_then(|file| hold(file, path, &self.home.config)))
    }

    fn note_in_use(&self) {
        placement::note_site(&self.home.config);
        // Without the note, a move only takes a rejoin.
        _ = fs::write(
            &self.home.note,
            place_of(self.home.path()).map(|place| seal(&place)).unwrap_or_default(),
        );
    }

    fn leaves_none_behind(&self, store: StoreName) -> bool {
        self.unless_hung(move |home| home.leaves_none_behind(store)) == Some(true)
    }
}

/// A copy of a file is born later, and a copy of a device has another serial number.
fn hold(file: File, path: PathBuf, config: &Config) -> Result<Arc<dyn WitnessFile>> {
    let found = file.metadata().doing("inspect", &path)?;
    let born = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let numbers = |labels: BTreeSet<Label>| BTreeSet::from_iter(labels.iter().filter_map(Label::numbers));
    let labels = devices::labels_under(&path);
    let earlier =
        placement::former_labels(config, &labels).map_or_else(|| devices::serials_of(found.dev()), numbers);
    let [fingerprint, earlier_fingerprint] = [numbers(labels), earlier]
        .map(|disks| blake3::hash(&encode(&(born.map(|since| since.as_nanos()), disks))).into());
    let open = Arc::new(OpenFile { file, path });
    Ok(Arc::new(DurableFile { open, saver: Mutex::default(), fingerprint, earlier_fingerprint }))
}

impl OpenFile {
    fn write(&self, offset: usize, bytes: &[u8]) -> Result<()> {
        passing(self.file.write_all_at(bytes, offset as u64).doing("write", &self.path))
    }

    fn flush(&self) -> Result<()> {
        passing(self.file.sync_data().doing("flush", &self.path))?;
        self.check_in_place()
    }

    fn len(&self) -> Result<usize> {
        passing(self.file.metadata().map(|found| found.len() as usize).doing("inspect", &self.path))
    }

    /// A block at a time, or the kernel would cache it in larger pieces, and a small write would take longer.
    fn write_zeros(&self, bytes: Range<usize>) -> Result<()> {
        let write = |at: usize| self.write(at, &[0; BLOCK][..BLOCK.min(bytes.end - at)]);
        bytes.clone().step_by(BLOCK).try_for_each(write).and_then(|()| self.flush())
    }

    fn check_in_place(&self) -> Result<()> {
        match is_at(&self.file, &self.path) {
            true => Ok(()),
            false => Err(Error::WitnessFailed(format!("{} was removed or replaced", self.path.display()))),
        }
    }
}

impl WitnessFile for DurableFile {
    fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    fn earlier_fingerprint(&self) -> Fingerprint {
        self.earlier_fingerprint
    }

    fn read(&self) -> Result<Vec<u8>> {
        self.open.check_in_place()?;
        passing(fs::read(&self.open.path).doing("read", &self.open.path))
    }

    fn write(&self, offset: usize, bytes: &[u8]) -> Result<()> {
        self.open.write(offset, bytes)
    }

    fn flush(&self) -> Result<()> {
        self.open.flush()
    }

    fn large_slot_bytes(&self) -> usize {
        LARGE_SLOT_BYTES
    }

    fn grow(&self, len: usize) -> Result<()> {
        let before = self.open.len()?;
        // On a full disk, a failure must not keep the last of the room.
        self.open.write_zeros(before..len).inspect_err(|_| _ = self.open.file.set_len(before as u64))
    }

    fn save_beside(&self, offset: usize, bytes: Vec<u8>, meanwhile: &mut dyn FnMut()) -> Result<()> {
        let mut saver = self.saver.lock();
        let saver = saver.get_or_insert_with(|| {
            let open = self.open.clone();
            let save =
                move |(offset, bytes): (_, Vec<u8>)| open.write(offset, &bytes).and_then(|()| open.flush());
            Beside::start("store-witness", save)
        });
        saver.run((offset, bytes), meanwhile)
    }

    fn void(&self) -> Result<()> {
        self.open.write_zeros(0..self.open.len()?)
    }
}
