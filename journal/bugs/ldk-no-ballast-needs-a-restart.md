# If the disks fill just as an adopted channel gets a commitment, and the LDK node's ballast cannot take it, the node closes that channel only after a restart

- State: open
- Harm: money
- Found by: a developer, by reading
- Test: `without_the_ballast_such_a_commitment_has_the_node_start_again` in `crates/ldk/tests/node/full_disks.rs`

**When.** The [ballast](ldk-filling-disks-need-a-restart.md) is of no help if the disks are down to their reserve, if the node has saved nothing since its start, or if it has been halved for so many closes that the updates no longer fit. The node then gets `Behind` and an alarm. Without a restart or room on the disks, a forward on that channel is lost.

**Cause.** LDK's monitor asks only for its newest commitment, and that is saved nowhere. If the node signed it and died, no monitor could sweep the node's whole balance from it. The saved commitment is not revoked, but only a monitor that is read again asks for it and gives the wallet its events, and LDK cannot replace a loaded monitor. A larger ballast moves the bound, and any fixed one has one.

**Left to try.** A second reader noted that this begins only once LDK has taken the commitment. The handler could hold an adopted channel's `commitment_signed` until the ballast is whole and has room for it, which ends two of the three cases. Holding it until the message itself is saved would end all, for a round trip on each.
