# With no fee estimate, `ldk_node` closed each channel whose peer raised its fee to 12 sat/vB

- State: fixed
- Harm: stops
- Found by: a tester of the LDK connector
- Test: `allows_for_a_peers_fee_with_no_estimate` in `crates/ldk/tests/node/example.rs`

**How it showed.** Both channels closed for "dust-in-flight".

**Cause.** The example answered `MaximumFeeEstimate` with 1 sat/vB, and LDK's limit on dust follows that.

**Fix.** It answers at least 25 sat/vB. The library leaves that target alone, since it also sets adopted channels' exposure.
