use quorumwatch_sim::{
    Coverage, besiege, besiege_short_wallet, has_ballast, meet_payer, move_replicas, restore, run, storm,
};

#[test]
fn the_first_seeds_break_no_rule_and_meet_every_kind_of_trouble() {
    let mut met = Coverage::new();
    let play = |seed| {
        let outcome = storm(seed, false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        outcome.coverage
    };
    met.extend((0..200).chain((200..).filter(|seed| has_ballast(*seed)).take(5)).flat_map(play));
    // Any change to the replicas changes what a seed meets, so a rare path may take more.
    let mut more = 200..2_000;
    for wanted in [
        ("fault", "OldDisk"),
        ("fault", "Blackout"),
        ("fault", "BucketAils"),
        ("fault", "BucketEmptied"),
        ("fault", "BucketRestored"),
        ("fault", "BucketMixedUp"),
        ("path", "a store claims its mark"),
        ("path", "a mark exposes a store"),
        ("path", "a mark is taken over"),
        ("path", "marks lapse"),
        ("fault", "RestoredStore"),
        ("start", "trusted after a reboot"),
        ("fault", "MistakenRestore"),
        ("fault", "WitnessDeviceFails"),
        ("fault", "WitnessStalls"),
        ("path", "a restore just after a witness has stalled"),
        ("path", "a witness lands before its log"),
        ("fault", "UnreadableValues"),
        ("fault", "LastHolderFails"),
        ("path", "an original disk is attested"),
        ("path", "two bad disks at once"),
        ("path", "a gap in history"),
        ("path", "a damaged value"),
        ("path", "a hung disk"),
        ("path", "a full disk refuses updates"),
        ("path", "three or more bad disks at once"),
        ("path", "a silent third bad disk"),
        ("path", "a rejoin waits for `replace`"),
        ("path", "`replace` beside three bad disks"),
        ("path", "a rejoin beside three damaged stores"),
        ("fault", "ZeroBlock"),
        ("path", "a second birth"),
        ("path", "two nodes use one id"),
        ("path", "a node names another's channel"),
        ("path", "a node is removed"),
        ("path", "two are excluded"),
        ("path", "a rejoin beside just two excluders"),
        ("message", "readmission"),
        ("message", "shipment"),
        ("path", "back within the fault model"),
        ("path", "death between a write and its flush"),
        ("path", "an invalid tail is dropped"),
        ("path", "settled by three replicas"),
        ("path", "a close for a deadline"),
        ("path", "a hint stands in for a scan"),
        ("chain", "penalty timed"),
        ("chain", "their second stage sent"),
        ("chain", "Reorg"),
        ("event", "a preimage is told"),
        ("event", "a failure is told"),
        ("message", "page of several"),
        ("path", "a value is written back"),
        ("result", "values read"),
        ("result", "fenced"),
        ("result", "frozen"),
        ("result", "unknown"),
    ] {
        while !met.contains_key(&wanted) {
            met.extend(play(more.next().unwrap_or_else(|| panic!("no seed met {wanted:?}"))));
        }
    }
}

#[test]
fn the_first_sieges_lose_and_burn_nothing_and_meet_every_move() {
    let mut met = Coverage::new();
    for seed in 0..150 {
        let outcome = besiege(seed, false);
        assert_eq!(outcome.violation, None, "siege {seed}");
        met.extend(outcome.coverage);
    }
    let moves = ["Evict", "Cycle", "Bluff", "Pin", "Pad", "Flood", "Lie"].map(|name| ("move", name));
    let estimates = ["Lagging", "Half", "Missing", "Blind", "OneWild"].map(|name| ("siege", name));
    let outcomes = [
        ("stake", "a chance is taken"),
        ("path", "an evicted claim is back"),
        ("path", "a preimage is had from a mempool"),
        ("path", "only the miner has the rival"),
    ];
    for wanted in moves.iter().chain(&estimates).chain(&outcomes) {
        assert!(met.contains_key(wanted), "no siege met {wanted:?}");
    }
}

/// A batch of claims by preimage was late for one block. It was divided as if pinned, which took twice its reservation.
#[test]
fn a_batch_that_no_peer_can_pin_is_not_divided() {
    assert_eq!(besiege_short_wallet(92_100_630, false).violation, None);
}

#[test]
fn the_first_sieges_of_a_short_wallet_spend_its_surplus_and_no_reservation() {
    // Under one in a hundred spends it, and any change to the replicas changes which. So they go on until one has.
    let mut is_spent = false;
    for seed in 0..2_000 {
        let outcome = besiege_short_wallet(seed, false);
        assert_eq!(outcome.violation, None, "siege {seed}");
        is_spent |= outcome.coverage.contains_key(&("path", "the surplus is spent"));
        if is_spent && seed >= 60 {
            return;
        }
    }
    panic!("no siege spent the surplus");
}

#[test]
fn the_first_payers_take_and_close_nothing_and_try_every_trick() {
    let mut untried =
        vec!["Flood", "Jam", "ClosedUnseen", "Parts", "Replay", "Outage", "DearCommitment", "Churn"];
    // Any change to the replicas changes which tricks a seed draws, so a rare one may take more than the first 40.
    for seed in 0..400 {
        let outcome = meet_payer(seed, false);
        assert_eq!(outcome.violation, None, "payer {seed}");
        untried.retain(|trick| !outcome.coverage.contains_key(&("trick", *trick)));
        if seed >= 39 && untried.is_empty() {
            return;
        }
    }
    panic!("no payer tried {untried:?}");
}

#[test]
fn no_forward_is_signed_once_it_is_stale() {
    let mut met = Coverage::new();
    for seed in 0..100 {
        let outcome = quorumwatch_sim::outlast_payer(seed, false);
        assert_eq!(outcome.violation, None, "stale offers {seed}");
        met.extend(outcome.coverage);
    }
    for wanted in ["an offer is signed by an old height", "an offer is withheld by an old height"] {
        assert!(met.contains_key(&("path", wanted)), "no seed met {wanted:?}");
    }
}

#[test]
fn no_retry_and_no_late_copy_changes_an_answer() {
    let mut met = Coverage::new();
    for seed in 0..80 {
        let outcome = quorumwatch_sim::tempt_answers(seed, false);
        assert_eq!(outcome.violation, None, "answers {seed}");
        met.extend(outcome.coverage);
    }
    for wanted in ["a failed payment's retry is paid", "an invalid tail is dropped"] {
        assert!(met.contains_key(&("path", wanted)), "no seed met {wanted:?}");
    }
}

#[test]
fn the_first_restores_sign_nothing_revoked_and_no_old_image_serves() {
    let mut met = Coverage::new();
    for seed in 0..200 {
        let outcome = restore(seed, false);
        assert_eq!(outcome.violation, None, "restore {seed}");
        met.extend(outcome.coverage);
    }
    let restores = ["three stores", "four stores", "five stores"].map(|name| ("restore", name));
    let paths = [
        "a channel has forked",
        "several nodes",
        "real disks return with no proof",
        "a blackout after a proof",
        "a plain blackout",
        "images are booted alone",
        "images from after a lapse",
        "images from before a cold start",
        "exposed images are attested",
        "three stores are exposed",
        "a backup on a new machine",
        "a recovery punishes",
        "a recovery has two histories",
        "a recovery pays for a close",
        "a recovery reads an unlisted preimage",
    ]
    .map(|name| ("path", name));
    let buckets = ["none", "ails", "emptied", "restored", "mixed up"].map(|name| ("bucket", name));
    for wanted in restores.iter().chain(&paths).chain(&buckets) {
        assert!(met.contains_key(wanted), "no restore met {wanted:?}");
    }
}

#[test]
fn the_first_moves_lose_nothing_and_keep_a_majority() {
    let mut met = Coverage::new();
    for seed in 0..60 {
        let outcome = move_replicas(seed, false);
        assert_eq!(outcome.violation, None, "moves {seed}");
        met.extend(outcome.coverage);
    }
    for wanted in [("exit", "refused"), ("exit", "superseded"), ("path", "an old store starts again")] {
        assert!(met.contains_key(&wanted), "no move met {wanted:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let runs = || Vec::from_iter((1000..1020).map(|seed| run(seed, false)));
    // Another thread has other hash keys and addresses.
    let (first, second) = (runs(), std::thread::spawn(runs).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

#[test]
fn values_are_put_and_read_again_after_every_storm() {
    let drawn = (0..).filter(|seed| quorumwatch_sim::troubles_holders(*seed)).take(8);
    for seed in drawn.chain([7696, 12187, 19687]) {
        let outcome = storm(seed, false);
        assert_eq!(outcome.violation, None, "{seed}");
        // Their plans draw this, so a seed that has stopped meeting it must be replaced.
        assert!(outcome.coverage.contains_key(&("fault", "LastHolderFails")), "{seed}");
    }
}
