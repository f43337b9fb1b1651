# A claim that only a cut-off replica saw in its mempool can be told as paid, and then as failed once our timeout has won

- State: limit
- Harm: wrong answer
- Found by: a developer, by reading

**How it would show.** One replica's Bitcoin node alone gets the peer's claim, and that replica tells the node the preimage. It reaches no other replica for six blocks, in which our timeout confirms instead. The others then tell the failure.

Both are true: the preimage was shown, and we have the money. Neither answer loses any, and the HTLC reads as paid once the replica is back.

**Why it stays.** The others cannot know what a replica that they do not hear has seen. So one side would have to wait for a majority first. The failure already does. A preimage that waited would be withheld by a replica that may be the only one ever to see it, while the payer takes the incoming HTLC back, and that loses money.
