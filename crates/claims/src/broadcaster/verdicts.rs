//! What follows from the node's answer to a broadcast.

use bitcoind::{Error, Rejection, RejectionKind};

use crate::broadcaster::mempool_watch::Probe;
use crate::broadcaster::pending::Trouble;
use crate::broadcaster::send::{Order, Verdict};
use crate::broadcaster::shared::Sent;
use crate::broadcaster::state::{State, Watch};
use crate::engine::Engine;
use crate::gossip::Gossip;
use crate::plan::wallet::CoinUse;
use crate::priority::Priority;

impl Engine {
    pub(crate) fn sent(
        &mut self,
        priority: Priority,
        orders: Vec<Order>,
        verdicts: Result<Vec<Verdict>, Error>,
    ) {
        self.attempts.loads[priority].sends -= 1;
        self.attempts.unanswered_since = None;
        self.attempts.loads[priority].claims -= orders.len();
        let refusal = Trouble::of(&verdicts);
        if verdicts.is_ok() || refusal.is_some() {
            self.attempts.refused_at = refusal.is_some().then_some(self.now);
        }
        let (mut verdicts, mut news) = (verdicts.into_iter().flatten(), Vec::new());
        for order in orders {
            match verdicts.next() {
                Some(verdict @ (Verdict::Accepted(_) | Verdict::Queued)) => {
                    let probe = if let Verdict::Accepted(probe) = verdict { Some(probe) } else { None };
                    let sent = Sent::of(&order);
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
