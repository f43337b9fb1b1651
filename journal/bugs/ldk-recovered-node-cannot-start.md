# After a recovery has given up an adopted channel, every plain start of the LDK node stops as `Behind` until the peer's close is mined

- State: fixed
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_proof_stops_every_start_until_a_recovery` in `crates/ldk/tests/node/adopted_backups.rs`

**How it showed.** The node recovered on a restored cluster and gave an adopted channel up. Each start with `Guard::open` then gave `Behind` before any peer had connected, in 4 runs of 4, so the healthy channel was down too. By the code, another `open_to_recover` gets round it.
There is a second way: a recovery that reads a kept proof while the peer is away does not give the channel up, and a later plain run stops when that channel is force-closed.

**Cause.** `read_monitors` replays the force-close, and LDK asks for the signature before the channel is listed as adopted. `is_given_up` goes through `keys_of`, which is still `None`, so the kept proof stops the node.

**Fix.** The [record of the loss](ldk-second-adopted-proof-is-lost.md) goes by the id of the channel's keys, and what LDK asks while it is being read is judged only at the first `process`. A recovery gives up every channel with a kept proof, so later recoveries doubt nothing for it either. `an_adopted_channel_closes_once_its_peer_has_vouched` takes the second way.

**Now.** The guard [never resumes an old manager](../ldk-recovery.md), and no node starts on restored stores. The test is of those rules, which have replaced all or part of this fix.
