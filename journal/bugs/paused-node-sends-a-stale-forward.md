# A node that is paused for hours with a forward's signatures in hand can send them after its payer has been refunded

- State: limit
- Harm: money
- Found by: a developer, by reading
- Test: `a_paused_nodes_offer_is_void_long_before_its_payer_is_refunded` in `crates/claims/tests/chain/outcomes.rs`

**How it would show.** The writer signs an offer that is in time. The node then stands still until the payer has taken the incoming HTLC back, wakes, and sends `commitment_signed`. The payee claims with the preimage.

**Why no check can work.** Some check is the last one, and the process can be stopped between it and the write to the socket. The bytes can also wait in the kernel or on the way, or the peer can say that they did.
A BOLT 2 signature has no date, and an HTLC's success path has no deadline. So nothing that has been signed can be taken back, and no node of any make is safe from this.

**What bounds it.** The commitment was saved before it was signed, so the cluster knows the offer. It closes the onward channel two blocks after that offer expires, and the signature is void once that close confirms.
The payer's refund comes a whole delta later, at 36 blocks or more. So the loss also needs that close to be 34 blocks late, or the cluster to be down or blind for as long.
An unguarded or adopted onward channel has no such close, and is as safe as on a stock node.

Both connectors check once more as the message leaves the node, which leaves only a pause within that moment. A node on the gateway has the writer's check alone.

**Checked** by a second reader: a check in the socket's own thread, or a watchdog, can be paused with the node, and a peer can hold bytes that it has already read. The code closes for an offer in any saved state or tail, two blocks after its expiry, as the bound needs.
