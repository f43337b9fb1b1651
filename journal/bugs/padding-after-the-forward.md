# A peer that pads our commitment after a forward can price it out and win the HTLC, unless the node accepts few HTLCs

- State: limit
- Harm: money
- Found by: an independent tester of claims on chain
- Test: `an_htlc_over_the_bound_is_claimed_though_its_commitment_is_padded_after_the_forward` in `crates/claims/tests/chain/forwards.rs`, and the two after it

**How it showed.** At 50 sat/vB, 479 HTLCs of 354 sat came after a forward of 500,000 sat was paid. Our commitment then cost twice what it saves, and was unconfirmed at the expiry.

**Cause.** The peer decides what our commitment weighs, up to the node's `max_accepted_htlcs`, and the cluster takes no part in that choice.

**Tried.** A forward from a commitment that is padded already is declined, and the rules for a node now ask for at most 50 HTLCs, which is LDK's default. That bounds the loss at about 130,000 sat at 50 sat/vB.
The cluster has only two other moves, and each is worse. Paying anyway loses more than the HTLC. Refusing the padded commitment closes the channel, which any payer could then do in a fee spike, as could an honest burst of mixed sizes.

**What holds.** The cluster now holds a channel to [the slots that it was opened with](../fee-share.md). What they leave is [a bound](../../docs/channel-rules.md#padding), which another test asserts.

**Built, measured and removed.** The writer admitted a forward of 20,000 sat or more only if 90% of it and half our balance paid for a commitment with every slot full.
It priced that at 50 sat/vB or the going rate if that is more, which is the only rate that it knows. The least forward that it then admitted, in thousands of sat, by our balance on the incoming channel:

| slots | sat/vB | 10,000 | 100,000 | 500,000 | 2,000,000 | 10,000,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 15 | 2 or 50 | 92 (18%) | 42 (9%) | any | any | any |
| 15 | 200 | 384 (35%) | 334 (33%) | 112 (20%) | any | any |
| 50 | 2 or 50 | 260 (30%) | 210 (28%) | any | any | any |
| 50 | 200 | 1,053 (47%) | 1,003 (46%) | 781 (43%) | any | any |
| 483 | 2 or 50 | 2,333 (56%) | 2,283 (56%) | 2,061 (54%) | 1,227 (48%) | any |
| 483 | 200 | 9,333 (65%) | 9,283 (65%) | 9,060 (65%) | 8,227 (65%) | 3,783 (62%) |

The bounds are measured. The shares declined are computed from them, for sizes spread evenly on a log scale from 1,000 to 5,000,000 sat, which is an assumption.

It does not stop a peer that means it. With a balance of 500,000 sat a forward of 100,000 was admitted. The payer then routed that balance to itself, padded, and won the HTLC.
The same lost 200,000 sat beside a balance of 200,000, and a rise from 50 to 60 sat/vB lost an admitted 275,000.
So it costs every channel that a peer has just opened three forwards in ten, even at 2 sat/vB, and costs the attacker one payment. It also indexes every received HTLC on each update's path.

**Why it stays.** Any node that has paid onward loses either the HTLC or a larger fee, so short of closing on the padding, the only defence is to decline beforehand. Ignoring the balance would stop that attack, and put the first column's shares on every channel: at the insured 200 sat/vB and 15 slots, every forward under 384,000 sat. No forward is declined for that.

**Bound.** With 50 slots each way, an HTLC of 5,500 sat for each sat/vB is won whatever the peer adds, if the wallet can pay for that close. Fewer slots lower it in proportion.

**Checked** by a second reader: once the padded commitment is signed, nothing wins the HTLC for less than it holds, and the test holds the bound at 50 and 200 sat/vB with every slot full. Before that, two rules would work: declining the forward, and refusing the padding and closing. Both must assume the insured rate, so the first refuses most ordinary forwards and the second closes on honest bursts, and this limit is a choice against those costs.
