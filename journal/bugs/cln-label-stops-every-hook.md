# One invoice label, or one mistyped command, silently stops every hook of Core Lightning

- State: open
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `json_that_only_the_node_accepts_stops_no_hook` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** After a label with half an emoji, a plain invoice hung until its payer closed the channel.

**Cause.** The node passes on JSON that is not valid. The loop that read it ended, and its error was dropped.
