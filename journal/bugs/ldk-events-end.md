# An LDK node heard of no freeze, preimage or alarm once its stream of events had ended

- State: fixed
- Harm: stops
- Found by: a reader of the code
- Test: `events_go_on_after_their_stream_has_ended` in `crates/ldk/src/subscription.rs`

**How it showed.** By reading. A stream ends rather than skip an event, which takes 262,144 unread ones.

**Cause.** The guard subscribed once.

**Fix.** It subscribes again until its writer has stopped.
