# Long after a recovery, a peer could keep a new channel's preimage from the node

- State: fixed
- Harm: minor
- Found by: a review
- Test: `a_stray_htlc_holds_back_no_preimage_of_a_channel_opened_since_a_recovery` in `crates/cln/tests/scripted/unguarded.rs`

**How it showed.** Under the scripted node. A peer sent an HTLC with the same hash on an unguarded channel, and stayed away. The node never heard of the claim on chain, so it could not settle with an honest payer.

**Cause.** After a recovery, every guarded channel's preimages [waited for the unguarded payers](cln-recognised-close-publishes-revoked.md), though nothing crosses to a channel that is opened later.

**Fix.** Only those of the channels that the recovery closed wait.
