//! Reading what the mempool holds of a claim's outputs: our transactions, and their rivals.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::hashes::{Hash, hash160};
use bitcoin::opcodes::all::{OP_DUP, OP_IF};
use bitcoin::secp256k1::constants::PUBLIC_KEY_SIZE;
use bitcoin::{Amount, FeeRate, OutPoint, Script, Transaction, TxIn, Txid, Weight, Witness};
use bitcoind::{Error, MempoolEntry, Tip};
use channel::{ChannelState, Side, tx};
use signer::Signer;

use crate::broadcaster::mempool_watch::Probe;
use crate::broadcaster::preimages::shown_by;
use crate::node::Node;
use crate::resolver::claim::{Claim, Parent, Recipe};
use crate::tracker::identify::holder_commitment;
use crate::tracker::siblings::Siblings;

/// What a new transaction is up against.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Standing {
    /// If the mempool holds all of the claim: what it pays, not counting a parent.
    pub paid: Option<Amount>,
    /// The fees of everything that a new transaction would replace.
    pub conflicts: Amount,
    /// The highest rate among those.
    pub top_rate: Option<FeeRate>,
    /// The same among those of ours that may be smaller than the new one, so that passing their fee is not enough.
    pub other_rate: Option<FeeRate>,
    /// One of those is the peer's, and no child of ours could help it instead.
    pub has_rival: bool,
    /// Miners may lack what we paid for. A node tells no peer of the same bytes twice, so it takes a replacement.
    pub needs_announcing: bool,
    /// If one transaction of ours pays for all of it and for nothing else: how many fee coins that has.
    pub coins: Option<usize>,
}

/// A mempool transaction, and which of a claim's outputs it spends.
#[derive(Clone, Debug)]
pub(crate) struct MempoolSpend {
    pub txid: Txid,
    pub is_ours: bool,
    pub outpoints: Vec<OutPoint>,
    /// All that it spends, if it is ours.
    pub inputs: Vec<OutPoint>,
    pub fee: Amount,
    pub weight: Weight,
}

impl MempoolSpend {
    fn new(
        (txid, transaction, entry): (Txid, &Transaction, &MempoolEntry),
        is_ours: bool,
        first: OutPoint,
    ) -> Self {
        let inputs =
            transaction.input.iter().filter(|_| is_ours).map(|input| input.previous_output).collect();
        Self {
            txid,
            is_ours,
            outpoints: vec![first],
            inputs,
            fee: entry.fees.base,
            weight: Weight::from_wu(entry.weight),
        }
    }
}

/// A commitment of the counterparty in the mempool, which a child on our anchor can pay for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TheirCommitment {
    pub anchor: OutPoint,
    pub parent: Parent,
    /// That of such a child.
    pub standing: Standing,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Sighting {
    pub standing: Standing,
    pub spends: Vec<MempoolSpend>,
    pub theirs: Option<TheirCommitment>,
    /// Our own commitment, seen in the same way.
    ours: Option<TheirCommitment>,
    pub prefers_child: bool,
    /// The rate of their commitment with a child that this cluster or a sibling has paid for.
    pub paid_by_other_end: Option<FeeRate>,
    /// The outputs that a sibling seems to be claiming with a preimage.
    pub taken_by_sibling: Vec<OutPoint>,
    /// The inputs of our transactions. The fee coins among them stay with the claim.
    pub inputs: Vec<OutPoint>,
    /// The rivals' inputs that may show a preimage.
    pub shown: Vec<TxIn>,
    /// While these hold, so does the rest.
    pub probes: Vec<Probe>,
}

/// The child of our commitment that some replica has sent. If the mempool has that txid, neither need be read back.
pub(crate) struct ToldChild {
    pub anchor: OutPoint,
    pub txid: Txid,
    pub coins: Vec<OutPoint>,
}

pub(crate) struct Survey {
    /// The node's, once the mempool had been read.
    pub tip: Tip,
    pub sightings: Vec<Sighting>,
}

/// The mempool's spenders of some outputs.
#[derive(Default)]
struct Spenders {
    txids: BTreeMap<OutPoint, Txid>,
    transactions: BTreeMap<Txid, (Transaction, MempoolEntry)>,
}

impl Spenders {
    /// A transaction that leaves between the calls counts as gone, and spoils no other answer.
    fn read(&mut self, node: &dyn Node, outpoints: &[OutPoint]) -> Result<(), Error> {
        let mut samples = BTreeMap::new();
        for (outpoint, txid) in outpoints.iter().zip(node.mempool_spenders(outpoints)?) {
            self.txids.extend(txid.map(|txid| (*outpoint, txid)));
            samples.extend(txid.map(|txid| (txid, *outpoint)));
        }
        let (txids, samples): (Vec<_>, Vec<_>) = samples.into_iter().unzip();
        let (transactions, entries) = (node.mempool_transactions(&samples)?, node.mempool_entries(&txids)?);
        for ((txid, transaction), entry) in txids.into_iter().zip(transactions).zip(entries) {
            let transaction = transaction.filter(|transaction| transaction.compute_txid() == txid);
            self.transactions.extend(transaction.zip(entry).map(|found| (txid, found)));
        }
        Ok(())
    }

    fn of(&self, outpoint: OutPoint) -> Option<(Txid, &Transaction, &MempoolEntry)> {
        let txid = self.txids.get(&outpoint)?;
        self.transactions.get(txid).map(|(transaction, entry)| (*txid, transaction, entry))
    }

    /// That side's anchor on whichever commitment spends the claim's funding output.
    fn anchor(&self, claim: &Claim, side: Side) -> Option<OutPoint> {
        let Recipe::Commitment { state, .. } = &claim.recipe else { return None };
        let (txid, commitment, _) = self.of(claim.outpoints[0])?;
        let script = tx::anchor_script(&state.params, side).to_p2wsh();
        let (vout, _) = (0..).zip(&commitment.output).find(|(_, output)| output.script_pubkey == script)?;
        Some(OutPoint { txid, vout })
    }
}

impl Standing {
    const UNPAID: Self = Self {
        paid: Some(Amount::ZERO),
        conflicts: Amount::ZERO,
        top_rate: None,
        other_rate: None,
        has_rival: false,
        needs_announcing: false,
        coins: None,
    };

    /// Counts a transaction of ours that loses its coin to the new one.
    pub fn add_other(&mut self, rate: Option<FeeRate>) {
        (self.top_rate, self.other_rate) = (self.top_rate.max(rate), self.other_rate.max(rate));
    }

    fn add(&mut self, entry: &MempoolEntry, is_ours: bool) {
        self.paid = self.paid.filter(|_| is_ours).map(|paid| paid + entry.fees.base);
        self.conflicts += entry.fees.descendant;
        self.top_rate = self.top_rate.max(Some(entry.rate()));
    }
}

impl Sighting {
    pub fn is_contested(&self) -> bool {
        self.spends.iter().any(|spend| !spend.is_ours)
    }

    /// Either commitment in the mempool then gets only a child. That takes no trusted look.
    pub fn forgo_publishing(&mut self) {
        (self.theirs, self.prefers_child) = (self.theirs.or(self.ours), true);
    }

    /// What shows our transaction for the claim, with its fee and any parent's.
    pub fn carrier(&self, claim: &Claim) -> Option<(Probe, Amount)> {
        let on_anchor = self.theirs.map_or(self.standing.paid, |theirs| theirs.standing.paid);
        let child = on_anchor.filter(|_| claim.is_commitment()).unwrap_or_default();
        let mut spends = self.spends.iter().zip(&self.probes);
        let (spend, probe) = spends.find(|(spend, _)| spend.is_ours || child > Amount::ZERO)?;
        Some((*probe, spend.fee + child))
    }

    fn add_inputs(&mut self, ours: &Transaction) {
        self.inputs.extend(ours.input.iter().map(|input| input.previous_output));
    }

    fn as_told(claim: &Claim, told: &ToldChild, [close, child]: [&MempoolEntry; 2]) -> Self {
        let (&ToldChild { anchor, txid, .. }, mut standing) = (told, Standing::UNPAID);
        standing.add(child, true);
        let (fee, weight, funding) = (close.fees.base, Weight::from_wu(close.weight), &claim.outpoints);
        let (outpoints, inputs) = (funding.clone(), funding.clone());
        Self {
            standing,
            spends: vec![MempoolSpend { txid: anchor.txid, is_ours: true, outpoints, inputs, fee, weight }],
            ours: Some(TheirCommitment { anchor, parent: Parent { weight, fee }, standing }),
            inputs: [&[anchor], &told.coins[..]].concat(),
            probes: vec![Probe { outpoint: anchor, spender: Some(txid) }],
            ..Self::default()
        }
    }

    fn of_commitment(signer: &Signer, claim: &Claim, state: &ChannelState, spenders: &Spenders) -> Self {
        let funding = claim.outpoints[0];
        let Some((txid, close, entry)) = spenders.of(funding) else {
            return Self { probes: vec![Probe { outpoint: funding, spender: None }], ..Self::default() };
        };
        let is_ours = !claim.is_only_a_child() && is_our_commitment(signer, state, close);
        let mut sighting = Self {
            spends: vec![MempoolSpend::new((txid, close, entry), is_ours, funding)],
            probes: vec![Probe { outpoint: funding, spender: Some(txid) }],
            ..Self::default()
        };
        let (anchor, mut on_anchor) = (spenders.anchor(claim, Side::Holder), Standing::UNPAID);
        if let Some((outpoint, (txid, child, entry))) = anchor.zip(anchor.and_then(|at| spenders.of(at))) {
            on_anchor.add(entry, true);
            sighting.add_inputs(child);
            // A child leaves with its parent.
            sighting.probes = vec![Probe { outpoint, spender: Some(txid) }];
        }
        let parent = Parent { weight: Weight::from_wu(entry.weight), fee: entry.fees.base };
        let waiting = anchor.map(|anchor| TheirCommitment { anchor, parent, standing: on_anchor });
        if is_ours {
            (sighting.standing, sighting.ours) = (on_anchor, waiting);
        } else {
            sighting.standing.add(entry, false);
            sighting.standing.has_rival = anchor.is_none();
            sighting.theirs = waiting;
        }
        sighting
    }

    fn of_outputs(signer: &Signer, siblings: &Siblings, claim: &Claim, spenders: &Spenders) -> Self {
        let mut sighting = Self { standing: Standing::UNPAID, ..Self::default() };
        for &outpoint in &claim.outpoints {
            let Some((txid, transaction, entry)) = spenders.of(outpoint) else {
                sighting.standing.paid = None;
                continue;
            };
            if let Some(spend) = sighting.spends.iter_mut().rfind(|spend| spend.txid == txid) {
                spend.outpoints.push(outpoint);
                continue;
            }
            let is_ours = is_ours(claim, transaction, outpoint, [signer.sweep_script(), signer.fee_script()]);
            sighting.standing.add(entry, is_ours);
            sighting.standing.has_rival |= !is_ours;
            sighting.spends.push(MempoolSpend::new((txid, transaction, entry), is_ours, outpoint));
            sighting.probes.push(Probe { outpoint, spender: Some(txid) });
            if is_ours {
                sighting.add_inputs(transaction);
            } else {
                sighting.shown.extend(shown_by(transaction));
            }
        }
        for rival in sighting.spends.iter().filter(|spend| !spend.is_ours && siblings.clusters() > 1) {
            let (transaction, _) = &spenders.transactions[&rival.txid];
            if siblings.seeming_coin(transaction, signer.fee_script()).is_some()
                || transaction.output.iter().all(|output| *output.script_pubkey == *signer.sweep_script())
            {
                sighting.taken_by_sibling.extend(&rival.outpoints);
            }
        }
        sighting
    }
}

/// `told` has a place for each claim.
pub(crate) fn survey(
    node: &dyn Node,
    signer: &Signer,
    siblings: &Siblings,
    claims: &[Arc<Claim>],
    told: &[Option<ToldChild>],
) -> Result<Survey, Error> {
    let txids = Vec::from_iter(told.iter().flatten().flat_map(|told| [told.anchor.txid, told.txid]));
    let entries = if txids.is_empty() { Vec::new() } else { node.mempool_entries(&txids)? };
    let mut entries = entries.chunks(2);
    let known = Vec::from_iter(claims.iter().zip(told).map(|(claim, told)| {
        let told = told.as_ref()?;
        let [Some(close), Some(child)] = entries.next()? else { return None };
        Some(Sighting::as_told(claim, told, [close, child]))
    }));
    let others = Vec::from_iter(
        claims.iter().zip(&known).filter(|(_, known)| known.is_none()).map(|(claim, _)| claim),
    );
    let mut read =
        if others.is_empty() { Vec::new() } else { read(node, signer, siblings, &others)? }.into_iter();
    Ok(Survey {
        tip: node.tip()?,
        sightings: known.into_iter().filter_map(|known| known.or_else(|| read.next())).collect(),
    })
}

fn read(
    node: &dyn Node,
    signer: &Signer,
    siblings: &Siblings,
    claims: &[&Arc<Claim>],
) -> Result<Vec<Sighting>, Error> {
    let mut spenders = Spenders::default();
    let outpoints: Vec<_> = claims.iter().flat_map(|claim| &claim.outpoints).copied().collect();
    spenders.read(node, &outpoints)?;
    let anchors: Vec<_> = claims.iter().filter_map(|claim| spenders.anchor(claim, Side::Holder)).collect();
    spenders.read(node, &anchors)?;
    let sightings = claims.iter().map(|claim| match &claim.recipe {
        Recipe::Commitment { state, .. } => Sighting::of_commitment(signer, claim, state, &spenders),
        _ => Sighting::of_outputs(signer, siblings, claim, &spenders),
    });
    let mut sightings = Vec::from_iter(sightings);
    let on_theirs = claims.iter().zip(&mut sightings).filter(|(_, sighting)| sighting.is_contested());
    let (anchors, on_theirs): (Vec<_>, Vec<_>) = on_theirs
        .filter_map(|(claim, sighting)| Some((spenders.anchor(claim, Side::Counterparty)?, sighting)))
        .unzip();
    if !anchors.is_empty() {
        spenders.read(node, &anchors)?;
    }
    for (anchor, sighting) in anchors.into_iter().zip(on_theirs) {
        let child =
            spenders.of(anchor).filter(|(_, child, _)| siblings.pay_for(child, signer.fee_script(), node));
        let close = &sighting.spends[0];
        sighting.paid_by_other_end = child.map(|(.., child)| {
            (close.fee + child.fees.base) / (close.weight + Weight::from_wu(child.weight))
        });
    }
    Ok(sightings)
}

/// For a transaction that spends an output of any claim but a commitment.
fn is_ours(claim: &Claim, spender: &Transaction, spent: OutPoint, scripts: [&Script; 2]) -> bool {
    if matches!(claim.recipe, Recipe::Htlcs { .. }) {
        // On our commitment only we can complete the five-item witness of an HTLC transaction. Theirs has three.
        spender.input.iter().any(|input| input.previous_output == spent && input.witness.len() == 5)
    } else if matches!(claim.recipe, Recipe::Split { .. }) {
        // A claim that has taken the coin has an input with a script too.
        let is_coin = |input: &TxIn| input.witness.last().is_some_and(|key| key.len() == PUBLIC_KEY_SIZE);
        spender.input.iter().all(is_coin)
            && spender.output.iter().all(|output| *output.script_pubkey == *scripts[1])
    } else {
        // One output would prove nothing, as the counterparty can add it to a claim that is meant to stall.
        spender.output.iter().all(|output| scripts.contains(&output.script_pubkey.as_script()))
            || spender.input.iter().any(|input| {
                input.previous_output == spent && needs_our_key_alone(&input.witness, claim.is_penalty)
            })
    }
}

/// Whether a witness takes a path of BOLT 3 that only we can sign for. Such a transaction is ours whatever it pays:
/// replicas differ on the sweep address while it is being changed.
pub(crate) fn needs_our_key_alone(witness: &Witness, is_penalty: bool) -> bool {
    let opcode = witness.witness_script().and_then(Script::first_opcode);
    match witness.len() {
        // Our balance on their commitment.
        2 => true,
        // An HTLC on their commitment, which they can spend only with five items.
        3 if opcode == Some(OP_DUP) => true,
        // A delayed output: theirs by revocation, or ours after its delay.
        3 if opcode == Some(OP_IF) => witness[1] == *if is_penalty { &[1][..] } else { &[] },
        _ => false,
    }
}

/// Whether a witness spends an output of anyone's revoked commitment.
pub(crate) fn is_by_revocation(witness: &Witness) -> bool {
    // An HTLC's is told from its other paths by the key that it shows.
    let shows_key = || witness[2].get(3..23) == Some(hash160::Hash::hash(&witness[1]).as_byte_array());
    witness.len() == 3
        && (witness[2].first() != Some(&OP_DUP.to_u8()) || shows_key())
        && needs_our_key_alone(witness, true)
}

fn is_our_commitment(signer: &Signer, state: &ChannelState, transaction: &Transaction) -> bool {
    // Only our commitments pay this script, unless the peer has named our own key as theirs. Looking for it is far
    // cheaper than building one.
    let theirs = tx::to_remote_script(&state.params, Side::Counterparty).to_p2wsh();
    let is_telling = state.params.holder.keys.payment != state.params.counterparty.keys.payment;
    tx::commitment_number(&state.params, transaction) == state.holder_number()
        && (is_telling && transaction.output.iter().any(|output| output.script_pubkey == theirs)
            || holder_commitment(signer, state).is_some_and(|built| built.txid == transaction.compute_txid()))
}
