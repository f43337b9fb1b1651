//! Working out which transaction closed a channel, and whose each of its outputs is.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::hashes::{Hash, hash160};
use bitcoin::{Amount, OutPoint, Script, ScriptBuf, Transaction, TxIn};
use channel::tx::{self, CommitmentTx, Scripts};
use channel::{
    ChannelName, ChannelParams, ChannelState, Closing, Direction, Htlc, PastHtlc, Point, Preimage, Side,
};
use quorum::{Channel, Gap, History};
use rustc_hash::FxHashMap;
use signer::Signer;

use crate::broadcaster::preimages::opening_of;
use crate::resolver::case::Vetting;
use crate::tracker::follow::Spend;

/// How many HTLCs to read from the history at a time.
const HISTORY_PAGE: usize = 1024;

pub(crate) struct Unidentified {
    pub record: Arc<Channel>,
    pub params: Arc<ChannelParams>,
    pub spend: Spend,
    pub missed_htlcs: Arc<BTreeSet<PastHtlc>>,
    pub evidence: Vetting,
}

#[derive(Clone, Debug)]
pub(crate) struct Closure {
    pub kind: Kind,
    /// Every output that is understood, but for anchors.
    pub outputs: Vec<Output>,
    /// Guards the owner's balance, and the outputs of its HTLC transactions.
    pub delayed_script: ScriptBuf,
    /// The outputs that match nothing this replica holds. A newer record or history may explain them. In order.
    pub unexplained: Vec<u32>,
    /// While it is incomplete: the key hash in each HTLC's script, if the commitment is ours.
    our_revocation: Option<hash160::Hash>,
}

/// Who has shown a preimage to spend an HTLC's output.
pub(crate) enum Opened {
    /// So an HTLC that we offered is paid.
    ByPeer(Preimage),
    /// We had received that one, which says nothing of any that we offered.
    ByUs(Preimage),
}

#[derive(Clone, Debug)]
pub(crate) enum Kind {
    Holder(Arc<ChannelState>),
    /// A commitment whose state is not held, and which may be ours. It never counts as explained.
    Forgotten {
        number: u64,
    },
    /// Revoked or not: that can change after it confirms.
    Counterparty {
        number: u64,
        point: Point,
    },
    Cooperative {
        /// Where our balance went.
        paid: ScriptBuf,
        /// That is the script which the channel was opened with.
        is_close_script: bool,
    },
    /// The output was never the channel's, so nothing of ours was in it.
    Foreign,
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Output {
    pub vout: u32,
    pub value: Amount,
    pub role: Role,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Role {
    /// The balance of the commitment's owner.
    ToLocal,
    /// Our balance in a commitment that is not ours.
    ToRemote,
    Htlc(PastHtlc),
    /// It cannot be claimed, but an HTLC transaction that we sent earlier can still be swept.
    ForgottenHtlc,
}

impl Closure {
    pub fn is_complete(&self) -> bool {
        self.unexplained.is_empty() && !matches!(self.kind, Kind::Forgotten { .. } | Kind::Unknown)
    }

    /// The outputs of a commitment that may be HTLCs which no record lists.
    pub fn unlisted(&self, close: &Spend) -> impl Iterator<Item = OutPoint> {
        let forgotten = self.outputs.iter().filter(|output| matches!(output.role, Role::ForgottenHtlc));
        let vouts = self.unexplained.iter().copied().chain(forgotten.map(|output| output.vout));
        vouts.map(|vout| OutPoint::new(close.txid, vout))
    }

    /// For an input that spends an output of the close.
    pub fn opened_by(&self, input: &TxIn) -> Option<Opened> {
        let preimage = Preimage(input.witness.second_to_last()?.try_into().ok()?);
        let output = self.outputs.iter().find(|output| output.vout == input.previous_output.vout);
        let is_peers = match output.map(|output| output.role) {
            Some(Role::Htlc(htlc)) if htlc.payment_hash == preimage.hash() => {
                htlc.direction == Direction::Offered
            }
            Some(Role::ForgottenHtlc) | None if !self.is_complete() && opening_of(input).is_some() => {
                let ours = self.our_revocation.as_ref().map(|hash| &hash.as_byte_array()[..]);
                let is_on_ours = ours.is_some() && input.witness.last()?.get(3..23) == ours;
                // A commitment's owner needs an HTLC transaction, whose witness has five items.
                is_on_ours != (input.witness.len() == 5)
            }
            _ => return None,
        };
        Some(if is_peers { Opened::ByPeer(preimage) } else { Opened::ByUs(preimage) })
    }
}

/// Also says whether damage to this replica's history may be why outputs are unexplained.
pub(crate) fn identify_around_gaps(
    signer: &Signer,
    history: &dyn History,
    close: &Unidentified,
) -> (Closure, bool) {
    let closure = identify(signer, history, close);
    if closure.is_complete() {
        return (closure, false);
    }
    if history.page_from(close.record.id, Gap::FIRST_PLACE, 1).1.is_some() {
        return (closure, true);
    }
    // A gap may have been mended just after the first reading.
    (identify(signer, history, close), false)
}

/// Every match is against the transaction itself, so a stale record or a junk tail can leave the result
/// incomplete, but never wrong.
pub(crate) fn identify(signer: &Signer, history: &dyn History, close: &Unidentified) -> Closure {
    let Unidentified { record, params, spend, .. } = close;
    let transaction = &*spend.transaction;
    if record.states().all(|state| is_only_promised(state)) && !opens_funding_script(params, transaction) {
        let (outputs, delayed_script, unexplained) = Default::default();
        return Closure { kind: Kind::Foreign, outputs, delayed_script, unexplained, our_revocation: None };
    }
    let Some(number) = tx::commitment_number(params, transaction) else {
        let mut closure = Matcher::new(params, transaction).finish(Kind::Unknown, ScriptBuf::new());
        // Only a commitment has outputs that we could claim.
        closure.unexplained.clear();
        // Against an earlier state, the peer's output may be the only one that fits our balance.
        let is_current = record.frozen().is_some() || close.evidence == Vetting::TrustedMajority;
        let paid = paid_cooperatively(signer, record, params, spend);
        if let Some(paid) = paid.filter(|paid| is_current || is_known(signer, params, paid)) {
            closure.kind = Kind::Cooperative { is_close_script: params.closes_to(paid.as_bytes()), paid };
        }
        return closure;
    };
    // We sign only a frozen state, so a freeze's choice, which comes last, is the likeliest.
    let mut candidates: Vec<_> =
        record.valid_states().filter(|state| state.holder_number() == Some(number)).collect();
    candidates.dedup_by_key(|state| state.digest);
    let ours = candidates.into_iter().rev().find_map(|state| {
        let built = holder_commitment(signer, state).filter(|built| built.txid == spend.txid)?;
        Some(of_holder(state, &built))
    });
    ours.unwrap_or_else(|| {
        let versions = record.states().flat_map(|state| &state.counterparty);
        let listed =
            versions.filter(|version| version.commitment.number == number).map(|version| version.point);
        let revealed = record.revocation(number).and_then(|secret| secret.point());
        let mut points: Vec<_> = revealed.map_or_else(|| listed.collect(), |point| vec![point]);
        points.dedup();
        let readings = points.into_iter().filter_map(|point| of_counterparty(history, close, number, point));
        let best = readings
            .min_by_key(|closure| closure.unexplained.len())
            .or_else(|| of_forgotten(signer, close, number));
        let mut closure =
            best.unwrap_or_else(|| Matcher::new(params, transaction).finish(Kind::Unknown, ScriptBuf::new()));
        if !closure.is_complete() {
            let ours = Scripts::derive(params, Side::Holder, signer.commitment_point(record.id, number));
            closure.our_revocation =
                ours.ok().map(|it| hash160::Hash::hash(&it.revocation_key().serialize()));
        }
        closure
    })
}

/// The number of a commitment that we have signed and the record lacks. Without the signature, a peer who names a
/// false funding output, or anyone who feeds this replica a block, could stop the node.
pub(crate) fn lacked_commitment(record: &Channel, transaction: &Transaction) -> Option<u64> {
    let params = &record.current()?.params;
    let number = tx::commitment_number(params, transaction)?;
    (record.lacks_commitment(number) && tx::is_signed_by_holder(params, transaction)).then_some(number)
}

/// A peer can name any output as its funding. The node finds out before it lets the channel move on.
pub(crate) fn is_only_promised(state: &ChannelState) -> bool {
    !state.params.holder_is_funder && state.holder_number().max(state.counterparty_number()) <= Some(0)
}

/// Every spend of a true funding output shows its script, a thief's too.
fn opens_funding_script(params: &ChannelParams, transaction: &Transaction) -> bool {
    let (outpoint, script) = (tx::funding_outpoint(params), tx::funding_script(params));
    let mut inputs = transaction.input.iter();
    inputs.any(|input| input.previous_output == outpoint && input.witness.last() == Some(script.as_bytes()))
}

/// The script that takes our balance, if this is a cooperative close. One that the node ordered may pay a sweep
/// address that has changed since, of which nothing is kept.
fn paid_cooperatively(
    signer: &Signer,
    record: &Channel,
    params: &ChannelParams,
    spend: &Spend,
) -> Option<ScriptBuf> {
    let transaction = &*spend.transaction;
    let was_agreed = record.seal.as_ref().is_some_and(|seal| seal.intent.was_cooperative());
    let outputs = transaction.output.iter().take(if was_agreed { 2 } else { 0 });
    let known = [Script::from_bytes(&params.close_script), signer.sweep_script()];
    let known = known.into_iter().filter(|script| !script.is_empty());
    let scripts = known.chain(outputs.map(|output| &*output.script_pubkey));
    // The signer would also take the peer's larger output, or none for a small balance. But only one side bears the fee.
    let misfit = |ours: &&Script| {
        let (to_us, to_them) = (paid(transaction, ours, true), paid(transaction, ours, false));
        let commitments = record.states().filter_map(|state| Some(&state.holder.as_ref()?.commitment));
        let gaps = commitments
            .map(|it| to_us.abs_diff(it.to_holder_sat).min(to_them.abs_diff(it.to_counterparty_sat)));
        (to_us == 0 || !is_known(signer, params, ours), gaps.min())
    };
    let possible = scripts.filter(|ours| could_be_cooperative(signer, record, transaction, ours));
    possible.min_by_key(misfit).map(Script::to_owned)
}

fn is_known(signer: &Signer, params: &ChannelParams, script: &Script) -> bool {
    script == signer.sweep_script() || params.closes_to(script.as_bytes())
}

fn paid(transaction: &Transaction, ours: &Script, to_us: bool) -> u64 {
    let outputs = transaction.output.iter().filter(|output| (*output.script_pubkey == *ours) == to_us);
    outputs.map(|output| output.value.to_sat()).sum()
}

/// Whether the signer would agree to these amounts. Being frozen proves nothing: any spend freezes a channel.
fn could_be_cooperative(signer: &Signer, record: &Channel, transaction: &Transaction, ours: &Script) -> bool {
    let terms = Closing {
        to_holder_sat: paid(transaction, ours, true),
        to_counterparty_sat: paid(transaction, ours, false),
        holder_script: signer.sweep_script().to_bytes(),
        counterparty_script: Vec::new(),
    };
    record.states().any(|state| signer.check_closing(state, &terms).is_ok())
}

pub(crate) fn holder_commitment(signer: &Signer, state: &ChannelState) -> Option<CommitmentTx> {
    let commitment = &state.holder.as_ref()?.commitment;
    let point = signer.commitment_point(state.id, commitment.number);
    CommitmentTx::build(&state.params, Side::Holder, point, commitment).ok()
}

fn of_holder(state: &Arc<ChannelState>, built: &CommitmentTx) -> Closure {
    let output = |vout: u32, role| Output { vout, value: built.tx.output[vout as usize].value, role };
    let balance = built.find(&built.to_local_script).map(|vout| output(vout, Role::ToLocal));
    let htlcs = built.htlcs.iter().map(|htlc| output(htlc.vout, Role::Htlc(htlc.htlc.past())));
    Closure {
        kind: Kind::Holder(state.clone()),
        outputs: balance.into_iter().chain(htlcs).collect(),
        delayed_script: built.to_local_script.to_p2wsh(),
        unexplained: Vec::new(),
        our_revocation: None,
    }
}

/// Our point follows from the number. `None` if the transaction has our balance where theirs have it.
fn of_forgotten(signer: &Signer, close: &Unidentified, number: u64) -> Option<Closure> {
    let Unidentified { record, params, spend, .. } = close;
    let point = signer.commitment_point(record.id, number);
    let delayed_script = Scripts::derive(params, Side::Holder, point).ok()?.to_local.to_p2wsh();
    let mut matcher = Matcher::new(params, &spend.transaction);
    if !matcher.outputs.is_empty() && !matcher.open.contains_key(delayed_script.as_script()) {
        return None;
    }
    matcher.assign(&delayed_script, Role::ToLocal);
    matcher.open.remove(tx::to_remote_script(params, Side::Counterparty).to_p2wsh().as_script());
    for script in Vec::from_iter(matcher.open.keys().copied()) {
        matcher.assign(script, Role::ForgottenHtlc);
    }
    Some(matcher.finish(Kind::Forgotten { number }, delayed_script))
}

/// `None` if the point fits nothing in a transaction that has outputs to explain.
fn of_counterparty(
    history: &dyn History,
    close: &Unidentified,
    number: u64,
    point: Point,
) -> Option<Closure> {
    let Unidentified { record, params, spend, missed_htlcs, .. } = close;
    let scripts = Scripts::derive(params, Side::Counterparty, point).ok()?;
    let mut matcher = Matcher::new(params, &spend.transaction);
    let to_explain = matcher.open.len();
    let delayed_script = scripts.to_local.to_p2wsh();
    matcher.assign(&delayed_script, Role::ToLocal);

    // Twins that they offered share a script whatever their expiries. The earliest then sets the deadline.
    let versions = record.states().flat_map(|state| &state.counterparty);
    let same_number = versions.filter(|version| version.commitment.number == number);
    let mut listed: Vec<_> =
        same_number.flat_map(|version| version.commitment.htlcs.iter()).map(|h| h.past()).collect();
    listed.sort_unstable_by_key(|htlc| (htlc.cltv_expiry, *htlc));
    listed.dedup();
    matcher.assign_htlcs(&scripts, &listed);
    if record.revocation(number).is_some() && !matcher.open.is_empty() {
        // Releases before 0.3.0 listed an HTLC only once, however long it was pending. A later twin's expiry does
        // no harm here, since a penalty does not depend on it.
        let pending = record.states().flat_map(|state| state.live_htlcs());
        matcher.assign_htlcs(&scripts, &Vec::from_iter(pending.map(Htlc::past).collect::<BTreeSet<_>>()));
    }
    matcher.search_history(history, record.id, number, &scripts);
    if !matcher.open.is_empty() {
        matcher.assign_htlcs(&scripts, &Vec::from_iter(missed_htlcs.iter().copied()));
    }

    // The number alone proves nothing: it may be that of a commitment of ours which this replica lacks.
    let is_revoked = record.revocation(number).is_some() && !matcher.outputs.is_empty();
    let fits = to_explain == 0 || matcher.open.len() < to_explain || is_revoked;
    fits.then(|| matcher.finish(Kind::Counterparty { number, point }, delayed_script))
}

/// Gives the outputs of a transaction that is not ours their roles, by script.
struct Matcher<'a> {
    transaction: &'a Transaction,
    open: FxHashMap<&'a Script, Vec<u32>>,
    outputs: Vec<Output>,
}

impl<'a> Matcher<'a> {
    fn new(params: &ChannelParams, transaction: &'a Transaction) -> Self {
        let mut open: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (vout, output) in (0..).zip(&transaction.output) {
            open.entry(output.script_pubkey.as_script()).or_default().push(vout);
        }
        for side in [Side::Holder, Side::Counterparty] {
            open.remove(tx::anchor_script(params, side).to_p2wsh().as_script());
        }
        let mut matcher = Self { transaction, open, outputs: Vec::new() };
        matcher.assign(&tx::to_remote_script(params, Side::Holder).to_p2wsh(), Role::ToRemote);
        matcher
    }

    fn assign(&mut self, script: &Script, role: Role) {
        for vout in self.open.remove(script).unwrap_or_default() {
            self.outputs.push(Output { vout, value: self.transaction.output[vout as usize].value, role });
        }
    }

    fn assign_htlcs(&mut self, scripts: &Scripts, htlcs: &[PastHtlc]) {
        for htlc in htlcs {
            self.assign(&scripts.htlc(htlc).to_p2wsh(), Role::Htlc(*htlc));
        }
    }

    /// Every HTLC of a commitment was added by it or before it, so walking backwards finds them all, at the latest
    /// in a row that lists every pending one.
    fn search_history(&mut self, history: &dyn History, id: ChannelName, number: u64, scripts: &Scripts) {
        let mut through = Some((number, u64::MAX));
        while let Some(end) = through.filter(|_| !self.open.is_empty()) {
            let rows = history.rows_back(id, end, HISTORY_PAGE);
            for row in &rows {
                self.assign_htlcs(scripts, &row.htlcs);
            }
            through = rows.last().and_then(|oldest| Some((oldest.number, oldest.seq.checked_sub(1)?)));
        }
    }

    fn finish(mut self, kind: Kind, delayed_script: ScriptBuf) -> Closure {
        self.outputs.sort_unstable_by_key(|output| output.vout);
        let mut unexplained = Vec::from_iter(self.open.into_values().flatten());
        unexplained.sort_unstable();
        Closure { kind, outputs: self.outputs, delayed_script, unexplained, our_revocation: None }
    }
}
