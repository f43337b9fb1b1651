# LDK declines one HTLC

## The problem

LDK asks nobody before it forwards, and cannot take an HTLC back. The guard declined by raising every channel's `cltv_expiry_delta`. That [stopped all payers for one](bugs/ldk-one-payer-stops-all-forwards.md), sent gossip for every channel, and needed a back-off of up to ten minutes.

## Options

| option | verdict |
| --- | --- |
| Raise the deltas | All or nothing. |
| Have LDK intercept the forward, and fail that (55a8189f) | The failure [is permanent](bugs/ldk-decline-erases-onward-channel.md), also in LDK 0.3.0-rc3. |
| **Set `hold_htlc` on the peer's `update_add_htlc`** | With `enable_htlc_hold` off, LDK fails it with `temporary_node_failure`. The field is in no commitment, so the signatures still verify. |

The onion is opened only when no forward could go on, to let a payment to the node through. Whatever does not open as one is marked.

## What follows from it

- An HTLC is judged and booked as it is added, and no longer at the revocation that frees it. A payer chooses when that comes. An objection that arises in between does not stop the forward, which is then as exposed as one that was already pending.
- LDK puts a blinded path for each marked HTLC into its `revoke_and_ack`. The handler takes those out, since a few hundred would not fit into a message.
- With `enable_htlc_hold` on, LDK would park a declined HTLC until it expires. The node then takes no peer.
- A channel that has reached `max_past_htlcs` is still shut by its delta. It is about to close, so the network should route elsewhere.
