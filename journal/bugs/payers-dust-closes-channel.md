# A payer's failed trimmed payments bound an honest peer's balance for good, and close its channel

- State: fixed
- Harm: stops
- Found by: a tester of the clients
- Test: `testing/faults/tests/test_payers_dust_closes_channel.py`

**How it showed.** At 2 sat/vB, with GetSettings' limits, 50 payments of 4,999 sat failed. A later commitment that left the peer 50,000 sat was refused as `CAUSE_FEE_OVER_LIMIT`, which means a forced close. It takes a distant payer, and a peer with a dust limit of 5,000 sat.

**Cause.** A node cannot cap the dust that it receives, and all of it counts as the peer's dearest fee (crates/channel/src/fees.rs, crates/policy/src/ledger.rs).

The refusal is right. The peer can mine its revoked commitment, whose fee is 250,512 sat. A penalty then takes under 750,000 sat of the 950,000 that are ours, so the loss is over the limit of 164,525.

So the tester's scene asks for two things that exclude each other. It requires that step to be signed, on a channel whose limit promises that no cheat costs over 164,525 sat. Once the node has the HTLC's preimage, the cheat costs it 200,512 sat before any fee of the penalty.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| Leave failed dust out of the peer's dearest fee | A peer could send it to itself, and burn any amount of ours. |
| Refuse the commitment with the dust | The peer has signed for those HTLCs, so that closes the channel sooner. |
| Save the large HTLC, and refuse to forward it | It may be a payment to the node itself, which settles without asking. |
| Refuse its preimage too | After a restart nothing says which HTLC was over the bound, and a forward's preimage must never be refused. |

**Fix.** Only the opening can prevent it. [The node states the peer's dust limit](../statements.md), and one over 43 R is refused there. Both connectors decline such a peer themselves, whoever funds. The test now expects that, and plays the scene at the highest limit that is allowed.

**Not covered.** A channel that is open already, or whose node states nothing.
