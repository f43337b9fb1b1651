//! One planned state, and the messages that the peer sends for it.

use std::sync::Arc;

use channel::{
    ChannelId, ChannelName, ChannelParams, Commitment, CommitmentSignatures, CounterpartyCommitment,
    HolderCommitment, Invalid, OwnFees, PaymentHash, Point, Preimage, Revocation, Side, Step,
    tx::{CommitmentTx, Derivation, Known},
};

use crate::{
    identity::Identity,
    ledger::{Change, Ledger, Routed},
    shortcuts::{self, point_of},
};

/// Both sides' commitments for a state have the same number and the same outputs.
#[derive(Clone, Debug)]
pub struct State {
    pub(crate) identity: Identity,
    pub(crate) params: Arc<ChannelParams>,
    pub(crate) ledger: Ledger,
}

impl State {
    pub fn id(&self) -> ChannelId {
        self.name().id
    }

    pub fn name(&self) -> ChannelName {
        self.identity.name
    }

    /// For tests that make transactions of their own.
    pub fn secrets(&self) -> channel::SideSecrets {
        self.identity.secrets()
    }

    pub fn params(&self) -> &Arc<ChannelParams> {
        &self.params
    }

    pub fn number(&self) -> u64 {
        self.ledger.number
    }

    pub fn htlc_count(&self) -> usize {
        self.ledger.pending.len()
    }

    /// The state that [`Peer::advance`](crate::Peer::advance) would plan after this one, for a caller that
    /// keeps no [`Peer`](crate::Peer) because it needs no old states.
    pub fn next(&self, htlcs: usize, expiry: u32) -> Self {
        let mut next = self.clone();
        next.ledger.apply(&self.identity, Change::new(htlcs, expiry));
        next
    }

    /// The next state, in which the pending HTLCs are resolved and these take their place.
    ///
    /// # Panics
    /// If they come to more than their payer has.
    pub fn next_with(&self, htlcs: &[Routed]) -> Self {
        let mut next = self.clone();
        next.ledger.replace_pending(htlcs);
        next
    }

    /// The same, but the pending HTLCs fail, and the funder pays this much more than the usual fee.
    pub fn next_holding(&self, htlcs: &[Routed], extra_fee_sat: u64) -> Self {
        let mut failed = self.clone();
        failed.ledger.fail_pending();
        failed.ledger.extra_fee_sat = extra_fee_sat;
        failed.next_with(htlcs)
    }

    pub fn commitment(&self) -> Commitment {
        self.ledger.commitment(&self.identity, self.params.funder())
    }

    /// The whole step to this state: both commitments, with the opening for state 0 and the revocation of
    /// the state two before. `holder_point` is the holder's per-commitment point for this number.
    ///
    /// # Panics
    /// If one of the holder's points is not on the curve.
    pub fn step(&self, holder_point: Point) -> Step {
        let (commitment, number) = (self.commitment(), self.number());
        let point = point_of(&self.revocation().secret).expect("a hash is a key");
        Step {
            own_fees: self.params.limits.map(|_| self.own_fees(&commitment)).unwrap_or_default(),
            open: (number == 0).then(|| Arc::clone(&self.params)),
            holder: Some(self.sign(holder_point, commitment.clone())),
            counterparty: Some(Arc::new(CounterpartyCommitment { commitment, point })),
            revocation: number.checked_sub(2).map(|revoked| self.revocation_of(revoked)),
        }
    }

    /// No HTLC is trimmed, so the whole fee is the funder's.
    pub fn own_fees(&self, commitment: &Commitment) -> OwnFees {
        let own = Some(if self.params.holder_is_funder { commitment.fee_sat } else { 0 });
        OwnFees { holder: own, counterparty: own }
    }

    /// Signs any contents as a commitment of the holder's, planned or not.
    ///
    /// # Panics
    /// If one of the holder's points is not on the curve.
    pub fn sign(&self, holder_point: Point, commitment: Commitment) -> Arc<HolderCommitment> {
        let secrets = self.identity.secrets();
        let built = self
            .build(Side::Holder, holder_point, Known::Other(&secrets), &commitment)
            .expect("the holder's points are on the curve");
        let htlc_key = secrets.htlc_key(&self.params, &holder_point);
        let counterparty_signatures = CommitmentSignatures {
            commitment: shortcuts::sign(&built.sighash(&self.params), &secrets.funding),
            htlcs: built.htlc_sighashes().map(|sighash| shortcuts::sign(&sighash, &htlc_key)).collect(),
        };
        Arc::new(HolderCommitment { commitment, counterparty_signatures })
    }

    /// What the peer hands over to revoke this state, once it holds the holder's signatures for the next.
    pub fn revocation(&self) -> Revocation {
        self.revocation_of(self.number())
    }

    /// The same for any state of the channel.
    pub fn revocation_of(&self, number: u64) -> Revocation {
        Revocation { number, secret: self.identity.secrets().commitment_secret(number) }
    }

    /// The preimages of the pending HTLCs, in the order of [`Commitment::htlcs`].
    pub fn preimages(&self) -> impl Iterator<Item = Preimage> {
        self.ledger.pending.iter().map(|payment| payment.preimage(&self.identity))
    }

    pub fn preimage(&self, hash: &PaymentHash) -> Option<Preimage> {
        self.preimages().find(|preimage| preimage.hash() == *hash)
    }

    /// Checks the holder's signatures for the peer's commitment.
    pub fn verify(&self, holders: &CommitmentSignatures) -> Result<(), Invalid> {
        self.own_commitment()?.verify(&self.params, holders)
    }

    pub(crate) fn own_commitment(&self) -> Result<CommitmentTx, Invalid> {
        let secrets = self.identity.secrets();
        let secret = secrets.commitment_secret(self.number());
        let point = point_of(&secret).expect("a hash is a key");
        self.build(Side::Counterparty, point, Known::Owner(&secrets, secret), &self.commitment())
    }

    fn build(
        &self,
        owner: Side,
        point: Point,
        known: Known,
        commitment: &Commitment,
    ) -> Result<CommitmentTx, Invalid> {
        let keys =
            Derivation { params: &self.params, owner, point, known, add_multiple: shortcuts::add_multiple };
        CommitmentTx::with_keys(&keys, commitment)
    }
}
