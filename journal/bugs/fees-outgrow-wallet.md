# HTLCs that are pending when fees rise past 75 sat/vB, and by more than half, can outgrow the fee wallet and be lost

- State: open
- Harm: money
- Found by: the developers
- Test: `admitted_forwards_are_won_at_any_rate_at_which_they_are_worth_claiming` in `crates/claims/tests/chain/books.rs`

**How it showed.** With 2,000,000 sat in the wallet and a rise from 2 to 50 sat/vB, 425 of 483 HTLCs of 100,000 sat were unclaimed at their expiry.

**Cause.** On our commitment an HTLC's claim is signed with no fee, and its output is locked for our delay, so only the wallet can pay. A forward is admitted before its claim's rate is known.

**Tried.** Forwards are now admitted as if fees were at least 50 sat/vB, with the margin of a half on top (`Cover::LEAST_SAT_VB`). That mends the case above, and every rise up to 75 sat/vB. A wallet of the recommended size declines nothing for it.
The test now rises to 200 sat/vB. Nothing else helps:

- **Paying from the channel.** Every output of ours on our commitment, and of an HTLC's claim, is locked for at least the peer's `to_self_delay`, which can end after the HTLC expires. The claim's own input and output are fixed by the peer's signature. The peer's commitment would pay for its own claims, but only the peer can publish it.
- **Closing as fees rise.** One block can bring the whole rise, and each spike would close every busy channel of an honest peer.
- **Admitting only what is safe at any rate.** An HTLC is worth claiming until its fee is 90% of it, so the wallet would have to hold 90% of all that is pending: 87,000,000 sat for 966 forwards of 100,000 sat.
  That is the only rule that loses nothing. Any wallet that admits more loses at some rate, so this is the operator's choice of size, which `status` guides.

**Cost.** While fees are low, a wallet must hold about 22,000 sat for each pending forward, where 900 did at 2 sat/vB.

**What holds.** With the same coins, a planner that knew the future would lose HTLCs too. What can be chosen is which: [the ledger](../fee-wallet-ledger.md) gives up the least valuable, also from a batch that has gone out. `faults/tests/test_admission_forwards.py` asserts that at least 90% as many are claimed as the wallet can pay for.

**Stricter admission, measured.** Admission goes by the higher of its floor and the going rate, so we measured a higher floor by raising the rate. The wallet was the 0.39 BTC that is recommended for 100 channels, and 200 forwards of 1,000,000 sat were offered.

| safe up to, in sat/vB | 75, as today | 200 | 500 | 1,500 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| forwards admitted | 200 | 200 | 67 | 8 | 4 |

Such a forward is worth its close and claim up to about 1,150 sat/vB. So the rule that loses nothing declines most forwards at all times, or takes a far larger wallet. A floor between the two only moves the rate at which this shows. None was adopted.

**A floor that is safe to 200 sat/vB, built and measured.** Up to 200 forwards were offered at 2 sat/vB, ten to a channel. Fees then rose, and every payer fell silent. Each cell has today's figure, and then the floor's.

| wallet | each forward | admitted | lost at 100 sat/vB | at 200 | at 500 |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 sat | 100,000 | 40, 10 | 8, 0 | 24, 0 | 40, 10 |
| 4,000,000 | 100,000 | 200, 70 | 56, 0 | 130, 0 | 200, 70 |
| 4,000,000 | 1,000,000 | 200, 70 | 57, 0 | 130, 0 | 176, 46 |
| 39,000,000, as recommended | 1,000,000 | 200, 200 | 0, 0 | 0, 0 | 0, 0 |

So it saves a wallet that is run at its limit from such a rise, and declines about two thirds of its forwards in every calm. These figures do not show that it loses more than it saves.

**Why it is not adopted.** It is one number in `Rates::stress`, 134 for 50. With it, wallets that must forward decline, and promised closes are late:

| scene | what it requires | with the floor |
| --- | --- | --- |
| [a granted burst](booked-forward-is-refused.md), 1,000,000 sat | 24 forwards of 50,000 sat are admitted | declined |
| one payer's flood, 1,000,000 sat | another channel still forwards | declined after 12 forwards of 12,000 sat |
| no close pending, 980,168 sat | a forward is admitted | declined |
| a neighbour that has spent nothing | 100 forwards are admitted | 40 |
| the recommended wallet for four channels, 25,399,079 sat | 483 forwards of 11,000 sat beside 483 tiny ones | declined, for a need of 35,407,797 |
| 100 promised closes beside far HTLCs, with their part of 14.08 BTC, at 50 sat/vB | all confirm in 6 blocks | 52 are late |

No floor for 200 sat/vB can pass the first. Those 24 forwards each have an expiry of their own, so their timeouts and outputs take 24 × 321 vB, or 1,540,800 sat at that rate.
29 of the 126 nearest chain tests fail too, one of them because this bug's scene turns right.

**Left to try.** Deciding that such wallets should decline, and resizing those scenes. The floor would have to stay out of the ledger's `cushion_sat`, which by reading is what makes the closes late, and the recommended wallet would need more than its 100 coins for HTLCs.
