# One invoice label, or one mistyped command, silently stops every hook of Core Lightning

- State: fixed
- Harm: stops
- Found by: a tester of Core Lightning
- Test: `json_that_only_the_node_accepts_stops_no_hook` in `crates/cln/tests/scripted/starts.rs`

**How it showed.** After a label with half an emoji, a plain invoice hung until its payer closed the channel.

**Cause.** The node passes on JSON that is not valid. The loop that read it ended, and its error was dropped.

**Fix.** Halves of a character are replaced. A call that still cannot be read is answered as one without parameters, so a command is refused. The loop ends only when the plugin does, which stops the node.
