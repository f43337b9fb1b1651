//! What changed in a large value since its last write.
//!
//! The value is cut where its content says, so an insertion moves no later cut. Only the parts that differ from
//! the last write are cut and hashed again, and the rest costs one comparison.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fastcdc::v2020::FastCDC;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

/// The least, the usual and the most bytes in a chunk.
const CHUNK_BYTES: (u32, u32, u32) = (64, 256, 1024);

/// A shorter match saves less than the 22 bytes that it takes to break a piece in two.
const SHORTEST_MATCH: usize = 28;
/// So every match that is long enough holds a seed.
const SEED_EVERY: usize = 12;
/// Each delta costs a step for each span, so past this many it is cheaper to copy the bytes.
const MOST_SPANS: usize = 4096;

type Seed = [u8; 16];

pub(crate) type Bytes = Arc<Vec<u8>>;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Piece {
    Old { start: u64, length: u64 },
    New(Vec<u8>),
}

#[derive(Clone, Copy)]
struct Chunk {
    start: usize,
    length: usize,
    hash: u64,
}

/// The last write of a value.
#[derive(Default)]
pub(crate) struct Chunked {
    bytes: Bytes,
    chunks: Vec<Chunk>,
}

impl Chunked {
    pub fn of(bytes: Bytes) -> Self {
        let mut chunked = Self::default();
        chunked.replace(bytes);
        chunked
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    /// Returns `new` in terms of the value that it replaces.
    pub fn replace(&mut self, new: Bytes) -> Vec<Piece> {
        let cutter = FastCDC::new(&new, CHUNK_BYTES.0, CHUNK_BYTES.1, CHUNK_BYTES.2);
        let by_hash: FxHashMap<_, _> =
            self.chunks.iter().enumerate().map(|(at, old)| (old.hash, at)).collect();
        let (mut pieces, mut chunks) = (Vec::new(), Vec::with_capacity(self.chunks.len()));
        let (mut start, mut expected) = (0, 0);
        while start < new.len() {
            let follows = |at: &usize| {
                self.chunks
                    .get(*at)
                    .is_some_and(|old| new[start..].starts_with(&self.bytes[old.start..][..old.length]))
            };
            let found = Some(expected).filter(follows).ok_or_else(|| {
                let bytes = &new[start..cutter.cut(start, new.len() - start).1];
                Chunk { start, length: bytes.len(), hash: xxh3_64(bytes) }
            });
            let chunk = match found.or_else(|cut| by_hash.get(&cut.hash).copied().filter(follows).ok_or(cut))
            {
                Ok(at) => {
                    expected = at + 1;
                    keep(&mut pieces, self.chunks[at].start, self.chunks[at].length);
                    Chunk { start, ..self.chunks[at] }
                }
                Err(cut) => {
                    add(&mut pieces, &new[start..][..cut.length]);
                    cut
                }
            };
            start += chunk.length;
            chunks.push(chunk);
        }
        let pieces = refine(pieces, &self.bytes);
        *self = Self { bytes: new, chunks };
        pieces
    }
}

/// Most of a changed chunk is in the chunk that it replaces, around a changed number. So this looks for the new
/// pieces' bytes among the old ones that no piece keeps.
fn refine(coarse: Vec<Piece>, old: &[u8]) -> Vec<Piece> {
    let dropped = index_of_dropped(&coarse, old);
    // Where the old value goes on after the last piece that was taken from it.
    let (mut pieces, mut resumes_at) = (Vec::new(), 0);
    for piece in coarse {
        let new = match piece {
            Piece::Old { start, length } => {
                keep(&mut pieces, start as usize, length as usize);
                resumes_at = (start + length) as usize;
                continue;
            }
            Piece::New(new) => new,
        };
        let (mut done, mut at) = (0, 0);
        while let Some(seed) = new[at..].first_chunk() {
            let match_at = |there: usize| {
                let (before, after) =
                    old.split_at_checked(there).filter(|(_, after)| after.starts_with(seed))?;
                let back = common(new[done..at].iter().rev(), before.iter().rev());
                Some((back + common(new[at..].iter(), after.iter()), back, there))
            };
            let guesses = [Some(resumes_at + at - done), dropped.get(seed).copied()];
            match guesses.into_iter().flatten().filter_map(match_at).max() {
                Some((length @ SHORTEST_MATCH.., back, there)) => {
                    add(&mut pieces, &new[done..at - back]);
                    keep(&mut pieces, there - back, length);
                    (done, resumes_at) = (at - back + length, there - back + length);
                    at = done;
                }
                _ => at += 1,
            }
        }
        add(&mut pieces, &new[done..]);
    }
    pieces
}

fn index_of_dropped(pieces: &[Piece], old: &[u8]) -> FxHashMap<Seed, usize> {
    let mut kept = vec![(old.len(), old.len())];
    kept.extend(pieces.iter().filter_map(|piece| match piece {
        Piece::Old { start, length } => Some((*start as usize, (start + length) as usize)),
        Piece::New(_) => None,
    }));
    kept.sort_unstable();
    let (mut index, mut from) = (FxHashMap::default(), 0);
    for (start, end) in kept {
        let places = (from..start).step_by(SEED_EVERY);
        index.extend(places.filter_map(|at| Some((*old[at..start].first_chunk()?, at))));
        from = from.max(end);
    }
    index
}

fn common<'a>(one: impl Iterator<Item = &'a u8>, other: impl Iterator<Item = &'a u8>) -> usize {
    one.zip(other).take_while(|(one, other)| one == other).count()
}

fn keep(pieces: &mut Vec<Piece>, from: usize, bytes: usize) {
    match pieces.last_mut() {
        Some(Piece::Old { start, length }) if *start + *length == from as u64 => *length += bytes as u64,
        _ => pieces.push(Piece::Old { start: from as u64, length: bytes as u64 }),
    }
}

fn add(pieces: &mut Vec<Piece>, bytes: &[u8]) {
    match pieces.last_mut() {
        _ if bytes.is_empty() => {}
        Some(Piece::New(earlier)) => earlier.extend(bytes),
        _ => pieces.push(Piece::New(bytes.to_vec())),
    }
}

/// A value while its deltas are replayed. Its bytes are copied only once in many of them.
#[derive(Default)]
pub(crate) struct Patchwork {
    sources: Vec<Bytes>,
    spans: Vec<Span>,
}

#[derive(Clone, Copy)]
struct Span {
    source: usize,
    offset: usize,
    /// Where it lies in the value.
    start: usize,
    end: usize,
}

impl Patchwork {
    pub fn of(bytes: Bytes) -> Self {
        Self { spans: vec![Span { source: 0, offset: 0, start: 0, end: bytes.len() }], sources: vec![bytes] }
    }

    /// `None` if the delta is not of this value.
    pub fn apply(&mut self, delta: Vec<Piece>) -> Option<()> {
        let mut spans: Vec<Span> = Vec::with_capacity(self.spans.len() + delta.len());
        let mut push = |source, offset, length| {
            let start = spans.last().map_or(0, |last| last.end);
            spans.push(Span { source, offset, start, end: start + length });
        };
        for piece in delta {
            match piece {
                Piece::New(bytes) => {
                    push(self.sources.len(), 0, bytes.len());
                    self.sources.push(Arc::new(bytes));
                }
                Piece::Old { start, length } => {
                    let (mut from, end) =
                        (usize::try_from(start).ok()?, usize::try_from(start.checked_add(length)?).ok()?);
                    let mut old = self.spans[self.spans.partition_point(|span| span.end <= from)..].iter();
                    while from < end {
                        let span = old.next()?;
                        push(span.source, span.offset + from - span.start, span.end.min(end) - from);
                        from = span.end;
                    }
                }
            }
        }
        self.spans = spans;
        if self.spans.len() > MOST_SPANS {
            *self = Self::of(self.join());
        }
        Some(())
    }

    pub fn join(&self) -> Bytes {
        let bytes = |span: &Span| &self.sources[span.source][span.offset..][..span.end - span.start];
        Arc::new(self.spans.iter().map(bytes).collect::<Vec<_>>().concat())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn deltas_replay_to_the_value_and_hold_little_more_than_what_changed() {
        let mut rng = StdRng::seed_from_u64(1);
        // Half of each record is the same in all, as in LDK's channels.
        let record =
            |rng: &mut StdRng| (0..3000).map(|at| if at < 1500 { rng.random() } else { 0 }).collect();
        let mut records: Vec<Vec<u8>> = (0..100).map(|_| record(&mut rng)).collect();
        let first = Arc::new(records.concat());
        let (mut chunked, mut patchwork) = (Chunked::of(first.clone()), Patchwork::of(first));
        for round in 0..300 {
            let (at, other) = (rng.random_range(0..records.len()), rng.random_range(0..records.len()));
            match round % 4 {
                0 => records[at].insert(other, 7),
                1 => records.swap(at, other),
                2 => records.insert(at, record(&mut rng)),
                _ => drop(records.remove(at)),
            }
            let value = Arc::new(records.concat());
            let delta = chunked.replace(value.clone());
            assert!(borsh::object_length(&delta).unwrap() < 12_000);
            patchwork.apply(delta).unwrap();
            assert_eq!(patchwork.join(), value);
        }
    }

    #[test]
    fn a_changed_number_costs_a_few_dozen_bytes_however_many_deltas_are_replayed() {
        let mut rng = StdRng::seed_from_u64(2);
        let mut value: Vec<u8> = (0..400_000).map(|_| rng.random()).collect();
        let first = Arc::new(value.clone());
        let (mut chunked, mut patchwork) = (Chunked::of(first.clone()), Patchwork::of(first));
        for _ in 0..MOST_SPANS / 20 {
            for _ in 0..20 {
                let at = rng.random_range(0..value.len() - 8);
                rng.fill(&mut value[at..at + 8]);
            }
            let delta = chunked.replace(Arc::new(value.clone()));
            assert!(borsh::object_length(&delta).unwrap() < 20 * 50);
            patchwork.apply(delta).unwrap();
            assert!(patchwork.spans.len() <= MOST_SPANS);
        }
        assert_eq!(*patchwork.join(), value);
    }

    #[test]
    fn a_delta_that_reaches_past_the_value_is_refused() {
        let mut patchwork = Patchwork::of(Arc::new(vec![1; 10]));
        assert_eq!(patchwork.apply(vec![Piece::Old { start: 5, length: 6 }]), None);
    }
}
