//! What LDK has asked of one channel, and what the cluster has answered. It does no I/O.

use std::sync::Arc;

use channel::{
    Basepoints, ChannelParams, ChannelState, Closing, CommitmentSignatures, CounterpartyCommitment,
    HolderCommitment, Revocation, Secret, Signature, Step,
};
use client::Saved;

use crate::{
    connections::Moment,
    convert::{self, LdkName},
    losses::behind::Age,
    signing::{
        durability::{Call, Durability},
        keys::Points,
        outbox::Outbox,
    },
};

/// LDK's newest request of one kind. LDK repeats a request until it gets the answer.
pub(crate) struct Ask<Q, A>(Option<(Q, Option<A>)>);

impl<Q, A> Default for Ask<Q, A> {
    fn default() -> Self {
        Self(None)
    }
}

impl<Q: PartialEq + Clone, A> Ask<Q, A> {
    /// The answer to exactly this question, which replaces any other.
    pub fn ask(&mut self, question: Q) -> Option<&A> {
        self.0.take_if(|(asked, _)| *asked != question);
        self.0.get_or_insert((question, None)).1.as_ref()
    }

    pub fn unanswered(&self) -> Option<Q> {
        self.0.as_ref().filter(|(_, answer)| answer.is_none()).map(|(question, _)| question.clone())
    }

    pub fn answer(&mut self, question: &Q, answer: A) {
        if let Some((_, slot)) = self.0.as_mut().filter(|(asked, _)| asked == question) {
            *slot = Some(answer);
        }
    }
}

/// A channel only moves down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// The cluster does not know the channel yet.
    #[default]
    New,
    Open,
    /// Frozen, or about to be, for a cooperative close.
    Cooperating,
    /// The cluster refused something for good, and LDK will ask for a force close.
    Refused,
    /// Frozen for a force close.
    Frozen,
}

/// Who wants a force close that the cluster has yet to hear of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CloseWish {
    #[default]
    Nobodys,
    /// A peer can bring this about, so it is no order.
    Ldks,
    Applications,
}

pub(crate) enum Work {
    Decide,
    Save(Step),
    SignClosing(Closing),
    ForceClose,
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub stage: Stage,
    /// Known only for a channel that was created since the start, which is when LDK asks for them.
    pub basepoints: Option<Basepoints>,
    pub params: Option<Arc<ChannelParams>>,
    /// What the cluster held at the start, unless the store is known to be current.
    pub found: Option<Arc<ChannelState>>,
    pub age: Age,
    /// Full disks have yet to confirm the step that `signed` and `is_closable` go by, so nothing may rely on those.
    pub is_undecided: bool,
    pub points: Points,
    pub withholds_next_point: bool,
    /// LDK has asked in vain for the point without which it sends no `channel_ready`.
    pub owes_ready_point: bool,
    pub outbox: Outbox,
    /// The outbox's commitment has yet to be saved, or sent again for its secret.
    pub holder_is_unsaved: bool,
    /// A majority has a commitment of ours, so the cluster can close the channel.
    pub is_closable: bool,
    pub durability: Durability,
    /// When LDK last asked for a secret or a signature, other than in a retry.
    pub first_call_at: Moment,
    /// Once our first commitment is saved, LDK sends `funding_signed` or `channel_ready` without waiting for the
    /// monitor, and the peer may use the channel. So that step waits until a standby would find the monitor.
    pub awaits_first_monitor: bool,
    pub secret: Option<(u64, Secret)>,
    /// The secret in the peer's last greeting, which may be false.
    pub greeting: Option<Revocation>,
    pub is_proof_queued: bool,
    /// Since the start, the peer has sent a greeting that proves no loss.
    pub is_greeted: bool,
    pub signing: Ask<Arc<CounterpartyCommitment>, CommitmentSignatures>,
    /// Of the newest commitment of theirs that LDK has built.
    pub their_base_fee_sat: u64,
    /// The newest commitment of theirs that a majority has saved.
    pub signed: Option<Arc<CounterpartyCommitment>>,
    /// As the cluster counts them against its limit.
    pub past_htlcs: u64,
    pub closing: Ask<Closing, Signature>,
    pub close_wish: CloseWish,
    /// LDK has been told "later", and asks again only when it is woken. Waking it costs a write of the manager.
    pub is_awaited: bool,
}

impl Ledger {
    pub fn ldk_name(&self) -> Option<LdkName> {
        self.params.as_deref().map(convert::ldk_name)
    }

    /// Those of ours that would best prove the cluster to be behind.
    pub fn newest_secrets(&self) -> [Option<Revocation>; 2] {
        match self.secret {
            Some((number, secret)) => [Some(Revocation { number, secret }), None],
            None => [self.greeting, self.outbox.released],
        }
    }

    /// Puts the newest secret into the outbox, and returns whether that lacked it.
    pub fn note_released(&mut self) -> bool {
        let newest = self.secret.map(|(number, secret)| Revocation { number, secret });
        newest.is_some_and(|newest| self.outbox.released.replace(newest) != Some(newest))
    }

    /// Whether that secret, if it is ours, shows the node to have lost state that it still relies on.
    pub fn would_be_behind(&self, secret: Revocation) -> bool {
        Some(secret.number) >= self.outbox.holder_number() && !self.outbox.is_written_off()
    }

    pub fn is_unfunded(&self) -> bool {
        self.outbox.holder.is_none() && self.found.is_none()
    }

    pub fn reach(&mut self, stage: Stage) {
        self.stage = self.stage.max(stage);
    }

    pub fn show_holder(&mut self, holder: Arc<HolderCommitment>) {
        self.outbox.holder = Some(holder);
        self.holder_is_unsaved = true;
        self.durability.holder_shown();
    }

    /// The guard's persister has saved the monitor, with the commitments of those numbers. Work starts on `theirs`
    /// before LDK asks for it, but never without ours.
    pub fn monitor_saved(
        &mut self,
        holder_number: Option<u64>,
        their_number: Option<u64>,
        theirs: Option<Arc<CounterpartyCommitment>>,
    ) {
        self.awaits_first_monitor = false;
        if holder_number.is_some() && holder_number == self.outbox.holder_number() {
            self.durability.holder_saved();
        }
        their_number.into_iter().for_each(|number| self.durability.theirs_saved(number));
        if let Some(theirs) = theirs.filter(|_| self.durability.has_holder() || !self.holder_is_unsaved) {
            self.signing.ask(theirs);
        }
    }

    pub fn next_work(&self) -> Option<Work> {
        if self.is_undecided && self.stage <= Stage::Cooperating {
            return Some(Work::Decide);
        }
        // A close comes after the steps, so that it freezes the newest state that the node has persisted. A frozen
        // channel still answers its last step, whose secret a standby may owe the peer.
        let step = self.next_step().filter(|_| self.stage <= Stage::Cooperating).map(Work::Save);
        step.or_else(|| match self.stage {
            _ if self.is_force_close_due() => Some(Work::ForceClose),
            Stage::Open | Stage::Cooperating => self.closing.unanswered().map(Work::SignClosing),
            Stage::New | Stage::Refused | Stage::Frozen => None,
        })
    }

    pub fn is_force_close_due(&self) -> bool {
        match self.close_wish {
            CloseWish::Nobodys => false,
            // Not while cooperating, when LDK asks at every start until the close confirms. No HTLC is at risk
            // then, and the cluster force-closes at its own deadline.
            CloseWish::Ldks => matches!(self.stage, Stage::Open | Stage::Refused),
            CloseWish::Applications => self.stage != Stage::New,
        }
    }

    fn next_step(&self) -> Option<Step> {
        let params = self.params.as_ref().filter(|_| !self.awaits_first_monitor)?;
        let (holder, counterparty) = (self.unsaved_holder(), self.signing.unanswered());
        (holder.is_some() || counterparty.is_some()).then(|| Step {
            open: (self.stage == Stage::New).then(|| params.clone()),
            revocation: self.outbox.revocation.filter(|_| counterparty.is_some()),
            holder,
            counterparty,
            ..Step::default()
        })
    }

    /// The first has no HTLCs, and waits only for its monitor.
    fn unsaved_holder(&self) -> Option<Arc<HolderCommitment>> {
        let may_go = self.durability.has_holder() || self.outbox.holder_number() == Some(0);
        let holder = self.outbox.holder.as_ref().filter(|_| self.holder_is_unsaved && may_go)?;
        Some(Arc::new(HolderCommitment {
            commitment: convert::with_fee(holder.commitment.clone(), &self.params.as_ref()?.funding),
            counterparty_signatures: holder.counterparty_signatures.clone(),
        }))
    }

    /// The step's commitment of ours needs no more sending, unless LDK has shown another since.
    fn holder_done(&mut self, step: &Step) {
        let signature = |holder: &Arc<HolderCommitment>| holder.counterparty_signatures.commitment;
        if step.holder.as_ref().map(signature) == self.outbox.holder.as_ref().map(signature) {
            self.holder_is_unsaved = false;
        }
    }

    pub fn saved(&mut self, step: &Step, saved: Saved) {
        self.reach(Stage::Open);
        self.holder_done(step);
        self.is_closable |= step.holder.is_some();
        self.secret = saved.secret;
        if let (Some(commitment), Some(signatures)) = (&step.counterparty, saved.signatures) {
            self.signing.answer(commitment, signatures);
            let before = self.signed.replace(commitment.clone());
            let before = before.as_ref().map_or(&[][..], |signed| &signed.commitment.htlcs);
            self.past_htlcs += channel::added(before, &commitment.commitment.htlcs).len() as u64;
        }
    }

    /// LDK forwards and refunds on a revocation. That is safe only if the cluster has signed the commitment
    /// that replaces the revoked one, for by then it also has the commitment of ours that led to it.
    pub fn may_be_revoked(&self, number: u64) -> bool {
        self.signed.as_ref().is_some_and(|signed| signed.commitment.number > number)
    }

    /// LDK shows each commitment of ours once, and the cluster gets it only once the monitor has it.
    pub fn has_forgotten_holder(&self, shown: &HolderCommitment) -> bool {
        self.found.as_ref().is_some_and(|state| Some(shown.commitment.number) <= state.holder_number())
    }

    /// LDK builds each commitment once, and the cluster signs it only once the monitor has it.
    pub fn has_forgotten_theirs(&self, asked: &CounterpartyCommitment) -> bool {
        let found = self.found.as_ref().and_then(|state| state.counterparty.last());
        found.is_some_and(|signed| asked.commitment.number <= signed.commitment.number && *asked != **signed)
    }

    /// After a crash, the peer may send another commitment under the same number. The secret of the one before
    /// must wait until the cluster has the replacement.
    pub fn ask_for_secret(&mut self, number: u64, call: Call) -> Option<Secret> {
        if self.outbox.holder_number() == Some(number + 1) {
            self.durability.secret_asked(call);
            if self.holder_is_unsaved || !self.durability.may_release_secret() {
                return None;
            }
        }
        self.secret.filter(|(revoked, _)| *revoked == number).map(|(_, secret)| secret)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{POINT, holder, params, theirs};

    /// As LDK asks once the persister has saved our newest commitment.
    fn ask_when_saved(ledger: &mut Ledger, number: u64) -> Option<Secret> {
        ledger.monitor_saved(Some(number + 1), None, None);
        ledger.ask_for_secret(number, Call::First)
    }

    fn show_holder(ledger: &mut Ledger, number: u64, signature: u8) {
        ledger.show_holder(holder(number, signature));
    }

    fn open() -> Ledger {
        Ledger { stage: Stage::Open, params: Some(params()), ..Ledger::default() }
    }

    fn revoking(number: u64) -> Saved {
        let secret = Some((number, Secret([1; 32])));
        Saved { seq: 0, secret, secret_point: None, signatures: None, next_point: POINT }
    }

    #[test]
    fn a_peers_greeting_is_shown_until_a_step_has_released_a_secret() {
        let greeting = Revocation { number: 3, secret: Secret([3; 32]) };
        let mut ledger = Ledger { greeting: Some(greeting), ..open() };
        assert!(ledger.newest_secrets().contains(&Some(greeting)));
        show_holder(&mut ledger, 5, 1);
        ask_when_saved(&mut ledger, 4);
        ledger.saved(&ledger.next_step().unwrap(), revoking(4));
        assert_eq!(Vec::from_iter(ledger.newest_secrets().iter().flatten().map(|it| it.number)), [4]);
    }

    #[test]
    fn a_secret_waits_for_the_very_commitment_that_ldk_holds() {
        let mut ledger = open();
        show_holder(&mut ledger, 5, 1);
        assert_eq!(ask_when_saved(&mut ledger, 4), None);
        let from_before_the_crash = ledger.next_step().unwrap();
        show_holder(&mut ledger, 5, 2);
        ledger.saved(&from_before_the_crash, revoking(4));
        assert_eq!(ask_when_saved(&mut ledger, 4), None);
        ledger.saved(&ledger.next_step().unwrap(), revoking(4));
        assert_eq!(ask_when_saved(&mut ledger, 4), Some(Secret([1; 32])));
        assert_eq!(ask_when_saved(&mut ledger, 5), None);
    }

    #[test]
    fn a_commitment_stays_in_the_node_until_ldk_has_persisted_it() {
        let mut ledger = open();
        show_holder(&mut ledger, 5, 1);
        ask_when_saved(&mut ledger, 3);
        assert!(ledger.next_work().is_none());
        ledger.close_wish = CloseWish::Ldks;
        assert!(matches!(ledger.next_work(), Some(Work::ForceClose)));
        ask_when_saved(&mut ledger, 4);
        assert!(ledger.next_step().unwrap().holder.is_some());
        show_holder(&mut ledger, 6, 2);
        assert!(ledger.next_step().is_none());
    }

    #[test]
    fn a_retry_neither_sends_a_new_commitment_nor_gets_the_secret_before_it() {
        let mut ledger = open();
        show_holder(&mut ledger, 5, 1);
        assert_eq!(ledger.ask_for_secret(4, Call::Retry), None);
        assert!(ledger.next_work().is_none());
        ledger.monitor_saved(Some(5), None, None);
        ledger.saved(&ledger.next_step().unwrap(), revoking(4));
        assert_eq!(ledger.ask_for_secret(4, Call::Retry), None);
        assert_eq!(ask_when_saved(&mut ledger, 4), Some(Secret([1; 32])));
    }

    #[test]
    fn no_call_is_taken_for_the_persisters_report() {
        let (mut ledger, first) = (open(), Call::First);
        show_holder(&mut ledger, 5, 1);
        assert_eq!(ledger.ask_for_secret(4, first), None);
        assert!(ledger.next_work().is_none());
        ledger.monitor_saved(Some(5), None, None);
        assert_eq!(ledger.ask_for_secret(4, first), None);
        ledger.saved(&ledger.next_step().unwrap(), revoking(4));
        assert_eq!(ledger.ask_for_secret(4, Call::Retry), Some(Secret([1; 32])));
    }

    #[test]
    fn a_force_close_follows_the_last_commitment_and_is_not_repeated() {
        let mut ledger = Ledger { close_wish: CloseWish::Ldks, ..open() };
        show_holder(&mut ledger, 5, 1);
        assert_eq!(ask_when_saved(&mut ledger, 4), None);
        let Some(Work::Save(step)) = ledger.next_work() else { panic!("the commitment comes first") };
        ledger.saved(&step, revoking(4));
        assert!(matches!(ledger.next_work(), Some(Work::ForceClose)));
        ledger.reach(Stage::Frozen);
        assert!(ledger.next_work().is_none());
    }

    #[test]
    fn a_revocation_counts_only_once_the_commitment_after_it_is_signed() {
        let mut ledger = Ledger { signed: Some(theirs(7, &[])), ..open() };
        assert!(ledger.may_be_revoked(6));
        ledger.signing.ask(theirs(8, &[]));
        assert!(!ledger.may_be_revoked(7));
        let signatures = Some(holder(0, 1).counterparty_signatures.clone());
        ledger.saved(&ledger.next_step().unwrap(), Saved { signatures, ..revoking(4) });
        assert!(ledger.may_be_revoked(7));
    }

    #[test]
    fn their_commitment_is_not_sent_ahead_of_ours() {
        let mut ledger = open();
        show_holder(&mut ledger, 5, 1);
        ledger.monitor_saved(None, Some(8), Some(theirs(8, &[])));
        assert!(ledger.next_step().is_none());
        ledger.monitor_saved(Some(5), Some(8), Some(theirs(8, &[])));
        assert!(ledger.next_step().is_some_and(|step| step.holder.is_some() && step.counterparty.is_some()));
    }

    #[test]
    fn ldk_cannot_force_a_cooperative_close_unless_the_cluster_has_refused_it() {
        let mut ledger = Ledger { close_wish: CloseWish::Ldks, stage: Stage::Cooperating, ..open() };
        assert!(ledger.next_work().is_none());
        ledger.reach(Stage::Refused);
        assert!(matches!(ledger.next_work(), Some(Work::ForceClose)));
    }

    #[test]
    fn an_answer_goes_only_to_its_own_question() {
        let mut ask = Ask::default();
        assert_eq!(ask.ask(1), None);
        assert_eq!(ask.ask(2), None);
        ask.answer(&1, "for one");
        assert_eq!(ask.unanswered(), Some(2));
        ask.answer(&2, "for two");
        assert_eq!(ask.ask(2), Some(&"for two"));
        assert_eq!(ask.ask(1), None);
    }
}
