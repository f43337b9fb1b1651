# The node states what only it knows

**The problem.** A step has commitments, and no HTLC ids or dust limits. So [a forward could pass for its twin](bugs/third-twin-is-not-judged.md), and [a peer's high dust limit let a payer close the channel](bugs/payers-dust-closes-channel.md). No rule on the steps alone can mend either.

| option | verdict |
| --- | --- |
| BOLT 2's ids in each commitment | LDK shows its signer none, and every stored state would change. |
| Links from a forward to its incoming HTLC | A wrong link loses money, where a hash errs towards claiming. |
| Fields in the step | They would enter its digest and the stored format, though only admission reads them. |
| **A statement beside the step** | Chosen, and the only one built. The writer alone reads it, as it does `follows`. |
| Require it | That would delete `crates/policy/src/ended_offers.rs`, and break every node for a bug that risks no more money. |

A stated offer counts only if the peer's commitment lists it, and only ever adds to the inferred ones. So a node may list trimmed offers, and a wrong statement cannot let a forward through.

The connectors were to state their offers too. But both ask about each HTLC before it is offered, and no step of theirs is refused for its forwards, so the writer would read nothing. LDK's signer could not know them either.
They state the highest dust limit that they accept.

Core Lightning has a hook for a peer's `open_channel`, and none for its `accept_channel`. So `openingd` has a tap too, which turns one with too high a dust limit into an `error`. A channel's first connection then passes the signer twice.
