# A rejoin stood still for as long as one peer's disk hung

- State: fixed
- Harm: stops
- Found by: an independent tester of the core protocol
- Test: `a_rejoin_does_not_wait_for_a_peer_whose_disk_hangs_after_its_page` in `crates/consensus/tests/protocol/rejoining.rs`

**How it showed.** A replica was still doubted after 60 s beside three trusted peers, because a fourth had given it a page and then hung.

**Cause.** A page was given up only if a peer that owed copies fell silent. A hung one answers pings, and refuses every fetch.

**Fix.** A page is also given up when such a peer has let three fetches time out and does not serve, while two others do. Exclusions and the end of a setback use the same code.
