//! Outputs that pay one of our payment keys and belong to no known close. They are our balances in channels that
//! the stores have lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Script, ScriptBuf};
use bitcoind::Coin;
use channel::{ChannelName, NodeId};
use quorum::{Confirmed, TransactionKind};
use signer::onchain::{Basis, Lock, Swept};
use signer::{NodeSecrets, PaymentKey, PaymentScripts, Signer};

use crate::broadcaster::peers::fingerprint;
use crate::chronicle::Milestone;
use crate::engine::Engine;
use crate::resolver::budget::Stake;
use crate::resolver::claim::{Claim, Key, Keys, Recipe};
use crate::tracker::deadlines::{BURIED, LEISURELY, PENALTY};
use crate::tracker::follow::Spend;
use crate::tracker::past::Past;

pub(crate) struct Strays {
    pub scripts: Arc<PaymentScripts>,
    added_nodes: NodeSecrets,
    nodes: BTreeSet<NodeId>,
    /// How many scripts the last scan to begin and the last to succeed looked for. None is ever removed.
    being_scanned: usize,
    scanned: usize,
    outputs: BTreeMap<OutPoint, Stray>,
    /// The heights at which outputs are next considered.
    due: BTreeSet<(u32, OutPoint)>,
    /// Those that wait until every close is known.
    postponed: BTreeSet<OutPoint>,
}

#[derive(Clone, Copy)]
struct Stray {
    key: PaymentKey,
    value: Amount,
    height: u32,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// A scan found it, and a block may have spent it while the scan ran.
    Unverified,
    Unspent,
    /// No close has explained it in time, so it has a claim of its own.
    Claimed,
    Spent {
        height: u32,
    },
}

/// Stands in for the lost channel's id, alike on every replica.
fn name(outpoint: OutPoint) -> ChannelName {
    ChannelName::of_first_node(fingerprint(outpoint))
}

impl Strays {
    pub fn new(signer: &Signer) -> Self {
        Self {
            scripts: signer.fixed_payment_scripts(),
            added_nodes: signer.node_secrets().clone(),
            nodes: [NodeId::FIRST].into(),
            being_scanned: 0,
            scanned: 0,
            outputs: BTreeMap::new(),
            due: BTreeSet::new(),
            postponed: BTreeSet::new(),
        }
    }

    /// Restored stores may have forgotten a node, so its peers may have closed long ago.
    pub fn watch_for(&mut self, node: NodeId) {
        if self.nodes.insert(node) {
            Arc::make_mut(&mut self.scripts).extend(self.added_nodes.payment_scripts(node));
        }
    }

    pub fn wants_scan(&self) -> bool {
        self.scanned < self.scripts.len()
    }

    pub fn begin_scan(&mut self) -> Arc<PaymentScripts> {
        self.being_scanned = self.scripts.len();
        self.scripts.clone()
    }

    pub fn is_paid_by(&self, script: &Script) -> bool {
        script.is_p2wsh() && self.scripts.contains_key(script)
    }

    pub fn contains(&self, outpoint: OutPoint) -> bool {
        self.outputs.contains_key(&outpoint)
    }

    /// Those that are unspent, and have no claim yet.
    pub fn waiting(&self) -> impl Iterator<Item = OutPoint> {
        let waiting = self
            .outputs
            .iter()
            .filter(|(_, stray)| matches!(stray.state, State::Unverified | State::Unspent));
        waiting.map(|(outpoint, _)| *outpoint)
    }

    pub fn add_confirmed(&mut self, outpoint: OutPoint, script: &ScriptBuf, value: Amount, height: u32) {
        self.add(outpoint, Stray { key: self.scripts[script], value, height, state: State::Unspent });
    }

    fn add(&mut self, outpoint: OutPoint, stray: Stray) {
        self.outputs.entry(outpoint).or_insert(stray);
        self.due.insert((0, outpoint));
    }
}

impl Engine {
    /// Takes what a scan has found for the payment keys, and leaves the fee wallet's coins.
    pub(crate) fn take_strays(&mut self, mut coins: Vec<Coin>) -> Vec<Coin> {
        self.strays.scanned = self.strays.being_scanned;
        let found = Vec::from_iter(coins.extract_if(.., |coin| self.strays.is_paid_by(&coin.script)));
        for coin in found.into_iter().filter(|coin| !coin.coinbase) {
            let (key, Coin { value, height, .. }) = (self.strays.scripts[&coin.script], &coin);
            self.strays.add(
                coin.outpoint(),
                Stray { key, value: *value, height: *height, state: State::Unverified },
            );
            self.tracker.ask(coin.outpoint(), Some(name(coin.outpoint())));
        }
        coins
    }

    /// Takes the answer to any look-up that was made at height `as_of`.
    pub(super) fn stray_looked_up(&mut self, outpoint: OutPoint, past: &Past, as_of: u32) {
        let Some(stray) = self.strays.outputs.get_mut(&outpoint) else { return };
        match (past, stray.state) {
            (Past::Spent(spend), _) => return self.stray_spent(outpoint, spend),
            (Past::Stale, _) => {}
            (Past::Missing, state) if state == State::Unverified || as_of > stray.height => {
                stray.state = State::Spent { height: as_of }
            }
            (_, State::Unverified) => stray.state = State::Unspent,
            _ => {}
        }
        self.strays.due.insert((0, outpoint));
    }

    pub(super) fn stray_spent(&mut self, outpoint: OutPoint, spend: &Spend) {
        let Some(stray) = self.strays.outputs.get_mut(&outpoint) else { return };
        if std::mem::replace(&mut stray.state, State::Spent { height: spend.height }) == State::Claimed {
            let (claimed_sat, Spend { transaction, txid, height }) = (stray.value.to_sat(), spend.clone());
            let swept_sat = transaction.output.iter().map(|paid| paid.value.to_sat()).sum();
            let (kind, txid, fee_sat) =
                (TransactionKind::StraySweep, txid.to_byte_array(), claimed_sat.checked_sub(swept_sat));
            let confirmed = Confirmed { kind, txid, height, claimed_sat, swept_sat, fee_sat };
            self.effects.milestones.push((name(outpoint), Milestone::Confirmed(confirmed)));
        }
        self.strays.due.insert((0, outpoint));
    }

    pub(super) fn undo_strays_above(&mut self, fork: u32) {
        let Strays { outputs, due, .. } = &mut self.strays;
        due.extend(outputs.keys().map(|outpoint| (0, *outpoint)));
        outputs.retain(|_, stray| stray.height <= fork);
        for stray in outputs.values_mut() {
            if matches!(stray.state, State::Spent { height } if height > fork) {
                stray.state = State::Unspent;
            }
        }
    }

    /// For when blocks have gone by unread. Their sweeps go on meanwhile, and the scan that follows finds any others.
    pub(super) fn look_up_strays(&mut self) {
        let unspent =
            self.strays.outputs.iter().filter(|(_, stray)| !matches!(stray.state, State::Spent { .. }));
        unspent.for_each(|(outpoint, _)| self.tracker.ask(*outpoint, Some(name(*outpoint))));
    }

    pub(super) fn tend_strays(&mut self) {
        if self.channels.knows_every_close() {
            let Strays { due, postponed, .. } = &mut self.strays;
            due.extend(std::mem::take(postponed).into_iter().map(|outpoint| (0, outpoint)));
        }
        while let Some(&(at, outpoint)) = self.strays.due.first()
            && at <= self.tracker.height()
        {
            self.strays.due.pop_first();
            let claim = self.consider_stray(outpoint);
            let is_free = self.channels.index.get(name(outpoint)).is_none();
            if is_free && self.pending.set(Some(name(outpoint)), claim.into_iter().collect()) {
                self.attempts.replan();
            }
        }
    }

    fn consider_stray(&mut self, outpoint: OutPoint) -> Option<Claim> {
        let (Strays { outputs, due, .. }, tip) = (&mut self.strays, self.tracker.height());
        let stray = outputs.get_mut(&outpoint)?;
        let from = match stray.state {
            State::Unverified => return None,
            // A replica that has yet to copy the channel must not get in the way of a penalty that takes this output too.
            State::Unspent | State::Claimed => stray.height + PENALTY,
            State::Spent { height } => height + BURIED,
        };
        if tip < from {
            due.insert((from, outpoint));
            return None;
        }
        if matches!(stray.state, State::Spent { .. })
            || self.channels.watched.channels(outpoint).next().is_some()
        {
            outputs.remove(&outpoint);
            return None;
        }
        if stray.state == State::Unspent && !self.channels.knows_every_close() {
            self.strays.postponed.insert(outpoint);
            return None;
        }
        stray.state = State::Claimed;
        let (swept, mut stake) = (Swept { outpoint, value: stray.value, lock: Lock::ToRemote }, Stake::NONE);
        stake.add_balance(swept.value);
        let recipe =
            Recipe::Sweep { keys: Keys::Payment(stray.key), basis: Basis::Unknown, inputs: vec![swept] };
        Claim::sweep(
            Key::of_batch(name(outpoint), swept),
            recipe,
            &self.sweep_script,
            stake,
            from + LEISURELY,
        )
    }
}
