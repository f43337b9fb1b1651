//! Keeps out of the store what a repeated fulfil leaves in the manager of LDK 0.2.
//!
//! A claim waits in its channel's holding cell while the channel cannot sign. If the next peer repeats its fulfil just
//! after the channel can sign again, LDK claims the HTLC a second time, and panics when it frees the cell. Every node
//! that started from a manager saved in between would panic too. So the claim that is left over is saved as the
//! failure of an HTLC that does not exist, which has the same length and which LDK ignores.
//!
//! If the first claim is still being saved, LDK instead queues an action that it means never to write, and a debug
//! build panics on reading it. The action only lifts a block that no start puts back, so it is saved as a kind that
//! LDK skips.
//!
//! The manager's format is private, but LDK writes it one field at a time. The fields are recognised by the lengths
//! of those writes, which a peer cannot imitate with the bytes of an onion.

use std::collections::HashSet;

/// The lengths of the last writes, a byte for each, the newest lowest.
type Shape = u64;

/// The user's id for a channel, eight zeros and the channel's id. The last two alone would fit each of its 49 secrets.
const CHANNEL: (Shape, Shape) = (0x08_08_20, 0xff_ff_ff);
/// An incoming HTLC's id, amount, expiry and hash, then `LocalRemoved`, `Fulfill` and the preimage.
const FULFILLED: (Shape, Shape) = (0x08_08_04_20_01_01_20, 0xff_ff_ff_ff_ff_ff_ff);
const FULFILLED_TAGS: [u8; 2] = [4, 2];
/// `ClaimHTLC` and the preimage. The HTLC's id follows.
const CLAIM: (Shape, Shape) = (0x01_20, 0xff_ff);
const CLAIM_TAG: u8 = 1;
const CLAIM_BYTES: usize = 41;
/// `FailHTLC`, an id that no HTLC has, and a packet of the 30 bytes that are left.
const NOTHING: [u8; 11] = [2, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0, 30];

/// `FreeOtherChannelImmediately`, its length, and its first field, which is a node's id.
const ACTION: (Shape, Shape) = (0x01_01_01_01_21, 0xff_ff_ff_ff_ff);
const ACTION_TAGS: [u8; 4] = [1, 117, 0, 33];
/// How its second field begins, which is a `ForwardedPaymentInboundClaim`.
const BLOCK_TAGS: [u8; 6] = [4, 46, 0, 44, 0, 32];
const SKIPPED_ACTION: u8 = 255;

/// Each field that may matter, with where it starts.
#[derive(Default)]
pub(super) struct Fields {
    shape: Shape,
    found: Vec<(Shape, usize)>,
}

/// A channel's id, and an HTLC's id and preimage.
type Claim = ([u8; 32], [u8; 8], [u8; 32]);

/// The claims that the running manager has made twice. It keeps the second after the HTLC has gone.
#[derive(Default)]
pub(super) struct RepeatedClaims(HashSet<Claim>);

fn is(shape: Shape, (pattern, mask): (Shape, Shape)) -> bool {
    shape & mask == pattern
}

impl Fields {
    #[inline]
    pub fn note(&mut self, start: usize, length: usize) {
        self.shape = self.shape << 8 | length.min(0xff) as Shape;
        if length >= 32 && [CLAIM, CHANNEL, ACTION].into_iter().any(|kind| is(self.shape, kind)) {
            self.found.push((self.shape, start));
        }
    }
}

impl RepeatedClaims {
    pub fn blank_out(&mut self, manager: &mut [u8], fields: Fields) {
        let (mut channel, mut fulfilled) = ([0; 32], HashSet::new());
        for (shape, start) in fields.found {
            let field: [u8; 32] = bytes_at(manager, start).expect("it has been written");
            if is(shape, ACTION) {
                if manager[..start].ends_with(&ACTION_TAGS)
                    && bytes_at(manager, start + 33) == Some(BLOCK_TAGS)
                {
                    manager[start - ACTION_TAGS.len()] = SKIPPED_ACTION;
                }
            } else if is(shape, CHANNEL) {
                if manager[..start].ends_with(&[0; 8]) {
                    channel = field;
                }
            } else if is(shape, FULFILLED) && manager[..start].ends_with(&FULFILLED_TAGS) {
                let id = bytes_at(manager, start - (8 + 8 + 4 + 32 + 2));
                fulfilled.extend(id.map(|id| (channel, id, field)));
            } else if manager[start - 1] == CLAIM_TAG
                && let Some(claim) = bytes_at(manager, start + 32).map(|id| (channel, id, field))
                && (fulfilled.contains(&claim) || self.0.contains(&claim))
            {
                if self.0.insert(claim) {
                    tracing::warn!(
                        "LDK has claimed an HTLC twice and is about to panic, but a standby can start"
                    );
                }
                manager[start - 1..][..CLAIM_BYTES].fill(0);
                manager[start - 1..][..NOTHING.len()].copy_from_slice(&NOTHING);
            }
        }
    }
}

fn bytes_at<const N: usize>(manager: &[u8], start: usize) -> Option<[u8; N]> {
    manager.get(start..)?.first_chunk().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREIMAGE: [u8; 32] = [7; 32];

    fn channel(id: u8) -> Vec<Vec<u8>> {
        vec![vec![9; 8], vec![0; 8], vec![id; 32], vec![0; 4]]
    }

    fn fulfilled(id: u8) -> Vec<Vec<u8>> {
        vec![vec![id; 8], vec![1; 8], vec![1; 4], vec![1; 32], vec![4], vec![2], PREIMAGE.to_vec()]
    }

    fn claim(id: u8) -> Vec<Vec<u8>> {
        vec![vec![0; 8], vec![1], PREIMAGE.to_vec(), vec![id; 8]]
    }

    fn is_changed(repeated: &mut RepeatedClaims, parts: &[Vec<Vec<u8>>]) -> bool {
        let (mut fields, mut manager) = (Fields::default(), Vec::new());
        for field in parts.iter().flatten() {
            fields.note(manager.len(), field.len());
            manager.extend(field);
        }
        let before = manager.clone();
        repeated.blank_out(&mut manager, fields);
        manager != before
    }

    #[test]
    fn only_the_second_claim_of_one_htlc_is_blanked_out() {
        let repeated = &mut RepeatedClaims::default();
        assert!(!is_changed(repeated, &[channel(1), claim(5)]));
        assert!(!is_changed(repeated, &[channel(1), fulfilled(4), claim(5)]));
        assert!(!is_changed(repeated, &[channel(1), fulfilled(5), channel(2), claim(5)]));
        assert!(!is_changed(repeated, &[channel(1), vec![fulfilled(5).concat()], claim(5)]));
        assert!(is_changed(repeated, &[channel(1), fulfilled(5), claim(5)]));
        assert!(is_changed(repeated, &[channel(1), claim(5)]));
    }
}
