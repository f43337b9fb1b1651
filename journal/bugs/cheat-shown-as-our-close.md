# `channel show` describes a cheat as our own forced close, and a confirmed close as still to confirm

- State: fixed
- Harm: wrong answer
- Found by: a review
- Test: `test_a_cheat_is_shown_as_one_with_its_penalty_also_once_it_is_pruned` in `testing/faults/tests/test_operator_channels.py`

**How it showed.** After the penalties had confirmed, it said "Close forced, to confirm by height 218" above our unpublished commitment. A real forced close said the same 260 blocks after it had confirmed.

**Cause.** It printed the seal's intent, and never asked what the chain shows. Any spend seals a channel as for a forced close.

**Fix.** `channel show`, the list and the gateway tell the channel's [story](../channel-stories.md), or say that it is not known.
