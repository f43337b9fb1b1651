# A gateway's image fences its living original if it starts while it reaches fewer than three trusted replicas

- State: open
- Harm: stops
- Found by: a tester of the fixes
- Test: `an_image_whose_network_comes_late_learns_of_its_living_original` in `crates/client/src/tenure.rs`

**How it showed.** An image booted on another machine, whose network came 8 s later. It took over, though all five replicas heard the original throughout. Nothing that was saved is lost.

**Cause.** The [check for images](gateway-image-takes-over.md) runs once, at the start. It takes a silent or doubted replica for one that hears no writer.

**What a fix needs.** No code was tried. The check cannot just wait, since a rebooted gateway must pass facts on meanwhile. The client that passes them on pings like a writer, so the check would hear itself. Replicas would have to tell the takeover which epoch they last heard from, and when.
