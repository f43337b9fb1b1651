# If HTLCs that nobody admitted just fill the fee wallet, a forward from an unguarded channel is not timed out

- State: open
- Harm: money
- Found by: a tester, in a wider form
- Test: `nor_do_those_that_just_fill_the_wallet` in `crates/claims/tests/chain/own_claims.rs`

**How it shows.** `may_forward` admits 3,000,000 sat that came in on a channel which the cluster does not guard. A node then saves 26 to 30 preimages without `may_settle`, beside a wallet of 2,000,000 sat. At 20 sat/vB the forward's channel is never closed. With 24 or 32 it is. 0.7.0 did not have this.

**Cause.** Such a forward [passes for an own payment](own-payments-spend-the-insurance.md), which leaves the others their insurance. If that is 100 to 121% of the wallet, they may have been admitted for all that a replica knows.

**Tried.** Beyond that band all HTLCs now go by their merit. By reading, a floor for the offers would be spent again at every block, since the ledger keeps no state, and so bring the earlier loss back. That one takes only plain use, so its fix stays.

**Next.** Store with an offer that it was admitted as a forward. That changes the disk and wire formats.

**Until it is mended,** call `may_settle`, as both connectors do, and heed the alarm for fee coins.
