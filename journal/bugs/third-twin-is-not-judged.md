# A forward passes every check if its twin failed in the commitment that took in another twin

- State: fixed
- Harm: wrong answer
- Found by: a tester of the fixes
- Test: `a_forward_is_judged_whose_twin_failed_in_the_commitment_that_took_in_another` in `crates/claims/tests/chain/forwards.rs`

**How it showed.** Of three equal parts, the next peer failed the first in the `commitment_signed` that took in the second. The third was signed, though its incoming channel had closed. Release 0.5.0 does the same.

**Cause.** `EndedOffers` (crates/policy/src/ended_offers.rs) compares our commitment's old list with its new one, and those are equal here.

**No rule on the steps alone can work.** Ours lists one part, theirs lists two, and the peer also adds an HTLC of its own. Two legal histories then send the same revocation and the same steps:

| the peer | our next commitment | their next | it must be |
| --- | --- | --- | --- |
| revokes, fails the first part, and signs | the second part | the second and a new third | refused |
| signs before it has seen the second part, and then revokes | the first part | the first and the second | signed, since the node cannot take either back |

The order in which the node saves the revocation and the step proves nothing, since it may gather both messages into one step. A refusal in the second history would stall the channel until it closes.

**Fix.** [The node states its new offers](../statements.md) beside the step, and the writer judges those together with the ones that it infers. Both connectors ask about each HTLC before they offer it, so they never had this bug.

**Not covered.** A node that states nothing is judged as before. Its third part takes the place of an equal one, so no more is at stake than when the second was judged.
