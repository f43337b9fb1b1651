//! What distant HTLCs can spare for the promised closes, and still be won at today's rates with no top-up.

use rustc_hash::FxHashSet;

use super::rations::BARE_PERCENT;
use crate::plan::exposure::Exposure;
use crate::plan::obligations::{Close, Obligations};
use crate::tracker::deadlines::{LEISURELY, RECEIVED_LEAD};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Loan {
    /// What ordered closes may spend beyond the surplus: those HTLCs' margin against a rise.
    pub fees_sat: u64,
    /// What they may hold beyond it. Their change is back long before those HTLCs need it.
    pub coins_sat: u64,
}

impl Loan {
    /// Out of all that is `reserved`, and for no more fees than are `promised`.
    pub fn of(exposure: &Exposure, reserved_sat: u64, promised_sat: u64, height: u32) -> Self {
        let (rates, closing) = (exposure.rates(), FxHashSet::from_iter(exposure.closing().map(|(id, _)| id)));
        let is_distant = |id, channel: &Obligations| {
            channel.htlcs.iter().all(|htlc| htlc.expiry > height + RECEIVED_LEAD + LEISURELY)
                && match channel.close {
                    Close::Unconfirmed { .. } => !closing.contains(&id),
                    Close::Confirmed => !channel.has_earned(),
                }
        };
        let (mut near_sat, mut bare_sat) = (0, [0; 2]);
        for (id, channel) in exposure.channels() {
            if is_distant(id, channel) {
                for (sum_sat, prices) in bare_sat.iter_mut().zip([rates.least, rates.going]) {
                    *sum_sat += channel.defence_sat(prices, prices.times_percent(BARE_PERCENT));
                }
            } else {
                near_sat +=
                    channel.defence_sat(rates.least, rates.reserved()).max(exposure.sums_of(id).reserved_sat);
            }
        }
        let coins_sat = reserved_sat.saturating_sub(near_sat);
        Self { fees_sat: coins_sat.saturating_sub(bare_sat[0].max(bare_sat[1])).min(promised_sat), coins_sat }
    }
}
