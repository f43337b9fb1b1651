//! How often the sieges may meet each limit. No seed fails by one, but a run does if they grow common.

/// The name of its file in `journal/bugs/`, and the most of 10,000 sieges that meet it.
const CEILINGS: [(&str, u32); 4] = [
    ("cheaters-pin-raises-penalty-fee", 280),
    ("unseen-rival-delays-claim", 95),
    ("dear-pin-delays-penalty", 1),
    ("claim-too-dear-to-announce-again", 1),
];

/// The most of so many sieges that may meet a limit, with four standard deviations for chance.
pub fn ceiling(limit: &str, sieges: u64) -> u64 {
    let Some((_, most)) = CEILINGS.iter().find(|(name, _)| *name == limit) else { return 0 };
    let usual = f64::from(*most) * sieges as f64 / 10_000.0;
    (usual + 4.0 * usual.sqrt()) as u64 + 2
}
