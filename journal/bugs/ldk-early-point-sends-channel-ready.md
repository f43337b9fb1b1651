# A zero-conf channel could get our `channel_ready` before our `funding_signed`, and close

- State: fixed
- Harm: stops
- Found by: a developer, in the examples
- Test: the openings of `testing/ldk-rig/examples/ldk_fleet` and `testing/ldk-rig/examples/ldk_failover`

**Cause.** [The fix for blocking calls](ldk-signer-calls-block.md) woke LDK whenever a point arrived that it might be waiting for. A new channel's next point is withheld on purpose until its first commitment is saved. No release had this.

**Fix.** A point wakes LDK only once that commitment is saved.
