//! Which blocks a period has. Timestamps can run backwards, so a day begins with the first block that is stamped
//! on or after its midnight. Periods that follow each other then share no block and skip none.

use std::{ops::RangeInclusive, str::FromStr};

use anyhow::ensure;
use bitcoind::Client;
use time::{Date, Time, UtcOffset, macros::format_description};

use crate::output;

/// A timestamp is at most hours off, and this is a day.
const DISORDER: u32 = 144;
const DAY_SECONDS: i64 = 86_400;

#[derive(Clone, Copy)]
pub enum Bound {
    Height(u32),
    Day(Date),
}

impl FromStr for Bound {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let day = || Date::parse(text.trim(), format_description!("[year]-[month]-[day]")).map(Self::Day);
        text.trim()
            .parse()
            .map(Self::Height)
            .or_else(|_| day())
            .or(Err("give a height, or a date such as 2027-01-31"))
    }
}

pub fn offset(text: &str) -> Result<UtcOffset, &'static str> {
    let form = format_description!("[offset_hour sign:mandatory]:[offset_minute]");
    UtcOffset::parse(text, form).or(Err("give an offset such as +01:00 or -05:00"))
}

pub async fn heights(
    node: &Client,
    from: Bound,
    to: Option<Bound>,
    zone: UtcOffset,
    tip: u32,
) -> anyhow::Result<RangeInclusive<u32>> {
    const BACKWARDS: &str = "--from is after --to";
    let midnight = |day: Date| day.with_time(Time::MIDNIGHT).assume_offset(zone).unix_timestamp();
    let stamps =
        async |heights| Ok(node.mined_headers(heights).await?.iter().map(|header| header.time).collect());
    let known = |height| {
        ensure!(
            height <= tip,
            "there is no block {height}: the Bitcoin node and the replicas have reached {tip}"
        );
        Ok(height)
    };
    match (from, to) {
        (Bound::Height(first), Some(Bound::Height(last))) => ensure!(first <= last, BACKWARDS),
        (Bound::Day(first), Some(Bound::Day(last))) => ensure!(first <= last, BACKWARDS),
        _ => {}
    }
    let first = match from {
        Bound::Height(height) => known(height)?,
        Bound::Day(day) => first_block_from(midnight(day), tip, &stamps).await?,
    };
    let end = match to {
        None => tip + 1,
        Some(Bound::Height(height)) => known(height)? + 1,
        Some(Bound::Day(day)) => {
            let end = first_block_from(midnight(day) + DAY_SECONDS, tip, &stamps).await?;
            if end > tip {
                output::note(format!("warning: no block is dated after {day} yet, so more rows may follow."));
            }
            end
        }
    };
    ensure!(first <= end, BACKWARDS);
    // The first block of all pays nobody.
    Ok(first.max(1)..=end.saturating_sub(1))
}

/// One past the tip if there is none.
async fn first_block_from(
    time: i64,
    tip: u32,
    stamps: impl AsyncFn(RangeInclusive<u32>) -> anyhow::Result<Vec<u32>>,
) -> anyhow::Result<u32> {
    let early = async |heights| {
        anyhow::Ok(stamps(heights).await?.iter().take_while(|stamp| i64::from(**stamp) < time).count() as u32)
    };
    let (mut low, mut high) = (0u32, tip + 1);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if early(middle..=middle).await? == 1 { (middle + 1, high) } else { (low, middle) };
    }
    let start = low.saturating_sub(DISORDER);
    Ok(start + early(start..=low.min(tip)).await?)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[tokio::test]
    async fn a_day_begins_with_the_same_block_however_timestamps_stray_and_the_chain_grows() {
        let mut dice = StdRng::seed_from_u64(1);
        let chain = Vec::from_iter((0..1000u32).map(|height| height * 600 + dice.random_range(0..10_800)));
        let stamps =
            async |heights: RangeInclusive<u32>| Ok(heights.map(|height| chain[height as usize]).collect());
        for _ in 0..2000 {
            let (time, tip) = (dice.random_range(0..620_000), dice.random_range(0..1000));
            let first = (0..=tip).find(|height| chain[*height as usize] >= time).unwrap_or(tip + 1);
            assert_eq!(first_block_from(time.into(), tip, &stamps).await.unwrap(), first);
        }
    }
}
