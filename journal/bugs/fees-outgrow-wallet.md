# HTLCs that are pending when fees rise past the insured rate can outgrow the fee wallet and be lost

- State: limit
- Harm: money
- Found by: the developers
- Test: `forwards_that_are_admitted_in_a_calm_are_won_at_the_insured_rate` in `crates/claims/tests/chain/books.rs`, and the one after it

**How it showed.** With 2,000,000 sat in the wallet and a rise from 2 to 50 sat/vB, 425 of 483 HTLCs of 100,000 sat were unclaimed at their expiry. Later, a rise to 200 sat/vB lost 130 of 200.

**Cause.** On our commitment an HTLC's claim is signed with no fee, and its output is locked for our delay, so only the wallet can pay. An HTLC is admitted before its claim's rate is known.

**Mended.** Forwards and payments are admitted only if the wallet can win them at [the insured rate](../insured-rate.md), which is 200 sat/vB by default.

**Why the rest stays.**

- **Paying from the channel.** Every output of ours on our commitment, and of an HTLC's claim, is locked for at least the peer's `to_self_delay`, which can end after the HTLC expires. The claim's own input and output are fixed by the peer's signature. The peer's commitment would pay for its own claims, but only the peer can publish it.
- **Closing as fees rise.** One block can bring the whole rise, and each spike would close every busy channel of an honest peer.
- **Admitting only what is safe at any rate.** An HTLC is worth claiming until its fee is 90% of it, so the wallet would have to hold 90% of all that is pending: 87,000,000 sat for 966 forwards of 100,000 sat.
  That is the only rule that loses nothing. Any wallet that admits more loses at some rate, so this is the operator's choice of size, which `status` guides.

**Bound.** Nothing that was admitted and is worth its fee is lost to a rise up to the insured rate, short of [a pin](hidden-pin-over-budget.md), [padding](padding-after-the-forward.md) and [blind claims](blind-claims-can-outspend-their-insurance.md). `status` names the rate that the wallet covers now.
Above it, [the ledger](../fee-wallet-ledger.md) gives up the least valuable, and claims at least 90% as many as the wallet can pay for.

**Checked** by a second reader: a fee from the HTLC's own value breaks the peer's signature, our anchor holds only 330 sat, and a second-stage output is locked. So above the insured rate only more coins help. The tests hold the bound at 200 and 450 sat/vB, with no pin and with nodes that report their blocks' fees.
