# `GetKeys` gives a channel of 0.4.0 another payment basepoint once it is pruned

- State: fixed
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `a_channel_keeps_its_keys_once_it_is_pruned` in `crates/consensus/tests/protocol/writers/laggards.rs`

**How it showed.** With no fault, each pruned channel that 0.4.0 had opened got the basepoint of a new channel. All of its money is swept by then.

**Cause.** The kind of payment key is read from the channel's state, and a tombstone has none.

**Fix.** The tombstone keeps the payment basepoint. One that an earlier release made has lost it.

**Cost.** 33 bytes for each tombstone.
