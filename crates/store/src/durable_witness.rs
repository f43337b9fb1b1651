//! The witness that outlasts a reboot, on a device that is never backed up. It exposes a store that was put back.
//!
//! Each store has its own, so that no empty disk takes the real one's. It names only frames whose flush has returned,
//! or a power cut could leave it ahead of a sound log.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use quorum::Incarnation;

use crate::{
    Result,
    frame::Link,
    medium::{Fingerprint, WitnessFile, WitnessFolder},
    sealed::{encode, seal, unseal},
    witness::StoreName,
};

/// One is durable, one is being flushed and one takes the writes, so no power cut tears them all.
const SLOTS: usize = 3;
const SLOT_BYTES: usize = 4096;

/// In a store's place, this names the file that says which witness is exact: every answer has waited for its flush, and
/// no other store has voted since.
const EXACT: StoreName = [0; 32];

/// New for each file. The store logs it, so that a file which it has left behind vouches for no later copy.
pub(crate) type WitnessId = [u8; 32];

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Testimony {
    anchor: Anchor,
    /// Of the file that it was written to. A copy of that file may be as old as any store.
    file: Fingerprint,
    admitted: Incarnation,
}

/// A witness and the frame that it names. A checkpoint keeps this, since the log may go on while its witness rests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Anchor {
    pub id: WitnessId,
    pub link: Link,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Whole,
    /// The log stops short of the witness, or has left its path.
    Exposed,
    /// There is none, or the log passes through one that is not its own.
    Unwitnessed,
    /// It cannot be read, or compared with the log. It may speak for another copy of the store.
    Unclear,
}

pub(crate) struct DurableWitness {
    folder: Arc<dyn WitnessFolder>,
    store: StoreName,
    /// `None` while there is no file that speaks for the store.
    held: Mutex<Option<Held>>,
    /// The last file that spoke for it, wherever that has gone since.
    last_file: Mutex<Option<Arc<dyn WitnessFile>>>,
    flushing: Mutex<()>,
    has_unflushed: AtomicBool,
}

#[derive(Clone)]
struct Held {
    file: Arc<dyn WitnessFile>,
    testimony: Testimony,
    /// The one that takes the writes.
    slot: usize,
}

fn newest_in(file: &dyn WitnessFile) -> Result<Option<(usize, Testimony)>> {
    let parse = |mut slot: &[u8]| Testimony::try_from_slice(unseal(&Vec::deserialize(&mut slot).ok()?)?).ok();
    let bytes = file.read()?;
    let whole = bytes.chunks(SLOT_BYTES).enumerate().filter_map(|(at, slot)| Some((at, parse(slot)?)));
    Ok(whole.max_by_key(|(_, testimony)| testimony.anchor.link.number))
}

impl Held {
    fn write(&self) -> Result<()> {
        self.file.write(self.slot * SLOT_BYTES, &encode(&seal(&self.testimony)))
    }
}

impl Testimony {
    /// `chain` has the checkpoint's frame and each later one.
    fn judge(&self, chain: &[Link], known: Anchor, admitted: Incarnation) -> Verdict {
        let Anchor { id, link } = self.anchor;
        match link == known.link || chain.contains(&link) {
            true if id == known.id => Verdict::Whole,
            // A store that has rejoined since, beside another witness, owes this one nothing.
            false if link.number >= chain[0].number && admitted <= self.admitted => Verdict::Exposed,
            true => Verdict::Unwitnessed,
            false => Verdict::Unclear,
        }
    }
}

impl DurableWitness {
    pub fn new(folder: Arc<dyn WitnessFolder>, store: StoreName) -> Self {
        let (held, last_file, flushing, has_unflushed) = Default::default();
        Self { folder, store, held, last_file, flushing, has_unflushed }
    }

    /// Changes nothing in the folder.
    pub fn judge(&self, chain: &[Link], known: Anchor, admitted: Incarnation) -> Verdict {
        let judged = self.folder.open(self.store).and_then(|file| {
            let Some(file) = file else { return Ok(Verdict::Unwitnessed) };
            let Some((slot, testimony)) = newest_in(&*file)? else { return Ok(Verdict::Unwitnessed) };
            match testimony.judge(chain, known, admitted) {
                Verdict::Whole if testimony.file != file.fingerprint() => Ok(Verdict::Unwitnessed),
                Verdict::Whole => {
                    // The last process may have left it in the page cache.
                    file.flush()?;
                    *self.last_file.lock() = Some(file.clone());
                    *self.held.lock() = Some(Held { file, testimony, slot: (slot + 1) % SLOTS });
                    Ok(Verdict::Whole)
                }
                verdict => Ok(verdict),
            }
        });
        judged.inspect_err(|error| tracing::error!("{error}")).unwrap_or(Verdict::Unclear)
    }

    pub fn anchor(&self) -> Option<Anchor> {
        self.held.lock().as_ref().map(|held| held.testimony.anchor)
    }

    /// Puts a new file in the place of any other, durably. It counts once the store has logged its id.
    pub fn begin(&self, link: Link, admitted: Incarnation) -> Result<()> {
        let _turn = self.flushing.lock();
        let file = self.folder.create(self.store, SLOTS * SLOT_BYTES)?;
        // The hash is as random as the start of this process.
        let id = blake3::keyed_hash(&link.hash, &file.fingerprint()).into();
        let testimony = Testimony { anchor: Anchor { id, link }, file: file.fingerprint(), admitted };
        let held = Held { file, testimony, slot: 0 };
        held.write()?;
        held.file.flush()?;
        if let Some(last) = self.last_file.lock().replace(held.file.clone()) {
            // One that was moved or mounted over would vouch for a backup of this moment. A dead one vouches for none.
            _ = last.write(0, &[0; SLOTS * SLOT_BYTES]).and_then(|()| last.flush());
        }
        *self.held.lock() = Some(Held { slot: 1, ..held });
        Ok(())
    }

    /// Leaves a file that says nothing.
    pub fn withdraw(&self) -> Result<()> {
        let _turn = self.flushing.lock();
        *self.held.lock() = None;
        self.folder.create(self.store, SLOTS * SLOT_BYTES).map(drop)
    }

    /// Says whether there was a file to write to. One that fails is given up.
    pub fn record(&self, link: Link, admitted: Incarnation) -> Result<bool> {
        let mut place = self.held.lock();
        let Some(held) = place.as_mut() else { return Ok(false) };
        (held.testimony.anchor.link, held.testimony.admitted) = (link, admitted);
        held.write().inspect_err(|_| *place = None)?;
        self.has_unflushed.store(true, Relaxed);
        Ok(true)
    }

    pub fn has_unflushed(&self) -> bool {
        self.has_unflushed.load(Relaxed)
    }

    /// Makes all that was recorded durable, and says whether it is. Writes go on meanwhile.
    pub fn flush(&self) -> Result<bool> {
        let _turn = self.flushing.lock();
        let file = match (&mut *self.held.lock(), self.has_unflushed.swap(false, Relaxed)) {
            (Some(held), true) => {
                held.slot = (held.slot + 1) % SLOTS;
                held.file.clone()
            }
            (held, _) => return Ok(held.is_some()),
        };
        // After a failed flush the kernel counts the page as clean, so only a new file will do.
        file.flush().inspect_err(|_| *self.held.lock() = None).map(|()| true)
    }

    /// A file that is left behind, as on a disk that is not mounted, would vouch for a backup of this moment.
    pub fn may_begin_anew(&self, known: Anchor) -> bool {
        known.id == WitnessId::default() || self.folder.leaves_none_behind(self.store)
    }

    pub fn is_exact(&self) -> bool {
        self.anchor().is_some_and(|anchor| self.named_as_exact().is_ok_and(|named| named == Some(anchor.id)))
    }

    /// Before the first answer that rests on it. No other store's witness is exact afterwards.
    pub fn declare(&self, is_exact: bool) -> Result<()> {
        self.folder.note_in_use();
        let id = self.anchor().filter(|_| is_exact).map(|anchor| anchor.id);
        if self.named_as_exact()? == id {
            return Ok(());
        }
        let bytes = id.as_slice().as_flattened();
        let file = self.folder.create(EXACT, bytes.len())?;
        file.write(0, bytes).and_then(|()| file.flush())
    }

    fn named_as_exact(&self) -> Result<Option<WitnessId>> {
        let bytes = self.folder.open(EXACT)?.map(|file| file.read()).transpose()?;
        Ok(bytes.and_then(|bytes| bytes.try_into().ok()))
    }

    /// Names the flush that is under way, if one is.
    pub fn flush_under_way(&self) -> Option<usize> {
        self.held.lock().as_ref().map(|held| held.slot).filter(|_| self.flushing.is_locked())
    }

    /// Whether the next start would find what was last recorded. If not, the file is given up.
    pub fn is_in_place(&self) -> bool {
        let mut held = self.held.lock();
        held.take_if(
            |held| !matches!(newest_in(&*held.file), Ok(Some((_, found))) if found == held.testimony),
        );
        held.is_some()
    }
}
