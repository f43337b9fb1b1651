//! Any changes are logged, any bytes are written over the log, and the store is opened again. It must hold
//! an image that it once had, and may claim to be witnessed only if that is the newest.

#![no_main]

use borsh::BorshDeserialize;
use quorum::{Change, Condition, Image, MAX_VALUES, Meta};
use store::{Chore, sim::Machine};

/// Segment, offset, and what to put there: literal bytes, or with none a piece from elsewhere in the log.
type Edit = (u8, u16, Option<[u8; 8]>, (u8, u16));

/// A replica refuses such ids, which the keys of the records table rely on, and never votes so often.
fn is_out_of_range(change: &Change) -> bool {
    match change {
        Change::PutValue(value) | Change::CopyValue(value) => value.id.id.0 >= MAX_VALUES,
        Change::DamagedValue(put) | Change::ForgetValue(put) => put.id.id.0 >= MAX_VALUES,
        Change::Meta(meta) => meta.last_vote.count > u64::MAX / 2,
        _ => false,
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut data = data;
    let Ok((seed, edits)) = <(u8, Vec<Edit>)>::deserialize(&mut data) else { return };
    let machine = Machine::new(seed.into(), 0);
    let mut store = machine.open().unwrap().store;
    let (mut image, mut past) = (Image::default(), vec![Image::default()]);
    let trust = (0, Change::Meta(Meta { trusted: true, ..Meta::default() }));
    let changes = std::iter::from_fn(|| <(u8, Change)>::deserialize(&mut data).ok());
    for (chore, change) in [trust].into_iter().chain(changes.filter(|(_, it)| !is_out_of_range(it))) {
        // A replica never logs a change that breaks an invariant.
        let mut next = image.clone();
        let Ok(write) = next.replay(change) else { continue };
        image = next;
        store.append([write]).unwrap();
        store.flush().unwrap();
        store.upkeep().run(Chore::ALL[usize::from(chore % 3)]).unwrap();
        past.push(image.clone());
    }

    machine.edit_segments(|segments| {
        let place = |segments: &[Vec<u8>], segment: u8, offset: u16| {
            let segment = usize::from(segment) % segments.len();
            (segment, usize::from(offset) % segments[segment].len())
        };
        for &(segment, offset, literal, source) in &edits {
            let ((to, at), (from, start)) =
                (place(segments, segment, offset), place(segments, source.0, source.1));
            let bytes = literal.map_or_else(|| segments[from][start..].to_vec(), Vec::from);
            segments[to][at..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new);
        }
    });
    let opened = machine.open().unwrap();
    if opened.damage.is_some() {
        // A damaged store keeps what it could read, and is marked as lost.
        assert_eq!(opened.condition, Condition::Blank);
        for image in past.iter_mut().filter(|image| **image != Image::default() || opened.image.meta.blank) {
            image.meta = image.meta.lost();
        }
    }
    assert!(past.contains(&opened.image));
    assert!(opened.image == image || (opened.condition != Condition::Witnessed && !edits.is_empty()));
});
