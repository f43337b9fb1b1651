# For a while before any release, a full disk stranded fee coins with a replica that had not heard of the close

- State: fixed
- Harm: money
- Found by: an independent tester of clients' records
- Test: `replicas_with_full_disks_keep_no_fee_coins` in `crates/claims/tests/chain/reserve.rs`

**How it showed.** With two full disks and 60 coins, 83 of 150 closes confirmed and the rest never did. With one full disk and one coin, an HTLC of 3,000,000 sat expired unclaimed.

**Cause.** A full replica stands aside from the freeze of a channel whose update it has missed, so it has no claim for it. The others still left it its share of the coins.

**Fix.** It tells them that it has no wallet, and they share all the coins (`claims/src/command.rs`).

**Cost.** It still pays for the claims that it knows, so two replicas may pick one coin. If all five are full, each goes by the whole wallet.
