//! Stores that are lost only for the records that bad blocks have reached.

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

const C: ChannelName = ChannelName::of_first_node(0xc);

/// Only replicas 0 to 2 hold the newest update of each channel, and all five are down.
fn blackout() -> Bench {
    let mut bench = Bench::new();
    bench.open(C);
    bench.wait(200);
    (3..5).for_each(|index| bench.kill(index));
    [A, B, C].into_iter().for_each(|id| bench.advance(0, id, 0));
    bench.wait(300);
    (0..3).for_each(|index| bench.kill(index));
    bench.silence_writers();
    bench
}

/// What a store's rescue leaves.
fn spoil(disk: &mut Disk, (first, last): (ChannelName, ChannelName)) {
    let image = &mut disk.image;
    let kept = image.channels.values().filter(|record| !(first..=last).contains(&record.id));
    image.channels = kept.map(|record| (record.id, record.clone())).collect();
    image.meta = Meta { extent: Extent::DamagedRecords, ..image.meta.lost() };
    image.damage = Damage::default().with([(RecordId::Channel(first), RecordId::Channel(last))]);
}

fn damaged(ranges: &[(ChannelName, ChannelName)]) -> Bench {
    let mut bench = blackout();
    bench.disks.iter_mut().zip(ranges).for_each(|(disk, range)| spoil(disk, *range));
    bench
}

/// How many are trusted once the operator has given every `replace`.
fn resume(bench: &mut Bench, exposed: &[u8]) -> usize {
    for index in replicas() {
        bench.start(index, if exposed.contains(&index) { Condition::Blank } else { Condition::Unproven });
    }
    bench.wait(2000);
    assert_eq!(bench.trusted(), [0; 0]);
    replicas().for_each(|index| bench.replace(index));
    bench.wait(10_000);
    bench.trusted().len()
}

#[test]
fn three_stores_that_each_lost_another_record_to_a_bad_block_rejoin() {
    for ranges in [&[(A, A), (B, B), (C, C)][..], &[(A, B), (B, C), (C, C), (A, A)]] {
        let mut bench = damaged(ranges);
        assert_eq!(resume(&mut bench, &[]), 5);
        assert!(bench.disks.iter().all(|disk| disk.image.damage.is_none()));
        let writer = bench.new_writer();
        bench.wait(100);
        assert_eq!([A, B, C].map(|id| bench.close(writer, id)), [Ok(1), Ok(1), Ok(1)]);
    }
}

#[test]
fn three_whose_damage_meets_at_one_record_do_not() {
    assert_eq!(resume(&mut damaged(&[(A, B), (B, C), (A, C)]), &[]), 0);
}

#[test]
fn a_damaged_store_that_its_witness_exposes_is_lost_for_every_record() {
    assert_eq!(resume(&mut damaged(&[(A, A), (A, A), (C, C)]), &[2]), 0);
}

#[test]
fn so_is_one_that_then_reboots() {
    let mut bench = damaged(&[(A, A), (A, A), (C, C)]);
    bench.start(2, Condition::Blank);
    bench.deliver();
    assert_eq!(resume(&mut bench, &[]), 0);
}

#[test]
fn so_is_a_damaged_image_that_its_peers_expose() {
    let mut bench = blackout();
    let image = bench.disks[2].clone();
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(3000);
    replicas().for_each(|index| bench.kill(index));
    bench.disks[2] = image;
    bench.disks.iter_mut().zip([A, A, C]).for_each(|(disk, id)| spoil(disk, (id, id)));
    assert_eq!(resume(&mut bench, &[]), 0);
}
