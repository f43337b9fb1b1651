//! What the replicas owe on the chain, worked out from the chain and the oracle's truth alone.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid};
use channel::{
    ANCHOR_SAT, ChannelName, ChannelParams, Direction, Side,
    tx::{CommitmentTx, to_remote_script},
};
use counterparty::{State, TO_SELF_DELAY};

use super::{OnChain, funding};
use crate::world::World;

/// How deep everything must be before a channel may be forgotten.
const BURIED: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Penalty,
    /// An HTLC's deadline calls for a close.
    Close,
    Htlc,
    /// Nobody else can take it.
    Sweep,
}

/// An unspent output that is ours.
#[derive(Clone, Copy, Debug)]
pub struct Debt {
    pub outpoint: OutPoint,
    pub duty: Duty,
    /// A claim is valid in the block after this one.
    pub from: u32,
}

/// Follows one channel's coins from the funding output to where they rest.
struct Audit<'a> {
    world: &'a World,
    on_chain: &'a OnChain,
    debts: Vec<Debt>,
    last_spend: u32,
    /// They closed at a commitment whose revocation may yet come.
    may_be_revoked: bool,
    /// A revocation or a preimage that came before this height would still be of use.
    open_until: u32,
}

impl World {
    pub fn debts(&self) -> Vec<Debt> {
        self.channels.iter().flat_map(|first| self.audit(first).debts).collect()
    }

    pub fn is_closed(&self, first: &State) -> bool {
        self.audit(first).last_spend > 0
    }

    pub fn is_finished(&self, first: &State) -> bool {
        let Audit { on_chain, debts, last_spend, open_until, .. } = self.audit(first);
        debts.is_empty()
            && last_spend > 0
            && last_spend + BURIED <= on_chain.height() + 1
            && open_until <= on_chain.height()
    }

    /// The one that they published or that we froze at, if it has this id.
    pub(super) fn commitment_with(
        &self,
        txid: Txid,
        id: ChannelName,
        params: &ChannelParams,
    ) -> Option<CommitmentTx> {
        let built = if let Some((state, _)) = self.chain.as_ref()?.published.get(&txid) {
            let point = state.revocation().secret.point().expect("the peer's secrets are good");
            CommitmentTx::build(params, Side::Counterparty, point, &state.commitment())
        } else {
            let ours = &self.oracle.frozen(id)?.holder.as_ref()?.commitment;
            CommitmentTx::build(params, Side::Holder, self.signer.commitment_point(id, ours.number), ours)
        };
        built.ok().filter(|built| built.txid == txid)
    }

    fn audit(&self, first: &State) -> Audit<'_> {
        let on_chain = self.chain.as_ref().expect("only a run with a chain does this");
        let mut audit = Audit {
            world: self,
            on_chain,
            debts: Vec::new(),
            last_spend: 0,
            may_be_revoked: false,
            open_until: 0,
        };
        // A channel that never opened has no funds in it.
        if self.oracle.newest_planned(first.name()).or(self.oracle.frozen_planned(first.name())).is_some() {
            audit.channel(first);
        }
        audit
    }
}

impl Audit<'_> {
    fn spend(&mut self, outpoint: OutPoint) -> Option<(Arc<Transaction>, u32)> {
        let spend = self.on_chain.confirmed_spend(outpoint);
        spend.inspect(|(_, height)| self.last_spend = self.last_spend.max(*height))
    }

    fn channel(&mut self, first: &State) {
        let (world, id, outpoint) = (self.world, first.name(), funding(first));
        let Some((close, height)) = self.spend(outpoint) else {
            let due = world.oracle.close_due(id).map(|from| Debt { outpoint, duty: Duty::Close, from });
            let frozen = world.oracle.frozen(id).map(|_| Debt { outpoint, duty: Duty::Sweep, from: 0 });
            return self.debts.extend(due.into_iter().chain(frozen));
        };
        let txid = close.compute_txid();
        let theirs = self.on_chain.published.get(&txid);
        if theirs.is_none() && world.oracle.frozen(id).is_none_or(|state| state.holder.is_none()) {
            return world.record.fail("only the frozen state is broadcast", txid);
        }
        match world.commitment_with(txid, id, first.params()) {
            Some(built) => {
                let is_revoked =
                    theirs.is_some_and(|(state, _)| world.oracle.holds_revocation(id, state.number()));
                self.may_be_revoked = !is_revoked
                    && theirs.is_some_and(|(state, _)| world.oracle.is_superseded(id, state.number()));
                self.commitment(first, &built, height, is_revoked);
            }
            None => {
                let pays_us = close.output.iter().any(|output| self.is_swept(output));
                require!(world.record, pays_us, "the coins add up", "the close {txid} pays us nothing");
            }
        }
    }

    fn commitment(&mut self, first: &State, built: &CommitmentTx, height: u32, is_revoked: bool) {
        let to_remote = to_remote_script(first.params(), built.owner.other()).to_p2wsh();
        let is_ours = built.owner == Side::Holder;
        for (vout, output) in (0..).zip(&built.tx.output).filter(|(_, out)| out.value.to_sat() != ANCHOR_SAT)
        {
            let outpoint = OutPoint::new(built.txid, vout);
            let Some(htlc) = built.htlcs.iter().find(|htlc| htlc.vout == vout).map(|output| &output.htlc)
            else {
                match (output.script_pubkey == to_remote, is_ours) {
                    _ if is_revoked => self.ours(outpoint, Duty::Penalty, height),
                    (true, false) => self.ours(outpoint, Duty::Sweep, height),
                    (false, true) => self.ours(outpoint, Duty::Sweep, after_delay(height)),
                    (false, false) => self.theirs(outpoint, height),
                    _ => {}
                }
                continue;
            };
            let Some((spend, height)) = self.spend(outpoint) else {
                let has_preimage = self.world.oracle.holds_preimage(first.name(), htlc.payment_hash);
                self.debts.extend(match htlc.direction {
                    _ if is_revoked => Some(Debt { outpoint, duty: Duty::Penalty, from: height }),
                    Direction::Offered => Some(Debt { outpoint, duty: Duty::Htlc, from: htlc.cltv_expiry }),
                    Direction::Received => {
                        self.open_until = self.open_until.max(htlc.cltv_expiry);
                        has_preimage.then_some(Debt { outpoint, duty: Duty::Htlc, from: height })
                    }
                });
                continue;
            };
            let place = spend.input.iter().position(|input| input.previous_output == outpoint).unwrap_or(0);
            let second_stage = OutPoint::new(spend.compute_txid(), place as u32);
            let is_delayed = |output: &TxOut| output.script_pubkey == built.to_local_script.to_p2wsh();
            match spend.output.get(place).is_some_and(is_delayed) {
                true if is_revoked => {
                    self.world.record.path(true, "a second stage is owed a penalty");
                    self.ours(second_stage, Duty::Penalty, height);
                }
                true if is_ours => self.ours(second_stage, Duty::Sweep, after_delay(height)),
                true => self.theirs(second_stage, height),
                false if is_ours && spend.output[0].script_pubkey == first.payout_script() => {}
                false => self.check_swept(&spend),
            }
        }
    }

    /// Their delayed output, which the replicas may have taken on a revocation that was never confirmed as saved.
    fn theirs(&mut self, outpoint: OutPoint, confirmed: u32) {
        if self.may_be_revoked && self.spend(outpoint).is_none() {
            self.open_until = self.open_until.max(confirmed + u32::from(TO_SELF_DELAY));
        }
    }

    fn ours(&mut self, outpoint: OutPoint, duty: Duty, from: u32) {
        match self.spend(outpoint) {
            Some((spend, _)) => self.check_swept(&spend),
            None => self.debts.push(Debt { outpoint, duty, from }),
        }
    }

    fn check_swept(&self, spend: &Transaction) {
        // The fee wallet may get its change back, and no more.
        let lent: Amount = spend
            .input
            .iter()
            .filter_map(|input| self.on_chain.fee_coins.get(&input.previous_output))
            .copied()
            .sum();
        let rest = || spend.output.iter().filter(|output| !self.is_swept(output));
        let is_swept = rest().all(|output| output.script_pubkey == *self.world.signer.fee_script())
            && rest().map(|output| output.value).sum::<Amount>() <= lent;
        require!(self.world.record, is_swept, "the coins add up", "{} pays another", spend.compute_txid());
    }

    fn is_swept(&self, output: &TxOut) -> bool {
        output.script_pubkey == *self.world.signer.sweep_script()
    }
}

fn after_delay(height: u32) -> u32 {
    height + u32::from(TO_SELF_DELAY) - 1
}
