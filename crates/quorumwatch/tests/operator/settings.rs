//! Replicas whose cluster files differ.

use bitcoin::{Address, Network, ScriptBuf};
use channel::tx::funding_outpoint;
use client::{Error, Fact, Refusal};
use counterparty::Peer;
use trace::Op;
use wire::{CLUSTER_FILE, ClusterFile, Member};

use crate::support::{Site, decided, open, wait_until};

const CHEATS: u64 = 20;

fn other_address(number: u8) -> Address {
    Address::p2wsh(&ScriptBuf::from_bytes(vec![number]), Network::Regtest)
}

impl Site {
    fn edit(&self, member: Member, edit: impl FnOnce(&mut ClusterFile)) {
        let path = self.cluster.bundle(member).join(CLUSTER_FILE);
        let mut file = ClusterFile::load(&path).unwrap();
        edit(&mut file);
        file.save(&path).unwrap();
    }

    fn restart_with(&self, replica: u8, edit: impl FnOnce(&mut ClusterFile)) {
        self.cluster.apply(&Op::Kill { replica }).unwrap();
        self.edit(Member::Replica(replica), edit);
        self.cluster.apply(&Op::Start { replica }).unwrap();
    }

    fn wait_for_status(&self, words: &str) {
        wait_until(words, || self.run("status --json").stdout.contains(words));
    }

    fn holds(&self, script: &ScriptBuf) -> u64 {
        self.coins(script).iter().sum()
    }

    /// Every channel's peer cheats, and one block later each penalty has confirmed.
    fn punish_cheats(&self) {
        self.run("status --wait 120").output();
        let writer = self.writer();
        let cheats = (0..CHEATS).map(|seed| {
            let keys = writer.new_channel().wait().unwrap();
            let mut peer = Peer::new(seed, keys.id, keys.basepoints, false);
            self.cluster.chain().fund(&[(funding_outpoint(peer.params()), peer.funding_output())]).unwrap();
            let first = peer.state();
            let signatures = writer.open(keys.id, first.step(keys.points[0])).wait().unwrap().signatures;
            writer.update(keys.id, peer.advance(0, 5_000).step(keys.points[1])).wait().unwrap();
            writer.save_facts(keys.id, vec![Fact::Revocation(first.revocation())]).wait().unwrap();
            first.publish(&signatures.unwrap()).unwrap().tx
        });
        let cheats: Vec<_> = cheats.collect();
        self.cluster.chain().submit(&cheats).unwrap();
        self.cluster.chain().mine(1).unwrap();
        wait_until("the penalties", || self.in_mempool() >= CHEATS);
        self.cluster.chain().mine(1).unwrap();
    }
}

#[test]
fn an_address_that_a_minority_names_gets_no_penalty_close_or_withdrawal() {
    let (site, other) = (Site::start(), other_address(1));
    let sweep = site.cluster.layout().sweep_script();
    for replica in [3, 4] {
        site.restart_with(replica, |file| file.sweep_address = other.clone());
    }
    site.wait_for_status(&format!(
        "sweep_address differs: replica 3 names {other}, replica 4 names {other}."
    ));
    site.edit(Member::Operator, |file| file.sweep_address = other.clone());
    site.run("status --wait 120").output();
    site.run("fee-wallet withdraw --yes --replica cluster/replica4")
        .fails_with("not the one that a majority");

    site.punish_cheats();
    assert!(site.holds(&sweep) > CHEATS * 49_000_000);
    assert_eq!(site.holds(&other.script_pubkey()), 0);

    // Each replica is the first to be asked for some channel.
    let writer = site.writer();
    for peer in (0..CHEATS).map(|seed| open(&writer, 100 + seed, 0)) {
        let close = |script| writer.close_cooperatively(peer.id(), peer.state().closing(script), 6).wait();
        let astray = other.script_pubkey();
        let answer = decided(|| close(&astray));
        assert!(matches!(answer, Err(Error::Refused(Refusal::BadClosing(_)))), "{answer:?}");
        close(&sweep).unwrap();
    }
}

#[test]
fn with_no_majority_for_any_address_penalties_pay_the_fee_wallet_until_a_third_agrees() {
    let (site, [second, third]) = (Site::start(), [1, 2].map(other_address));
    for (replica, address) in [(2, &second), (3, &second), (4, &third)] {
        site.restart_with(replica, |file| file.sweep_address = address.clone());
    }
    site.wait_for_status("No three agree");
    let named = [site.cluster.layout().sweep_script(), second.script_pubkey(), third.script_pubkey()];
    let reserve = site.holds(site.cluster.fee_script());
    site.punish_cheats();
    assert!(site.holds(site.cluster.fee_script()) > reserve + CHEATS * 49_000_000);
    assert_eq!(named.each_ref().map(|script| site.holds(script)), [0; 3]);

    let writer = site.writer();
    let peer = open(&writer, 100, 0);
    let close = |script| writer.close_cooperatively(peer.id(), peer.state().closing(script), 6).wait();
    for script in &named {
        assert_eq!(decided(|| close(script)), Err(Error::Refused(Refusal::NoMajority)));
    }
    site.restart_with(4, |file| file.sweep_address = second.clone());
    wait_until("the close", || close(&named[1]).is_ok());
}

#[test]
fn status_names_a_limit_that_differs_and_a_replica_on_another_network_is_cut_off() {
    let site = Site::start();
    site.restart_with(1, |file| file.limits.max_fee_percent = 100);
    site.wait_for_status(
        "limits.max_fee_percent differs: replica 1 names 100. The majority's 10 is in force",
    );
    site.restart_with(2, |file| {
        file.network = Network::Signet;
        file.sweep_address = Address::from_script(&file.sweep_script(), Network::Signet).unwrap();
    });
    site.wait_for_status("network differs: replica 2 names signet");
    let peers_of =
        |replica| site.cluster.observer().status_of(replica).wait().map(|status| status.live_peers);
    wait_until("the others to drop it", || peers_of(2) == Ok(vec![]) && peers_of(0) == Ok(vec![1, 3, 4]));
    open(&site.writer(), 0, 0);
}
