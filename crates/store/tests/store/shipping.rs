//! History that goes from one store's files to another's.

use std::{fs, sync::Arc};

use channel::ChannelName;
use quorum::{Change, Channel, Gap, History, Place, Shipment};
use quorumwatch_store::{Chore, Store, open};

use crate::{
    ageing::Aged,
    files::{copy_folder, files_in},
    read_errors::{child_of, preloadable},
    scrub::{flip, len},
};

const PAGE: usize = 4096;
const BUSIEST: ChannelName = ChannelName::of_first_node(0);

/// Takes turns between the stores, until one has nothing more.
fn pack_all(stores: &[&Store], channel: ChannelName, mut from: Place, bytes: usize) -> Vec<Shipment> {
    let next = |store: &&Store| {
        let shipment = store.history().pack(Gap::rest_of(channel, from), bytes)?;
        assert!(shipment.from == from && shipment.end > from);
        from = shipment.end;
        Some(shipment)
    };
    stores.iter().cycle().map_while(next).collect()
}

/// An empty store that is expected to end with the rows of `source`.
fn taker_of(source: &Aged) -> (Aged, Store) {
    let (mut taker, store) = Aged::new(0);
    taker.model.rows.clone_from(&source.model.rows);
    (taker, store)
}

#[test]
fn every_row_arrives_from_stores_whose_pages_are_cut_differently() {
    let (mut source, mut moved) = Aged::new(1);
    source.grow(&mut moved, 12);
    let padded = Aged::of_an_earlier_release(1);
    let unmoved = padded.reopen();
    for (bytes, is_moved) in [(3 * PAGE, false), (PAGE, true), (7 * PAGE, true), (1 << 20, true)] {
        if is_moved {
            unmoved.upkeep().run(Chore::Compaction).unwrap();
        }
        let (taker, store) = taker_of(&source);
        for &id in source.model.rows.keys() {
            let shipments = pack_all(&[&moved, &unmoved], id, Gap::FIRST_PLACE, bytes);
            shipments.chunks(5).for_each(|batch| assert!(store.history().adopt(batch)));
        }
        taker.assert_whole(&store);
        drop(store);
        taker.assert_whole(&open(&taker.folders.config).unwrap().store);
    }
}

#[test]
fn whole_pages_go_as_they_lie_and_a_second_copy_takes_no_room() {
    let (mut source, mut store) = Aged::new(2);
    source.grow(&mut store, 12);
    let (taker, taken) = taker_of(&source);
    let ship = |bytes| {
        for &id in source.model.rows.keys() {
            assert!(taken.history().adopt(&pack_all(&[&store], id, Gap::FIRST_PLACE, bytes)));
        }
        files_in(&taker.path("history/channels")).iter().map(|file| len(file)).sum::<u64>()
    };
    let room = ship(4 * PAGE);
    assert!(fs::read(taker.file_of(0)).unwrap().starts_with(&fs::read(source.file_of(0)).unwrap()));
    assert_eq!(ship(5 * PAGE), room);
    taker.assert_whole(&taken);
}

#[test]
fn a_shipment_passes_no_bad_page_and_no_gap() {
    let (mut source, mut store) = Aged::new(3);
    source.grow(&mut store, 12);
    let (id, rows) = (BUSIEST, source.model.rows[&BUSIEST].clone());
    let assert_ships_whole = |store: &Store, is_all: bool| {
        let (_taker, taken) = Aged::new(0);
        let shipments = pack_all(&[store], id, Gap::FIRST_PLACE, 4 * PAGE);
        assert!(taken.history().adopt(&shipments));
        let end = shipments.last().unwrap().end;
        let expected = &rows[..rows.partition_point(|row| (row.number, row.seq) < end)];
        assert_eq!(taken.history().rows_from(id, Gap::FIRST_PLACE, usize::MAX), expected);
        assert_eq!(expected.len() == rows.len(), is_all);
    };
    flip(&source.file_of(0), 9 * PAGE as u64 + 100);
    assert_ships_whole(&store, false);
    store.upkeep().run(Chore::Salvage).unwrap();
    assert_ships_whole(&store, false);
    // The mended rows lie in the young table, and later in a file of their own.
    crate::model::mend(&mut store, &source.model);
    store.flush().unwrap();
    store.upkeep().run(Chore::Checkpoint).unwrap();
    assert_ships_whole(&store, true);
}

#[test]
fn a_history_from_before_its_shipments_is_found_out() {
    let (mut source, mut store) = Aged::new(4);
    source.grow(&mut store, 9);
    let (mut taker, taken) = taker_of(&source);
    drop(taken);
    taker.folders.config.sizes.checkpoint_bytes = 1 << 20;
    let mut taken = open(&taker.folders.config).unwrap().store;
    let (history, backup) = (taker.path("history"), taker.path("../backup"));
    copy_folder(&history, &backup);
    assert!(taken.history().adopt(&pack_all(&[&store], BUSIEST, Gap::FIRST_PLACE, 1 << 20)));
    let record = Arc::new(Channel::empty(BUSIEST));
    taken.append([taker.model.apply(Change::Merge { record, history: Vec::new() })]).unwrap();
    taken.flush().unwrap();
    drop(taken);
    let is_damaged = || !open(&taker.folders.config).unwrap().store.upkeep().status().0.damaged.is_empty();
    assert!(!is_damaged());
    fs::remove_dir_all(&history).unwrap();
    fs::rename(backup, history).unwrap();
    assert!(is_damaged());
}

#[test]
fn a_shipment_that_is_not_what_it_says_is_not_stored() {
    let (mut source, mut store) = Aged::new(5);
    source.grow(&mut store, 9);
    let good = pack_all(&[&store], BUSIEST, Gap::FIRST_PLACE, 4 * PAGE).remove(1);
    let (_taker, taken) = Aged::new(0);
    for bad in [
        Shipment { pages: good.pages[1..].to_vec(), ..good.clone() },
        Shipment { pages: vec![0; PAGE], ..good.clone() },
        Shipment { from: good.end, ..good.clone() },
        Shipment { end: good.from, ..good },
    ] {
        assert!(!taken.history().adopt(&[bad]));
    }
    assert_eq!(taken.history().rows_from(BUSIEST, Gap::FIRST_PLACE, 1), []);
}

#[test]
fn rows_that_came_late_are_shipped_among_the_pages_that_lack_them() {
    let (mut whole, mut store) = Aged::new(6);
    whole.grow(&mut store, 9);
    let (id, rows) = (BUSIEST, &whole.model.rows[&BUSIEST]);
    let (mut source, mut store) = Aged::new(0);
    let mut add = |store: &mut Store, history| {
        let change = Change::Merge { record: Arc::new(Channel::empty(id)), history };
        store.append([source.model.apply(change)]).unwrap();
        store.flush().unwrap();
        store.upkeep().run(Chore::Checkpoint).unwrap();
    };
    [&rows[..1000], &rows[1010..]].concat().chunks(300).for_each(|some| add(&mut store, some.to_vec()));
    store.upkeep().run(Chore::Compaction).unwrap();
    add(&mut store, rows[1000..1010].to_vec());
    let (_taker, taken) = Aged::new(0);
    assert!(taken.history().adopt(&pack_all(&[&store], id, Gap::FIRST_PLACE, 4 * PAGE)));
    assert!(taken.history().rows_from(id, Gap::FIRST_PLACE, usize::MAX) == *rows);
}

#[test]
fn a_taker_that_is_killed_at_any_write_has_no_damage_and_takes_the_rest() {
    let (mut source, mut store) = Aged::new(7);
    source.grow(&mut store, 9);
    let [shipments, again] = [4, 5].map(|pages| pack_all(&[&store], BUSIEST, Gap::FIRST_PLACE, pages * PAGE));
    let (file, library) = (source.path("../shipments"), preloadable("killed_writes"));
    fs::write(&file, borsh::to_vec(&shipments).unwrap()).unwrap();
    for writes in 0.. {
        let (taker, _) = Aged::new(0);
        let mut child = child_of(&taker.folders.config, &library);
        let ended =
            child.env("STORE_SHIPMENTS", &file).env("KILL_AT", writes.to_string()).output().unwrap().status;
        let taken = open(&taker.folders.config).unwrap().store;
        let rows = || taken.history().rows_from(BUSIEST, Gap::FIRST_PLACE, usize::MAX);
        assert!(source.model.rows[&BUSIEST].starts_with(&rows()), "after {writes} writes");
        assert!(
            taken.history().adopt(&again) && rows() == source.model.rows[&BUSIEST],
            "after {writes} writes"
        );
        assert_eq!(crate::scrub::scrub(&taken), [""; 0], "after {writes} writes");
        if ended.code().is_some() {
            return assert!(ended.success() && writes > 15);
        }
    }
}

/// Whatever is unflushed may stand ahead of the log of another replica on the same disk.
#[test]
fn a_taker_flushes_as_it_goes() {
    let ((mut source, mut store), id) = (Aged::new(8), ChannelName::of_first_node(1));
    (0..20).for_each(|_| crate::chores::add_rows(&mut source, &mut store, 1..2, 100));
    let shipments = pack_all(&[&store], id, Gap::FIRST_PLACE, 1 << 20);
    assert!(shipments.len() > 4);
    let (file, (taker, _)) = (source.path("../shipments"), taker_of(&source));
    fs::write(&file, borsh::to_vec(&shipments).unwrap()).unwrap();
    let mut child = child_of(&taker.folders.config, &preloadable("unflushed"));
    let output = child.env("STORE_SHIPMENTS", &file).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    let most = said.lines().map(|bytes| bytes.parse::<usize>().unwrap()).max().unwrap();
    assert!(
        most <= shipments.iter().map(|one| one.pages.len()).max().unwrap(),
        "{most} bytes were unflushed at once"
    );
    taker.assert_whole(&open(&taker.folders.config).unwrap().store);
}
