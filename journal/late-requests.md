# Requests that arrive late

A node sent its commitment 1, and died while the request was held up in the network. It restarted, read the channel at commitment 0, had the peer sign
commitment 1 anew with a payment of 3,000,000 sat, and paid that onward. Then the first request arrived, and replaced the commitment. The payment was lost.

Two things allowed it. A request named no place in the channel's sequence, and a commitment's newest number may repeat with other contents.

| option | result |
| --- | --- |
| Never let a number repeat with other contents | A node that has lost its state must close the channel. Stored updates rely on the rule too, and validity cannot change |
| Require a position in every request | Safe, but every program written for 0.2.0 stops working |
| Have the Python client fill the position in | Leaves out every other language |
| Refuse a replacement once, and take the retry | A node that retried on a stalled connection has several copies on their way, and the second passes for the retry |
| Ping the caller before a replacement | The best evidence that it still waits. The HTTP/2 server offers no ping to its handlers |
| Let only a newer connection replace | Fails for a standby whose connection is older than the dead node's |
| **An optional `follows`. Without it, compare when each connection was opened or last read the channel** | Covers the restart and the warm standby. The held request now changes nothing |

The first guess was to refuse a replacement unless its connection had been told of the commitment that it replaces. That refuses the live node when the late request
lands between its read and its step. Comparing the two senders with each other lets the better informed one win in either order.

A step that a connection saves does not count as news for it, or a burst of held requests could vouch for its own last one. The price is that a pool's older connection
cannot replace what a newer one sent until it reads the channel. A proxy that ends TLS hides the connections altogether. Both need `follows`.

`follows` may be one ahead of the writer's tip. A read can show a tail that too few replicas hold for the writer to find, and a strict check would refuse that node for ever.

## Lists

A list had the same kind of fault: one replica answered, and one that had just restarted gave 0 of 100 channels. Checking its lag would rest on a clock.
A page is now merged from three replicas, which costs all five a page's work where it cost one, for a call that a node makes once a start.
