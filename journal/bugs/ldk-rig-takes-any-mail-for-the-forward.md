# `ldk_routing` sometimes expected a backup to be refused that lacked nothing

- State: fixed
- Harm: minor
- Found by: a developer, on a crowded machine
- Test: `ldk_routing --safety backup-one-write-old`

**How it showed.** B started on its backup, in one of eight runs.

**Cause.** The scene crashed B at C's first mail, which need not be the forward. By reading it was gossip.

**Fix.** It also waits until the cluster has signed for the HTLC.
