# After a blackout of over 4 s, an LDK node could fail its waiting forwards and decline new ones for 5 s or more

- State: fixed
- Harm: minor
- Found by: a tester of power cuts
- Test: `a_blackout_uses_up_none_of_the_wait_for_the_chain` in `crates/claims/tests/chain/forwards_in_outages.rs`

**How it showed.** In power cuts of 5 s. Half a second after five replicas came back, all four routers said that no replica has a current view of the chain, and payments came back unpaid. No money was lost. [The pause](../../docs/ldk.md#declined-forwards) doubles with each further blackout.

**Cause.** The writer waits 4 s for a view of the chain, but counted them from the last view that it had (`Outlooks::known_at`). So the outage used them up. The refusal came once a majority was connected, just before a replica had read the chain.

**Fix.** The wait counts from the majority's return.
