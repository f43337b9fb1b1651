# Trimmed HTLCs of ours can take the place of trimmed ones that we settle, and pass the fee limit unless the node caps its dust

- State: fixed
- Harm: money
- Found by: the developers
- Test: `received_dust_that_is_settled_hides_no_dust_of_ours` in `crates/consensus/tests/protocol/fee_limit.rs`

**How it showed.** Twice, 170,000 sat come in HTLCs that both sides trim, and the node settles them in the commitment that offers as much in trimmed ones. 340,000 sat of ours are then in a fee whose limit is 240,500. Failing such dust can hide ours too, beside HTLCs that share a hash or an offered one that fails.

**Cause.** Those commitments are the same, byte for byte, as the ones of a peer that raises its own fee twice, which must be saved.

**Tried.** Since the cluster is shown the same in both cases, no rule of its own can tell them apart. The rules for a node ask for a cap on a channel's dust, as BOLT 2 does, and only a step that declares our part of its fee could enforce one.

**Fix.** The node [declares its part of the fee](../fee-share.md), and nothing is inferred.
