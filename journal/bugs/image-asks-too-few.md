# A gateway's image fenced its living original if one of three replicas did not hear that

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `only_three_replicas_that_hear_no_writer_let_an_image_take_over` in `crates/client/src/tenure.rs`

**How it showed.** An image reached three replicas. Two heard the original, and the third ran 0.5.0 or was cut off from it. The image took over. Nothing that was saved is lost.

**Cause.** The [check for images](image-boots-before-its-network.md) went ahead unless three replicas heard a writer.

**Fix.** It goes ahead only once three hear none. A replica of 0.5.0 still counts as hearing none, since it cannot tell the writer's pings from the image's own.

**Cost.** An image stays fenced beside an original that reaches only a minority, unless the image reaches the other three.
