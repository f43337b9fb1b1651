# After a recovery has given up an adopted channel, every plain start of the LDK node stops as `Behind` until the peer's close is mined

- State: open
- Harm: stops
- Found by: an independent tester of the fixes
- Test: `a_plain_start_goes_on_after_an_adopted_channel_is_given_up` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** The node recovered on a restored cluster and gave an adopted channel up. Each start with `Guard::open` then gave `Behind` before any peer had connected, in 4 runs of 4, so the healthy channel was down too. By the code, another `open_to_recover` gets round it.
There is a second way, which the test does not cover: a recovery that reads a kept proof while the peer is away does not give the channel up, and a later plain run stops when that channel is force-closed.

**Cause.** `read_monitors` replays the force-close, and LDK asks for the signature before the channel is listed as adopted. `is_given_up` goes through `keys_of`, which is still `None`, so the kept proof stops the node.

**Tried.** No fix has been tried. The likely one: look the channel up by the `keys_id` that `clear_to_broadcast` has, and have a recovery give up every channel with a kept proof.
