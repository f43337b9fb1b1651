# The peer of an unused adopted channel could make a current LDK node stop as `Behind`

- State: fixed
- Harm: stops
- Found by: an independent tester of the LDK connector
- Test: `a_second_greeting_on_an_adopted_channel_proves_nothing` in `crates/ldk/tests/node/moves.rs`

**How it showed.** The peer took two payments, and sent its true `channel_reestablish` again on the same connection. No release had this.

**Cause.** The handler [compares an adopted channel's greeting](ldk-adopted-close-before-proof.md) with the number in LDK's own. It kept that number if the first greeting had no secret.

**Fix.** Any greeting uses the number up.
