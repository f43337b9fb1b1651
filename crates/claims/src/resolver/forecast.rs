//! Keeping the [`Exposure`] and the [`Ledger`] in step with the channels, the wallet and the market.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Amount, FeeRate};
use channel::{ChannelName, Direction};
use policy::{MassClose, Prices};
use quorum::{Time, prefix};

use crate::engine::{Engine, RECORDS_READ_AHEAD};
use crate::plan::charges::Charges;
use crate::plan::exposure::{Exposure, Rates};
use crate::plan::grants::reserved_for_split;
use crate::plan::ledger::Ledger;
use crate::plan::market::Market;
use crate::plan::obligations::{Close, Obligations};
use crate::plan::own_payments::OwnPayments;
use crate::resolver::budget::less;
use crate::resolver::case::Case;
use crate::resolver::claim::Claim;
use crate::resolver::cover::CoverReport;
use crate::resolver::reserve::{Reserve, prices_at};
use crate::resolver::rush::Rush;
use crate::tracker::deadlines::{BURIED, RECEIVED_LEAD};
use crate::tracker::identify::Role;

/// Open channels that have changed are counted in rounds, since most HTLCs are gone again by the next.
const ROUND_EVERY: Duration = Duration::from_millis(500);
const STEP_EVERY: Duration = Duration::from_millis(20);
const CHANNELS_PER_STEP: usize = 500;
/// A new writer waits for up to two rounds, so with many channels the steps grow.
const MOST_STEPS: usize = 30;
/// Finding the own payments visits every HTLC, so with many it is done less often.
const OWN_PAYMENTS_LAST_PER_HTLC: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct Forecast {
    pub mass_close: MassClose,
    pub ignores_free_slots: bool,
    pub exposure: Exposure,
    pub charges: Charges,
    pub ledger: Ledger,
    is_ledger_outdated: bool,
    pub own_payments: OwnPayments,
    own_payments_until: Time,
    pub rush: Option<Rush>,
    /// The coins that the HTLCs lacked when the last round ended.
    coins_missing: u64,
    pub cover: CoverReport,
    /// The exposure counts every record that had come by then.
    pub as_of: Option<Time>,
    round: Option<Round>,
    pub next_step: Time,
}

impl Forecast {
    /// What the wallet is valued at.
    pub fn going_rate(&self) -> FeeRate {
        FeeRate::from_sat_per_kwu(self.exposure.rates().going.sat_per_kwu)
    }
}

struct Round {
    began: Time,
    left: Vec<ChannelName>,
    per_step: usize,
}

impl Engine {
    pub(crate) fn advance_forecast(&mut self, market: &Market) {
        let (forecast, going) = (&mut self.forecast, prices_at(market.planning_rate()));
        let least = market.block_took.map_or(going, prices_at).min(going);
        let [insured, in_a_calm] = [going, Prices::default()].map(|going| forecast.mass_close.insured(going));
        if forecast.exposure.set_rates(Rates { going, least, insured, surely_insured: in_a_calm.max(going) })
        {
            forecast.is_ledger_outdated = true;
            forecast.cover.report_at_once();
        }
        if self.now < forecast.next_step {
            return;
        }
        let mut round = forecast.round.take().unwrap_or_else(|| self.begin_round());
        let step = round.left.split_off(round.left.len().saturating_sub(round.per_step));
        self.count_all(&step);
        if round.left.is_empty() {
            self.end_round(round.began);
        } else {
            (self.forecast.round, self.forecast.next_step) = (Some(round), self.now + STEP_EVERY);
        }
    }

    fn count_all(&mut self, ids: &[ChannelName]) {
        for some in ids.chunks(RECORDS_READ_AHEAD) {
            quorum::read_ahead(some.iter().filter_map(|id| self.channels.index.get(*id)).map(Arc::as_ref));
            self.forecast.exposure.read_ahead(some);
            some.iter().for_each(|id| self.count_obligations(*id));
        }
    }

    fn begin_round(&mut self) -> Round {
        if self.pending.is_empty() {
            self.forecast.exposure.drop_order();
        }
        let left = self.channels.index.take_changed(usize::MAX);
        // No plan may rest on a part of the first.
        let steps = if self.forecast.as_of.is_some() { MOST_STEPS } else { 1 };
        Round { began: self.now, per_step: left.len().div_ceil(steps).max(CHANNELS_PER_STEP), left }
    }

    fn end_round(&mut self, began: Time) {
        let missing =
            self.coins_for_htlcs().map_or(0, |(wanted, least)| self.wallet.coins_missing(wanted, least));
        if std::mem::replace(&mut self.forecast.coins_missing, missing) < missing {
            self.attempts.wallet_changed();
        }
        let forecast = &mut self.forecast;
        (forecast.as_of, forecast.next_step) = (Some(began), began + ROUND_EVERY);
        forecast.cover.report_at_once();
        let rush = forecast.exposure.crowd.rush(self.tracker.height(), self.tracker.siblings.clusters());
        if std::mem::replace(&mut forecast.rush, rush) != rush {
            let in_crowd = forecast.exposure.channels().filter(|(_, channel)| {
                matches!(channel.close, Close::Unconfirmed { .. }) && channel.has_earned()
            });
            self.channels.stale.extend(in_crowd.map(|(id, _)| id));
        }
    }

    pub(crate) fn count_obligations(&mut self, id: ChannelName) {
        let (record, case) = (self.channels.index.get(id), self.channels.cases.get(&id));
        let (height, late) = (self.tracker.height(), self.tracker.late_htlcs(id));
        let rates = self.forecast.exposure.rates();
        let mut obligations = record.map(|record| match case {
            Some(case) => Obligations::of_case(record, case, height, rates.going),
            None if record.frozen().is_some() => {
                Obligations::of_frozen(record, late, height, !self.lacks_funding_output(id), rates.least)
            }
            None => Obligations::of_unspent(record, late),
        });
        if let Some(Obligations { close: Close::Unconfirmed { free_slots, .. }, .. }) = &mut obligations
            && self.forecast.ignores_free_slots
        {
            *free_slots = 0;
        }
        let is_closing = case.is_some() || record.is_some_and(|record| record.is_closing());
        self.forecast.is_ledger_outdated |= self.forecast.exposure.set(id, obligations, is_closing);
    }

    /// After a block, a scan or a withdrawal. The HTLCs of closed channels lapse with the height.
    pub(crate) fn outdate_ledger(&mut self) {
        self.forecast.is_ledger_outdated = true;
        self.forecast.exposure.closing().for_each(|(id, _)| self.channels.index.note_change(id));
    }

    /// Also regroups the HTLCs whose rates have changed.
    pub(crate) fn update_ledger(&mut self, market: &Market) {
        if self.pending.is_empty() {
            return;
        }
        // A claim is about to be granted the surplus, so the newest HTLCs cannot wait for the next round.
        let newest = self.channels.index.take_changed(CHANNELS_PER_STEP);
        self.count_all(&newest);
        if !std::mem::take(&mut self.forecast.is_ledger_outdated) {
            return;
        }
        let whole = self.wallet.can_pay(market.planning_rate());
        let (held, insurance) =
            (less(whole, self.reserved_for_split()), self.insure(whole.to_sat(), market.is_unseen()));
        self.forecast.exposure.set_height(self.tracker.height());
        if !insurance.is_partial {
            self.forecast.own_payments = OwnPayments::default();
            self.forecast.own_payments_until = Time::ZERO;
        } else if self.now >= self.forecast.own_payments_until {
            self.find_own_payments();
        }
        let Forecast { exposure, charges, ledger, mass_close, own_payments, .. } = &mut self.forecast;
        let old = std::mem::replace(
            ledger,
            Ledger::reserve(
                exposure,
                charges,
                own_payments,
                (held.to_sat(), insurance),
                self.tracker.height(),
            ),
        );
        let closes = mass_close.closes(self.pending.ordered_closes());
        if ledger.surplus_sat < closes * Reserve::COIN_SAT {
            let promised_sat = closes * Prices::at_sat_vb(mass_close.feerate_sat_vb.into()).close_sat(0);
            ledger.lend(exposure, promised_sat, insurance.sat);
        }
        let closing = exposure.closing().map(|(id, _)| id);
        let regrouped = Vec::from_iter(closing.filter(|id| old.rationed(*id) != ledger.rationed(*id)));
        regrouped.into_iter().for_each(|id| self.refresh(id));
    }

    fn find_own_payments(&mut self) {
        let on_chain = self.channels.cases.iter().flat_map(|(id, case)| {
            let outputs = case.closure.iter().flat_map(|closure| &closure.outputs);
            outputs.filter_map(|output| match output.role {
                Role::Htlc(htlc) if htlc.direction == Direction::Received => {
                    Some((id.node, prefix(&htlc.payment_hash)))
                }
                _ => None,
            })
        });
        let Forecast { exposure, own_payments, own_payments_until, .. } = &mut self.forecast;
        *own_payments = OwnPayments::find(exposure, on_chain);
        *own_payments_until = self.now + OWN_PAYMENTS_LAST_PER_HTLC * exposure.sums().htlcs as u32;
    }

    pub(crate) fn reserved_for_split(&self) -> Amount {
        let prices = self.forecast.exposure.rates().reserved();
        // One that only closes without HTLCs wait for is paid as they are.
        let may_be_for_htlcs = |split: &&Claim| {
            !split.is_rushed || self.forecast.exposure.claiming(self.tracker.height()).next().is_some()
        };
        self.pending
            .split()
            .filter(may_be_for_htlcs)
            .map_or(Amount::ZERO, |split| reserved_for_split(split, prices))
    }

    /// What the pending claims and HTLCs cost at the going rate.
    pub(crate) fn reserve_needed(&self) -> Amount {
        self.attempts.plan().idle_cost + Amount::from_sat(self.forecast.exposure.sums().need_sat)
    }

    /// The channels that a close may yet take a coin for. A peer opens an unfunded one for nothing.
    pub(crate) fn unclosed_channels(&self) -> u64 {
        self.funded_channels().saturating_sub(self.channels.cases.len()) as u64
    }

    pub(crate) fn htlc_cover_sat(&self) -> u64 {
        self.forecast.exposure.sums().worst_sat
    }

    pub(crate) fn coins_wanted(&self) -> usize {
        let needed_sat = self.reserve_needed().to_sat();
        Reserve::covering(
            self.forecast.mass_close,
            self.unclosed_channels(),
            self.htlc_cover_sat(),
            needed_sat,
        )
        .coins
    }

    /// A coin serves one transaction a block, and an outage may leave no block for a split. So the wallet keeps one for
    /// each close and claim that our HTLCs could need, and a spare, each of the size that those take on average at the
    /// insured rate. `None` once an HTLC calls for its close: the plan then splits for the claims themselves.
    pub(crate) fn coins_for_htlcs(&self) -> Option<(u64, Amount)> {
        let exposure = &self.forecast.exposure;
        let (sums, rates, height) = (exposure.sums(), exposure.rates(), self.tracker.height());
        let pending = if sums.transactions > 0 { sums.closes + sums.transactions } else { 0 };
        // The outage may come right after the HTLCs, so idle channels count too. One alone can go on with its change.
        let looks_ahead = self.unclosed_channels() > 1 && self.pending.ordered_closes() == 0;
        let ahead = if looks_ahead { 2 * self.idle_channels() } else { 0 };
        let wanted = (pending + ahead).min(Reserve::SPARE_COINS - 1).max(pending) + 1;
        let is_calm = !exposure.has_last_block_in(height + 1..height + RECEIVED_LEAD + 2);
        (!self.is_rescue && wanted > 1 && is_calm).then(|| {
            let held_sat = self.wallet.can_pay(self.forecast.going_rate()).to_sat();
            let mean_sat = sums.insured_sat.min(held_sat) * 100 / Prices::TO_WIN_PERCENT / wanted;
            let claim_sat = rates.insured.claim_sat(u64::MAX, true);
            let least_sat =
                if ahead == 0 { claim_sat } else { claim_sat.midpoint(rates.insured.close_sat(1)) };
            (wanted, Amount::from_sat(mean_sat.max(least_sat).max(2 * rates.going.close_sat(0))))
        })
    }

    /// No withdrawal leaves less.
    pub(crate) fn least_reserve_sat(&self) -> u64 {
        match self.unclosed_channels() {
            0 => 0,
            channels => Reserve::covering(self.forecast.mass_close, channels, 0, 0).total_sat(),
        }
    }

    /// The closed channels that are buried, and whose only claims are small, old and not worth their fee.
    pub(crate) fn dormant_channels(&self) -> u64 {
        let is_dormant = |(id, case): &(&ChannelName, &Case)| {
            self.tracker.height() >= case.spend.height + BURIED
                && !case.may_bring_more(self.tracker.height())
                && self.pending.has_only_negligible(**id)
                && self
                    .forecast
                    .exposure
                    .of(**id)
                    .is_none_or(|channel| channel.have_lapsed(self.tracker.height()))
        };
        self.channels.cases.iter().filter(is_dormant).count() as u64
    }

    /// For tests whose peers add nothing, where the sum kept against padding would hide a fault.
    #[cfg(feature = "simchain")]
    pub fn ignore_free_slots(&mut self) {
        self.forecast.ignores_free_slots = true;
    }

    /// In place of the default.
    pub fn set_mass_close(&mut self, mass_close: MassClose) {
        self.forecast.mass_close = mass_close;
    }
}
