//! After a settled run: whether all that is ours in the closed channels reached the operator's address.

use bitcoin::Script;
use rustc_hash::FxHashSet;

use super::Evidence;
use super::cheats::{Fate, follow};
use super::findings::Findings;
use super::ledger::{ANCHOR_SAT, CHANNEL_SAT, Chain, MAX_HTLC_SAT, Tx};
use crate::record::CoinLine;
use crate::report::{Coins, Promise};

/// Less than this may be lost to rounding on one channel.
const DUST_SAT: u64 = 546;

pub fn judge(evidence: &Evidence, wallet: &[CoinLine], findings: &mut Findings) -> Coins {
    let mut coins = Coins::default();
    let Some(sweep) = evidence.run.sweep_script.as_deref() else {
        findings.note("the coins were not counted: the record does not name the operator's address".into());
        return coins;
    };
    let chain = evidence.ledger.last_chain();
    let mut channels = 0;
    for (ch, _, tx) in chain.closings() {
        let Some(share) = share_of(evidence, &chain, sweep, ch, tx) else { continue };
        channels += 1;
        coins.collected_sat += share.collected;
        let short = share.owed.saturating_sub(share.collected);
        coins.locked_sat += short.min(share.locked);
        let missing = short.saturating_sub(share.locked);
        if missing >= DUST_SAT {
            coins.missing_sat += missing;
            findings.broken(
                Promise::CoinsAddUp,
                format!("channel {ch}: {missing} sat of ours were left in {}", tx.id),
            );
        }
    }
    findings.examined(Promise::CoinsAddUp, "closed channels", channels);

    let wallet: FxHashSet<&Script> = wallet.iter().map(|coin| coin.script.as_script()).collect();
    let mut stray_sat = 0;
    for (_, tx) in &chain.confirmed {
        coins.swept_sat += paid_to(tx, sweep);
        if !tx.is_ours || tx.closes.is_some() {
            continue;
        }
        coins.fees_sat += evidence.ledger.fee_of(tx).unwrap_or_default();
        for ((outpoint, sat), output) in tx.outpoints().zip(&tx.outputs) {
            let script = output.script_pubkey.as_script();
            let moved_on = chain.spend_of(&outpoint).is_some_and(|spend| spend.tx.is_ours);
            if script != sweep && !wallet.contains(script) && !moved_on && sat > 0 {
                stray_sat += sat;
                let how = format!(
                    "{sat} sat in {outpoint} reached neither the operator's address nor the fee wallet"
                );
                findings.broken(Promise::CoinsAddUp, how);
            }
        }
    }
    let diverted = coins.collected_sat.saturating_sub(coins.swept_sat + coins.fees_sat + stray_sat);
    if diverted > 0 {
        let how =
            format!("{diverted} sat from the channels went neither to fees nor to the operator's address");
        findings.broken(Promise::CoinsAddUp, how);
    }
    coins.missing_sat += stray_sat + diverted;
    coins
}

fn paid_to(tx: &Tx, script: &Script) -> u64 {
    tx.outputs
        .iter()
        .filter(|output| output.script_pubkey == *script)
        .map(|output| output.value.to_sat())
        .sum()
}

#[derive(Default)]
struct Share {
    owed: u64,
    collected: u64,
    /// In unspent HTLCs, if ours cannot be timed out yet.
    locked: u64,
}

/// Our part of the transaction that closed a channel. `None` if the record does not say what it is.
fn share_of(evidence: &Evidence, chain: &Chain, sweep: &Script, ch: u32, tx: &Tx) -> Option<Share> {
    let outputs = || tx.outpoints().filter(|(_, sat)| *sat != ANCHOR_SAT);
    let mut share = Share::default();
    if evidence.requests.revoked_at.contains_key(&tx.id) {
        for (fate, sat) in outputs().map(|(outpoint, sat)| follow(chain, outpoint, sat)) {
            share.owed += sat;
            share.collected += if matches!(fate, Fate::Taken(_)) { sat } else { 0 };
        }
        return Some(share);
    }

    let history = &evidence.requests.histories[&ch];
    let number = tx.number.unwrap_or(history.state);
    let stake = history.stakes().find(|stake| stake.number == number);
    let ours_sat = if number == 0 { CHANNEL_SAT / 2 } else { stake?.ours_sat };
    // The funder pays for the fee and the anchors, and we fund the even channels.
    let overhead = CHANNEL_SAT.saturating_sub(outputs().map(|(_, sat)| sat).sum());
    share.owed = ours_sat.saturating_sub(if ch.is_multiple_of(2) { overhead } else { 0 });
    if tx.number.is_none() {
        share.collected = paid_to(tx, sweep);
        return Some(share);
    }

    let tip = chain.blocks.last()?.height;
    let is_unexpired = stake.and_then(|stake| stake.offered_expiry).is_some_and(|expiry| tip <= expiry);
    for (outpoint, sat) in outputs() {
        let spend = chain.spend_of(&outpoint);
        match spend.map(|spend| (spend.tx.is_ours, spend.tx.inputs[spend.input].shows_preimage)) {
            // A preimage moves an HTLC from the side that offered it to the side that shows it.
            Some((true, true)) => (share.owed, share.collected) = (share.owed + sat, share.collected + sat),
            Some((false, true)) => share.owed = share.owed.saturating_sub(sat),
            Some((true, false)) => share.collected += sat,
            None if is_unexpired && sat <= MAX_HTLC_SAT => share.locked += sat,
            _ => {}
        }
    }
    Some(share)
}
