# The recommended wallet is too small for thirty nodes

- State: open
- Harm: minor
- Found by: a tester
- Test: `the_recommended_wallet_admits_a_lone_forward_beside_thirty_nodes` in `crates/claims/tests/chain/room.rs`

**How it shows.** With thirty nodes of two channels each, the cluster's only forward, of 300,000 sat, is declined.

**Cause.** An idle node's part is about 520,000 sat, and a forward costs up to 1,400,000. The advice goes by channels alone.

**Tried.** Nothing yet.

**Next.** Recommend room for two of the dearest forwards for each node. A status does not yet carry the number of nodes.
