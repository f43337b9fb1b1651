//! Damaged logs.

use channel::{ChannelName, Preimage};
use quorum::{Change, Condition, Fact, Image};
use quorumwatch_store::{Chore, Lag, sim::Machine};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    model::lost,
    witness::{save, trusted_replica},
};

const EARLIER: [u8; 32] = [0xe1; 32];
const LATEST: [u8; 32] = [0x1a; 32];

fn flip_marker(machine: &Machine, marker: &[u8]) {
    machine.edit_segments(|segments| {
        let found = segments.iter_mut().find_map(|bytes| {
            let at = bytes.windows(marker.len()).position(|window| window == marker)?;
            Some(&mut bytes[at])
        });
        *found.expect("the marker is in the log") ^= 1;
    });
}

#[test]
fn a_bad_last_frame_is_cut_and_a_bad_earlier_one_is_damage() {
    for seed in 0..50 {
        let (machine, mut store, mut model) = trusted_replica(seed);
        store.upkeep().run(Chore::Segments).unwrap();
        let mut before_last = model.image.clone();
        for marker in [EARLIER, LATEST] {
            before_last = model.image.clone();
            let facts = vec![Fact::Preimage(Preimage(marker)); 6];
            store
                .append([model.apply(Change::Facts { channel: ChannelName::of_first_node(9), facts })])
                .unwrap();
            store.flush().unwrap();
        }
        let whole = machine.snapshot();

        flip_marker(&machine, &LATEST);
        let opened = machine.open().unwrap();
        assert_eq!((opened.condition, opened.damage), (Condition::Blank, None));
        assert_eq!(opened.image, before_last);

        machine.restore(&whole);
        flip_marker(&machine, &EARLIER);
        let opened = machine.open().unwrap();
        assert_eq!(opened.condition, Condition::Blank);
        assert!(opened.damage.unwrap().contains("is unreadable, yet frame"));
    }
}

#[test]
fn segments_are_recycled() {
    let (machine, mut store, mut model) = trusted_replica(3);
    let mut log_bytes_after = |updates| {
        for _ in 0..updates {
            save(&mut store, &mut model);
            Chore::ALL.into_iter().for_each(|chore| store.upkeep().run(chore).unwrap());
        }
        machine.edit_segments(|segments| segments.iter().map(Vec::len).sum::<usize>())
    };
    let (early, late) = (log_bytes_after(200), log_bytes_after(2000));
    assert!(late < 2 * early, "the log grew from {early} to {late} bytes");
}

#[test]
fn a_slow_disk_leaves_less_log_to_replay() {
    let most_updates_between_checkpoints = |slow| {
        let (machine, mut store, mut model) = trusted_replica(3);
        machine.set_slow(slow);
        let mut updates_until_due = || {
            store.upkeep().run(Chore::Checkpoint).unwrap();
            (1..).find(|_| {
                save(&mut store, &mut model);
                store.upkeep().is_due(Chore::Checkpoint)
            })
        };
        (0..10).filter_map(|_| updates_until_due()).max().unwrap()
    };
    let [quick, slow] = [false, true].map(most_updates_between_checkpoints);
    assert!(quick > 2 && slow <= quick / 2 + 1, "{slow} against {quick}");
}

#[test]
fn neglected_checkpoints_are_done_by_the_writer() {
    let (machine, mut store, mut model) = trusted_replica(3);
    for _ in 0..2000 {
        save(&mut store, &mut model);
        store.upkeep().run(Chore::Segments).unwrap();
    }
    assert!(machine.edit_segments(|segments| segments.iter().map(Vec::len).sum::<usize>()) < 200_000);
    assert_eq!(machine.open().unwrap().image, model.image);
}

#[test]
fn a_slow_checkpoint_shows_as_a_growing_lag_which_ends_with_no_more_traffic() {
    let mut came_about = false;
    for seed in 0..20 {
        let (_machine, mut store, mut model) = trusted_replica(seed);
        let mut lags = vec![store.upkeep().lag()];
        while store.upkeep().lag() != Lag::FarBehind {
            save(&mut store, &mut model);
            lags.push(store.upkeep().lag());
        }
        assert!(lags.is_sorted());
        came_about |= lags.contains(&Lag::Behind);
        store.upkeep().run(Chore::Checkpoint).unwrap();
        store.tend().unwrap();
        store.flush().unwrap();
        assert_eq!(store.upkeep().lag(), Lag::None);
    }
    assert!(came_about);
}

#[test]
fn a_mangled_log_gives_a_past_image_and_no_false_proof() {
    for seed in 0..3000 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (machine, mut store, mut model) = trusted_replica(seed);
        let mut past = vec![Default::default(), model.image.clone()];
        for _ in 0..rng.random_range(0..20) {
            store.append(model.random_writes(rng)).unwrap();
            store.flush().unwrap();
            store.upkeep().run(Chore::ALL[rng.random_range(0..2)]).unwrap();
            past.push(model.image.clone());
        }
        machine.edit_segments(|segments| {
            let [a, b] = [(); 2].map(|()| rng.random_range(0..segments.len()));
            let source = segments[b].clone();
            let (from, to) =
                (rng.random_range(0..source.len()) & !7, rng.random_range(0..segments[a].len()) & !7);
            match rng.random_range(0..4) {
                0 => segments.swap(a, b),
                1 => segments[a] = source,
                2 => segments[a][to..].iter_mut().zip(&source[from..]).for_each(|(old, new)| *old = *new),
                _ => segments[a][to..]
                    .iter_mut()
                    .take(rng.random_range(1..99))
                    .for_each(|old| *old = rng.random()),
            }
        });
        let opened = machine.open().unwrap();
        let is_past = |image: &Image| {
            *image == opened.image || (opened.damage.is_some() && lost(image) == opened.image)
        };
        assert!(past.iter().any(is_past), "seed {seed}");
        assert!(opened.condition != Condition::Witnessed || opened.image == model.image, "seed {seed}");
    }
}
