//! Sharing signed transactions among the replicas, whose nodes may take seconds to hear of each other's.
//!
//! Signatures are deterministic, so a claim's fee and coins stand for its whole transaction. A replica that
//! is told them signs the same bytes itself, from its own record and after its own majority round. So it never
//! relays anything on another's word.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use channel::ChannelName;
use quorum::Time;
use rustc_hash::FxHashMap;
use signer::onchain::Payment;

use crate::broadcaster::mempool_watch::Probe;
use crate::broadcaster::peers::fingerprint;
use crate::broadcaster::send::Order;
use crate::broadcaster::survey::ToldChild;
use crate::engine::Engine;
use crate::resolver::claim::{Claim, Slot};
use crate::resolver::wallet::Wallet;

/// In blocks. By then a transaction has been relayed, or never will be.
const KEPT_FOR: u32 = 2;

/// A transaction that some replica's node has accepted.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Sent {
    channel: Option<ChannelName>,
    claim: ClaimPrint,
    /// Its outputs, so that the others group them alike.
    batch: Option<Vec<Spent>>,
    their_anchor: Option<Spent>,
    /// The sender's height.
    bid_at: u32,
    fee_sat: u64,
    coins: Vec<Spent>,
    /// The first input of its last transaction, and that one's txid.
    probe: Option<(Spent, [u8; 32])>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spent([u8; 32], u32);

impl From<&OutPoint> for Spent {
    fn from(outpoint: &OutPoint) -> Self {
        Self(outpoint.txid.to_byte_array(), outpoint.vout)
    }
}

impl From<&Spent> for OutPoint {
    fn from(&Spent(txid, vout): &Spent) -> Self {
        Self { txid: Txid::from_byte_array(txid), vout }
    }
}

/// Names a claim by its outputs. A collision could cost no more than a fee within the claim's budget.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct ClaimPrint(u64);

impl ClaimPrint {
    fn of(claim: &Claim) -> Self {
        const FNV_PRIME: u64 = 0x100_0000_01b3;
        let mix = |print: u64, outpoint: &OutPoint| (print ^ fingerprint(*outpoint)).wrapping_mul(FNV_PRIME);
        Self(claim.outpoints.iter().fold(0, mix))
    }
}

impl Sent {
    pub fn of(Order { claim, payment, draft, .. }: &Order, probe: Option<Probe>) -> Self {
        Self {
            channel: claim.key.channel,
            claim: ClaimPrint::of(claim),
            batch: matches!(claim.key.slot, Slot::Batch { .. })
                .then(|| claim.outpoints.iter().map(Spent::from).collect()),
            their_anchor: draft.their_anchor.as_ref().map(Spent::from),
            bid_at: draft.watch.height,
            fee_sat: payment.fee.to_sat(),
            coins: payment.coins.iter().map(|coin| Spent::from(&coin.outpoint)).collect(),
            probe: probe.and_then(|probe| Some(((&probe.outpoint).into(), probe.spender?.to_byte_array()))),
        }
    }
}

/// The last transaction that any replica sent for a claim.
#[derive(Clone)]
pub(crate) struct Latest {
    pub payment: Payment,
    pub their_anchor: Option<OutPoint>,
    probe: Option<(OutPoint, Txid)>,
    /// This replica's node has had it. If the node lacks it now, it was evicted.
    pub has_arrived: bool,
    /// When this replica first sent it at about this fee, or heard of it.
    pub sent_at: Time,
    /// Its sender's height then, and ours.
    pub bid_at: u32,
    height: u32,
}

/// Both ends of a channel may be ours, and their commitments spend the same output.
type Name = (Option<ChannelName>, ClaimPrint);

#[derive(Default)]
pub(crate) struct Shared {
    latest: FxHashMap<Name, Latest>,
    /// A coin can pass from one claim to a more urgent one.
    users: FxHashMap<OutPoint, Name>,
}

impl Shared {
    pub fn record(
        &mut self,
        sent: &Sent,
        wallet: &mut Wallet,
        (height, sent_at): (u32, Time),
        has_arrived: bool,
    ) {
        let coins = sent.coins.iter().map(|coin| wallet.coin(coin.into()));
        let Some(coins) = coins.collect::<Option<Vec<_>>>() else { return };
        coins.iter().for_each(|coin| wallet.record_offered(coin.outpoint));
        self.users.extend(coins.iter().map(|coin| (coin.outpoint, (sent.channel, sent.claim))));
        let payment = Payment { fee: Amount::from_sat(sent.fee_sat), coins };
        let their_anchor = sent.their_anchor.as_ref().map(OutPoint::from);
        // Announcing it again, or a slightly higher premium, does not make it new.
        let earlier = self.latest.get(&(sent.channel, sent.claim));
        let earlier = earlier.filter(|earlier| earlier.payment.fee >= payment.fee - payment.fee / 20);
        let sent_at = earlier.map_or(sent_at, |earlier| earlier.sent_at);
        let probe = sent.probe.map(|(input, txid)| ((&input).into(), Txid::from_byte_array(txid)));
        self.latest.insert(
            (sent.channel, sent.claim),
            Latest { payment, their_anchor, probe, has_arrived, sent_at, bid_at: sent.bid_at, height },
        );
    }

    /// `None` once one of its coins has been spent, or has gone to another claim.
    pub fn latest(&mut self, claim: &Claim, wallet: &Wallet) -> Option<&mut Latest> {
        let print = (claim.key.channel, ClaimPrint::of(claim));
        let is_its_own = |coin| wallet.coin(coin).is_some() && self.users.get(&coin) == Some(&print);
        let latest = self.latest.get_mut(&print)?;
        latest.payment.coins.iter().all(|coin| is_its_own(coin.outpoint)).then_some(latest)
    }

    /// For a commitment of ours that was last sent with a child.
    pub fn told_child(&mut self, claim: &Claim, wallet: &Wallet) -> Option<ToldChild> {
        let latest = self
            .latest(claim, wallet)
            .filter(|latest| claim.is_commitment() && latest.their_anchor.is_none())?;
        let (anchor, txid) =
            latest.probe.filter(|_| !latest.payment.coins.is_empty() && !claim.is_only_a_child())?;
        Some(ToldChild {
            anchor,
            txid,
            coins: latest.payment.coins.iter().map(|coin| coin.outpoint).collect(),
        })
    }

    pub fn forget(&mut self, claim: &Claim) {
        self.latest.remove(&(claim.key.channel, ClaimPrint::of(claim)));
    }

    pub fn block_passed(&mut self, height: u32) {
        self.latest.retain(|_, latest| height.abs_diff(latest.height) < KEPT_FOR);
        self.users.retain(|_, print| self.latest.contains_key(print));
    }
}

impl Engine {
    pub(crate) fn hear_of(&mut self, sent: &Sent) {
        self.attempts.shared.record(sent, &mut self.wallet, (self.tracker.height(), self.now), false);
        let Some(id) = sent.channel else { return };
        if let Some(outpoints) = &sent.batch {
            self.record_sent(
                id,
                outpoints.iter().map(OutPoint::from).collect(),
                Amount::from_sat(sent.fee_sat),
            );
        }
        let mut entries = self.pending.of_channel(id);
        let Some(entry) = entries.find(|entry| ClaimPrint::of(&entry.claim) == sent.claim) else { return };
        // Its coin comes from a block that we have yet to read, which must not seem to have passed it over.
        if sent.bid_at > self.tracker.height()
            && sent.coins.iter().any(|coin| self.wallet.coin(coin.into()).is_none())
        {
            return;
        }
        let fee = Amount::from_sat(sent.fee_sat).min(Amount::MAX_MONEY) + entry.claim.parent.fee;
        entry.rate_offered = entry.rate_offered.max(Some(fee / entry.claim.weight_with(sent.coins.len())));
        // Should the sender fail, its coins pass to the others, who must not take these for free.
        if !entry.progress.is_busy()
            && let Some(latest) = self.attempts.shared.latest(&entry.claim, &self.wallet)
        {
            entry.coins.clone_from(&latest.payment.coins);
            entry.offered = latest.payment.fee;
            // The sender has taken its turn, so the wait for ours begins again. A penalty's does only after a rival.
            entry.progress.owed.take_if(|_| entry.progress.is_disturbed || !entry.claim.is_penalty);
        }
    }
}
