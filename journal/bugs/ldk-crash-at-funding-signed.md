# A crash while a channel opened left an LDK node with its own store unable to start

- State: fixed
- Harm: stops
- Found by: an independent tester of the clients
- Test: `ldk_routing --safety killed-opening`

**How it showed.** A kill just after `funding_signed` was followed by `StartError::Behind`.

**Cause.** Our first commitment set out for the cluster before its record was written, and a store that lacks such a channel counts as an old backup.

**Fix.** That step waits for the write.

That mode [is gone](../ldk-one-store.md). On the cluster's store the step waits for the commit with the monitor and the record.
