# `ldk_fleet` started only some of the routers of one cluster

- State: fixed
- Harm: minor
- Found by: a developer, with 16 routers
- Test: `ldk_fleet --routers 16`

**How it showed.** Nine of 16 routers started, and the payments never began.

**Cause.** The rig waited for `bootstrap` to succeed before each router. That is refused once the first router has opened a channel.

**Fix.** It waits for the cluster to be ready, and calls `bootstrap` only until then.
