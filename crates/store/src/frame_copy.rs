//! The copy of a frame that the durable witness holds, so that it can be flushed beside the log.
//!
//! If the power goes when only the witness has landed, the start takes the frame from there. A backup that lacks just
//! that frame has the same bytes, and so becomes the store that it was a backup of.

use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce, aead::Aead};
use quorum::{Change, Incarnation};

use crate::{
    Result,
    durable_witness::Anchor,
    entry::{self, Entry, LATE_COPY, Named, shares_subject},
    frame::Link,
    identity::Salt,
    sealed::encode,
    trail::{Frame, Trail, undecodable},
};

/// The witness's disk holds no secret: the key is in the store.
pub(crate) struct CopyKey(Aes256GcmSiv);

impl CopyKey {
    pub fn of(salt: &Salt) -> Self {
        Self(Aes256GcmSiv::new(&blake3::derive_key("quorumwatch frame copy", salt).into()))
    }

    pub fn lock(&self, link: &Link, payload: &[u8]) -> Vec<u8> {
        self.0.encrypt(nonce(link), payload).expect("a frame is under 64 GiB")
    }

    pub fn unlock(&self, link: &Link, locked: &[u8]) -> Option<Vec<u8>> {
        self.0.decrypt(nonce(link), locked).ok()
    }
}

fn nonce(link: &Link) -> &Nonce {
    Nonce::from_slice(&link.hash[..size_of::<Nonce>()])
}

pub(crate) struct FrameCopy {
    pub anchor: Anchor,
    pub admitted: Incarnation,
    pub payload: Vec<u8>,
}

impl FrameCopy {
    /// Whether the frame before it is among these.
    pub fn follows(&self, chain: &[Link], salt: &Salt) -> bool {
        let link = self.anchor.link;
        chain
            .iter()
            .any(|before| before.number + 1 == link.number && before.followed_by(salt, &self.payload) == link)
    }

    /// Adds it to a log that lacks it. `known` is the checkpoint's.
    pub fn complete(&self, trail: &mut Trail, known: Anchor, salt: &Salt, segment_len: u64) -> Result<()> {
        let (link, known) = (self.anchor.link, trail.named.anchor_after(known));
        if link == known.link || trail.chain.contains(&link) || !self.follows(&trail.chain, salt) {
            return Ok(());
        }
        if trail.end.link.number < link.number {
            return trail.extend(&self.payload, salt, segment_len);
        }
        // A start that could not reach the witness has written other frames there, and may have told what they hold.
        let copied = entry::decode_all(&self.payload, &mut Named::default());
        let copied = copied.map_err(|cause| undecodable(link.number, &cause))?;
        let later = trail.frames.iter().filter(|frame| frame.number >= link.number);
        let mut later = later.flat_map(Frame::changes);
        if known.id != self.anchor.id || !later.all(|change| self.may_precede(&copied, change)) {
            return Ok(());
        }
        trail.extend(&[&encode(&(LATE_COPY, link))[..], &self.payload].concat(), salt, segment_len)
    }

    /// Whether a change that was made without the `copied` ones means the same after them, or can be spared.
    fn may_precede(&self, copied: &[Entry], later: &Change) -> bool {
        match later {
            // These add to whatever record they find.
            Change::Facts { .. } | Change::FirstBids { .. } | Change::Merge { .. } => true,
            Change::CopyValue(_) | Change::Gap(_) => true,
            // It may have voted since, beside another witness.
            Change::Meta(meta) if meta.admitted != self.admitted || meta.blank => false,
            _ => !later.needs_flush() || !shares_subject(later, copied),
        }
    }
}
