//! The tokens of a store's marks, which its durable witness keeps.

use quorum::{Change, Condition, Token, Tokens};
use quorumwatch_store::{
    Store,
    sim::{Failure, Machine},
};

use crate::{
    model::Model,
    witness::{save, trusted_replica},
};

fn tokens(number: u64) -> Tokens {
    Tokens { old: Token([number; 2]), new: Token([number + 1; 2]), is_proven: true, unconfirmed_ms: 7 }
}

fn draw(store: &mut Store, number: u64) -> quorumwatch_store::Result<()> {
    store.append([Model::default().apply(Change::Tokens(tokens(number)))])?;
    store.flush()
}

fn after_reboot(machine: &Machine) -> (Condition, Tokens) {
    machine.power_loss();
    let opened = machine.open().unwrap();
    (opened.condition, opened.image.tokens)
}

#[test]
fn the_newest_outlast_a_power_cut_and_take_no_room_on_a_full_disk() {
    for count in 1..8 {
        let (machine, mut store, _) = trusted_replica(count);
        let log = machine.edit_segments(|all| all.clone());
        machine.set_copies_on_write(true);
        machine.set_full(true);
        (1..=count).for_each(|number| draw(&mut store, number).unwrap());
        assert!(machine.edit_segments(|all| *all == log));
        machine.set_full(false);
        assert_eq!(after_reboot(&machine), (Condition::Unproven, tokens(count)));
    }
}

#[test]
fn a_cut_during_a_draw_leaves_those_before_or_those_after() {
    for (seed, writes) in (0..20).flat_map(|seed| (0..3).map(move |writes| (seed, writes))) {
        let (machine, mut store, mut model) = trusted_replica(seed);
        draw(&mut store, 1).unwrap();
        save(&mut store, &mut model);
        machine.fail_after(writes, Failure::Crash);
        let is_flushed = draw(&mut store, 2).is_ok();
        machine.disarm();
        let (condition, found) = after_reboot(&machine);
        assert!(
            condition == Condition::Unproven && (found == tokens(2) || (found == tokens(1) && !is_flushed))
        );
    }
}

#[test]
fn a_claim_keeps_its_token_and_exposes_no_other_copy_of_the_store() {
    let (machine, ..) = trusted_replica(1);
    machine.power_loss();
    let copy = machine.snapshot();
    draw(&mut machine.open().unwrap().store, 3).unwrap();
    machine.restore(&copy);
    assert_eq!(after_reboot(&machine), (Condition::Unproven, tokens(3)));
}

#[test]
fn a_store_that_is_not_whole_has_none() {
    let (machine, mut store, mut model) = trusted_replica(1);
    let backup = machine.snapshot();
    draw(&mut store, 1).unwrap();
    save(&mut store, &mut model);
    store.confirm_last_frame().unwrap();
    machine.restore(&backup);
    assert_eq!(after_reboot(&machine), (Condition::Blank, Tokens::default()));
}

/// The replica takes itself for unproven, and so would never record a lapse.
#[test]
fn those_that_a_start_could_not_read_do_not_come_back() {
    let (machine, mut store, _) = trusted_replica(1);
    draw(&mut store, 1).unwrap();
    machine.set_witness_device_fails(true);
    let mut opened = machine.open().unwrap();
    assert_eq!((opened.condition, opened.image.tokens), (Condition::Witnessed, Tokens::default()));
    machine.set_witness_device_fails(false);
    opened.store.flush().unwrap();
    assert_eq!(after_reboot(&machine), (Condition::Unproven, Tokens::default()));
}
