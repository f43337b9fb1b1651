//! One page of a channel's file: as many rows as fit in a disk block, under a checksum of their own.
//!
//! | bytes | field |
//! | --- | --- |
//! | 8 | XXH3-64 of the rest, seeded by the page's [`Address`] |
//! | 1 | 1 if the first row began in the page before, plus 2 if the last goes on in the next |
//! | 2 | the count of rows |
//! | 1 for each row | its [`FIELDS`], followed by a LEB128 number for each that is all ones |
//! | 33 to 37 for each HTLC | LEB128 of twice the zigzag step in expiry plus the direction, then the payment hash |
//!
//! Steps count from the row or HTLC before, and from zero at the start of a page.

use channel::ChannelName;
use quorum::Place;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{machine::reading::BLOCK, sealed::encode};

/// A bad sector then costs one page, and adding pages never writes to a sector that holds older ones.
pub(super) const PAGE: usize = BLOCK;

/// An HTLC in a row's value: its direction, payment hash and expiry.
pub(super) const HTLC_BYTES: usize = 1 + HASH + 4;
const HASH: usize = 32;

/// The checksum, the flags and the count of rows.
const HEADER: usize = 8 + 1 + 2;
const BEGAN_EARLIER: u8 = 1;
const GOES_ON: u8 = 2;

/// A row's first byte holds its step in number, its step in `seq` and its count of HTLCs, in fields with these
/// shifts and masks. A field that is full stands for a varint after that byte.
const FIELDS: [(u32, u64); 3] = [(0, 3), (2, 7), (5, 7)];

/// Larger rows are split between pages, which would otherwise be left part empty.
const MOST_HTLCS_KEPT_TOGETHER: usize = 4;

/// Where a page belongs. Anywhere else it fails its checksum.
#[derive(Clone, Copy)]
pub(super) struct Address {
    pub channel: ChannelName,
    pub file: u32,
    pub page: u64,
}

impl Address {
    fn checksum(self, body: &[u8]) -> [u8; 8] {
        let seed = xxh3_64_with_seed(&encode(&(self.channel, self.file)), self.page);
        xxh3_64_with_seed(body, seed).to_le_bytes()
    }

    pub fn holds(self, page: &[u8]) -> bool {
        page.len() == PAGE && page[..8] == self.checksum(&page[8..])
    }

    /// Makes the page belong here.
    pub fn seal(self, page: &mut [u8]) {
        let checksum = self.checksum(&page[8..]);
        page[..8].copy_from_slice(&checksum);
    }
}

/// The part of a row that lies in one page.
#[derive(Clone)]
pub(super) struct Piece {
    pub place: Place,
    pub htlcs: Vec<u8>,
    pub starts_row: bool,
    pub ends_row: bool,
}

/// A page that is being filled.
pub(super) struct Draft {
    bytes: Vec<u8>,
    flags: u8,
    rows: u16,
    /// Of the newest row and HTLC, from which the next are counted.
    place: Place,
    expiry: u32,
}

impl Default for Draft {
    fn default() -> Self {
        let mut bytes = Vec::with_capacity(PAGE + 64);
        bytes.resize(HEADER, 0);
        Self { bytes, flags: 0, rows: 0, place: (0, 0), expiry: 0 }
    }
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    pub fn starts_with_a_row(&self) -> bool {
        self.flags & BEGAN_EARLIER == 0
    }

    pub fn last(&self) -> Place {
        self.place
    }

    /// Takes what fits of a row, of which earlier pages have `done` bytes. Returns how many are done then, or
    /// `None` if that is all of them.
    pub fn add(&mut self, place: Place, row: &[u8], done: usize) -> Option<usize> {
        let left = (row.len() - done) / HTLC_BYTES;
        let may_fit = left.min((PAGE - self.bytes.len()) / (HASH + 1));
        let least = if left > MOST_HTLCS_KEPT_TOGETHER { 1 } else { left };
        let fitted =
            (least..=may_fit).rev().find(|count| self.try_add(place, &row[done..][..count * HTLC_BYTES]));
        let Some(count) = fitted else { return Some(done) };
        if done > 0 {
            self.flags |= BEGAN_EARLIER;
        }
        (count < left).then(|| {
            self.flags |= GOES_ON;
            done + count * HTLC_BYTES
        })
    }

    fn try_add(&mut self, place: Place, htlcs: &[u8]) -> bool {
        let (start, mut previous) = (self.bytes.len(), self.expiry);
        let steps = (place.0.wrapping_sub(self.place.0), place.1.wrapping_sub(self.place.1));
        self.bytes.push(0);
        for (value, (shift, full)) in
            [steps.0, steps.1, (htlcs.len() / HTLC_BYTES) as u64].into_iter().zip(FIELDS)
        {
            self.bytes[start] |= (value.min(full) << shift) as u8;
            if value >= full {
                put_varint(&mut self.bytes, value);
            }
        }
        for [direction, hash @ .., a, b, c, d] in htlcs.as_chunks::<HTLC_BYTES>().0 {
            let expiry = u32::from_le_bytes([*a, *b, *c, *d]);
            let step = expiry.wrapping_sub(std::mem::replace(&mut previous, expiry)).cast_signed();
            let zigzag = (step << 1 ^ step >> 31).cast_unsigned();
            put_varint(&mut self.bytes, u64::from(zigzag) << 1 | u64::from(direction & 1));
            self.bytes.extend(hash);
        }
        if self.bytes.len() > PAGE {
            self.bytes.truncate(start);
            return false;
        }
        (self.rows, self.place, self.expiry) = (self.rows + 1, place, previous);
        true
    }

    pub fn seal(mut self, address: Address) -> Vec<u8> {
        self.bytes.resize(PAGE, 0);
        self.bytes[8] = self.flags;
        self.bytes[9..HEADER].copy_from_slice(&self.rows.to_le_bytes());
        address.seal(&mut self.bytes);
        self.bytes
    }
}

/// `None` if the page is damaged. A sound one is never empty.
pub(super) fn decode(address: Address, page: &[u8]) -> Option<Vec<Piece>> {
    address.holds(page).then(|| pieces(page))?
}

/// The same, whatever its checksum.
pub(super) fn pieces(page: &[u8]) -> Option<Vec<Piece>> {
    let (header, mut body) = page.split_first_chunk::<HEADER>()?;
    let (flags, rows) = (header[8], u16::from_le_bytes([header[9], header[10]]));
    let (mut place, mut expiry, mut pieces) = ((0u64, 0u64), 0u32, Vec::with_capacity(rows.into()));
    for index in 0..rows {
        let tag = u64::from(*body.split_off_first()?);
        let [number, seq, count] = FIELDS.map(|(shift, full)| match tag >> shift & full {
            value if value == full => take_varint(&mut body),
            value => Some(value),
        });
        place = (place.0.wrapping_add(number?), place.1.wrapping_add(seq?));
        let mut htlcs = Vec::with_capacity(count?.min(PAGE as u64) as usize * HTLC_BYTES);
        for _ in 0..count? {
            let packed = take_varint(&mut body)?;
            let zigzag = (packed >> 1) as u32;
            expiry = expiry.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
            htlcs.push(packed as u8 & 1);
            htlcs.extend(body.split_off(..HASH)?);
            htlcs.extend(expiry.to_le_bytes());
        }
        let starts_row = index > 0 || flags & BEGAN_EARLIER == 0;
        pieces.push(Piece { place, htlcs, starts_row, ends_row: index + 1 < rows || flags & GOES_ON == 0 });
    }
    (rows > 0).then_some(pieces)
}

fn put_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let len = 1 + bytes.iter().position(|byte| *byte < 0x80)?;
    Some(bytes.split_off(..len)?.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}
