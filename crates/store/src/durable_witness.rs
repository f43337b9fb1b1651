//! The witness that outlasts a reboot, on a device that is never backed up. It exposes a store that was put back.
//!
//! Each store has its own, so that no empty disk takes the real one's. It names a frame whose flush has not returned
//! only with a [copy](crate::frame_copy) of it, or a power cut could leave a sound log looking just like a backup.

use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Incarnation, Tokens};

use crate::{
    Error, Result,
    frame::Link,
    frame_copy::{CopyKey, FrameCopy},
    identity::Salt,
    medium::{WitnessFile, WitnessFolder},
    testimony::{LEAST_FILE_BYTES, Newest, Slots, Testimony, newest_in},
    witness::{StoreName, name_of},
};

/// In a store's place, this names the file that says which witness is exact: every answer has waited for its flush, and
/// no other store has voted since.
const EXACT: StoreName = [0; 32];

/// New for each file. The store logs it, so that a file which it has left behind vouches for no later copy.
pub(crate) type WitnessId = [u8; 32];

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
    /// It cannot be compared with the log. It may speak for another copy of the store.
    Unclear,
    Unreachable,
}

/// One that a start could not read. It keeps no folder locked.
pub struct UnreachedWitness(Weak<dyn WitnessFolder>, StoreName);

impl UnreachedWitness {
    /// Whether another start could. It may take seconds.
    pub fn answers(&self) -> bool {
        self.0.upgrade().is_some_and(|folder| matches!(folder.open(self.1), Ok(Some(_))))
    }
}

pub(crate) struct DurableWitness {
    folder: Arc<dyn WitnessFolder>,
    store: StoreName,
    salt: Salt,
    key: CopyKey,
    /// For the next write. They are the replica's own, and come from a file only at a start.
    pub tokens: Tokens,
    /// `None` while there is no file that speaks for the store.
    held: Option<Held>,
    /// The last file that spoke for it, wherever that has gone since.
    last_file: Option<Arc<dyn WitnessFile>>,
    /// What to judge it by, if the start of a proven store could not read it.
    awaited: Option<(Vec<Link>, Anchor, Incarnation)>,
}

/// One look at the store's file. All that a start decides goes by the same.
pub(crate) enum Found {
    Unreachable,
    Nothing,
    File(Arc<dyn WitnessFile>, Box<Newest>),
}

pub(crate) struct Slot {
    testimony: Testimony,
    bytes: Vec<u8>,
}

struct Held {
    file: Arc<dyn WitnessFile>,
    testimony: Testimony,
    slots: Slots,
    stage: Stage,
    /// For the large slots. `None` until that has been tried.
    has_room: Option<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The last process may have left it in the page cache.
    AsFound,
    FlushedAsFound,
    /// This process wrote it, once the log had the frame.
    AfterLog,
    /// It has a copy of the frame, so a backup that lacks only that is completed and not exposed.
    BesideLog,
}

impl Held {
    fn flush_as_found(&mut self) -> Result<()> {
        if self.stage != Stage::AsFound {
            return Ok(());
        }
        self.stage = Stage::FlushedAsFound;
        self.file.flush()
    }

    fn save(&mut self) -> Result<()> {
        self.stage = Stage::AfterLog;
        self.file.write(self.slots.next_small(), &self.testimony.in_slot(&[]))?;
        self.file.flush()
    }

    /// A device with no room to spare only makes flushes slower.
    fn has_room(&mut self) -> bool {
        let len = Slots::file_bytes(self.file.large_slot_bytes());
        let warn =
            |error: &Error| tracing::warn!(%error, "each flush waits for the log and then the witness");
        *self.has_room.get_or_insert_with(|| self.file.grow(len).inspect_err(warn).is_ok())
    }
}

impl Testimony {
    fn next(self, link: Link, admitted: Incarnation, tokens: Tokens) -> Self {
        Self { anchor: Anchor { link, ..self.anchor }, admitted, writes: self.writes + 1, tokens, ..self }
    }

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
    pub fn new(folder: Arc<dyn WitnessFolder>, salt: Salt) -> Self {
        let (store, key, tokens) = (name_of(&salt), CopyKey::of(&salt), Tokens::default());
        Self { folder, store, salt, key, tokens, held: None, last_file: None, awaited: None }
    }

    /// It only reads, so that a device whose writes hang holds up no start.
    pub fn look(&self) -> Found {
        self.try_to_look().inspect_err(|error| tracing::error!("{error}")).unwrap_or(Found::Unreachable)
    }

    fn try_to_look(&self) -> Result<Found> {
        let Some((file, bytes)) = self.folder.open(self.store)? else { return Ok(Found::Nothing) };
        let newest = newest_in(&bytes, file.large_slot_bytes());
        Ok(newest.map_or(Found::Nothing, |newest| Found::File(file, Box::new(newest))))
    }

    pub fn copy_in(&self, found: &Found) -> Option<FrameCopy> {
        let Found::File(_, newest) = found else { return None };
        let Testimony { anchor, admitted, .. } = newest.testimony;
        Some(FrameCopy { anchor, admitted, payload: self.key.unlock(&anchor.link, &newest.locked_copy)? })
    }

    /// Holds the file if it shows the store to be whole.
    pub fn judge(&mut self, found: &Found, chain: &[Link], known: Anchor, admitted: Incarnation) -> Verdict {
        let verdict = self.judge_found(found, chain, known, admitted);
        self.tokens = self.held.as_ref().map(|held| held.testimony.tokens).unwrap_or_default();
        verdict
    }

    fn judge_found(
        &mut self,
        found: &Found,
        chain: &[Link],
        known: Anchor,
        admitted: Incarnation,
    ) -> Verdict {
        let (file, Newest { testimony, slots, .. }) = match found {
            Found::Unreachable => return Verdict::Unreachable,
            Found::Nothing => return Verdict::Unwitnessed,
            Found::File(file, newest) => (file.clone(), &**newest),
        };
        match testimony.judge(chain, known, admitted) {
            Verdict::Whole if ![file.fingerprint(), file.earlier_fingerprint()].contains(&testimony.file) => {
                Verdict::Unwitnessed
            }
            Verdict::Whole => {
                let testimony = Testimony { file: file.fingerprint(), ..*testimony };
                self.last_file = Some(file.clone());
                self.held =
                    Some(Held { file, testimony, slots: *slots, stage: Stage::AsFound, has_room: None });
                Verdict::Whole
            }
            // The log could not take that frame, which may never have been answered for.
            Verdict::Exposed if self.copy_in(found).is_some_and(|copy| copy.follows(chain, &self.salt)) => {
                Verdict::Unclear
            }
            verdict => verdict,
        }
    }

    /// Nothing is recorded until the witness has been judged as [`Self::judge`] would.
    pub fn judge_later(&mut self, chain: &[Link], known: Anchor, admitted: Incarnation) {
        self.awaited = Some((chain.to_vec(), known, admitted));
    }

    fn judge_if_awaited(&mut self) -> Result<()> {
        let Some((chain, known, admitted)) = self.awaited.take() else { return Ok(()) };
        let is_usable =
            self.try_to_look().map(|found| match self.judge_found(&found, &chain, known, admitted) {
                Verdict::Whole => true,
                verdict => verdict != Verdict::Exposed && self.may_begin_anew(known),
            });
        if !matches!(is_usable, Ok(true)) {
            self.awaited = Some((chain, known, admitted));
        }
        let needs_start =
            || Error::WitnessFailed("it is not the one that this store had: restart the replica".to_owned());
        is_usable?.then_some(()).ok_or_else(needs_start)
    }

    pub fn unreached(&self) -> UnreachedWitness {
        UnreachedWitness(Arc::downgrade(&self.folder), self.store)
    }

    pub fn anchor(&self) -> Option<Anchor> {
        self.held.as_ref().map(|held| held.testimony.anchor)
    }

    /// Puts a new file in the place of any other, durably. It counts once the store has logged its id.
    fn begin(&mut self, link: Link, admitted: Incarnation) -> Result<Held> {
        let file = self.folder.create(self.store, LEAST_FILE_BYTES)?;
        // The hash is as random as the start of this process.
        let id = blake3::keyed_hash(&link.hash, &file.fingerprint()).into();
        let (anchor, tokens) = (Anchor { id, link }, self.tokens);
        let testimony = Testimony { anchor, file: file.fingerprint(), admitted, writes: 0, tokens };
        let mut held =
            Held { file, testimony, slots: Slots::default(), stage: Stage::AfterLog, has_room: None };
        held.save()?;
        if let Some(last) = self.last_file.replace(held.file.clone()) {
            // One that was moved or mounted over would vouch for a backup of this moment. A dead one vouches for none.
            _ = last.void();
        }
        Ok(held)
    }

    /// Durable on return. A file that fails is given up, since the kernel then counts its pages as clean.
    pub fn record(&mut self, link: Link, admitted: Incarnation) -> Result<()> {
        self.judge_if_awaited()?;
        let held = match self.held.take() {
            Some(mut held) => {
                held.flush_as_found()?;
                held.testimony = held.testimony.next(link, admitted, self.tokens);
                held.save().map(|()| held)
            }
            None => self.begin(link, admitted),
        };
        self.held = Some(held?);
        Ok(())
    }

    /// The slot that names a frame with its copy, if the witness names the one `before` it and both fit.
    pub fn slot_for(
        &mut self,
        before: Link,
        (link, payload): (Link, &[u8]),
        admitted: Incarnation,
    ) -> Option<Slot> {
        let held =
            self.held.as_mut().filter(|held| matches!(held.stage, Stage::AfterLog | Stage::BesideLog))?;
        let room = held.file.large_slot_bytes();
        if held.testimony.anchor.link != before || payload.len() > room || !held.has_room() {
            return None;
        }
        let testimony = held.testimony.next(link, admitted, self.tokens);
        let bytes = testimony.in_slot(&self.key.lock(&link, payload));
        (bytes.len() <= room).then_some(Slot { testimony, bytes })
    }

    /// As [`Self::record`], while `flush_log` runs.
    pub fn record_beside(
        &mut self,
        Slot { testimony, bytes }: Slot,
        flush_log: &mut dyn FnMut(),
    ) -> Result<()> {
        let mut held = self.held.take().expect("a slot is for the file that is held");
        let offset = held.slots.next_large(held.file.large_slot_bytes());
        held.file.save_beside(offset, bytes, flush_log)?;
        self.held = Some(Held { testimony, stage: Stage::BesideLog, ..held });
        Ok(())
    }

    /// Gives up the copy of a frame that the log has flushed, so that a backup which lacks only that is exposed too.
    pub fn confirm(&mut self) -> Result<()> {
        match self.held.as_ref().filter(|held| held.stage == Stage::BesideLog).map(|held| held.testimony) {
            Some(last) => self.record(last.anchor.link, last.admitted),
            None => Ok(()),
        }
    }

    /// The same as [`Self::record`] for new tokens alone. It goes on naming its frame, so it exposes no more than before.
    pub fn record_tokens(&mut self) -> Result<()> {
        match self.held.as_ref().map(|held| held.testimony) {
            Some(last) if last.tokens != self.tokens => self.record(last.anchor.link, last.admitted),
            _ => Ok(()),
        }
    }

    /// No answer rests on what the last process left unflushed, so a failure can only cost a rejoin.
    pub fn flush_as_found(&mut self) -> Result<()> {
        let flushed = self.held.as_mut().map_or(Ok(()), Held::flush_as_found);
        flushed.or_else(|error| if error.is_passing() { Ok(()) } else { Err(error) })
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
        Ok(self.folder.open(EXACT)?.and_then(|(_, bytes)| bytes.try_into().ok()))
    }

    /// Whether the next start would find what was last recorded. If not, the file is given up.
    pub fn is_in_place(&mut self) -> bool {
        let found =
            |held: &Held| Some(newest_in(&held.file.read().ok()?, held.file.large_slot_bytes())?.testimony);
        self.held.take_if(|held| found(held) != Some(held.testimony));
        self.held.is_some()
    }
}
