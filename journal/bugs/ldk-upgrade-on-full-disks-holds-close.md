# A node that was upgraded on full disks could not close an adopted channel

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `so_is_one_whose_node_has_never_had_room` in `crates/ldk/tests/node/full_disks.rs`

**How it showed.** The node never signed its close, and the payer took back 2,000,000 sat.

**Cause.** A store of 0.5.0 has no [tokens](ldk-full-disks-hold-adopted-close.md), and full disks take none. One refused put also ended the laying of them.

**Fix.** With no token the node puts [a flag](ldk-old-standby-misses-a-close.md) under an id that is chosen by a hash of the channel's keys. Tokens use the reserve, and are tried until they are laid.

**Cost.** A flag needs the log's spare segments. Each other adopted channel has a chance of 1 in 65,536 to be closed with it.
