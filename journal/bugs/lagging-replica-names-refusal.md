# Beside a replica that lagged, good facts were refused as being for an unknown channel

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of the core protocol
- Test: `a_replica_that_lacks_the_channel_does_not_name_the_cause_of_a_refusal` in `crates/consensus/tests/protocol/preimages.rs`

**How it showed.** 21 to 31 of 100 calls with a good preimage, a good revocation and a trimmed HTLC's preimage got `UnknownChannel`, and nothing was saved.

**Cause.** The cause of a refusal was that of whoever answered last. The client leaves a useless preimage out only for `UnknownPaymentHash`.

**Fix.** Of three refusals, the writer reports the one that shows the most knowledge of the channel. It passes over a lone `ClusterBehind`, which a replica that lags says until it has asked its peers.
