# `GetKeys` gives a channel of 0.4.0 another payment basepoint once it is pruned

- State: open
- Harm: minor
- Found by: a tester of the operator's tools
- Test: `a_channel_keeps_its_keys_once_it_is_pruned` in `crates/consensus/tests/protocol/writers/laggards.rs`

**How it showed.** With no fault, each pruned channel that 0.4.0 had opened got the basepoint of a new channel. All of its money is swept by then.

**Cause.** The kind of payment key is read from the channel's state, and a tombstone has none.

**Left to try.** Keep the kind in the tombstone. Existing tombstones have lost it, so they could only refuse the basepoints, and nodes still ask the same request for their points.
