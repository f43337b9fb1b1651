//! The best choice of HTLCs, for a wallet that pays for so few channels that one more or less matters.

use std::cmp::Reverse;

use policy::Prices;

use super::{Account, Step};

/// With more, no one channel is much of the whole, and the greedy choice is as good.
const MOST_CHANNELS: usize = 16;
const MOST_HTLCS: usize = 200;
/// Choices whose costs differ by less than one of so many parts of the wallet count as equally dear.
const PARTS: u64 = 1_024;

/// How many of each account's first HTLCs are claimed.
#[derive(Clone, Default)]
struct Choice {
    cost_sat: u64,
    gain: u64,
    counts: [u8; MOST_CHANNELS],
}

/// The steps that reserve at these `prices` for the HTLCs that gain the most at the `least` rate. The accounts are ranked.
pub(super) fn best_steps<'a>(
    accounts: impl Iterator<Item = &'a Account<'a>> + Clone,
    supply_sat: u64,
    [least, prices]: [Prices; 2],
    height: u32,
) -> Vec<Step> {
    let accounts = Vec::from_iter(accounts.enumerate().filter(|(_, account)| !account.htlcs.is_empty()));
    if accounts.len() > MOST_CHANNELS
        || accounts.iter().map(|(_, it)| it.htlcs.len()).sum::<usize>() > MOST_HTLCS
    {
        return Vec::new();
    }
    let mut choices = vec![Choice::default()];
    for (place, (_, account)) in accounts.iter().enumerate() {
        let (before, mut account, mut left_sat) = (choices.clone(), Account::clone(account), u64::MAX / 2);
        for count in 1..=account.htlcs.len() {
            account.raise(count - 1, prices, &mut left_sat);
            let (cost_sat, gain) = (account.total_sat(), account.weighed_gain(least, height));
            for old in before.iter().take_while(|old| old.cost_sat + cost_sat <= supply_sat) {
                let mut new =
                    Choice { cost_sat: old.cost_sat + cost_sat, gain: old.gain.saturating_add(gain), ..*old };
                new.counts[place] = count as u8;
                choices.push(new);
            }
        }
        choices.sort_by_key(|choice| (choice.cost_sat * PARTS / supply_sat.max(1), Reverse(choice.gain)));
        choices.dedup_by(|dearer, cheaper| dearer.gain <= cheaper.gain);
    }
    let counts = choices.pop().unwrap_or_default().counts;
    let steps = |((account, _), count): (&(usize, _), u8)| {
        let account = *account;
        (0..count.into()).map(move |htlc| Step {
            merit: Reverse(u64::MAX),
            prices,
            account,
            htlc: Some(htlc),
        })
    };
    accounts.iter().zip(counts).flat_map(steps).collect()
}
