# Three empty stores that begin to rejoin one after another can stop the cluster for good, though every real disk exists

- State: fixed
- Harm: stops
- Found by: the simulator
- Test: `two_unfinished_rejoins_let_no_third_store_disown_its_real_disk` in `crates/consensus/tests/protocol/lost_stores.rs`

**How it showed.** Two replicas started on empty disks, and copied their first pages. A third then did the same, with one of those among its three trusted peers. None could finish, and each real disk now counted as old.

**Cause.** A peer is trusted page by page, but a lost store takes the real disk's place with its first.

**Fix.** For that first page it counts only peers that are trusted for all (`consensus/src/trust/rejoin.rs`).
