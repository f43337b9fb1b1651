//! One guarded channel: what must be written or saved before each request of its daemons may be answered.
//!
//! The caller repeats [`Guarded::next`] with the same request, and does what it says, until it gives the reply.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Transaction, hashes::Hash};
use channel::{
    ChannelState, Closing, CommitmentSignatures, CounterpartyCommitment, Digest, HolderCommitment, NodeId,
    Point, Revocation, Side, Signature, Step, Update,
};
use client::Saved;
use policy::{Ledger, Limits, Node};

use super::{
    amounts,
    entry::{Entry, Validated},
    feerates,
    refunds::Outcomes,
};
use crate::protocol::hsm::{FALSE_SIGNATURE, Proposal, Request, reply};

const KEPT_SECRETS: usize = 2;
const KEPT_CLOSES: usize = 16;

/// It only ever rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Open,
    /// It is frozen for a cooperative close.
    Cooperating,
    /// The node or the cluster has given it up, and it ends on chain.
    Closing,
    /// The cluster is proven to have lost its state, so only the peer can close it.
    Lost,
}

#[derive(Debug)]
pub enum Next {
    Reply(Vec<u8>),
    /// Flush the entry, and then call [`Guarded::written`].
    Write,
    /// Fetch our points from this number on, for [`Guarded::learn_points`].
    Points(u64),
    /// For [`Guarded::saved`].
    Save(Step),
    /// For [`Guarded::revoked_by_fact`].
    SaveFact(Revocation),
    /// For [`Guarded::close_signed`].
    SignClose(Closing),
    /// The peer shows a secret of ours that the node has not released. The cluster's verdict is the reply.
    CheckSecret(Revocation),
}

pub struct Guarded {
    entry: Entry,
    edits: u64,
    written_edits: u64,
    stage: Stage,
    /// As the cluster has it, but for its `seq` and digests.
    pub(super) state: Option<ChannelState>,
    past_htlcs: u64,
    signed: Option<Signed>,
    pub outcomes: Outcomes,
}

/// The peer's commitment that the cluster has signed last. The node asks for the signatures one by one.
struct Signed {
    theirs: Arc<CounterpartyCommitment>,
    signatures: CommitmentSignatures,
    /// Its txid and the HTLC signatures that have been handed out, once its own has.
    handed_out: Option<(bitcoin::Txid, usize)>,
}

impl Guarded {
    pub fn from_journal(entry: Entry) -> Self {
        let (edits, written_edits, state, past_htlcs, signed, outcomes) = Default::default();
        Self { entry, edits, written_edits, stage: Stage::Open, state, past_htlcs, signed, outcomes }
    }

    pub fn unwritten(entry: Entry) -> Self {
        Self { edits: 1, ..Self::from_journal(entry) }
    }

    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    /// Nothing is answered or saved until the change is written.
    pub fn edit(&mut self) -> &mut Entry {
        self.edits += 1;
        &mut self.entry
    }

    /// The entry, and what to pass to [`written`](Self::written).
    pub fn to_write(&self) -> (Entry, u64) {
        (self.entry.clone(), self.edits)
    }

    pub fn written(&mut self, edits: u64) {
        self.written_edits = self.written_edits.max(edits);
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn reach(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
    }

    pub fn is_in_cluster(&self) -> bool {
        self.state.is_some()
    }

    pub fn holder_number(&self) -> Option<u64> {
        self.state.as_ref()?.holder_number()
    }

    /// Takes the cluster's state, at the start.
    pub fn load(&mut self, record: &client::Channel) {
        (self.state, self.past_htlcs) = (record.current().map(|state| (**state).clone()), record.past_htlcs);
        self.follow(record);
    }

    /// Takes what can change in the cluster without a step.
    pub fn follow(&mut self, record: &client::Channel) {
        if let Some(state) = &mut self.state {
            state.counterparty.retain(|theirs| record.revocation_fact(theirs.commitment.number).is_none());
        }
        self.reach(match &record.seal {
            _ if record.pruned => Stage::Closing,
            _ if record.is_outdated() => Stage::Lost,
            Some(seal) if seal.intent.is_cooperative() => Stage::Cooperating,
            Some(_) => Stage::Closing,
            None => Stage::Open,
        });
        if self.stage >= Stage::Closing {
            self.outcomes.follow(record);
        }
    }

    pub fn learn_points(&mut self, first: u64, points: impl IntoIterator<Item = Point>) {
        self.edit().points = (first..).zip(points).collect();
    }

    /// An error is a refusal for good.
    pub fn next(&mut self, request: &Request, limits: &Limits) -> Result<Next> {
        let next = match request {
            Request::Point(number) => self.with_point(*number, reply::point),
            Request::Validate(proposal, signatures) => self.validate(proposal, signatures, limits)?,
            Request::Revoke(number) => self.revoke(*number)?,
            Request::SignCommitment(proposal, point) => self.sign_commitment(proposal, *point)?,
            Request::SignHtlc(tx) => return self.sign_htlc(tx).context("an HTLC's commitment is not signed"),
            Request::Revocation(theirs) => self.take_revocation(*theirs)?,
            Request::SignPenalty => Next::Reply(reply::signature(FALSE_SIGNATURE)),
            Request::SignClose(tx) => match self.close_signature(tx) {
                Some(signature) => Next::Reply(reply::signature(signature)),
                None => Next::SignClose(self.closing(tx)?),
            },
            Request::FutureSecret(ours) => Next::CheckSecret(*ours),
            Request::Setup(_) => bail!("a guarded channel cannot have a second funding"),
            other => bail!("a guarded channel cannot answer the request {other:?}"),
        };
        Ok(if self.written_edits < self.edits { Next::Write } else { next })
    }

    fn with_point(&self, number: u64, reply: impl FnOnce(Point) -> Vec<u8>) -> Next {
        // A reconnect goes back by up to two.
        self.entry
            .points
            .get(&number)
            .map_or(Next::Points(number.saturating_sub(2)), |point| Next::Reply(reply(*point)))
    }

    /// The cluster must hold no commitment of ours that the node's database lacks, so this one only goes into the
    /// journal. It is judged now, because after a later refusal the node would not recognise the close.
    fn validate(
        &mut self,
        proposal: &Proposal,
        signatures: &CommitmentSignatures,
        limits: &Limits,
    ) -> Result<Next> {
        self.ensure_not_closing()?;
        let (params, number) = (self.entry.params.clone(), proposal.number);
        let commitment = amounts::commitment(&params, Side::Holder, proposal)?;
        let new = Validated {
            txid: proposal.tx.compute_txid().to_byte_array(),
            own_fee_sat: amounts::own_fee_sat(&params, &commitment, proposal.feerate_per_kw),
            holder: Arc::new(HolderCommitment { commitment, counterparty_signatures: signatures.clone() }),
        };
        if self.entry.validated.as_ref() != Some(&new) {
            let due = self.holder_number().map_or(0, |newest| newest + 1);
            ensure!(number == due, "the node has commitment {number} where {due} is due");
            if let Some(state) = &self.state {
                self.after(&new.step())?;
                Ledger::of(state, self.past_htlcs).admit(&new.step(), limits, Node::AsksFirst)?;
            }
            let entry = self.edit();
            let earlier = entry.validated.replace(new.clone()).filter(|earlier| earlier.number() < number);
            entry.previous = earlier.map(|earlier| earlier.txid).or(entry.previous);
        }
        // A funder broadcasts next, and asks nothing more before it does.
        if params.holder_is_funder && self.holder_number().is_none() {
            return Ok(Next::Save(new.step()));
        }
        Ok(self.with_point(number + 1, reply::validated))
    }

    fn revoke(&self, number: u64) -> Result<Next> {
        if let Some(released) = self.entry.secrets.iter().find(|released| released.number == number) {
            return Ok(self.with_point(number + 2, |next| reply::revoked(released.secret, next)));
        }
        self.ensure_not_closing()?;
        let next = self.entry.validated.as_ref().filter(|next| next.number().checked_sub(1) == Some(number));
        Ok(Next::Save(
            next.with_context(|| format!("the journal lacks the commitment after {number}"))?.step(),
        ))
    }

    fn sign_commitment(&mut self, proposal: &Proposal, point: Point) -> Result<Next> {
        self.ensure_not_closing()?;
        let params = &self.entry.params;
        let commitment = amounts::commitment(params, Side::Counterparty, proposal)?;
        let own_fee_sat = amounts::own_fee_sat(params, &commitment, proposal.feerate_per_kw);
        let theirs = Arc::new(CounterpartyCommitment { commitment, point });
        if let Some(signed) = self.signed.as_mut().filter(|signed| signed.theirs == theirs) {
            signed.handed_out = Some((proposal.tx.compute_txid(), 0));
            return Ok(Next::Reply(reply::signature(signed.signatures.commitment)));
        }
        let mut step = Step::default();
        if self.state.is_none() {
            if let Some(limits) = params.limits.filter(|_| params.holder_is_funder) {
                feerates::admit_opening(proposal.feerate_per_kw, limits)?;
            }
            let first = self.entry.validated.as_ref().map(Validated::step).unwrap_or_default();
            step = Step { open: Some(params.clone()), ..first };
        }
        (step.counterparty, step.own_fees.counterparty) = (Some(theirs), Some(own_fee_sat));
        // The node stores a commitment before it has it signed, so only an old database makes a second version.
        let is_new = |state: &ChannelState| state.counterparty_number() < Some(proposal.number);
        ensure!(
            self.state.as_ref().is_none_or(|state| is_new(state) || state.includes(&step)),
            "the node's database lacks a commitment that the cluster has signed"
        );
        Ok(Next::Save(step))
    }

    fn sign_htlc(&mut self, tx: &Transaction) -> Option<Next> {
        let Signed { signatures, handed_out, .. } = self.signed.as_mut()?;
        let spent = tx.input.first()?.previous_output.txid;
        let (_, count) = handed_out.as_mut().filter(|(txid, _)| *txid == spent)?;
        let signature = *signatures.htlcs.get(*count)?;
        *count += 1;
        Some(Next::Reply(reply::htlc_signature(signature)))
    }

    /// The node acts on a revocation as soon as it has the reply, and never repeats one that it has stored.
    fn take_revocation(&self, theirs: Revocation) -> Result<Next> {
        let state = self.state.as_ref().context("the channel is not open")?;
        Ok(if state.counterparty.first().is_some_and(|oldest| oldest.commitment.number > theirs.number) {
            Next::Reply(reply::revocation())
        } else if self.stage == Stage::Open {
            Next::Save(Step { revocation: Some(theirs), ..Step::default() })
        } else {
            ensure!(
                state.counterparty_number() > Some(theirs.number),
                "the peer revokes its newest commitment"
            );
            Next::SaveFact(theirs)
        })
    }

    pub fn revoked_by_fact(&mut self, theirs: Revocation) {
        if let Some(state) = &mut self.state {
            state.counterparty.retain(|version| version.commitment.number > theirs.number);
        }
    }

    pub fn learn_released(&mut self, ours: Revocation) {
        if self.entry.secrets.last().is_none_or(|newest| newest.number < ours.number) {
            push_keeping(&mut self.entry.secrets, ours, KEPT_SECRETS);
        }
    }

    pub fn saved(&mut self, step: &Step, saved: Saved) -> Result<()> {
        self.state = Some(self.after(step)?);
        // These are flushed with the next commitment. Until then the cluster gives the newest again.
        if let Some((number, secret)) = saved.secret {
            self.learn_released(Revocation { number, secret });
        }
        if let Some(theirs) = step.counterparty.clone() {
            let signatures = saved.signatures.context("the cluster has not signed the peer's commitment")?;
            self.signed = Some(Signed { theirs, signatures, handed_out: None });
        }
        Ok(())
    }

    /// The step that brings the cluster up to the node's commitment with this txid, if it is one behind.
    pub fn catch_up(&self, txid: [u8; 32]) -> Option<Step> {
        let newest = self.entry.validated.as_ref().filter(|newest| newest.txid == txid)?;
        (self.holder_number()? + 1 == newest.number()).then(|| newest.step())
    }

    pub fn closing(&self, tx: &Transaction) -> Result<Closing> {
        let commitment = &self.entry.validated.as_ref().context("the channel is not open")?.holder.commitment;
        amounts::closing(&self.entry.params, &self.entry.close_to, commitment, tx)
    }

    pub fn close_signature(&self, tx: &Transaction) -> Option<Signature> {
        let wanted = tx.compute_txid().to_byte_array();
        self.entry.closes.iter().find(|(txid, _)| *txid == wanted).map(|(_, signature)| *signature)
    }

    pub fn close_signed(&mut self, closing: &Closing, signature: Signature) {
        let txid = channel::tx::closing_tx(&self.entry.params, closing).compute_txid().to_byte_array();
        push_keeping(&mut self.edit().closes, (txid, signature), KEPT_CLOSES);
        self.reach(Stage::Cooperating);
    }

    fn ensure_not_closing(&self) -> Result<()> {
        ensure!(self.stage < Stage::Closing, "the channel is being closed by force");
        Ok(())
    }

    fn after(&self, step: &Step) -> Result<ChannelState> {
        // This never leaves the signer, so the name only has to be that of the state before.
        let name = self.state.as_ref().map_or(NodeId::FIRST.channel(self.entry.id), |state| state.id);
        let update = Update::after(name, self.state.as_ref(), step.clone());
        Ok(ChannelState::apply(self.state.as_ref(), &update, Digest::NONE)?)
    }
}

fn push_keeping<T>(list: &mut Vec<T>, newest: T, most: usize) {
    list.push(newest);
    list.drain(..list.len().saturating_sub(most));
}
