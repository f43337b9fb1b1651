//! The fees of a channel that we fund, and cooperative closes.

use anyhow::{Context, Result, ensure};
use channel::{Closing, Direction, Htlc, tx};
use quorumwatch_cln::{
    protocol::{Reader, daemon::Init, message},
    release::profile::Profile,
};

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

/// What `channeld` hears, if the node asks for this rate.
fn capped_per_kw(node: &mut Node, dbid: u64, sat_vb: u32) -> Result<u32> {
    let heard =
        node.channeld(dbid).master.tell(message(1027, &[&(sat_vb * 250).to_be_bytes(), b"other rates"]))?;
    ensure!(heard[6..] == *b"other rates");
    Reader(&heard[2..]).u32().context("no rate")
}

/// Fills every slot that `channeld` knows of, at the highest rate that it can hear, and returns that in sat/vB.
fn fill_in_a_spike(node: &mut Node, dbid: u64, slots: u16) -> Result<u32> {
    let layout = Profile::shipped().next().context("no profile")?.layout;
    let offers =
        Init::parse(&node.channeld(dbid).init, layout).context("no first message")?.most_offers.min(slots);
    ensure!(offers >= 5, "the node can offer only {offers} HTLCs");
    let mut row = node.row(dbid);
    for (direction, count) in [(Direction::Received, slots), (Direction::Offered, offers)] {
        (0..count).for_each(|_| _ = row.add(Htlc { amount_msat: 1_000_000, ..htlc(direction, PREIMAGE) }));
    }
    row.feerate_per_kw = row.feerate_per_kw.max(capped_per_kw(node, dbid, 1_000)?);
    row.advance();
    row.pay_fee();
    row.validate(&mut node.channeld(dbid).signer).context("a payer closes the channel")?;
    Ok(row.feerate_per_kw / 250)
}

pub fn the_cap_lowers_no_rate_to_under_the_floor(node: &mut Node) -> Result<()> {
    for (slots, line) in [(10, ""), (30, "max-concurrent-htlcs=30\n")] {
        node.database.lock().later_lines = line;
        let dbid = open_at(node, 45)?;
        ensure!(capped_per_kw(node, dbid, 45)? == 45 * 250, "the peer may refuse the fall");
        fill_in_a_spike(node, dbid, slots)?;
    }
    Ok(())
}

pub fn a_rate_follows_a_spike_as_far_as_the_fee_limit_allows(node: &mut Node) -> Result<()> {
    let old = node.add_unguarded()?;
    // The limits are those that release 0.5.0 gives these settings.
    for (slots, line, sat_vb, limit_sat) in [
        (5, "max-concurrent-htlcs=5\n", 95, 69_775),
        (10, "", 68, 80_525),
        (30, "max-concurrent-htlcs=30\n", 42, 123_525),
    ] {
        node.database.lock().later_lines = line;
        let dbid = open_at(node, 5)?;
        ensure!(fill_in_a_spike(node, dbid, slots)? == sat_vb);
        let limits = node.record(dbid)?.newest().and_then(|state| state.params.limits);
        ensure!(limits.is_some_and(|limits| limits.fee_sat() <= limit_sat), "a cheater can burn more");
    }
    node.connect(old)?;
    ensure!(capped_per_kw(node, old, 1_000)? == 250_000, "an unguarded channel is capped");
    Ok(())
}

/// Each is the highest rate at which those settings open a channel.
const OPENINGS: [(u16, &str, u32); 4] = [
    (5, "max-concurrent-htlcs=5\n", 95),
    (10, "", 84),
    (30, "max-concurrent-htlcs=30\n", 68),
    (15, "max-concurrent-htlcs=15\nmax-dust-htlc-exposure-msat=133100000\n", 151),
];

pub fn a_peer_can_fill_its_slots_at_the_opening_rate(node: &mut Node) -> Result<()> {
    for (slots, line, sat_vb) in OPENINGS {
        node.database.lock().later_lines = line;
        let dbid = open_at(node, sat_vb).with_context(|| format!("{slots} slots at {sat_vb} sat/vB"))?;
        ensure!(fill_in_a_spike(node, dbid, slots)? == sat_vb);
    }
    Ok(())
}

pub fn an_opening_with_no_room_for_the_peers_htlcs_is_declined(node: &mut Node) -> Result<()> {
    for (slots, line, sat_vb) in OPENINGS {
        node.database.lock().later_lines = line;
        ensure!(
            open_at(node, sat_vb + 1).is_err(),
            "a channel opens that {slots} HTLCs of the peer's would close"
        );
    }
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

pub fn a_peer_with_a_high_dust_limit_gets_no_channel_from_the_node(node: &mut Node) -> Result<()> {
    let [] = node.start_with()?;
    let mut openingd = node.openingd()?;
    let peer = &mut openingd.peer;
    let accept = |sat: u64| message(33, &[&[5; 32], &sat.to_be_bytes(), b"its other terms"]);
    ensure!(peer.tell(accept(1_075))? == accept(1_075));
    let error = peer.tell(accept(1_076))?;
    ensure!(error.starts_with(&message(17, &[&[5; 32]])) && peer.outer.hear()? == error);
    ensure!(String::from_utf8_lossy(&error).contains("dust_limit_satoshis must be at most 1075"));
    peer.daemon.send(message(34, &[]));
    ensure!(peer.outer.hear()? == message(34, &[]));
    Ok(())
}
