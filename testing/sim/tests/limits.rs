//! What no node can prevent must stay as rare as it is.

use std::collections::BTreeMap;

use quorumwatch_sim::{besiege, ceiling};

const SIEGES: u64 = 500;

#[test]
fn sieges_meet_no_limit_more_often_than_its_ceiling() {
    let mut met = BTreeMap::new();
    for seed in 0..SIEGES {
        for (_, limit) in
            besiege(seed, false).coverage.into_keys().filter(|name| matches!(name, ("limit", _)))
        {
            *met.entry(limit).or_insert(0) += 1;
        }
    }
    assert!(!met.is_empty() && met.iter().all(|(limit, seeds)| *seeds <= ceiling(limit, SIEGES)), "{met:?}");
}
