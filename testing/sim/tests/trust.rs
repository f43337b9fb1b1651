use quorumwatch_sim::{Outcome, meet_rogue, restore};

/// Any change to the replicas changes what a seed draws, so they go on until each path is met.
fn run_until_met(play: fn(u64, bool) -> Outcome, least: u64, mut paths: Vec<&'static str>) {
    for seed in 0..1000 {
        let outcome = play(seed, false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        paths.retain(|path| !outcome.coverage.contains_key(&("path", *path)));
        if seed >= least && paths.is_empty() {
            return;
        }
    }
    panic!("no seed met {paths:?}");
}

#[test]
fn the_first_rogues_harm_only_their_own_channels() {
    let paths = [
        "a rogue forks its channel",
        "a rogue strands its channel",
        "a rogue heaps up junk",
        "a rogue has one hash on many channels",
    ];
    run_until_met(meet_rogue, 60, paths.into());
}

#[test]
fn restores_meet_peers_errors() {
    run_until_met(restore, 0, vec!["a peer's error is held"]);
}
