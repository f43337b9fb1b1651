//! One transaction that has to confirm, apart from its fee.

mod pins;

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint, Script, Transaction, Weight};
use channel::{ChannelName, ChannelParams, ChannelState, Side, commitment_weight, tx};
use signer::onchain::{
    ANCHOR_INPUT_WEIGHT, BARE_WEIGHT, Basis, ClaimError, FeeCoin, HtlcClaim, Lock, Payment, Swept,
};
use signer::{Certificate, PaymentKey, SignError, Signer};

use crate::plan::market::fee_at;
use crate::plan::promise::Promise;
use crate::resolver::batches::size_class;
use crate::resolver::budget::{Stage, Stake, WHOLE, just_above, less};
use crate::resolver::wallet::MIN_CHANGE;

/// An output of the fee wallet.
pub(crate) const CHANGE_WEIGHT: Weight = Weight::from_wu(124);

/// Names a claim in the same way on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    /// `None` for the fee wallet's own transaction.
    pub channel: Option<ChannelName>,
    pub slot: Slot,
}

impl Key {
    pub fn of_batch(channel: ChannelName, first: Swept) -> Self {
        Self {
            channel: Some(channel),
            slot: Slot::Batch { size_class: size_class(first.value), first: first.outpoint },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Slot {
    Commitment,
    /// Outputs that share a transaction. The larger sort first, and so get fee coins first.
    Batch {
        size_class: u32,
        first: OutPoint,
    },
    Split,
}

/// What opens a sweep's inputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Keys {
    Channel(ChannelName, Arc<ChannelParams>),
    /// Nothing else is known of the channel.
    Payment(PaymentKey),
    /// The parameters are the first end's.
    BothEnds([ChannelName; 2], Arc<ChannelParams>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Recipe {
    /// With no certificate, it is only a child for whichever commitment the mempool holds.
    Commitment {
        state: Arc<ChannelState>,
        certificate: Option<Box<Certificate>>,
    },
    Htlcs {
        state: Arc<ChannelState>,
        claims: Vec<HtlcClaim>,
    },
    Sweep {
        keys: Keys,
        basis: Basis,
        inputs: Vec<Swept>,
    },
    Split {
        coins: Vec<FeeCoin>,
        pieces: Vec<Amount>,
    },
}

/// The coins to be made of others. The change pays the fee.
pub(crate) struct Split {
    pub coins: Vec<FeeCoin>,
    pub pieces: Vec<Amount>,
    pub budget: Amount,
}

impl Split {
    pub fn weight(coins: usize, pieces: usize) -> Weight {
        BARE_WEIGHT + FeeCoin::INPUT_WEIGHT * coins as u64 + CHANGE_WEIGHT * (pieces as u64 + 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    pub key: Key,
    pub recipe: Recipe,
    /// The confirmed outputs that it spends, not counting fee coins.
    pub outpoints: Vec<OutPoint>,
    /// Without fee coins and without a parent.
    pub weight: Weight,
    pub parent: Parent,
    /// It is a commitment, and a child can pay for it.
    pub has_anchor: bool,
    /// It is a commitment whose funding output is in no block, and which has no HTLC of ours.
    pub is_unfunded: bool,
    pub stake: Stake,
    /// What its outputs can pay. A claim for which that is nothing is paid for by fee coins.
    pub own_means: Amount,
    /// The height by which it should confirm.
    pub deadline: u32,
    pub is_penalty: bool,
    /// How far the penalty that this one was split from could climb with no blocks to go by.
    pub inherited_reach: FeeRate,
    /// What all of this cheat's penalties may still pay for being in time.
    pub for_haste: Amount,
    /// A close that was ordered within two blocks. For whoever gave the order, the last block may be the first of them.
    pub is_rushed: bool,
    pub promise: Option<Promise>,
}

/// The commitment that a child pays for. Zero for every other claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Parent {
    pub weight: Weight,
    pub fee: Amount,
}

impl Parent {
    pub const NONE: Self = Self { weight: Weight::ZERO, fee: Amount::ZERO };
}

impl Claim {
    /// `None` if the counterparty never signed a commitment for us.
    pub fn commitment(
        state: &Arc<ChannelState>,
        certificate: Option<&Certificate>,
        stake: Stake,
        deadline: u32,
    ) -> Option<Self> {
        let commitment = &state.holder.as_ref()?.commitment;
        Some(Self {
            key: Key { channel: Some(state.id), slot: Slot::Commitment },
            recipe: Recipe::Commitment {
                state: state.clone(),
                certificate: certificate.cloned().map(Box::new),
            },
            outpoints: vec![tx::funding_outpoint(&state.params)],
            weight: BARE_WEIGHT + ANCHOR_INPUT_WEIGHT + CHANGE_WEIGHT,
            parent: Parent {
                weight: commitment_weight(commitment.htlcs.len()),
                fee: Amount::from_sat(commitment.fee_sat),
            },
            is_unfunded: false,
            has_anchor: certificate.is_none() || commitment.has_anchor(Side::Holder),
            stake,
            own_means: Amount::ZERO,
            deadline,
            is_penalty: false,
            inherited_reach: FeeRate::ZERO,
            for_haste: Amount::ZERO,
            is_rushed: false,
            promise: None,
        })
    }

    /// `None` if the outputs are dust: not worth their transaction at the lowest rate.
    pub fn sweep(
        key: Key,
        recipe: Recipe,
        destination: &Script,
        stake: Stake,
        deadline: u32,
    ) -> Option<Self> {
        let Recipe::Sweep { basis, inputs, .. } = &recipe else { return None };
        let value: Amount = inputs.iter().map(|swept| swept.value).sum();
        let own_means = value.checked_sub(destination.minimal_non_dust())?;
        let weight = BARE_WEIGHT
            + signer::onchain::output_weight(destination)
            + inputs.iter().map(|swept| swept.lock.input_weight()).sum();
        let is_penalty = matches!(basis, Basis::Revoked { .. });
        let outpoints = inputs.iter().map(|swept| swept.outpoint).collect();
        Self {
            key,
            recipe,
            outpoints,
            weight,
            parent: Parent::NONE,
            stake,
            has_anchor: false,
            is_unfunded: false,
            own_means,
            deadline,
            is_penalty,
            inherited_reach: FeeRate::ZERO,
            for_haste: Amount::ZERO,
            is_rushed: false,
            promise: None,
        }
        .unless_dust()
    }

    /// HTLC transactions of our own commitment, merged. `None` if they are dust.
    pub fn htlcs(
        key: Key,
        state: &Arc<ChannelState>,
        inputs: &[Swept],
        stake: Stake,
        deadline: u32,
    ) -> Option<Self> {
        let claim_of = |swept: &Swept| match swept.lock {
            Lock::Htlc(_, preimage) => Some(HtlcClaim { vout: swept.outpoint.vout, preimage }),
            _ => None,
        };
        let claims: Vec<_> = inputs.iter().map(claim_of).collect::<Option<_>>()?;
        Self {
            key,
            outpoints: inputs.iter().map(|swept| swept.outpoint).collect(),
            weight: BARE_WEIGHT + CHANGE_WEIGHT + claims.iter().map(HtlcClaim::weight).sum(),
            recipe: Recipe::Htlcs { state: state.clone(), claims },
            parent: Parent::NONE,
            has_anchor: false,
            is_unfunded: false,
            stake: Stake { stage: Stage::HtlcTransaction, ..stake },
            own_means: Amount::ZERO,
            deadline,
            is_penalty: false,
            inherited_reach: FeeRate::ZERO,
            for_haste: Amount::ZERO,
            is_rushed: false,
            promise: None,
        }
        .unless_dust()
    }

    pub fn split(Split { coins, pieces, budget }: Split, deadline: u32) -> Self {
        let split = Self {
            key: Key { channel: None, slot: Slot::Split },
            outpoints: coins.iter().map(|coin| coin.outpoint).collect(),
            weight: Split::weight(coins.len(), pieces.len()),
            recipe: Recipe::Split { coins, pieces },
            parent: Parent::NONE,
            stake: Stake::NONE,
            has_anchor: false,
            is_unfunded: false,
            own_means: budget,
            deadline,
            is_penalty: false,
            inherited_reach: FeeRate::ZERO,
            for_haste: Amount::ZERO,
            is_rushed: false,
            promise: None,
        };
        Self { own_means: budget.min(split.most_from_change()), ..split }
    }

    /// What a split could pay before its change became dust. Zero for any other claim.
    pub fn most_from_change(&self) -> Amount {
        let Recipe::Split { coins, pieces } = &self.recipe else { return Amount::ZERO };
        less(coins.iter().map(|coin| coin.value).sum(), pieces.iter().copied().sum::<Amount>() + MIN_CHANGE)
    }

    fn unless_dust(self) -> Option<Self> {
        let least = FeeRate::BROADCAST_MIN;
        (self.limit(u32::MAX, least, least) >= fee_at(least, self.usual_weight())).then_some(self)
    }

    /// The most that it may pay now, on top of what a parent does, if its bid opens at this rate.
    pub fn limit(&self, height: u32, opening_rate: FeeRate, going_rate: FeeRate) -> Amount {
        let (stake, weight) = (&self.stake, self.usual_weight());
        let limit = match self.key.slot {
            Slot::Split => self.own_means,
            Slot::Commitment if !self.has_anchor => Amount::ZERO,
            // Whatever a penalty brings beyond its fee is a gain.
            _ if self.is_penalty => (stake.value() * WHOLE / 100)
                .max(just_above(going_rate, weight).min(self.means_if_gainful(going_rate))),
            _ => stake
                .for_block_space(opening_rate, going_rate, weight)
                .max(stake.for_outbidding(height, going_rate)),
        };
        if self.takes_coins() { limit } else { limit.min(self.own_means) }
    }

    /// All that its outputs can pay, if that reaches the going rate.
    fn means_if_gainful(&self, going_rate: FeeRate) -> Amount {
        if self.own_means > fee_at(going_rate, self.weight) { self.own_means } else { Amount::ZERO }
    }

    pub fn is_commitment(&self) -> bool {
        self.key.slot == Slot::Commitment
    }

    pub fn is_only_a_child(&self) -> bool {
        matches!(self.recipe, Recipe::Commitment { certificate: None, .. })
    }

    /// Whether it claims HTLCs of an unrevoked commitment, which the peer can take from us.
    pub fn is_for_htlcs(&self) -> bool {
        !self.is_commitment() && !self.is_penalty && !self.stake.contested.is_empty()
    }

    pub fn takes_revoked_htlcs(&self) -> bool {
        let Recipe::Sweep { inputs, .. } = &self.recipe else { return false };
        self.is_penalty && inputs.iter().any(|input| matches!(input.lock, Lock::Htlc(..)))
    }

    /// Whether it claims only received HTLCs of our commitment.
    pub fn is_by_preimage(&self) -> bool {
        matches!(&self.recipe, Recipe::Htlcs { claims, .. } if claims.iter().all(|claim| claim.preimage.is_some()))
    }

    /// The peer cannot spend such HTLCs before they expire.
    pub fn is_unpinnable(&self, height: u32) -> bool {
        self.is_by_preimage() && self.stake.contested.iter().all(|htlc| htlc.due > height)
    }

    /// Whether the fee wallet pays its fee.
    pub fn takes_coins(&self) -> bool {
        self.has_anchor || matches!(self.recipe, Recipe::Htlcs { .. })
    }

    /// The parent included.
    pub fn weight_with(&self, coins: usize) -> Weight {
        self.parent.weight + self.weight + FeeCoin::INPUT_WEIGHT * coins as u64
    }

    /// With one coin if it cannot pay for itself.
    pub fn usual_weight(&self) -> Weight {
        self.weight_with((self.own_means == Amount::ZERO).into())
    }

    /// A commitment with no coins to pay from goes out alone.
    pub fn sign(&self, signer: &Signer, payment: &Payment) -> Result<Vec<Transaction>, ClaimError> {
        Ok(match &self.recipe {
            Recipe::Commitment { certificate: None, .. } => return Err(SignError::NoMajority.into()),
            Recipe::Commitment { state, certificate: Some(certificate) } if payment.coins.is_empty() => {
                vec![signer.sign_holder_commitment(state, certificate)?]
            }
            Recipe::Commitment { state, certificate: Some(certificate) } => {
                signer.sign_commitment_with_child(state, certificate, payment)?.into()
            }
            Recipe::Htlcs { state, claims } => vec![signer.sign_htlc_claims(state, claims, payment)?],
            Recipe::Sweep { keys: Keys::Payment(key), inputs, .. } => {
                vec![signer.sign_balances(*key, inputs, payment.fee)?]
            }
            Recipe::Sweep { keys: Keys::Channel(channel, params), basis, inputs } => {
                vec![signer.sign_sweep((*channel, params), *basis, inputs, payment.fee)?]
            }
            Recipe::Sweep { keys: Keys::BothEnds(ends, params), .. } => {
                vec![signer.sign_funding_sweep(*ends, params, payment.fee)?]
            }
            Recipe::Split { coins, pieces } => {
                let payment = Payment { fee: payment.fee, coins: coins.clone() };
                vec![signer.sign_split(&payment, pieces)?]
            }
        })
    }
}
