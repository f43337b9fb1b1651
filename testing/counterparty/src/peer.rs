//! One channel's far end, which plans its states in order.

use std::sync::Arc;

use bitcoin::{
    Amount, OutPoint, Transaction, TxIn, TxOut, Txid, absolute::LockTime, hashes::Hash, transaction::Version,
};
use channel::{Basepoints, ChannelId, ChannelName, ChannelParams, Funding, NodeId, Party, tx};

use crate::{
    FUNDING_SAT, State, TO_SELF_DELAY,
    identity::Identity,
    ledger::{Change, Ledger},
};

/// About 550 bytes, and 8 more for each state.
#[derive(Clone, Debug)]
pub struct Peer {
    newest: State,
    /// All that is needed to plan any old state again.
    changes: Vec<Change>,
}

impl Peer {
    /// A channel at state 0, funded by [`Peer::funding_tx`]. Deriving the keys takes five multiplications.
    ///
    /// Amounts and directions follow from `seed` alone, so give each channel its own. Keys and preimages
    /// follow from `id` as well.
    pub fn new(seed: u64, id: ChannelId, holder: Basepoints, holder_is_funder: bool) -> Self {
        Self::named(seed, NodeId::FIRST.channel(id), holder, holder_is_funder)
    }

    /// The same, for a channel of any node.
    pub fn named(seed: u64, name: ChannelName, holder: Basepoints, holder_is_funder: bool) -> Self {
        let identity = Identity { seed, name };
        let party = |keys| Party { keys, to_self_delay: TO_SELF_DELAY };
        let params = Arc::new(ChannelParams {
            funding: Funding { txid: [0; 32], vout: 0, value_sat: FUNDING_SAT },
            holder_is_funder,
            holder: party(holder),
            counterparty: party(identity.secrets().basepoints()),
            limits: None,
            close_script: Vec::new(),
        });
        let peer = Self { newest: State { identity, params, ledger: Ledger::new() }, changes: Vec::new() };
        let txid = peer.funding_tx().compute_txid();
        peer.funded_at(OutPoint { txid, vout: 0 })
    }

    /// Moves the funding to wherever a chain put [`Peer::funding_output`]. Do this before taking any state.
    ///
    /// # Panics
    /// If the output's index does not fit the 16 bits that BOLT 2 gives it.
    pub fn funded_at(mut self, outpoint: OutPoint) -> Self {
        let funding = &mut Arc::make_mut(&mut self.newest.params).funding;
        funding.txid = outpoint.txid.to_byte_array();
        funding.vout = outpoint.vout.try_into().expect("a funding output is among the first 65,536");
        self
    }

    /// Opens the channel with these limits, and has its steps declare their fees. Do this before taking any state.
    pub fn limited_to(mut self, limits: channel::ChannelLimits) -> Self {
        Arc::make_mut(&mut self.newest.params).limits = Some(limits);
        self
    }

    /// Names another payment basepoint, which a peer need not have the key of. Do this before taking any state.
    pub fn paid_to(mut self, payment: channel::Point) -> Self {
        Arc::make_mut(&mut self.newest.params).counterparty.keys.payment = payment;
        self
    }

    pub fn closing_to(mut self, script: &bitcoin::Script) -> Self {
        Arc::make_mut(&mut self.newest.params).close_script = script.to_bytes();
        self
    }

    pub fn id(&self) -> ChannelId {
        self.name().id
    }

    pub fn name(&self) -> ChannelName {
        self.newest.identity.name
    }

    pub fn params(&self) -> &Arc<ChannelParams> {
        &self.newest.params
    }

    pub fn funding_output(&self) -> TxOut {
        TxOut {
            value: Amount::from_sat(FUNDING_SAT),
            script_pubkey: tx::funding_script(self.params()).to_p2wsh(),
        }
    }

    /// A transaction that pays the funding output from a made-up coin.
    pub fn funding_tx(&self) -> Transaction {
        let previous_output =
            OutPoint { txid: Txid::hash(&self.params().counterparty.keys.funding.0), vout: 0 };
        Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![TxIn { previous_output, ..TxIn::default() }],
            output: vec![self.funding_output()],
        }
    }

    /// The number of the newest state planned.
    pub fn number(&self) -> u64 {
        self.newest.number()
    }

    /// The newest state planned.
    pub fn state(&self) -> State {
        self.newest.clone()
    }

    /// Plans the next state, with `htlcs` pending. The oldest are resolved, or new ones that expire at height
    /// `expiry` are added. At an unchanged count the oldest is replaced, and at 0 the balance moves.
    ///
    /// # Panics
    /// If `htlcs` is over 966.
    pub fn advance(&mut self, htlcs: usize, expiry: u32) -> State {
        let change = Change::new(htlcs, expiry);
        self.changes.push(change);
        self.newest.ledger.apply(&self.newest.identity, change);
        self.state()
    }

    /// Plans an old state again, replaying the channel from its start. `None` if it is not planned yet.
    pub fn state_at(&self, number: u64) -> Option<State> {
        let mut state = State { ledger: Ledger::new(), ..self.state() };
        for &change in self.changes.get(..usize::try_from(number).ok()?)? {
            state.ledger.apply(&state.identity, change);
        }
        Some(state)
    }
}
