# A channel between two Core Lightning nodes of one cluster could no longer be opened with the default settings

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `testing/faults/tests/test_cln_two_nodes.py`, and `a_channel_whose_ends_close_to_one_address_is_funded_with_a_warning` in `crates/cln/tests/scripted/close_to.rs`

**How it showed.** `fundchannel` failed with "both ends would close to one address", where 0.6.0 had opened the channel. No release had this.

**Cause.** The refusal was to spare the operator [a forced close](cln-two-nodes-close-is-forced.md). But one command prevents that at any later time, and the way round the refusal was to let a node's bundle name close addresses.

**Fix.** The channel opens, and a warning names that command.
