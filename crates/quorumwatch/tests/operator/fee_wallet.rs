use std::{
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
};

use bitcoin::{FeeRate, OutPoint};
use channel::tx::funding_outpoint;
use claims::Reserve;
use quorum::ChainStatus;
use trace::Op;

use crate::support::{BINARY, Ran, Site, open, run_in, wait_until};

const WITHDRAW: &str = "fee-wallet withdraw --replica cluster/replica4";

impl Site {
    fn withdraw(&self, options: &str) -> Ran {
        self.run(format!("{WITHDRAW} {options}").trim_end())
    }

    fn wait_for_all(&self, what: &str, is_so: impl Fn(&ChainStatus) -> bool) {
        let status = |replica| self.cluster.observer().status_of(replica).wait();
        wait_until(what, || (0..5).all(|replica| status(replica).is_ok_and(|status| is_so(&status.chain))));
    }

    fn mine(&self) {
        let height = self.cluster.chain().mine(1).unwrap().height;
        self.wait_for_all("the block", |chain| chain.height == Some(height));
    }

    /// Blocks take nothing that pays less.
    fn set_feerate(&self, sat_vb: u32) {
        self.cluster
            .chain()
            .set_feerate(FeeRate::from_sat_per_vb_u32(sat_vb), FeeRate::BROADCAST_MIN)
            .unwrap();
        self.wait_for_all("the fee rate", |chain| chain.feerate_sat_vb >= sat_vb.into());
    }
}

#[test]
fn an_unused_wallet_is_emptied_in_standard_transactions_which_a_higher_rate_replaces() {
    let site = Site::with_reserve_for(3_100);
    site.set_feerate(20);
    site.withdraw("").fails_with("it was not confirmed");
    site.withdraw("--yes --feerate 0").fails_with("the fee rate must be from 1 to");
    site.withdraw("--yes --feerate 2000").fails_with("the fee rate must be from 1 to");
    assert_eq!(site.in_mempool(), 0);

    assert!(site.withdraw("--yes --feerate 2").output().contains("in 3 transactions"));
    site.mine();
    let again = site.withdraw("--yes --feerate 2").output();
    assert!(again.starts_with("Nothing to withdraw.\nLeave     3 transactions"), "{again}");
    let said = site.withdraw("--yes --feerate 25").output();
    assert!(said.contains("Replace   3 transactions"), "{said}");
    assert_eq!(site.in_mempool(), 3);
    site.mine();

    assert_eq!(site.coins(site.cluster.fee_script()), [0; 0]);
    let arrived: u64 = site.coins(&site.cluster.layout().sweep_script()).iter().sum();
    assert!(said.replace(',', "").starts_with(&format!("Withdraw  {arrived} sat to")), "{said}");
    // A coin takes 68 vB.
    let fee = Reserve::recommended(3_100).total_sat() - arrived;
    assert!((3_100 * 68 * 25..3_100 * 69 * 25).contains(&fee), "{fee}");
}

#[test]
fn every_channel_closes_in_a_spike_while_a_withdrawal_is_stuck() {
    const CHANNELS: u64 = 150;
    let site = Site::with_reserve_for(2_092);
    let writer = site.writer();
    let peers: Vec<_> = (0..CHANNELS).map(|seed| open(&writer, seed, 0)).collect();
    let fundings: Vec<_> =
        peers.iter().map(|peer| (funding_outpoint(peer.params()), peer.funding_output())).collect();
    site.cluster.chain().fund(&fundings).unwrap();
    let fundings: Vec<OutPoint> = fundings.into_iter().map(|(outpoint, _)| outpoint).collect();
    site.set_feerate(100);
    let said = site.withdraw("--yes --feerate 2").output();
    assert!(said.contains("Keep      45,750,000 sat in 183 coins"), "{said}");

    let ids: Vec<_> = peers.iter().map(|peer| peer.id().to_string()).collect();
    site.run(&format!("close --within 1 {}", ids.join(" "))).output();
    // A commitment and its child each, beside the withdrawal.
    wait_until("every close to have a coin", || site.in_mempool() == 2 * CHANNELS + 2);
    site.wait_for_all("the claims", |chain| chain.claims_pending > 0);
    site.withdraw("--yes --feerate 100").fails_with("claims are pending");
    site.mine();
    assert!(site.cluster.chain().spenders(&fundings).unwrap().iter().all(Option::is_some));
}

#[test]
fn it_sends_nothing_on_stale_or_doubtful_news() {
    let site = Site::start();
    let mut asking = Command::new(BINARY);
    asking.current_dir(site.folder.path()).args(WITHDRAW.split(' '));
    let mut asking =
        asking.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut shown = BufReader::new(asking.stdout.take().unwrap()).lines();
    assert!(shown.any(|line| line.unwrap() == "Keep      0 sat in 0 coins"));
    open(&site.writer(), 0, 0);
    writeln!(asking.stdin.take().unwrap(), "yes").unwrap();
    let refusal = String::from_utf8(asking.wait_with_output().unwrap().stderr).unwrap();
    assert!(refusal.contains("its reserve has changed"), "{refusal}");

    run_in(site.folder.path(), ["init", "other"]).output();
    site.run("fee-wallet withdraw --yes --replica other/replica0").fails_with("different clusters");
    assert_eq!(site.in_mempool(), 0);

    for replica in 0..2 {
        site.cluster.apply(&Op::PowerOff { replica }).unwrap();
    }
    let said = site.withdraw("").stdout;
    assert!(said.contains("Keep      25,250,000 sat in 101 coins"), "{said}");
    site.cluster.apply(&Op::PowerOff { replica: 2 }).unwrap();
    site.withdraw("--yes").fails_with("only 2 trusted replicas");
    assert_eq!(site.in_mempool(), 0);
}
