# A removed Core Lightning cannot start if it lost its folder before it saw its guarded channels close

- State: seen
- Harm: stops
- Found by: a tester
- Test: none yet. A script on real processes showed it, also on 0.7.0

**How it showed.** The host died, the one guarded channel closed, and the operator ran `node remove`. The node came back with its current database and no folder `quorumwatch`. Its own bundle was refused as removed, and a new one with "opened with another bundle", also after `recover`. Its wallet and its unguarded channel stayed down. With the folder it starts.

**Cause.** [A removed node starts](cln-removed-node-never-starts.md) only if it needs no cluster, and a new folder needs one. `check_tie` and `check_bundle` go by the database's state of the channel, which changes only while the node runs.

**Left to try.** Ask the chain whether the funding is spent. Until then, remove a node only once it has seen its guarded channels close.
