# If a node was removed as three replicas rebooted, a step that a close could freeze was called refused

- State: fixed
- Harm: wrong answer
- Found by: the simulator, in 1 of 20,000 seeds (16242)
- Test: `a_step_that_a_close_has_frozen_is_not_called_refused_once_its_node_is_removed` and `a_step_that_two_replicas_took_as_its_node_was_removed_is_not_called_refused` in `crates/consensus/tests/protocol/nodes.rs`

**How it showed.** An update ended with `Refused(NodeRemoved)`, which says that nothing changed, though a close had frozen the channel with that step.

**Cause.** A trusted replica's refusal also fences the removed node's writer, which then says `Fenced`. A doubted replica refuses too, but fences nobody. The writer had found the channel sealed and asked whether its step was in the frozen state. Three doubted replicas refused the question, and it passed that on as a refusal of the step.
Reading the other paths showed a second: three such replicas refuse the update itself while the other two take it, and a close adopts their tail.

**Fix.** A step that has been sent is refused only for a fault of its own, which every replica finds alike. Any other refusal, of the update or of the question, gives `Unknown`.
