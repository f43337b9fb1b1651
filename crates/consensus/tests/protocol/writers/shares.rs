//! Three shares of one attempt prove an update that has given way, and no others stop a channel.

use channel::Step;

use super::tails::{number_in_the_end, read, restart, strand};
use crate::bench::prelude::*;
use crate::bench::*;

const SIDES: [&[u8]; 3] = [&[0, 1, 2], &[0, 1, 2, 3], &[0, 1, 2, 3, 4]];

#[derive(Clone, Copy, Debug)]
enum OnImages {
    Connects,
    Vetoes,
    Forks,
    Closes,
}

fn await_trust(bench: &mut Bench) {
    bench.wait_until(|bench| bench.trusted().len() == 5);
}

fn put_back(bench: &mut Bench, index: u8, disk: &Disk) {
    bench.restore(index, disk.clone());
    crate::proofs::dismiss(bench, index);
    await_trust(bench);
    bench.idle(Time::from_millis(600));
}

/// `save` revokes commitment 0, and power is cut. Returns the real disks, with the images in service.
fn on_images(node: OnImages, save: impl FnOnce(&mut Bench, Step)) -> (Bench, [Disk; 5]) {
    on_images_that_start(Condition::Unproven, node, save)
}

fn on_images_that_start(
    condition: Condition,
    node: OnImages,
    save: impl FnOnce(&mut Bench, Step),
) -> (Bench, [Disk; 5]) {
    let mut bench = Bench::new();
    bench.wait(300);
    let (images, step) = (bench.disks.clone(), bench.next_step(A, 1));
    save(&mut bench, step.clone());
    bench.silence_writers();
    bench.heal();
    let real = bench.disks.clone();
    assert!(real.iter().all(|disk| disk.image.channels[&A].saved_count() == 1));
    bench.disks = images;
    replicas().for_each(|index| bench.start(index, condition));
    replicas().for_each(|index| bench.show_chain(index, HEIGHT));
    await_trust(&mut bench);
    let writer = bench.new_writer();
    match node {
        OnImages::Connects => {}
        OnImages::Vetoes => {
            bench.connect_only(SIDES[1]);
            assert_eq!(read(&mut bench, writer).seq, 0);
            assert!(bench.record(0, A).veto.is_some());
            bench.heal();
        }
        OnImages::Forks => drop(bench.save(writer, A, Step { holder: None, ..step }).unwrap()),
        OnImages::Closes => assert_eq!(bench.close(writer, A), Ok(0)),
    }
    bench.wait(600);
    bench.silence_writers();
    (bench, real)
}

fn save_on(side: &'static [u8]) -> impl FnOnce(&mut Bench, Step) {
    move |bench, step| {
        bench.connect_only(side);
        assert!(bench.save(0, A, step).unwrap().secret.is_some());
    }
}

/// The commitment that each replica would sign after a close.
fn signed(bench: &mut Bench) -> [Option<u64>; 5] {
    let writer = restart(bench);
    _ = bench.close(writer, A);
    bench.idle(Time::from_millis(600));
    [0, 1, 2, 3, 4].map(|index| {
        let record = bench.record(index, A);
        record.frozen().filter(|_| !record.is_outdated())?.0.holder_number()
    })
}

fn return_in_every_order(node: OnImages, expected: Option<u64>) {
    for side in SIDES {
        let (mut bench, real) = on_images(node, save_on(side));
        let images = bench.disks.clone();
        for number in 0..120 {
            bench.disks = images.clone();
            replicas().for_each(|index| bench.start(index, Condition::Witnessed));
            let (mut away, mut digits) = (Vec::from_iter(replicas()), number);
            for left in (1..=5).rev() {
                let index = away.remove(digits % left);
                digits /= left;
                put_back(&mut bench, index, &real[usize::from(index)]);
                if number % 7 == left {
                    replicas().for_each(|index| bench.start(index, Condition::Unproven));
                    await_trust(&mut bench);
                }
            }
            assert_eq!(signed(&mut bench), [expected; 5], "saved on {side:?}, order {number}");
            bench.silence_writers();
        }
    }
}

#[test]
fn the_last_update_outlasts_a_node_that_connected_to_images() {
    return_in_every_order(OnImages::Connects, Some(1));
}

#[test]
fn the_last_update_outlasts_a_veto_on_images() {
    return_in_every_order(OnImages::Vetoes, Some(1));
}

#[test]
fn a_fork_on_images_is_not_signed_below_the_last_update() {
    return_in_every_order(OnImages::Forks, None);
}

#[test]
fn nor_is_a_state_that_images_froze() {
    return_in_every_order(OnImages::Closes, None);
}

fn assert_outlasts_images(save: impl FnOnce(&mut Bench, Step)) {
    let (mut bench, real) = on_images(OnImages::Connects, save);
    (0..3).zip(&real).for_each(|(index, disk)| put_back(&mut bench, index, disk));
    assert_eq!(signed(&mut bench), [Some(1); 5]);
}

fn is_update(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Update(..)))
}

#[test]
fn a_share_for_a_tail_that_was_first_copied_counts() {
    assert_outlasts_images(|bench, step| {
        bench.pass_only(|_, to, message| to == Address::Replica(0) || !is_update(message));
        let ticket = bench.submit(0, Operation::Update { channel: A, step });
        bench.wait_until(|bench| bench.record(2, A).tail.is_some());
        bench.heal();
        bench.deliver_held();
        bench.result(ticket).unwrap();
    });
}

fn save_and_try_again(bench: &mut Bench, step: Step) {
    save_on(SIDES[0])(bench, step);
    bench.silence_writers();
    let (from, _, mut again) = bench.held.iter().find(|(.., held)| is_update(held)).unwrap().clone();
    let Body::Request(Request::Update(proposal, _)) = &mut again.body else { unreachable!() };
    proposal.stamp.attempt += 1;
    let stamp = proposal.stamp;
    bench.replicas[0].as_mut().unwrap().receive(bench.now, from, again);
    bench.deliver();
    assert_eq!(bench.record(0, A).tail.as_ref().unwrap().stamp, stamp);
}

#[test]
fn a_share_still_counts_once_its_replica_has_given_a_later_one() {
    assert_outlasts_images(save_and_try_again);
}

#[test]
fn three_old_disks_that_never_held_a_step_together_do_not_bring_it_back() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    let old = [0, 1, 2].map(|index| {
        bench.pass_only(move |_, to, message| to == Address::Replica(index) || !is_update(message));
        bench.wait_until(|bench| bench.record(index, A).tail.is_some());
        let old = bench.disks[usize::from(index)].clone();
        bench.pass_only(|_, _, message| !is_update(message));
        put_back(&mut bench, index, &Disk::default());
        old
    });
    let writer = restart(&mut bench);
    bench.heal();
    assert_eq!(read(&mut bench, writer).seq, 0);
    (0..).zip(&old).for_each(|(index, disk)| put_back(&mut bench, index, disk));
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn nor_does_a_third_replica_that_only_copied_it() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let mut old = bench.disks.clone();
    old[2].image.apply(Change::Merge { record: bench.record(0, A).clone().into(), history: Vec::new() });
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).seq, 0);
    bench.heal();
    (0..3).zip(&old).for_each(|(index, disk)| put_back(&mut bench, index, disk));
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn five_shares_of_an_invalid_update_stop_nothing() {
    let (mut bench, real) = on_images(OnImages::Connects, |bench, step| {
        bench.sheds = |_| true;
        bench.submit(0, Operation::Update { channel: A, step: with_bad_signature(step) });
        bench.wait_until(|bench| replicas().all(|index| bench.record(index, A).tail.is_some()));
        bench.sheds = |_| false;
    });
    for (index, disk) in replicas().zip(&real) {
        // A peer's fetch would have the tail checked.
        bench.pass_only(move |_, to, message| {
            to != Address::Replica(index) || !is_request(message, |r| matches!(r, Request::Fetch(_)))
        });
        put_back(&mut bench, index, disk);
    }
    assert_eq!(number_in_the_end(&mut bench), 0);
}

#[test]
fn a_writers_veto_or_rival_keeps_the_shares_until_a_saved_state_has_come_as_far() {
    for is_veto in [true, false] {
        let mut bench = Bench::new();
        let step = bench.next_step(A, 1);
        strand(&mut bench, A, step.clone());
        // Replica 0 hears the writer, and nobody hears it.
        bench.pass_only(|from, _, _| !matches!(from, Address::Replica(0 | 1)));
        let writer = bench.new_writer();
        if is_veto {
            assert_eq!(read(&mut bench, writer).seq, 0);
            assert!(bench.record(0, A).veto.is_some());
        }
        bench.save(writer, A, Step { holder: None, ..step.clone() }).unwrap();
        bench.connect_only(&[0, 2, 3, 4]);
        bench.wait(2000);
        assert_ne!(bench.record(2, A).shares, Shares::default());
        bench.save(writer, A, Step { holder: step.holder, ..Step::default() }).unwrap();
        bench.heal();
        bench.wait(2000);
        assert!(replicas().all(|index| bench.record(index, A).shares == Shares::default()));
    }
}

#[test]
fn a_tail_that_outranks_the_images_writer_still_stops_their_freeze() {
    let (mut bench, real) = on_images(OnImages::Closes, |bench, step| {
        let [_, writer] = [restart(bench), restart(bench)];
        bench.save(writer, A, step).unwrap();
    });
    replicas().zip(&real).for_each(|(index, disk)| put_back(&mut bench, index, disk));
    assert_eq!(signed(&mut bench), [None; 5]);
}

#[test]
fn a_share_for_a_saved_update_waits_for_its_receipt_to_be_flushed() {
    let mut bench = Bench::new();
    bench.wait(300);
    let step = bench.next_step(A, 1);
    save_on(SIDES[0])(&mut bench, step);
    bench.wait_until(|bench| bench.record(0, A).tail.is_none());
    let (from, _, again) = bench.held.iter().find(|(.., held)| is_update(held)).unwrap().clone();
    let replica = bench.replicas[0].as_mut().unwrap();
    replica.receive(bench.now, from, again);
    assert!(replica.take_effects().writes.iter().any(|write| write.change.needs_flush()));
}

#[test]
fn one_real_disk_that_gave_its_share_keeps_the_revoked_state_unsigned() {
    for node in [OnImages::Connects, OnImages::Vetoes, OnImages::Forks, OnImages::Closes] {
        for (returning, burnt) in
            [(&[3, 4, 0, 1][..], Some(2)), (&[0, 1, 3, 4], None), (&[1, 3, 4], Some(0)), (&[2], None)]
        {
            let (mut bench, real) = on_images(node, save_on(SIDES[0]));
            returning.iter().for_each(|index| put_back(&mut bench, *index, &real[usize::from(*index)]));
            burnt.into_iter().for_each(|index| put_back(&mut bench, index, &Disk::default()));
            assert!(!signed(&mut bench).contains(&Some(0)), "{node:?}, {returning:?}");
            let writer = restart(&mut bench);
            assert_eq!((bench.trusted().len(), bench.close(writer, B)), (5, Ok(0)));
        }
    }
}

#[test]
fn it_does_so_though_its_machine_had_rebooted_since_the_image_was_taken() {
    for reboots in 1..=3 {
        let (mut bench, real) = on_images(OnImages::Connects, |bench, step| {
            for _ in 0..reboots {
                bench.wall_clock += Time::from_secs(60);
                bench.start(2, Condition::Unproven);
                await_trust(bench);
                bench.wait(600);
            }
            save_on(SIDES[0])(bench, step);
            bench.wall_clock += Time::from_secs(60);
        });
        put_back(&mut bench, 2, &real[2]);
        assert!(!signed(&mut bench).contains(&Some(0)), "after {reboots} reboots");
    }
}

/// Replica 0's disk is put aside with a step that only it has. It returns after a stand-in, some reboots and a read.
fn return_with_an_unsaved_step(stand_in_is: Condition, reboots: u8) -> (Bench, usize, Step) {
    let mut bench = Bench::new();
    let stand_in = if stand_in_is != Condition::Blank { bench.disks[0].clone() } else { Disk::default() };
    let step = bench.next_step(A, 1);
    bench.pass_only(|_, to, message| to == Address::Replica(0) || !is_update(message));
    bench.submit(0, Operation::Update { channel: A, step: step.clone() });
    bench.wait_until(|bench| bench.record(0, A).tail.is_some());
    bench.silence_writers();
    bench.heal();
    let real = bench.disks[0].clone();
    bench.disks[0] = stand_in;
    bench.start(0, stand_in_is);
    await_trust(&mut bench);
    bench.wait(600);
    for index in 1..=reboots {
        bench.start(index, Condition::Unproven);
        await_trust(&mut bench);
    }
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).seq, 0);
    put_back(&mut bench, 0, &real);
    (bench, writer, step)
}

#[test]
fn an_unsaved_step_stops_no_close_unless_an_image_served_and_three_may_have_forgotten() {
    for (stand_in_is, reboots) in
        [(Condition::Blank, 4), (Condition::Unwitnessed, 4), (Condition::Unproven, 1)]
    {
        let (mut bench, ..) = return_with_an_unsaved_step(stand_in_is, reboots);
        assert_eq!(number_in_the_end(&mut bench), 0);
    }
}

#[test]
fn a_needless_doubt_brings_no_step_back_and_ends_with_the_next_update() {
    let (mut bench, _, step) = return_with_an_unsaved_step(Condition::Unproven, 2);
    let writer = restart(&mut bench);
    assert_eq!(read(&mut bench, writer).seq, 0);
    bench.save(writer, A, step).unwrap();
    assert_eq!(signed(&mut bench), [Some(1); 5]);
}

#[test]
fn a_backup_with_a_step_that_lost_to_a_close_stops_no_frozen_channel() {
    for condition in [Condition::Blank, Condition::Unproven] {
        let mut bench = Bench::new();
        let step = bench.next_step(A, 1);
        // Replica 0 votes for the freeze, but nobody hears of its tail.
        bench.pass_only(|from, to, message| match is_update(message) {
            true => to == Address::Replica(0),
            false => from != Address::Replica(0) || from == to,
        });
        bench.submit(0, Operation::Update { channel: A, step });
        bench.wait_until(|bench| bench.record(0, A).tail.is_some());
        bench.silence_writers();
        let now = bench.now;
        bench.replicas[2].as_mut().unwrap().freeze(now, A, Intent::ordered(0));
        bench.wait_until(|bench| bench.record(0, A).frozen().is_some());
        bench.heal();
        bench.wait(600);
        let backup = bench.disks[0].clone();
        for index in 0..3 {
            bench.start(index, Condition::Unproven);
            await_trust(&mut bench);
        }
        bench.wait(600);
        bench.disks[0] = backup;
        bench.start(0, condition);
        await_trust(&mut bench);
        bench.wait(600);
        assert!(replicas().all(|index| !bench.record(index, A).is_outdated()), "{condition:?}");
    }
}

/// The stores in service are then no images of the real disks.
#[test]
fn the_last_update_outlasts_images_that_empty_disks_have_replaced() {
    for side in SIDES {
        let (mut bench, real) = on_images(OnImages::Connects, save_on(side));
        replicas().for_each(|index| put_back(&mut bench, index, &Disk::default()));
        (0..3).zip(&real).for_each(|(index, disk)| put_back(&mut bench, index, disk));
        assert_eq!(signed(&mut bench), [Some(1); 5], "saved on {side:?}");
    }
}

/// Images that come with their witnesses resume nothing, so the real disks contest nothing and lose their tails. Once empty
/// disks have replaced the images, only the shares that those tails leave behind show the update.
fn assert_shares_outlast_their_tails(node: OnImages, save: impl FnOnce(&mut Bench, Step)) {
    let (mut bench, real) = on_images_that_start(Condition::Witnessed, node, save);
    replicas().for_each(|index| put_back(&mut bench, index, &Disk::default()));
    put_back(&mut bench, 0, &real[0]);
    assert!(bench.record(0, A).tail.is_none(), "the scene is not set");
    (1..3).zip(&real[1..]).for_each(|(index, disk)| put_back(&mut bench, index, disk));
    assert!(!signed(&mut bench).contains(&Some(0)));
}

#[test]
fn the_shares_of_tails_that_rejoins_drop_keep_the_revoked_state_unsigned() {
    SIDES.into_iter().for_each(|side| assert_shares_outlast_their_tails(OnImages::Connects, save_on(side)));
}

#[test]
fn also_if_one_of_the_three_has_given_a_later_share() {
    assert_shares_outlast_their_tails(OnImages::Connects, save_and_try_again);
}

#[test]
fn what_an_outranked_tail_had_accepted_is_copied() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step.clone());
    // The rival stays a tail, and the two that hold the first step never hear of it.
    let settles = |request: &Request| matches!(request, Request::Settle(_) | Request::Look { .. });
    let is_apart = |address| matches!(address, Address::Replica(..2));
    bench.pass_only(move |from, to, message| is_apart(from) == is_apart(to) && !is_request(message, settles));
    let writer = bench.new_writer();
    bench.save(writer, A, Step { holder: None, ..step }).unwrap();
    bench.silence_writers();
    bench.pass_only(move |from, _, message| {
        let copies = is_request(message, |r| matches!(r, Request::Changes(_) | Request::Fetch(_)));
        !(is_request(message, settles) || copies && is_apart(from))
    });
    bench.wait(2000);
    let [first, rival] = [0, 2].map(|index| bench.record(index, A));
    assert!(first.tail.as_ref().unwrap().stamp < rival.tail.as_ref().unwrap().stamp, "the scene is not set");
    assert_eq!((rival.held().revoked_count, rival.accepted().revoked_count), (0, 1));
}

#[test]
fn a_tail_that_gives_way_to_a_copied_veto_leaves_its_share() {
    let mut bench = Bench::new();
    let step = bench.next_step(A, 1);
    strand(&mut bench, A, step);
    let writer = bench.new_writer();
    assert_eq!(read(&mut bench, writer).seq, 0);
    bench.silence_writers();
    bench.heal();
    bench.wait(2000);
    for record in [0, 2].map(|index| bench.record(index, A)) {
        assert!(record.veto.is_some() && record.tail.is_none(), "the scene is not set");
        let givers = record.shares.kept().into_iter().flat_map(|kept| kept.values());
        assert_eq!(Vec::from_iter(givers.flat_map(|givers| givers.iter())), [0, 1]);
    }
}
