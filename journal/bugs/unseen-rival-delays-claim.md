# A peer that evicts or pins a claim at the miners alone makes a penalty late, and can win an HTLC

- State: limit
- Harm: money
- Found by: the simulator's sieges, once three loosened checks were restored
- Test: `a_penalty_passes_a_hidden_pin_of_half_a_percent_within_three_blocks` in `crates/claims/tests/chain/resending.rs`, and `sieges_meet_no_limit_more_often_than_its_ceiling` in `testing/sim/tests/limits.rs`

**How it showed.** In 45 of 4,000 sieges a claim that we could afford missed three blocks, or ten before its HTLC was lost. The peer pinned a revoked HTLC at the miner, or knocked a claim out there and withdrew its own transaction. Our nodes still held ours.

**Cause.** A replica learns that the miner lacks a claim only from the next block. The judges stopped counting such blocks in 2b81129, 7c3567c and a6d1406. The restored rule counts them for a penalty whatever our nodes can see.

**Tried.** A skipped claim is [announced between blocks](evicted-at-miners-each-block.md), so the peer has to pay for each eviction, and [a pin that our nodes see](cheaters-pin-delays-penalty.md) is outbid. No complete fix is possible from our own nodes:

- Each announcement raises the fee, so a budget buys only so many. The peer can evict each one at the miners for little more than it pays.
- A hidden pin looks like a miner that ignores us. A penalty could pay its whole allowance against pins after any two such blocks, but it would then pay that where there is no pin, and with no money at risk.

A trial did that. In the test it bid 802,120 sat for the third block against a pin of 150,000, where today's bid stays under 50,000 and does not get in. It was taken out for what it did in 2,000 sieges:

| | today | the trial |
| --- | --- | --- |
| sieges that meet this bug | 19 | 11 |
| HTLCs lost | 3,608,000 sat | the same |
| sieges in which a bid breaks the rule that nothing is burnt | 0 | 44, by up to 740,000 sat |
| sieges in which a cheater's pin raises the fee | 44 | 98 |

The 44 end at that bid, so the 11 may be too low. The trial saves no money, since a revoked HTLC is never at risk.

**Bound.** `a_hidden_pin_runs_a_penalty_up_to_under_a_hundredth_of_what_it_takes` holds the bid in that scene under 50,000 sat, so a fix that outbids the pin has to raise that bound. About 1% of the sieges meet it, and a run fails if clearly more do.

**A bid that doubles, measured.** A skipped penalty doubled with each block, up to a third of what it takes. In 1,000 sieges:

| | today | doubling |
| --- | --- | --- |
| sieges that meet this bug | 10 | 9 |
| HTLCs lost | 3,242,000 sat | the same |
| our fees | 143,535,147 sat | 145,226,378 |
| sieges in which a bid breaks the rule that nothing is burnt | 0 | 14 |
| sieges in which a cheater's pin raises the fee, of 51 that may | 25 | 59 |

That rule only counted in the trial, and ended no siege. Two doublings seldom pass a pin by the third block, so it costs 1,691,231 sat and saves none. It was taken out.

**Why nothing can work.** The peer moves last and unseen. Whatever a penalty bids for its third block, a pin of 100 kvB under the going rate can offer more, and costs nothing unless it is mined. A higher bid only moves the threshold, and is paid also where there is no pin.
Sending straight to miners would show the refusal, but Bitcoin nodes have no such interface, and the pin could still offer more than the HTLC holds.

**Bound, for a penalty.** A hidden pin of up to 0.5% of the HTLC is passed by the third block. A dearer one costs only time, since we take its output if it is mined.

**For an HTLC of an unrevoked commitment,** our claim cannot pay more than the HTLC holds. The peer can: its pin is paid for only if it is mined, so it can offer more than any bid that still leaves us a gain. An eviction at the miners is paid for, but can always come after our last announcement.
So the peer wins an HTLC only with a pin that offers over 42% of it, or 85% if it has a claim of its own, and that stays hidden and unmined for the whole `cltv_expiry_delta`. Or it pays more than our rising fee for an eviction before each of those blocks. The sieges' rule "nothing is lost within the budget" holds that bound.

**Checked** by a second reader: more nodes only make hiding harder, a child cannot help a parent that the miner has refused, and a smaller batch still conflicts with the pin. A higher bid would pass pins between 0.5% and a third of the HTLC, so that threshold is a choice, which costs time and no money. The test holds it with 25,000 sat against 5,000,000; the 42% rests on the sieges' rule and was not derived again.
