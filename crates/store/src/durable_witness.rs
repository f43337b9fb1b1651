//! The witness that outlasts a reboot, on a device that is never backed up. It exposes a store that was put back.
//!
//! Each store has its own, so that no empty disk takes the real one's. It names only frames whose flush has returned,
//! or a power cut could leave it ahead of a sound log, which would then look just like a backup.

use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use quorum::{Incarnation, Tokens};

use crate::{
    Error, Result,
    frame::Link,
    medium::{Fingerprint, FoundWitness, WitnessFile, WitnessFolder},
    sealed::{encode, seal, unseal},
    witness::StoreName,
};

/// They take the writes in turn, so no power cut tears the newest that is durable.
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
    /// Tells the newest of those that name one frame. Formats before 7 have neither this nor the next.
    writes: u64,
    tokens: Tokens,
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
    /// For the next write. They are the replica's own, and come from a file only at a start.
    pub tokens: Tokens,
    /// `None` while there is no file that speaks for the store.
    held: Option<Held>,
    /// The last file that spoke for it, wherever that has gone since.
    last_file: Option<Arc<dyn WitnessFile>>,
    /// What to judge it by, if the start of a proven store could not read it.
    awaited: Option<(Vec<Link>, Anchor, Incarnation)>,
}

struct Held {
    file: Arc<dyn WitnessFile>,
    testimony: Testimony,
    /// The one that holds it.
    slot: usize,
    /// The last process may have left it in the page cache.
    is_as_found: bool,
}

fn newest_in(bytes: &[u8]) -> Option<(usize, Testimony)> {
    let parse = |mut slot: &[u8]| {
        let padded = [unseal(&Vec::deserialize(&mut slot).ok()?)?, &[0; size_of::<(u64, Tokens)>()]].concat();
        Testimony::deserialize(&mut &padded[..]).ok()
    };
    let whole = bytes.chunks(SLOT_BYTES).enumerate().filter_map(|(at, slot)| Some((at, parse(slot)?)));
    whole.max_by_key(|(_, testimony)| (testimony.anchor.link.number, testimony.writes))
}

impl Held {
    fn flush_as_found(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_as_found) { self.file.flush() } else { Ok(()) }
    }

    fn save(&self) -> Result<()> {
        self.file.write(self.slot * SLOT_BYTES, &encode(&seal(&self.testimony)))?;
        self.file.flush()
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
        Self { folder, store, tokens: Tokens::default(), held: None, last_file: None, awaited: None }
    }

    /// It only reads, so that a device whose writes hang holds up no start.
    pub fn judge(&mut self, chain: &[Link], known: Anchor, admitted: Incarnation) -> Verdict {
        let Ok(found) = self.folder.open(self.store).inspect_err(|error| tracing::error!("{error}")) else {
            return Verdict::Unreachable;
        };
        let verdict = self.judge_found(found, chain, known, admitted);
        self.tokens = self.held.as_ref().map(|held| held.testimony.tokens).unwrap_or_default();
        verdict
    }

    fn judge_found(
        &mut self,
        found: Option<FoundWitness>,
        chain: &[Link],
        known: Anchor,
        admitted: Incarnation,
    ) -> Verdict {
        let Some((file, bytes)) = found else { return Verdict::Unwitnessed };
        let Some((slot, testimony)) = newest_in(&bytes) else { return Verdict::Unwitnessed };
        match testimony.judge(chain, known, admitted) {
            Verdict::Whole if ![file.fingerprint(), file.earlier_fingerprint()].contains(&testimony.file) => {
                Verdict::Unwitnessed
            }
            Verdict::Whole => {
                let testimony = Testimony { file: file.fingerprint(), ..testimony };
                self.last_file = Some(file.clone());
                self.held = Some(Held { file, testimony, slot, is_as_found: true });
                Verdict::Whole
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
        let found = self.folder.open(self.store);
        let is_usable = found.map(|found| match self.judge_found(found, &chain, known, admitted) {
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
        let file = self.folder.create(self.store, SLOTS * SLOT_BYTES)?;
        // The hash is as random as the start of this process.
        let id = blake3::keyed_hash(&link.hash, &file.fingerprint()).into();
        let (anchor, tokens) = (Anchor { id, link }, self.tokens);
        let testimony = Testimony { anchor, file: file.fingerprint(), admitted, writes: 0, tokens };
        let held = Held { file, testimony, slot: 0, is_as_found: false };
        held.save()?;
        if let Some(last) = self.last_file.replace(held.file.clone()) {
            // One that was moved or mounted over would vouch for a backup of this moment. A dead one vouches for none.
            _ = last.write(0, &[0; SLOTS * SLOT_BYTES]).and_then(|()| last.flush());
        }
        Ok(held)
    }

    /// Durable on return. A file that fails is given up, since the kernel then counts its pages as clean.
    pub fn record(&mut self, link: Link, admitted: Incarnation) -> Result<()> {
        self.judge_if_awaited()?;
        let held = match self.held.take() {
            Some(mut held) => {
                held.flush_as_found()?;
                (held.testimony.anchor.link, held.testimony.admitted) = (link, admitted);
                (held.testimony.writes, held.testimony.tokens) = (held.testimony.writes + 1, self.tokens);
                held.slot = (held.slot + 1) % SLOTS;
                held.save().map(|()| held)
            }
            None => self.begin(link, admitted),
        };
        self.held = Some(held?);
        Ok(())
    }

    /// The same for new tokens alone. It goes on naming its frame, so it exposes no more than before.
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
        let found = |held: &Held| Some(newest_in(&held.file.read().ok()?)?.1);
        self.held.take_if(|held| found(held) != Some(held.testimony));
        self.held.is_some()
    }
}
