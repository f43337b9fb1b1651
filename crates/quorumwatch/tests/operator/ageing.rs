//! Penalties from history that has left the young table.

use bitcoin::OutPoint;
use channel::tx::funding_outpoint;
use client::Fact;
use counterparty::Peer;
use store::{Chore, Config, Sizes};
use trace::Op;
use wire::{Member, ReplicaConfig};

use crate::support::{Site, wait_until};

const STATES: u64 = 12;

/// Has a stopped replica's store make checkpoints until its history has moved to the channels' own files.
fn age(site: &Site, replica: u8) {
    let config = ReplicaConfig::load(&site.cluster.bundle(Member::Replica(replica))).unwrap();
    // Each start then begins a checkpoint.
    let sizes = Sizes { checkpoint_bytes: 0, ..Sizes::default() };
    let config = Config { sizes, ..replica::store_config(&config) };
    wait_until("the archive", || {
        let store = store::open(&config).unwrap().store;
        [Chore::Checkpoint, Chore::Compaction]
            .into_iter()
            .for_each(|chore| store.upkeep().run(chore).unwrap());
        config.data.join("history/channels/catalog").exists()
    });
}

#[test]
fn every_output_of_a_cheat_at_any_state_is_taken_by_aged_replicas_and_one_that_was_copied_from_them() {
    let site = Site::start();
    site.run("status --wait 120").output();
    let (writer, chain) = (site.writer(), site.cluster.chain());
    let cheat_at = |cheated: u64| {
        let keys = writer.new_channel().wait().unwrap();
        let points = writer.points(keys.id, 0, 32).wait().unwrap();
        let mut peer = Peer::new(cheated, keys.id, keys.basepoints, false);
        chain.fund(&[(funding_outpoint(peer.params()), peer.funding_output())]).unwrap();
        writer.open(keys.id, peer.state().step(points[0])).wait().unwrap();
        let mut cheat = None;
        for number in 1..=STATES {
            let (before, htlcs) = (peer.state(), [40, 0, 90, 100][(number % 4) as usize]);
            let state = peer.advance(if number == STATES { 0 } else { htlcs }, 5_000);
            let saved = writer.update(keys.id, state.step(points[number as usize])).wait().unwrap();
            writer.save_facts(keys.id, vec![Fact::Revocation(before.revocation())]).wait().unwrap();
            if number == cheated {
                cheat = Some(state.publish(&saved.signatures.unwrap()).unwrap().tx);
            }
        }
        cheat.unwrap()
    };
    let cheats = [2, 3, 4, 7, 11].map(cheat_at);
    site.run("status --wait 120").output();

    let apply = |op| site.cluster.apply(&op).unwrap();
    for replica in 0..5 {
        apply(Op::Kill { replica });
        age(&site, replica);
        apply(Op::Start { replica });
    }
    [Op::Kill { replica: 4 }, Op::Wipe { replica: 4 }, Op::Start { replica: 4 }].into_iter().for_each(apply);
    site.run("status --wait 120").output();

    chain.submit(&cheats).unwrap();
    chain.mine(1).unwrap();
    let outputs = cheats.iter().flat_map(|cheat| {
        let txid = cheat.compute_txid();
        let is_owed = |(_, output): &(u32, &bitcoin::TxOut)| output.value.to_sat() != channel::ANCHOR_SAT;
        (0..)
            .zip(&cheat.output)
            .filter(is_owed)
            .map(move |(vout, output)| (OutPoint { txid, vout }, output.value))
    });
    let (owed, values): (Vec<_>, Vec<_>) = outputs.unzip();
    assert!(owed.len() > 400);
    wait_until("the penalties", || {
        if site.in_mempool() > 0 {
            chain.mine(1).unwrap();
        }
        chain.spenders(&owed).unwrap().iter().all(Option::is_some)
    });
    let swept: u64 = site.coins(&site.cluster.layout().sweep_script()).iter().sum();
    assert!(swept >= values.iter().map(|value| value.to_sat()).sum::<u64>() / 100 * 99);
}
