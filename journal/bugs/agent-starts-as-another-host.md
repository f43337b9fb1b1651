# An agent that was started with another host's bundle acted as that host

- State: fixed
- Harm: stops
- Found by: reading
- Test: `an_agent_that_starts_with_another_hosts_bundle_stays_the_host_that_it_was` in `crates/pool/src/agent/tests.rs`, and the test after it

**How it showed.** It reported under the other's name, made a twin of that host's first replicas, and no longer started its own. A moved replica of its own would have claimed the other's address, and been retired as superseded.

**Cause.** Only [a running agent](wrong-bundle-retires-replicas.md) remembered who it was.

**Fix.** An agent does not start on a machine that cannot bind its host's address. Once one of its replicas is trusted, it records its name in `host.data`, with the machine's id and the bundle's folder, so that disks can still be put into another host. From then on it stays that host, and reports any other's bundle as a fault.

**What remains.** A machine that has never served, and whose host has a name for an address and no `listen`, has nothing to check its first bundle against.
