//! The fees of a channel that we fund, and cooperative closes.

use anyhow::{Result, ensure};
use channel::{Closing, Direction, Htlc, tx};
use quorumwatch_cln::protocol::{Reader, message};

use crate::{
    channels::{CHANNELD, htlc, with_psbt},
    lightningd::Node,
    losses::PREIMAGE,
};

fn open_at(node: &mut Node, sat_vb: u32) -> Result<u64> {
    node.start()?;
    node.open_with(rand::random(), |row| {
        (row.params.holder_is_funder, row.feerate_per_kw) = (true, sat_vb * 250);
        row.pay_fee();
    })
}

pub fn the_cap_lowers_no_rate_to_under_the_floor(node: &mut Node) -> Result<()> {
    let (dbid, [asked, floor]) = (open_at(node, 45)?, [45 * 250u32, 30 * 250]);
    let heard =
        node.channeld(dbid).master.tell(message(1027, &[&asked.to_be_bytes(), &floor.to_be_bytes()]))?;
    let per_kw = Reader(&heard[2..]).u32();
    open_bug::expect_failure!("cln-capped-fee-under-the-floor", per_kw, right: Some(7_500..), today: Some(6_250));
    Ok(())
}

pub fn a_peer_can_fill_its_slots_at_the_opening_rate(node: &mut Node) -> Result<()> {
    let dbid = open_at(node, 151)?;
    let mut row = node.row(dbid);
    (0..30).for_each(|_| _ = row.add(Htlc { amount_msat: 1_000_000, ..htlc(Direction::Received, PREIMAGE) }));
    row.advance();
    row.pay_fee();
    let commitment = row.validate(&mut node.channeld(dbid).signer).map_or("refused", |_| "accepted");
    open_bug::expect_failure!("cln-peer-moves-before-the-fee-cap", commitment, right: "accepted", today: "refused");
    Ok(())
}

/// Both outputs pay the sweep address, as between two nodes of one cluster.
fn is_close_signed(node: &mut Node, dbid: u64, to_holder_sat: u64, to_counterparty_sat: u64) -> Result<bool> {
    let holder_script = node.cluster.layout().sweep_address.script_pubkey().to_bytes();
    let closing = Closing {
        to_holder_sat,
        to_counterparty_sat,
        counterparty_script: holder_script.clone(),
        holder_script,
    };
    let request = message(21, &[&with_psbt(&tx::closing_tx(&node.row(dbid).params, &closing))]);
    Ok(node.client(dbid, CHANNELD)?.ask(request).is_ok())
}

pub fn a_funder_tells_its_closing_output_from_the_peers(node: &mut Node) -> Result<()> {
    node.start()?;
    let dbid = node.open_with(rand::random(), |row| row.params.holder_is_funder = true)?;
    let theirs = node.row(dbid).commitment.to_counterparty_sat;
    ensure!(is_close_signed(node, dbid, theirs + 2_000, theirs)?, "a fair close is refused");
    Ok(())
}

pub fn a_close_that_is_refused_again_and_again_is_forced(node: &mut Node) -> Result<()> {
    let [dbid] = node.start_with()?;
    for _ in 0..3 {
        ensure!(!is_close_signed(node, dbid, 1_000_000, 1_000_000)?);
    }
    ensure!(node.await_freeze(dbid).is_ok(), "the node hangs up on the peer for ever");
    Ok(())
}
