# One payer that holds its payments could stop all forwards of an LDK node

- State: fixed
- Harm: stops
- Found by: the developers
- Test: `one_payer_leaves_room_for_another_and_can_still_pay_the_node` in `crates/ldk/tests/node/declines.rs`

**How it showed.** With 1,000,000 sat in the fee wallet, one channel's 50 held forwards use up the room. The recommended wallet takes about 18 such channels.

**Cause.** LDK asks nobody before it forwards. The connector declines by raising the onward channels' deltas, which stops every payer alike. So it cannot apply [the rule that leaves room](one-payer-stops-all-forwards.md).

**Fix.** The handler applies that rule to each `update_add_htlc`, and marks one that breaks it to be held. LDK then parks it if it is a forward, and the guard fails it (`ldk/src/payers.rs`). Spoiling the onion would have failed payments to the node too.

The first run still stopped all forwards: the replicas had measured the burst while the guard counted it too. So the guard now also tries a measure from before the burst.

**Cost.** Those forwards fail as `unknown_next_peer`, about half a second later. Past 100 on one channel at once, all forwards are declined as before. The guard may overlook up to 5 s of other nodes' forwards, until the wallet is short.
The earlier test had no LDK in it, and no incoming channel that a rule could name.
