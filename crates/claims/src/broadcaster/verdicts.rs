//! What follows from the node's answer to a broadcast.

use bitcoind::{Error, Rejection, RejectionKind};

use crate::broadcaster::health::PATIENCE;
use crate::broadcaster::mempool_watch::Probe;
use crate::broadcaster::pending::Trouble;
use crate::broadcaster::send::{Order, Verdict};
use crate::broadcaster::shared::Sent;
use crate::broadcaster::state::{State, Watch};
use crate::engine::Engine;
use crate::gossip::Gossip;
use crate::priority::Priority;
use crate::resolver::wallet::CoinUse;

impl Engine {
    pub(crate) fn sent(
        &mut self,
        priority: Priority,
        orders: Vec<Order>,
        verdicts: Result<Vec<Verdict>, Error>,
    ) {
        self.attempts.loads[priority].sends -= 1;
        self.attempts.sends.answered();
        self.attempts.loads[priority].claims -= orders.len();
        let refusal = Trouble::of(&verdicts);
        let failure = match &verdicts {
            Err(error) => Some(error.to_string()),
            // If any claim got through, the others' faults are their own.
            Ok(all) => {
                orders.iter().zip(all).map(|(order, verdict)| self.failure(order, verdict)).min().flatten()
            }
        };
        match failure {
            Some(cause) => self.attempts.sends.failed(self.now, orders[0].claim.key, cause),
            None => self.attempts.sends.forget_failure(),
        }
        let (mut verdicts, mut news) = (verdicts.into_iter().flatten(), Vec::new());
        for order in orders {
            match verdicts.next() {
                Some(verdict @ (Verdict::Accepted(_) | Verdict::Queued)) => {
                    let probe = if let Verdict::Accepted(probe) = verdict { Some(probe) } else { None };
                    let sent = Sent::of(&order, probe);
                    self.attempts.shared.record(
                        &sent,
                        &mut self.wallet,
                        (self.tracker.height(), self.now),
                        probe.is_some(),
                    );
                    news.extend(order.draft.copy.is_none().then_some(sent));
                    let (claim, fee) = (order.claim.clone(), order.payment.fee);
                    self.accepted(order, probe);
                    if let Some(id) = claim.key.channel.filter(|_| !claim.is_commitment()) {
                        self.record_sent(id, claim.outpoints.clone(), fee);
                    }
                }
                Some(Verdict::Rejected(rejection)) => self.rejected(order, &rejection),
                Some(Verdict::NoFunding) => self.lacks_funding(order),
                Some(Verdict::CoinsTaken(coins)) => {
                    coins.into_iter().for_each(|coin| self.wallet.set_use(coin, Some(CoinUse::Taken)));
                    self.attempts.wants_coin_check = true;
                    self.fail(&order.claim, None);
                }
                Some(Verdict::ParentGone) => self.fail(&order.claim, None),
                Some(Verdict::Unsignable(error)) => {
                    self.fail(&order.claim, Some(Trouble::Refused(error.to_string())));
                }
                None => self.fail(&order.claim, refusal.clone()),
            }
        }
        if !news.is_empty() {
            self.tell(&Gossip::Sent(news));
        }
    }

    /// Why the node has not taken a claim, unless a peer can have caused that. Its pin would disable all five replicas.
    fn failure(&mut self, order: &Order, verdict: &Verdict) -> Option<String> {
        match verdict {
            Verdict::Rejected(rejection) => (!rejection.is_for_a_rival()).then(|| rejection.to_string()),
            Verdict::Unsignable(error) => Some(error.to_string()),
            Verdict::Queued => {
                let since = self.pending.current(&order.claim)?.queued_since?;
                (self.now >= since + PATIENCE)
                    .then(|| "the Bitcoin node takes it, but not into its mempool".into())
            }
            Verdict::Accepted(_) | Verdict::CoinsTaken(_) | Verdict::ParentGone | Verdict::NoFunding => None,
        }
    }

    /// There is no probe if the mempool does not show it.
    fn accepted(&mut self, Order { claim, draft, payment, .. }: Order, probe: Option<Probe>) {
        let Some(entry) = self.pending.current(&claim) else { return };
        self.attempts.has_sent |= draft.copy.is_none();
        (entry.paid, entry.spends_nothing) = (Some(payment.fee), false);
        entry.note_in_mempool(probe.map(|probe| (probe, payment.fee + draft.priced.parent.fee)));
        if entry.trouble == Some(Trouble::NoCoins) && entry.funded {
            entry.retry_later(self.now);
        } else if let Some(probe) = probe {
            entry.rest(State::InMempool(Watch { probes: vec![probe], ..draft.watch }));
            entry.note_arrival(draft.copy.is_some());
        } else {
            entry.await_arrival(self.now);
        }
    }

    /// It is tried again at once only if the next transaction will differ.
    fn rejected(&mut self, Order { claim, draft, payment, new_coins }: Order, rejection: &Rejection) {
        self.attempts.shared.forget(&claim);
        let Some(entry) = self.pending.current(&claim) else { return };
        entry.spends_nothing = false;
        let has_grown = (1..payment.coins.len()).contains(&new_coins.len());
        // If the peer's child pays for the parent, a node rates ours alone, and a further coin dilutes that rate.
        let is_diluted = has_grown && draft.standing.coins.is_some();
        match rejection.kind() {
            RejectionKind::ReplacementUnderpaid if !is_diluted => {
                (entry.refusals, entry.refused_fee) = (entry.refusals + 1, payment.fee);
                entry.retry_later(self.now);
            }
            RejectionKind::ClusterTooLarge if draft.their_anchor.is_some() => {
                entry.full_cluster = draft.their_anchor;
                entry.retry_later(self.now);
            }
            RejectionKind::ClusterTooLarge | RejectionKind::ReplacementUnderpaid if has_grown => {
                entry.cannot_grow = true;
                entry.retry_later(self.now);
            }
            RejectionKind::FeeTooLow if draft.copy.is_some() => entry.retry_later(self.now),
            kind => {
                entry.rest(State::Rejected(draft.watch));
                entry.trouble =
                    (kind == RejectionKind::Invalid).then(|| Trouble::Refused(rejection.to_string()));
                if matches!(kind, RejectionKind::MissingInputs | RejectionKind::AlreadyConfirmed) {
                    // Usually a block that we are about to read. Asking also mends a spend that was ever missed.
                    claim
                        .outpoints
                        .iter()
                        .for_each(|outpoint| self.tracker.ask(*outpoint, claim.key.channel));
                }
            }
        }
    }

    fn lacks_funding(&mut self, Order { claim, draft, .. }: Order) {
        self.attempts.shared.forget(&claim);
        let Some(entry) = self.pending.current(&claim) else { return };
        entry.coins.clear();
        entry.rest(State::Rejected(draft.watch));
        if !std::mem::replace(&mut entry.spends_nothing, true) {
            self.tracker.ask(claim.outpoints[0], claim.key.channel);
        }
    }
}
