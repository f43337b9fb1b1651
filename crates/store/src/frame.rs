//! The log's unit: all that one flush wrote.
//!
//! A header holds the frame's number (8 bytes), the payload's length (8), a check of those two (8) and the
//! chain hash (32). The payload follows, padded with zeros to a multiple of 8.

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::identity::Salt;

pub(crate) const HEADER_LEN: usize = 56;

/// Frames start at multiples of this, which makes the search for one cheap.
const ALIGNMENT: usize = 8;

/// No log holds this many frames at once, so a word further ahead is not worth a checksum.
const MOST_FRAMES_AHEAD: u64 = 1 << 32;

/// Names a frame, and through its hash everything before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Link {
    pub number: u64,
    pub hash: [u8; 32],
}

impl Link {
    /// The start of a new chain, to which no frame that an earlier one left behind looks like a sequel.
    pub fn far_beyond(last: Self, random: [u8; 32]) -> Self {
        // By a random number of strides, since `last` may be from before an earlier new start.
        let strides = 1 + u64::from(u16::from_le_bytes([random[0], random[1]]));
        Self { number: last.number + strides * MOST_FRAMES_AHEAD, hash: random }
    }

    pub fn followed_by(&self, salt: &Salt, payload: &[u8]) -> Self {
        // Hashed alone, the payload starts on a chunk boundary, where BLAKE3 can use wide vectors.
        let contents = blake3::hash(payload);
        let hash = blake3::Hasher::new_keyed(salt).update(&self.hash).update(contents.as_bytes()).finalize();
        Self { number: self.number + 1, hash: hash.into() }
    }
}

pub(crate) struct Frame<'a> {
    pub link: Link,
    pub payload: &'a [u8],
    /// With header and padding.
    pub bytes: &'a [u8],
}

fn header_check(salt: &Salt, number_and_len: &[u8]) -> [u8; 8] {
    let mut input = [0; 48];
    input[..32].copy_from_slice(salt);
    input[32..].copy_from_slice(number_and_len);
    xxh3_64(&input).to_le_bytes()
}

fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// Completes `buffer`, which holds room for a header and then the payload.
pub(crate) fn finish(buffer: &mut Vec<u8>, salt: &Salt, previous: &Link) -> Link {
    let (header, payload) = buffer.split_at_mut(HEADER_LEN);
    let link = previous.followed_by(salt, payload);
    header[..8].copy_from_slice(&link.number.to_le_bytes());
    header[8..16].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    let check = header_check(salt, &header[..16]);
    header[16..24].copy_from_slice(&check);
    header[24..].copy_from_slice(&link.hash);
    buffer.resize(padded(buffer.len()), 0);
    link
}

/// Of a frame that [`finish`] made.
pub(crate) fn payload(frame: &[u8]) -> &[u8] {
    &frame[HEADER_LEN..][..word(frame, 8) as usize]
}

pub(crate) fn padded(len: usize) -> usize {
    len.next_multiple_of(ALIGNMENT)
}

/// The number in the header that `bytes` start with, if they do.
pub(crate) fn number(bytes: &[u8], salt: &Salt) -> Option<u64> {
    let header = bytes.get(..HEADER_LEN)?;
    (header_check(salt, &header[..16]) == header[16..24]).then(|| word(header, 0))
}

/// The length that the header claims for its frame, if `bytes` start with that of frame `expected`.
pub(crate) fn claimed_len(bytes: &[u8], salt: &Salt, expected: u64) -> Option<usize> {
    (number(bytes, salt)? == expected).then(|| HEADER_LEN.saturating_add(word(bytes, 8) as usize))
}

/// The frame that `bytes` start with, if it is whole and follows `previous`.
pub(crate) fn parse<'a>(bytes: &'a [u8], salt: &Salt, previous: &Link) -> Option<Frame<'a>> {
    if number(bytes, salt)?.checked_sub(1)? != previous.number {
        return None;
    }
    let payload = bytes[HEADER_LEN..].get(..usize::try_from(word(bytes, 8)).ok()?)?;
    let bytes = bytes.get(..(HEADER_LEN + payload.len()).next_multiple_of(ALIGNMENT))?;
    let link = previous.followed_by(salt, payload);
    (link.hash == bytes[24..HEADER_LEN]).then_some(Frame { link, payload, bytes })
}

/// The number of some frame beyond `limit` whose header is anywhere in `segment`.
pub(crate) fn find_beyond(segment: &[u8], salt: &Salt, limit: u64) -> Option<u64> {
    let words = segment.as_chunks::<ALIGNMENT>().0.iter().map(|word| u64::from_le_bytes(*word));
    words
        .enumerate()
        .filter(|(_, word)| (1..MOST_FRAMES_AHEAD).contains(&word.wrapping_sub(limit)))
        .find_map(|(index, _)| number(&segment[index * ALIGNMENT..], salt))
}
