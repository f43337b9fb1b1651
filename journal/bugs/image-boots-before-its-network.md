# A gateway's image fences its living original if it starts while it reaches fewer than three trusted replicas

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `test_an_image_whose_network_comes_late_leaves_its_original_serving` in `testing/faults/tests/test_core_gateway.py`, and `only_a_client_that_has_taken_over_is_heard_as_the_writer` in `crates/consensus/tests/protocol/fences.rs`

**How it showed.** An image booted on another machine, whose network came 8 s later. It took over, though all five replicas heard the original throughout. Nothing that was saved is lost.

**Cause.** The [check for images](gateway-image-takes-over.md) runs once, at the start. It takes a silent or doubted replica for one that hears no writer.

**Fix.** A replica's status says whether it hears a client with an epoch that is not fenced, so no standby and no starting gateway passes for the writer. The gateway's client holds its takeover, and passes facts on, until three replicas have answered that, doubted or not.

**Cost.** After a reboot, a gateway takes over no sooner than 3 s after its last run's last ping, where it was 1 s for the first node. Replicas of 0.5.0 do not say, so beside three of them an image takes over as it did then.

**The tests changed.** The scripted test of a standby in a blackout went with the rule that it tested. The replica's test above replaces it.
